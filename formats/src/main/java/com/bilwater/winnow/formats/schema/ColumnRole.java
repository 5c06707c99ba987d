package com.bilwater.winnow.formats.schema;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The meanings that header names have, ignoring letter case, spaces and punctuation. */
public enum ColumnRole {
  SOURCE("(source|src|from)(node|vertex|site|host)?(id|ip|name)?|(node|vertex|site|host|id)[1a]|u"),
  TARGET(
      "(target|tgt|dst|dest|destination|to)(node|vertex|site|host)?(id|ip|name)?|(node|vertex|site|host|id)[2b]|v"),
  WEIGHT("(weight|latency|rtt|distance|cost|length)(ms|us|s|m|km)?|w"),
  LATITUDE("(latitude|lat)(deg|degrees)?"),
  LONGITUDE("(longitude|long|lon|lng)(deg|degrees)?"),
  ROW_ID("(row|point|viewer|user)?id|index|unnamed0");

  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

  private final Pattern namePattern;

  ColumnRole(String nameRegex) {
    namePattern = Pattern.compile(nameRegex, Pattern.CASE_INSENSITIVE);
  }

  /** Returns whether {@code names} include a source and a target, or a latitude and a longitude. */
  public static boolean containsKnownPair(List<String> names) {
    return (SOURCE.isPresent(names) && TARGET.isPresent(names))
        || (LATITUDE.isPresent(names) && LONGITUDE.isPresent(names));
  }

  private boolean isPresent(List<String> names) {
    return names.stream().anyMatch(this::matchesName);
  }

  boolean matchesName(String name) {
    return namePattern.matcher(PUNCTUATION.matcher(name).replaceAll("")).matches();
  }

  String getCanonicalName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
