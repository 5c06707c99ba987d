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
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowCondition} on the values of one column, whose type the literal must have. No
 * condition accepts a null, an empty string or NaN. Not thread-safe.
 */
public final class ValuePredicate {
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}");

  /** How a column stores its values. */
  public enum Kind {
    /** Signed multiples of 10^-scale. */
    INTEGER,
    /** Unsigned integers and wide decimals, which are tested as their exact text. */
    DECIMAL,
    FLOAT16,
    FLOAT,
    DOUBLE,
    BOOLEAN,
    /** Days since 1970. */
    DATE,
    /** Multiples of 10^-scale seconds since 1970. */
    TIMESTAMP,
    /** Multiples of 10^-scale seconds since midnight. */
    TIME,
    /** Tested as lower-case text. */
    UUID,
    /** UTF-8, whose bounds are in byte order. */
    STRING,
    /** Another type, which is compared as its text and has no usable bounds. */
    OTHER
  }

  private final RowCondition condition;
  private final Kind kind;
  private final int scale;

  /** Set if the values are text. */
  private final @Nullable TextComparison text;

  /** The literal of another column, in the unit in which it stores its values. */
  private final BigDecimal threshold;

  private final double number;

  /** The largest stored integer that is at most the literal, and its order relative to it. */
  private final long floor;

  private final int floorOrder;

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
    this.scale = scale;
    String literal = condition.value();
    text =
        switch (kind) {
          case STRING, OTHER -> new TextComparison(condition, decimalPoint);
          case UUID -> {
            if (!UUID.matcher(literal).matches() && !condition.declaredText()) {
              throw createTypeMismatch();
            }
            yield new TextComparison(
                new RowCondition(
                    condition.column(),
                    condition.operator(),
                    literal.toLowerCase(Locale.ROOT),
                    true,
                    true),
                decimalPoint);
          }
          default -> null;
        };
    BigDecimal value = text == null ? parseValue(literal) : BigDecimal.ZERO;
    if (value == null || (text == null && condition.declaredText())) {
      throw createTypeMismatch();
    }
    threshold = value;
    number = roundNumber(threshold.doubleValue());
    BigDecimal rounded =
        threshold
            .setScale(0, RoundingMode.FLOOR)
            .max(BigDecimal.valueOf(Long.MIN_VALUE))
            .min(BigDecimal.valueOf(Long.MAX_VALUE));
    floor = rounded.longValueExact();
    floorOrder = rounded.compareTo(threshold);
  }

  /** Converts the text of a value to the column's unit; returns null if it has another type. */
  private @Nullable BigDecimal parseValue(String value) {
    if (kind == Kind.BOOLEAN) {
      Boolean truth = Notations.parseBoolean(value);
      return truth == null ? null : truth ? BigDecimal.ONE : BigDecimal.ZERO;
    }
    BigDecimal parsed =
        switch (kind) {
          case DATE, TIMESTAMP -> Notations.parseSeconds(value);
          case TIME -> value.contains(":") ? Notations.parseSeconds("1970-01-01T" + value) : null;
          default -> Notations.parseDecimal(value);
        };
    if (parsed == null) {
      return null;
    }
    return kind == Kind.DATE
        ? parsed.divide(SECONDS_PER_DAY, MathContext.DECIMAL128)
        : parsed.movePointRight(scale);
  }

  private WinnowException createTypeMismatch() {
    return InputErrors.createInvalidParameter(
        "%s does not fit the type of its column; the value must be %s"
            .formatted(condition.formatOption(), describeType()));
  }

  private String describeType() {
    return switch (kind) {
      case DATE, TIMESTAMP -> "a date or time, such as 2027-01-08 or 2027-01-08T02:00:00Z";
      case TIME -> "a time of day, such as 02:00 or 14:30:00.5";
      case BOOLEAN -> "true or false";
      case UUID -> "a UUID";
      default -> "a number";
    };
  }

  /** Returns whether the condition can accept a word that it does not name, such as NULL. */
  public boolean matchesUnnamedWords() {
    return text != null && text.matchesUnnamedWords();
  }

  /** Tests a stored integer, date or time, or a boolean as 0 or 1. */
  public boolean matchesInteger(long value) {
    return condition.operator().acceptsOrder(compareInteger(value));
  }

  /** Tests a time that exceeds {@code value} by 0 to 999 {@code thousandths} of its unit. */
  public boolean matchesFraction(long value, int thousandths) {
    return value != floor
        ? matchesInteger(value)
        : condition
            .operator()
            .acceptsOrder(
                BigDecimal.valueOf(thousandths, 3)
                    .add(BigDecimal.valueOf(value))
                    .compareTo(threshold));
  }

  private int compareInteger(long value) {
    return value == floor ? floorOrder : Long.compare(value, floor);
  }

  /** Tests a floating-point number against the literal in the precision of the column's type. */
  public boolean matchesNumber(double value) {
    return !Double.isNaN(value) && condition.operator().acceptsOrder(compareNumber(value));
  }

  private int compareNumber(double value) {
    return Double.compare(value + 0.0, number + 0.0);
  }

  private double roundNumber(double value) {
    return switch (kind) {
      case FLOAT16 -> Float.float16ToFloat(Float.floatToFloat16((float) value));
      case FLOAT -> (float) value;
      default -> value;
    };
  }

  private boolean isFloatingPoint() {
    return kind == Kind.FLOAT16 || kind == Kind.FLOAT || kind == Kind.DOUBLE;
  }

  /** Tests a value of any kind by its text, such as that of a table's partition. */
  public boolean matchesText(String value) {
    if (text != null || value.isEmpty()) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      return matchesText(bytes, 0, bytes.length);
    }
    if (isFloatingPoint() && value.matches("(?i)nan|[+-]?inf(inity)?")) {
      return !value.equalsIgnoreCase("nan")
          && matchesNumber(
              value.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
    }
    BigDecimal parsed = parseValue(value);
    if (parsed == null) {
      throw InputErrors.createInvalidParameter(
          "%s cannot be compared with the value %s, which is not %s"
              .formatted(condition.formatOption(), InputErrors.quoteText(value), describeType()));
    }
    return isFloatingPoint()
        ? matchesNumber(roundNumber(parsed.doubleValue()))
        : condition.operator().acceptsOrder(parsed.compareTo(threshold));
  }

  public boolean matchesText(byte[] bytes, int start, int end) {
    return start != end
        && (text == null
            ? matchesText(new String(bytes, start, end - start, StandardCharsets.UTF_8))
            : text.matchesValue(bytes, start, end));
  }

  /**
   * Returns false only if no value within the bounds matches. They have the plain encoding of
   * Parquet, which Iceberg shares, and are empty if unknown.
   */
  public boolean mayMatchBounds(byte[] min, byte[] max) {
    if (min.length == 0 || max.length == 0 || kind == Kind.DECIMAL || kind == Kind.BOOLEAN) {
      return true;
    }
    if (text != null) {
      return kind != Kind.STRING || text.mayMatchBounds(min, max);
    }
    boolean narrow = min.length == Integer.BYTES;
    // The 4-byte bounds of a timestamp are days from before a promotion of its column.
    if (min.length != max.length || (narrow ? kind == Kind.TIMESTAMP : min.length != Long.BYTES)) {
      return true;
    }
    RowCondition.Operator operator = condition.operator();
    ByteBuffer bounds =
        ByteBuffer.allocate(2 * min.length).order(ByteOrder.LITTLE_ENDIAN).put(min).put(max).flip();
    if (!isFloatingPoint()) {
      return operator.acceptsRange(
          compareInteger(narrow ? bounds.getInt() : bounds.getLong()),
          compareInteger(narrow ? bounds.getInt() : bounds.getLong()));
    }
    double minValue = narrow ? bounds.getFloat() : bounds.getDouble();
    double maxValue = narrow ? bounds.getFloat() : bounds.getDouble();
    return !(minValue <= maxValue)
        || operator.acceptsRange(compareNumber(minValue), compareNumber(maxValue));
  }
}
