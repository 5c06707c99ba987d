package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.stores.source.InputErrors;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowCondition} on the values of one column. No condition accepts a null, an empty string
 * or NaN. Not thread-safe.
 *
 * <p>Text is compared as a number if the literal is an unquoted number, as an instant if both are
 * ISO 8601 dates or times, and otherwise by its bytes. A value is refused if only one of the two is
 * a plain number or time and the other resembles one, because their bytes would select wrong rows.
 */
public final class ValuePredicate {
  private static final Pattern TIME =
      Pattern.compile(
          "([0-9]{4}-[0-9]{2}-[0-9]{2})(?:[T ]([0-9:.]{5,18}) ?(?:UTC|(Z|[+-][0-9:]{2,5}))?)?");
  private static final Pattern NUMBER_PREFIX = Pattern.compile("[+-]?[.,]?[0-9]");
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern INFINITY = Pattern.compile("(?i)[+-]?inf(inity)?");
  private static final double MIN_INEXACT_INTEGER = 0x1p53;
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
  private static final int MAX_LITERAL_SCALE = 400;
  private static final int DATE_LENGTH = 10;

  /** How a column stores its values. */
  public enum Kind {
    /** Signed multiples of 10^-scale. */
    INTEGER,
    FLOATING_POINT,
    /** Days since 1970. */
    DATE,
    /** Multiples of 10^-scale seconds since 1970. */
    TIMESTAMP,
    /** UTF-8, whose bounds are in byte order. */
    STRING,
    /** Another type, which is compared as its text and has no usable bounds. */
    OTHER
  }

  private final RowCondition condition;
  private final Kind kind;
  private final NumberParser numbers;
  private final byte[] literal;
  private final boolean numeric;
  private final boolean logical;

  /** Whether an order is tested against an unquoted literal such as {@code 5ms} or {@code 2,5}. */
  private final boolean resemblesNumber;

  private final @Nullable BigDecimal seconds;
  private final @Nullable BigDecimal decimal;
  private final double number;

  /** The largest stored integer that is at most the literal, and its order relative to it. */
  private long floor;

  private int floorOrder;

  /** Creates a predicate on the fields of a text file. */
  public ValuePredicate(RowCondition condition, byte decimalPoint) {
    this(condition, Kind.STRING, 0, decimalPoint);
  }

  /** Creates a predicate on a typed column, or refuses a literal of another type. */
  public ValuePredicate(RowCondition condition, Kind kind, int scale) {
    this(condition, kind, scale, (byte) '.');
  }

  private ValuePredicate(RowCondition condition, Kind kind, int scale, byte decimalPoint) {
    this.condition = condition;
    this.kind = kind;
    numbers = new NumberParser(decimalPoint);
    literal = condition.value().getBytes(StandardCharsets.UTF_8);
    logical = !condition.quoted() && condition.value().matches("(?i)true|false");
    seconds = parseSeconds(condition.value());
    boolean storesNumbers = kind == Kind.INTEGER || kind == Kind.FLOATING_POINT;
    decimal = condition.quoted() && !storesNumbers ? null : parseDecimal(condition.value());
    numeric = decimal != null;
    resemblesNumber =
        !numeric
            && !condition.quoted()
            && seconds == null
            && testsOrder()
            && NUMBER_PREFIX.matcher(condition.value()).lookingAt();
    number = decimal == null ? Double.NaN : decimal.doubleValue();
    if (kind == Kind.DATE || kind == Kind.TIMESTAMP) {
      BigDecimal time =
          requireLiteral(seconds, "a date or time, such as 2027-01-08 or 2027-01-08T02:00:00Z");
      setFloor(
          kind == Kind.DATE
              ? time.divide(SECONDS_PER_DAY, MathContext.DECIMAL128)
              : time.movePointRight(scale));
    } else if (storesNumbers || numeric) {
      setFloor(requireLiteral(decimal, "a number").movePointRight(scale));
    }
  }

