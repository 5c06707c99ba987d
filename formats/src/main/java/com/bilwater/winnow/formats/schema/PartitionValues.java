package com.bilwater.winnow.formats.schema;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the {@code KEY=VALUE} directories of a Hive-style path. */
public final class PartitionValues {
  private static final Pattern DIRECTORY = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");
  private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})++");
  private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

  private PartitionValues() {}

  /** Returns the values by key, in path order. A null is the empty string. */
  public static Map<String, String> parseLocation(String location) {
    Map<String, String> values = new LinkedHashMap<>();
    for (Matcher directory = DIRECTORY.matcher(location); directory.find(); ) {
      String value = directory.group(2);
      values.put(
          decodeEscapes(directory.group(1)), value.equals(NULL_VALUE) ? "" : decodeEscapes(value));
    }
    return values;
  }

  public static List<String> listKeys(String location) {
    return List.copyOf(parseLocation(location).keySet());
  }

  /** Unlike in a URL query, a plus sign and a percent sign without digits are literal. */
  private static String decodeEscapes(String text) {
    return ESCAPES
        .matcher(text)
        .replaceAll(
            escapes ->
                Matcher.quoteReplacement(
                    URLDecoder.decode(escapes.group(), StandardCharsets.UTF_8)));
  }
}
