package com.bilwater.winnow.formats.schema;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the numbers, times and booleans that a text may stand for. */
final class Notations {
  private static final int MAX_SCALE = 400;
  private static final int MAX_BOOLEAN_LENGTH = 5;
  private static final String YEAR = "(?:19|20)[0-9]{2}";
  private static final String MONTH =
      "(?<![a-z])(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)(?![a-z])\\.?";
  private static final String DAY = "[0-9]{1,2}";

  private static final Pattern ISO_TIME =
      Pattern.compile(
          "([0-9]{4}-[0-9]{2}-[0-9]{2})(?:[T ]([0-9]{2})([0-9:.]{3,16})?"
              + " ?(?:UTC|(Z|[+-][0-9:]{2,5}))?)?");

  /** A time with a decimal comma, with GMT, or with the name of its zone after its offset. */
  private static final Pattern LOG_TIME =
      Pattern.compile(
          "(.{10}[T ][0-9:]{5,8})(?:[.,]([0-9]{1,9}))? ?(?:(Z|[+-][0-9:]{2,5})(?: [A-Z]{2,5}|"
              + " [+-][0-9]{2,4}|\\[[\\w/+:-]+\\])?(?: m=[+-][0-9.]+)?|GMT|UTC)?");

  private static final Pattern TIME =
      Pattern.compile(
          "(?is)(?:YEAR([/.-])(?:DAY|MONTH)\\1DAY|DAY([/.-])DAY\\2YEAR|(?:0?[1-9]|[1-3][0-9])/(?:0?[1-9]|[1-3][0-9])/[0-9]{2}|DAY[/. -]MONTH[/ -](?:YEAR|DAY)|MONTH +DAY,? +YEAR)(?![0-9]).*|DAY:[0-9]{2}(?::[0-9.]{2,12})?(?: ?[ap]m)?"
              .replace("YEAR", YEAR)
              .replace("MONTH", MONTH)
              .replace("DAY", DAY));
  private static final Pattern NUMBER_PREFIX =
      Pattern.compile("[\\p{Sc}<>~+\\-\\u2212]*[.,]?[0-9]");

  /** A sign, or a group of digits or letters that outweighs an earlier one. */
  private static final Pattern IRREGULAR_ORDER =
      Pattern.compile(
          "(?is)[+-].*|DAY([/.-])(?:DAY\\1[0-9]|YEAR).*|DAY/DAY|.*(?:MONTH|[ap]m$|(?:[qh][1-4]|[1-4][qh])\\W?YEAR).*"
              .replace("YEAR", YEAR)
              .replace("MONTH", MONTH)
              .replace("DAY", DAY));

