package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.Notations.Quantity;
import com.bilwater.winnow.stores.source.InputErrors;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowCondition} on values that have no type but text. The literal and each value together
 * decide the comparison: as numbers, as numbers of one unit, as instants, as booleans, or by bytes.
 * A value is refused if its bytes and its meaning may select different rows. Not thread-safe.
 */
final class TextComparison {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern INFINITY = Pattern.compile("(?i)[+-]?inf(inity)?");
  private static final Pattern LETTERS = Pattern.compile("[A-Za-z]{2}");

  /** The hour after a date. A single digit, or a number after a hyphen, may be a mere counter. */
  private static final Pattern HOUR =
      Pattern.compile(
          "(?i)(?:[T_, ]++(?:at )?|.(?=[0-9]{1,2}(?::|[-._h]?[0-9]{2}| [a-z])))"
              + "(?!0[0-9]{2}(?![0-9 ]))"
              + "([01][0-9]|2[0-4]|[0-9](?=[:h]|[-._]?[0-9]{2}(?![0-9])| ?[ap]\\.?m))");

  private static final Pattern ZONE_NAME =
      Pattern.compile(
          "(?:UTC|GMT)[-+][0-9]|[A-Z][a-z]+/[A-Z]"
              + "|(?<![A-Z])(?!TEST|HOST)(?:[A-Z]{1,2}[SD]T|[CEW]ET|[ECMP]T|MSK)(?![A-Z])");

  /**
   * A time of day after a label. A port or an IP address is none, and digits without separators are
   * one only before a zone.
   */
  private static final Pattern LATE_CLOCK =
      Pattern.compile(
          "(?<![0-9])(?<![0-9][-._])(?:[01]?[0-9]|2[0-3])"
              + "(?::[0-5][0-9]|([-._])[0-5][0-9]\\1[0-5][0-9](?!\\1[0-9]{1,3}(?![0-9]))"
              + "|(?:[0-5][0-9]){1,2}(?=[-_ ]?(?:"
              + ZONE_NAME
              + ")|[-+][01][0-9][034][05](?![0-9])))(?![0-9])");

  /** Digits with one separator, with units as in {@code 12h30}, or with neither. */
  private static final String CLOCK =
      "[0-9]{1,2}(?:([-:._])[0-9]{1,2}(?:\\1[0-9]{1,2})?"
          + "|(?:(?:min|[hms\\u6642\\u65f6\\u5206\\u79d2])[0-9]{0,2})++|[0-9]*+)";

  /** What follows a time of day without moving it. Any other suffix may be a zone. */
  private static final String NEUTRAL_SUFFIX =
      String.join(
          "|",
          // A hexadecimal id or a UUID.
          "[-_.](?:\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-)?\\p{XDigit}{5,}+(?![a-z])",
          // A fraction or a counter, unless it has the digits of an offset.
          "(?:[.,:]|_(?!(?:0[1-9]|1[0-4])[-_]?[034][05](?![0-9])))[0-9]++",
          "-(?:(?:[0-9]{3})++|(?![01][0-9][034][05])[0-9]{4})(?![0-9])",
          "(?<=[0-9])-[0-9](?=\\.[a-z])",
          "[)\\]]",
          "[-_ ]?(?:[ap]\\.m\\.|[ap]m|z|utc|gmt|[-+]00[-:_]?00|\\+00$)",
          "\\.(?:[ct]sv|(?:nd)?jsonl?|parquet|avro|orc|xml|log|txt|dat|bin|pcap(?:ng)?|jpg|png)",
          "\\.(?:tar|zip|t?gz|zstd?|bz2|xz|lz4|snappy)");

  /** A time of day in UTC or, if it has the group {@code offset}, possibly behind UTC. */
  private static final Pattern UTC_TIME =
      Pattern.compile(
          "(?i)(?:(?:[\\W_T&&[^+]]|at )++%s)?(?:%s)*+(?<offset>-[0-9][-:0-9]*+)?"
              .formatted(CLOCK, NEUTRAL_SUFFIX));

