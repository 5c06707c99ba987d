package com.bilwater.winnow.formats.schema;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The keys by which the column names of several headers are matched. Letter case is ignored, unless
 * it distinguishes two names of one header, as in {@code t,T}.
 */
public final class NameKeys {
  private final Set<String> caseSensitiveKeys = new HashSet<>();

  public NameKeys(List<List<String>> headers) {
    for (List<String> header : headers) {
      Map<String, String> namesByKey = new HashMap<>();
      for (String name : header) {
        if (!namesByKey.computeIfAbsent(foldCase(name), _ -> name).equals(name)) {
          caseSensitiveKeys.add(foldCase(name));
        }
      }
    }
  }

  /** Returns the key of each of {@code names}. */
  public List<String> listKeys(List<String> names) {
    return names.stream().map(this::getKey).toList();
  }

  public String getKey(String name) {
    String key = foldCase(name);
    return caseSensitiveKeys.contains(key) ? name : key;
  }

  private static String foldCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
