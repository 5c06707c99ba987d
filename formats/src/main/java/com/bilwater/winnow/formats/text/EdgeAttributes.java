package com.bilwater.winnow.formats.text;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the attributes of a NetworkX edge, which are a printed Python dictionary. */
final class EdgeAttributes {
  /** An entry with the key 'weight', whose value NumPy may wrap as np.float64(2.5). */
  private static final Pattern WEIGHT_ENTRY =
      Pattern.compile("(?:^\\{|, )'weight': (?:np\\.\\w+\\()?([^,)}]*)");

  private EdgeAttributes() {}

  /** Returns the weight; else all {@code attributes}, which are no number, or nothing for {}. */
  static String findWeight(String attributes, TextDialect dialect) {
    if (attributes.equals("{}")) {
      return "";
    }
    if (!attributes.endsWith("}")) {
      return attributes;
    }
    Matcher entry = WEIGHT_ENTRY.matcher(attributes);
    if (dialect.hasLegacyRules()) {
      return entry.find() ? entry.group(1) : attributes;
    }
    for (int start = 0; start < attributes.length(); start = findEntryEnd(attributes, start + 1)) {
      if (entry.region(start, attributes.length()).lookingAt()) {
        return entry.group(1);
      }
    }
    return attributes;
  }

  /** Returns the index of the next comma outside strings and brackets, or else the length. */
  private static int findEntryEnd(String attributes, int start) {
    int depth = 0;
    char quote = 0;
    boolean escaped = false;
    for (int index = start; index < attributes.length(); index++) {
      char value = attributes.charAt(index);
      if (quote != 0) {
        quote = value == quote && !escaped ? 0 : quote;
        escaped = value == '\\' && !escaped;
      } else if (value == '\'' || value == '"') {
        quote = value;
      } else if ("{[(".indexOf(value) >= 0) {
        depth++;
      } else if ("}])".indexOf(value) >= 0) {
        depth--;
      } else if (value == ',' && depth == 0) {
        return index;
      }
    }
    return attributes.length();
  }
}