  private static final Pattern AFTERNOON = Pattern.compile("(?i)(?<![a-z])p(?:\\.?m)?(?![a-z])");
  private static final Pattern MIDNIGHT = Pattern.compile("(?i)[^1-9]*+|[^1-9]*+12[^1-9]*am");
  private static final double MIN_INEXACT_INTEGER = 0x1p53;
  private static final int DATE_LENGTH = 10;
  private static final int MAX_HOURS_BEHIND_UTC = 12;
  private static final int MAX_HOURS_AHEAD_OF_UTC = 14;
  private static final int MAX_CACHED_BYTES = 64;
  private static final String NOTATION_REMEDY =
      "write both as plain numbers, in one unit, or as ISO 8601 dates or times";

  private final RowCondition condition;
  private final NumberParser numbers;
  private final byte[] literal;
  private final boolean testsOrder;
  private final @Nullable Boolean truth;
  private final @Nullable BigDecimal seconds;
  private final @Nullable Quantity quantity;

  /** Set if the literal is an unquoted number. */
  private final @Nullable BigDecimal decimal;

  private final double number;
  private final boolean resemblesNumber;
  private final boolean hasRegularOrder;
  private final String zone;

  /** Whether an order is tested against an unquoted word with digits, such as {@code r10}. */
  private final boolean isNumberedWord;

  /** Whether no value can be equal to the literal, or be in order with it, except by its bytes. */
  private final boolean comparesOnlyBytes;

  // The last value that needed a pattern. Columns of conditions often repeat their values.
  private final byte[] cachedValue = new byte[MAX_CACHED_BYTES];
  private int cachedLength;
  private boolean cachedResult;

  TextComparison(RowCondition condition, byte decimalPoint) {
    this.condition = condition;
    String value = condition.value();
    numbers = new NumberParser(decimalPoint);
    literal = value.getBytes(StandardCharsets.UTF_8);
    testsOrder = condition.operator().acceptsOrder(-1) != condition.operator().acceptsOrder(1);
    boolean interpreted =
        !condition.declaredText()
            && !(condition.hasLegacyRules()
                && Notations.parseSeconds(value) == null
                && (condition.quoted() || !Notations.isBooleanWord(value)));
    truth = interpreted ? Notations.parseBoolean(value) : null;
    seconds = interpreted ? Notations.parseSeconds(value) : null;
    quantity = testsOrder || !condition.quoted() ? Notations.parseQuantity(value) : null;
    decimal = condition.quoted() ? null : Notations.parseDecimal(value);
    number = decimal == null ? Double.NaN : decimal.doubleValue();
    hasRegularOrder = Notations.hasRegularOrder(value);
    zone = Notations.findZone(value);
    boolean ordersDigits = testsOrder && Notations.hasDigit(value);
    resemblesNumber = Notations.resemblesNumber(value) || (ordersDigits && !hasRegularOrder);
    isNumberedWord = ordersDigits && !resemblesNumber && !condition.quoted();
    comparesOnlyBytes = !interpreted || (!testsOrder && truth == null && !resemblesNumber);
  }

  /** Returns whether the condition can accept a word that it does not name, such as NULL. */
  boolean matchesUnnamedWords() {
    return decimal == null
        && seconds == null
        && condition.operator() != RowCondition.Operator.EQUAL;
  }

  /** Returns false only if no value from {@code min} to {@code max}, in byte order, matches. */
  boolean mayMatchBounds(byte[] min, byte[] max) {
    if (Arrays.equals(min, max)) {
      try {
        return matchesValue(min, 0, min.length);
      } catch (WinnowException _) {
        // Another condition may reject every row.
        return true;
      }
    }
    return (!condition.declaredText() && (resemblesNumber || isNumberedWord || truth != null))
        || condition
            .operator()
            .acceptsRange(compareBytes(min, 0, min.length), compareBytes(max, 0, max.length));
  }

  /** Tests a value that is not empty. */
  boolean matchesValue(byte[] bytes, int start, int end) {
    if (decimal != null) {
      double value = numbers.parseDouble(bytes, start, end);
      if (!Double.isNaN(value)) {
        return acceptsOrder(compareNumber(value, bytes, start, end));
      }
    } else if (hasByteOrder(bytes, start, end)) {
      return acceptsOrder(compareBytes(bytes, start, end));
    }
    if (Arrays.equals(bytes, start, end, cachedValue, 0, cachedLength)) {
      return cachedResult;
    }
    boolean result = matchesNotation(bytes, start, end);
    if (end - start <= MAX_CACHED_BYTES) {
      cachedLength = end - start;
      cachedResult = result;
      System.arraycopy(bytes, start, cachedValue, 0, cachedLength);
    }
    return result;
  }