  /** Returns whether the condition can accept a word that it does not name, such as NULL. */
  public boolean matchesUnnamedWords() {
    return !numeric && seconds == null && condition.operator() != RowCondition.Operator.EQUAL;
  }

  private boolean testsOrder() {
    return condition.operator().acceptsOrder(-1) != condition.operator().acceptsOrder(1);
  }

  private BigDecimal requireLiteral(@Nullable BigDecimal value, String expected) {
    if (value == null) {
      throw InputErrors.createInvalidParameter(
          "%s does not fit the type of its column; the value must be %s"
              .formatted(condition.formatOption(), expected));
    }
    return value;
  }

  private void setFloor(BigDecimal threshold) {
    BigDecimal rounded =
        threshold
            .setScale(0, RoundingMode.FLOOR)
            .max(BigDecimal.valueOf(Long.MIN_VALUE))
            .min(BigDecimal.valueOf(Long.MAX_VALUE));
    floor = rounded.longValueExact();
    floorOrder = rounded.compareTo(threshold);
  }

  private static @Nullable BigDecimal parseDecimal(String text) {
    try {
      BigDecimal value = new BigDecimal(text);
      return Math.abs((long) value.scale()) <= MAX_LITERAL_SCALE ? value : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** Returns the seconds since 1970, or null. A time without an offset is in UTC. */
  private static @Nullable BigDecimal parseSeconds(String text) {
    Matcher parts = TIME.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    try {
      LocalTime time =
          parts.group(2) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(2));
      ZoneOffset offset = parts.group(3) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(3));
      Instant instant = LocalDate.parse(parts.group(1)).atTime(time).toInstant(offset);
      return BigDecimal.valueOf(instant.getEpochSecond())
          .add(BigDecimal.valueOf(instant.getNano(), 9));
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** Tests a stored integer, date or timestamp. */
  public boolean matchesInteger(long value) {
    return condition.operator().acceptsOrder(compareInteger(value));
  }

  private int compareInteger(long value) {
    return value == floor ? floorOrder : Long.compare(value, floor);
  }

  /**
   * Tests a floating-point number. For a {@code narrow} one, the literal is rounded to 32 bits too.
   */
  public boolean matchesNumber(double value, boolean narrow) {
    return !Double.isNaN(value) && condition.operator().acceptsOrder(compareNumber(value, narrow));
  }

  private int compareNumber(double value, boolean narrow) {
    return Double.compare(value + 0.0, (narrow ? (float) number : number) + 0.0);
  }

  public boolean matchesText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return matchesText(bytes, 0, bytes.length);
  }

  public boolean matchesText(byte[] bytes, int start, int end) {
    if (start == end) {
      return false;
    }
    if (seconds != null) {
      return matchesTime(bytes, start, end);
    }
    if (resemblesNumber && DigitGrouping.isNumeric(decodeText(bytes, start, end))) {
      throw createMismatch(
          decodeText(bytes, start, end),
          "give a plain number with a decimal point, or quote it to compare text");
    }
    if (!numeric) {
      return condition.operator().acceptsOrder(compareText(bytes, start, end));
    }
    if (numbers.parseInteger(bytes, start, end)) {
      return matchesInteger(numbers.getIntegerValue());
    }
    double value = numbers.parseDouble(bytes, start, end);
    if (Double.isNaN(value)) {
      return matchesNonNumber(decodeText(bytes, start, end));
    }
    // Integers beyond 64 bits and wide decimals can differ although they round to the same double.
    BigDecimal exactValue =
        value == number && (kind == Kind.OTHER || Math.abs(value) >= MIN_INEXACT_INTEGER)
            ? parseExactValue(decodeText(bytes, start, end))
            : null;
    return exactValue == null
        ? matchesNumber(value, false)
        : condition.operator().acceptsOrder(exactValue.compareTo(decimal));
  }

  /** Returns null for the text of a floating-point number, which stands for its nearest double. */
  private @Nullable BigDecimal parseExactValue(String text) {
    return kind == Kind.OTHER || INTEGER.matcher(text).matches() ? parseDecimal(text) : null;
  }

  private boolean matchesNonNumber(String text) {
    if (INFINITY.matcher(text).matches()) {
      return matchesNumber(
          text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY, false);
    }
    if (DigitGrouping.isNumeric(text)) {
      throw createMismatch(
          text,
          "remove its thousands separators and padding, or pass --decimal-mark for a decimal"
              + " comma");
    }
    return condition.operator() == RowCondition.Operator.NOT_EQUAL && !SourceField.isMissing(text);
  }

  private boolean matchesTime(byte[] bytes, int start, int end) {
    // A date and any text that starts with one are in the order of their bytes.
    boolean hasByteOrder =
        literal.length == DATE_LENGTH
            && end - start >= DATE_LENGTH
            && bytes[start + 4] == '-'
            && bytes[start + 7] == '-';
    if (hasByteOrder && end - start == DATE_LENGTH) {
      return condition.operator().acceptsOrder(compareText(bytes, start, end));
    }
    String text = decodeText(bytes, start, end);
    BigDecimal time = parseSeconds(text);
    if (time != null) {
      return condition.operator().acceptsOrder(time.compareTo(seconds));
    }
    if (SourceField.isMissing(text)) {
      return false;
    }
    if (!hasByteOrder && (testsOrder() || NUMBER_PREFIX.matcher(text).lookingAt())) {
      throw createMismatch(text, "the column must have ISO 8601 dates or times");
    }
    return condition.operator().acceptsOrder(compareText(bytes, start, end));
  }

  private WinnowException createMismatch(String text, String remedy) {
    return InputErrors.createInvalidParameter(
        "%s cannot be compared with the value %s; %s"
            .formatted(condition.formatOption(), InputErrors.quoteText(text), remedy));
  }

  private int compareText(byte[] bytes, int start, int end) {
    int order = Arrays.compareUnsigned(bytes, start, end, literal, 0, literal.length);
    return order != 0 && logical
        ? decodeText(bytes, start, end).compareToIgnoreCase(condition.value())
        : order;
  }

  private static String decodeText(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.UTF_8);
  }

