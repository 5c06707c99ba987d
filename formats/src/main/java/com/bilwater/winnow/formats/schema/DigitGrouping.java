package com.bilwater.winnow.formats.schema;

import java.util.Collections;
import java.util.regex.Pattern;

/** Recognizes numbers that a spreadsheet or a locale has formatted for display. */
public final class DigitGrouping {
  /** Spaces and apostrophes; unlike a period or a comma, they cannot be a decimal separator. */
  private static final String UNAMBIGUOUS_SEPARATOR = "[\\p{Zs}'\\u2019]";

  private static final String PADDING = "[\\p{Zs}\\p{Cf}']*+";
  private static final int MAX_LENGTH = 64;
  private static final Pattern SEPARATOR = Pattern.compile(UNAMBIGUOUS_SEPARATOR);
  private static final Pattern UNAMBIGUOUS_INTEGER =
      Pattern.compile("[+-]?" + createGroupsRegex(UNAMBIGUOUS_SEPARATOR));
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile(
          "%s[+\\-\\u2212]?(?:[0-9]+|%s)(?:(?!\\1)[.,][0-9]+)?%s"
              .formatted(PADDING, createGroupsRegex(UNAMBIGUOUS_SEPARATOR + "|[.,]"), PADDING));
  private static final Pattern IPV4_ADDRESS =
      Pattern.compile(
          String.join("\\.", Collections.nCopies(4, "(25[0-5]|2[0-4][0-9]|[01]?[0-9]{1,2})")));

  private DigitGrouping() {}

  /** Inner groups may have two digits, as in the Indian 12,34,567. */
  private static String createGroupsRegex(String separator) {
    return "[1-9][0-9]{0,2}(" + separator + ")(?:[0-9]{2,3}\\1)*[0-9]{3}";
  }

  /**
   * Returns whether {@code text} is a decimal number, apart from thousands separators, a Unicode
   * minus sign, and surrounding apostrophes, Unicode spaces or zero-width characters.
   */
  public static boolean isFormattedNumber(String text) {
    return text.length() <= MAX_LENGTH
        && FORMATTED_NUMBER.matcher(text).matches()
        && !IPV4_ADDRESS.matcher(text).matches();
  }

  /** Returns whether {@code text} is a plain or a formatted number. */
  public static boolean isNumeric(String text) {
    return NumberParser.isNumber(text) || isFormattedNumber(text);
  }

  /** Removes the spaces or apostrophes of a grouped integer; returns other text unchanged. */
  static String removeUnambiguousSeparators(String text) {
    return text.length() <= MAX_LENGTH && UNAMBIGUOUS_INTEGER.matcher(text).matches()
        ? SEPARATOR.matcher(text).replaceAll("")
        : text;
  }
}