  /** Integers can differ although they round to the same double. */
  private int compareNumber(double value, byte[] bytes, int start, int end) {
    if (value == number && Math.abs(value) >= MIN_INEXACT_INTEGER) {
      String text = decodeText(bytes, start, end);
      BigDecimal exactValue = INTEGER.matcher(text).matches() ? Notations.parseDecimal(text) : null;
      if (exactValue != null) {
        return exactValue.compareTo(decimal);
      }
    }
    return Double.compare(value, number + 0.0);
  }

  /** Recognizes the frequent values whose bytes decide, without decoding them. */
  private boolean hasByteOrder(byte[] bytes, int start, int end) {
    if (comparesOnlyBytes) {
      return true;
    }
    if (truth != null) {
      return false;
    }
    if (!resemblesNumber && !isNumberedWord) {
      return bytes[start] >= 'A';
    }
    return end - start == literal.length
        && (seconds == null
            ? (hasRegularOrder && zone.isEmpty()) || !testsOrder
            : literal.length == DATE_LENGTH)
        && Notations.hasEqualShape(literal, bytes, start, end);
  }

  private boolean matchesNotation(byte[] bytes, int start, int end) {
    String text = decodeText(bytes, start, end);
    int byteOrder = compareBytes(bytes, start, end);
    if (byteOrder == 0) {
      return acceptsOrder(0);
    }
    Boolean otherTruth = Notations.parseBoolean(text);
    if (truth != null && otherTruth != null) {
      if (Notations.isBooleanWord(text) || Notations.isBooleanWord(condition.value())) {
        return acceptsOrder(Boolean.compare(otherTruth, truth));
      }
      if (!condition.quoted() && otherTruth.equals(truth) && !isOtherLetter(text)) {
        throw createMismatch(text, "both may be the same boolean; write true or false");
      }
    }
    if (decimal != null && numbers.parseInteger(bytes, start, end)) {
      return acceptsOrder(BigDecimal.valueOf(numbers.getIntegerValue()).compareTo(decimal));
    }
    if (decimal != null && INFINITY.matcher(text).matches()) {
      return acceptsOrder(text.startsWith("-") ? -1 : 1);
    }
    if (SourceField.isMissing(text)) {
      return matchesUnnamedWords() && !(testsOrder && resemblesNumber) && acceptsOrder(byteOrder);
    }
    if (seconds != null) {
      return matchesTime(text, byteOrder);
    }
    if (decimal != null) {
      return matchesNonNumber(text);
    }
    if (!resemblesNumber) {
      if ((testsOrder && Notations.isTime(text))
          || (DigitGrouping.isNumeric(text)
              && (Notations.isBooleanWord(condition.value())
                  || (testsOrder && !condition.quoted())))) {
        throw createMismatch(text, "give a value of the column's type");
      }
      int numberOrder = isNumberedWord ? Notations.compareFirstNumbers(text, condition.value()) : 0;
      if (numberOrder != 0 && acceptsOrder(numberOrder) != acceptsOrder(byteOrder)) {
        throw createMismatch(text, "pad their numbers to one length");
      }
      return acceptsOrder(byteOrder);
    }
    return acceptsOrder(
        compareNumericText(text, byteOrder, Notations.hasEqualShape(literal, bytes, start, end)));
  }

  /** Single letters such as F and N are codes more often than booleans. */
  private boolean isOtherLetter(String text) {
    return LETTERS.matcher(text + condition.value()).matches()
        && !text.equalsIgnoreCase(condition.value());
  }

  /** Compares a value with a literal that only resembles a number, or is a quoted one. */
  private int compareNumericText(String text, int byteOrder, boolean hasEqualShape) {
    Quantity other = quantity == null ? null : Notations.parseQuantity(text);
    if (quantity != null && other != null) {
      int order = other.number().compareTo(quantity.number());
      if (other.unit().equals(quantity.unit())) {
        if (other.unit().isEmpty() && acceptsOrder(order) != acceptsOrder(byteOrder)) {
          throw createMismatch(text, "remove the quotes to compare numbers");
        }
        return order;
      }
      if (testsOrder || other.mayEqual(quantity)) {
        throw createMismatch(text, NOTATION_REMEDY);
      }
    }
    boolean comparable =
        testsOrder
            ? (hasRegularOrder && hasEqualShape && (zone.isEmpty() || text.endsWith(zone)))
                || (condition.quoted() && hasRegularOrder && !Notations.resemblesNumber(text))
            : !Notations.mayBeEqualTimes(condition.value(), text)
                && (condition.quoted() || !Notations.mayBeEqualNumbers(condition.value(), text));
    if (!comparable) {
      throw createMismatch(text, NOTATION_REMEDY);
    }
    return byteOrder;
  }