  /**
   * Returns false only if no value within the bounds matches. They have the plain encoding of
   * Parquet, which Iceberg shares, and are empty if unknown.
   */
  public boolean mayMatchBounds(byte[] min, byte[] max) {
    if (min.length == 0 || max.length == 0 || kind == Kind.OTHER) {
      return true;
    }
    RowCondition.Operator operator = condition.operator();
    if (kind == Kind.STRING) {
      return Arrays.equals(min, max)
          ? matchesText(min, 0, min.length)
          : numeric
              || logical
              || resemblesNumber
              || seconds != null
              || operator.acceptsRange(
                  compareText(min, 0, min.length), compareText(max, 0, max.length));
    }
    boolean narrow = min.length == Integer.BYTES;
    if (min.length != max.length || !(narrow || min.length == Long.BYTES)) {
      return true;
    }
    ByteBuffer bounds =
        ByteBuffer.allocate(2 * min.length).order(ByteOrder.LITTLE_ENDIAN).put(min).put(max).flip();
    if (kind != Kind.FLOATING_POINT) {
      return operator.acceptsRange(
          compareInteger(narrow ? bounds.getInt() : bounds.getLong()),
          compareInteger(narrow ? bounds.getInt() : bounds.getLong()));
    }
    double minValue = narrow ? bounds.getFloat() : bounds.getDouble();
    double maxValue = narrow ? bounds.getFloat() : bounds.getDouble();
    return !(minValue <= maxValue)
        || operator.acceptsRange(compareNumber(minValue, narrow), compareNumber(maxValue, narrow));
  }
}