  private static final Pattern QUANTITY =
      Pattern.compile(
          "(?i)(\\p{Sc}?)([+-]?[0-9]*\\.?[0-9]+)\\p{Zs}?(|%|\\p{Sc}|[nu\\u00b5\\u03bcm]?s|secs?|min|h|[kc]?m|mi|[kmgt]i?b|[kmg]?bps|dbm?)");
  private static final Pattern ZONE =
      Pattern.compile("(?:[0-9]{2}:[0-9]{2}|T[0-9]{4})[0-9:.]* ?([+-][0-9:]{2,5})$");
  private static final Map<String, Long> NANOSECONDS_BY_UNIT =
      Map.of(
          "ns", 1L,
          "us", 1_000L,
          "\u00b5s", 1_000L,
          "ms", 1_000_000L,
          "s", 1_000_000_000L,
          "sec", 1_000_000_000L,
          "secs", 1_000_000_000L,
          "m", 60_000_000_000L,
          "min", 60_000_000_000L,
          "h", 3_600_000_000_000L);
  private static final Pattern COMPACT_TIME = Pattern.compile("[0-9]{6,19}(?:T[0-9]+Z?)?");
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<![0-9])0+(?=[0-9])");
  private static final Pattern WHOLE_YEAR = Pattern.compile("\\b" + YEAR + "\\b");
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern WORD = Pattern.compile("\\p{L}{3,}");

  /** A number with its unit, which is empty for a plain number. */
  record Quantity(BigDecimal number, String unit) {
    /** Returns whether a quantity of another unit, or without one, may have the same value. */
    boolean mayEqual(Quantity other) {
      Long scale = NANOSECONDS_BY_UNIT.get(unit);
      Long otherScale = NANOSECONDS_BY_UNIT.get(other.unit);
      if (scale != null && otherScale != null) {
        return number
                .multiply(BigDecimal.valueOf(scale))
                .compareTo(other.number.multiply(BigDecimal.valueOf(otherScale)))
            == 0;
      }
      return (unit.isEmpty() || other.unit.isEmpty() || unit.equalsIgnoreCase(other.unit))
          && (number.compareTo(other.number) == 0
              || getFraction().compareTo(other.getFraction()) == 0);
    }

    private BigDecimal getFraction() {
      return unit.equals("%") ? number.movePointLeft(2) : number;
    }
  }

  private Notations() {}

  static @Nullable BigDecimal parseDecimal(String text) {
    try {
      BigDecimal value = new BigDecimal(text);
      return Math.abs((long) value.scale()) <= MAX_SCALE ? value : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** Parses a plain number, or one with a common unit such as {@code 5%} or {@code 10 ms}. */
  static @Nullable Quantity parseQuantity(String text) {
    Matcher parts = QUANTITY.matcher(text);
    boolean matches = parts.matches();
    BigDecimal number =
        matches || NumberParser.isNumber(text)
            ? parseDecimal(matches ? parts.group(2) : text)
            : null;
    return number == null
        ? null
        : new Quantity(number, matches ? parts.group(1) + parts.group(3) : "");
  }

  /** Returns the seconds since 1970 of an ISO 8601 time, or null. The default offset is UTC. */
  static @Nullable BigDecimal parseSeconds(String text) {
    Matcher parts = ISO_TIME.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    try {
      LocalTime time =
          parts.group(2) == null
              ? LocalTime.MIDNIGHT
              : LocalTime.parse(parts.group(2) + (parts.group(3) == null ? ":00" : parts.group(3)));
      ZoneOffset offset = parts.group(4) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(4));
      Instant instant = LocalDate.parse(parts.group(1)).atTime(time).toInstant(offset);
      return BigDecimal.valueOf(instant.getEpochSecond())
          .add(BigDecimal.valueOf(instant.getNano(), 9));
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** As {@link #parseSeconds}, but also for the variants that programs write to their logs. */
  static @Nullable BigDecimal parseLogSeconds(String text) {
    BigDecimal seconds = parseSeconds(text);
    Matcher parts = seconds == null ? LOG_TIME.matcher(text) : null;
    return parts == null || !parts.matches()
        ? seconds
        : parseSeconds(
            parts.group(1)
                + (parts.group(2) == null ? "" : "." + parts.group(2))
                + Objects.toString(parts.group(3), ""));
  }

  /** Returns the value of a boolean in any common notation, or null. */
  static @Nullable Boolean parseBoolean(String text) {
    return switch (text.length() > MAX_BOOLEAN_LENGTH ? "" : text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "on", "1", "1.0" -> true;
      case "false", "f", "no", "n", "off", "0", "0.0" -> false;
      default -> null;
    };
  }

  /** Returns whether {@code text} is {@code true} or {@code false}, which have no other meaning. */
  static boolean isBooleanWord(String text) {
    return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
  }

  /** Returns whether {@code text} is a date or a time of day with separators, in any notation. */
  static boolean isTime(String text) {
    return TIME.matcher(text).matches();
  }

  /** Returns whether {@code text} starts like a number, or is a time. */
  static boolean resemblesNumber(String text) {
    return NUMBER_PREFIX.matcher(text).lookingAt() || isTime(text);
  }

  /** Returns whether two texts may be times that are equal although their bytes differ. */
  static boolean mayBeEqualTimes(String first, String second) {
    if (!isTime(first) || !isTime(second)) {
      return COMPACT_TIME.matcher(first).matches()
          ? isTime(second)
          : isTime(first) && COMPACT_TIME.matcher(second).matches();
    }
    return !getTimePattern(first).equals(getTimePattern(second))
        || removeLeadingZeros(first).equalsIgnoreCase(removeLeadingZeros(second));
  }

  /** Returns whether two numbers have equal digits, apart from separators and outer zeros. */
  static boolean mayBeEqualNumbers(String first, String second) {
    return DigitGrouping.isNumeric(first)
        && DigitGrouping.isNumeric(second)
        && getSignificantDigits(first).equals(getSignificantDigits(second));
  }

  private static String getSignificantDigits(String text) {
    return text.replaceAll("[^0-9]", "").replaceAll("^0+|0+$", "");
  }

  /** Returns the offset from UTC at the end of a time, or the empty string. */
  static String findZone(String text) {
    Matcher zone = ZONE.matcher(text);
    return zone.find() ? zone.group(1) : "";
  }

  static boolean hasDigit(String text) {
    return DIGITS.matcher(text).find();
  }

  /**
   * Compares the lengths of the groups of digits in which two texts first differ, as in {@code r10}
   * and {@code r9}. Returns 0 if they first differ elsewhere.
   */
  static int compareFirstNumbers(String first, String second) {
    int start = Arrays.mismatch(first.toCharArray(), second.toCharArray());
    while (start > 0 && Character.isDigit(first.charAt(start - 1))) {
      start--;
    }
    Matcher firstDigits = DIGITS.matcher(first).region(Math.max(0, start), first.length());
    Matcher secondDigits = DIGITS.matcher(second).region(Math.max(0, start), second.length());
    return firstDigits.lookingAt() && secondDigits.lookingAt()
        ? Integer.compare(firstDigits.group().length(), secondDigits.group().length())
        : 0;
  }

  private static String getTimePattern(String text) {
    String pattern = WHOLE_YEAR.matcher(WORD.matcher(text).replaceAll("M")).replaceAll("Y");
    return DIGITS.matcher(pattern).replaceAll("0");
  }

  private static String removeLeadingZeros(String text) {
    return LEADING_ZEROS.matcher(text).replaceAll("");
  }

  /**
   * Returns whether the bytes of {@code text} and of those with {@linkplain #hasEqualShape its
   * shape} are in the order of their values, as for {@code 2027/01} and {@code 08:30}.
   */
  static boolean hasRegularOrder(String text) {
    return !IRREGULAR_ORDER.matcher(text).matches();
  }

  /**
   * Returns whether two texts differ only in the values of digits, up to the end of the shorter
   * one, where no group of digits and no word continues.
   */
  static boolean hasEqualShape(byte[] literal, byte[] bytes, int start, int end) {
    int length = Math.min(literal.length, end - start);
    for (int index = 0; index < length; index++) {
      byte value = bytes[start + index];
      if (isDigit(literal[index]) ? !isDigit(value) : literal[index] != value) {
        return false;
      }
    }
    if (literal.length == end - start) {
      return true;
    }
    boolean literalContinues = literal.length > length;
    byte next = literalContinues ? literal[length] : bytes[start + length];
    byte last = literalContinues ? literal[literal.length - 1] : bytes[end - 1];
    return "-/:. T".indexOf(next) >= 0 && (isDigit(last) || last == 'Z');
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }
}