  /** A word differs from every number, and is neither less nor greater. */
  private boolean matchesNonNumber(String text) {
    if (DigitGrouping.isNumeric(text)) {
      throw createMismatch(
          text,
          "remove its thousands separators and padding, or pass --decimal-mark for a decimal"
              + " comma");
    }
    Quantity other = Notations.parseQuantity(text);
    if (!condition.hasLegacyRules()
        && (Notations.isBooleanWord(text)
            || (testsOrder && Notations.resemblesNumber(text))
            || (other != null && quantity != null && other.mayEqual(quantity))
            || Notations.mayBeEqualTimes(condition.value(), text))) {
      throw createMismatch(text, NOTATION_REMEDY);
    }
    return condition.operator() == RowCondition.Operator.NOT_EQUAL;
  }

  private boolean matchesTime(String text, int byteOrder) {
    BigDecimal time =
        condition.hasLegacyRules() ? Notations.parseSeconds(text) : Notations.parseLogSeconds(text);
    if (time != null) {
      return acceptsOrder(time.compareTo(seconds));
    }
    if (!hasDateOrder(text) && (testsOrder || Notations.resemblesNumber(text))) {
      throw createMismatch(
          text,
          "the column must have ISO 8601 dates or times, and any other suffix of a time may be a"
              + " zone");
    }
    return acceptsOrder(byteOrder);
  }

  /**
   * Returns whether the literal is a date, and {@code text} starts with a date whose bytes decide.
   * A time of day may be midnight, and an unknown suffix may be a zone that moves it to another
   * day.
   */
  private boolean hasDateOrder(String text) {
    BigDecimal date =
        literal.length == DATE_LENGTH && text.length() > DATE_LENGTH
            ? Notations.parseSeconds(text.substring(0, DATE_LENGTH))
            : null;
    if (date == null) {
      return false;
    }
    String time = text.substring(DATE_LENGTH);
    long days = date.subtract(seconds).longValue() / TimeUnit.DAYS.toSeconds(1);
    if (condition.hasLegacyRules() || days < -1 || days > 0) {
      return true;
    }
    Matcher clock = HOUR.matcher(time);
    if (!clock.lookingAt()) {
      time = removeLabel(time);
      if (!clock.reset(time).lookingAt()) {
        return true;
      }
    }
    int hour = Integer.parseInt(clock.group(1));
    Matcher utcTime = UTC_TIME.matcher(time);
    if (days < 0) {
      return (utcTime.matches() && utcTime.group("offset") == null)
          || (hour + MAX_HOURS_BEHIND_UTC < TimeUnit.DAYS.toHours(1)
              && !AFTERNOON.matcher(time).find());
    }
    return utcTime.matches()
        ? acceptsOrder(0) == acceptsOrder(1) || !MIDNIGHT.matcher(time).matches()
        : hour > MAX_HOURS_AHEAD_OF_UTC;
  }

  /** Returns the time of day after a label, followed by the label's zone, or else "". */
  private static String removeLabel(String text) {
    Matcher clock = LATE_CLOCK.matcher(text);
    if (!clock.find()) {
      return "";
    }
    Matcher zoneName = ZONE_NAME.matcher(text).region(0, clock.start());
    return " " + text.substring(clock.start()) + (zoneName.find() ? " " + zoneName.group() : "");
  }

  private boolean acceptsOrder(int order) {
    return condition.operator().acceptsOrder(order);
  }

  private int compareBytes(byte[] bytes, int start, int end) {
    return Arrays.compareUnsigned(bytes, start, end, literal, 0, literal.length);
  }

  private WinnowException createMismatch(String text, String remedy) {
    return InputErrors.createInvalidParameter(
        "%s cannot be compared with the value %s; %s. To compare bytes, pass %s"
            .formatted(
                condition.formatOption(),
                InputErrors.quoteText(text),
                remedy,
                condition.withDeclaredText().formatOption()));
  }

  private static String decodeText(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.UTF_8);
  }
}
