package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.DecimalScaling;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.formats.schema.ValueParser;
import com.bilwater.winnow.formats.schema.ValueRange;
import com.bilwater.winnow.stores.source.InputErrors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.apache.parquet.format.Type;

/**
 * Converts the stored values of a Parquet column to the type of a batch column, and validates them.
 */
final class ValueConverter implements ValueSink {
  private final ParquetColumn source;
  private final RecordBatch batch;
  private final int column;
  private final ColumnType targetType;
  private final ValueRange range;
  private final ValueParser textParser;
  private final Type storedType;
  private final boolean floatingPoint;
  private final boolean unsigned;
  private final boolean plainText;
  private final int scale;
  private final boolean skipsInvalidRows;

  /** From this magnitude on, distinct floating-point ids may have been rounded to one value. */
  private final double floatIdLimit;

  /**
   * Returns the sink that stores the values of {@code chunk} in {@code column} of {@code batch}.
   */
  static ValueSink createSink(
      SelectedChunk chunk, InputSchema schema, RecordBatch batch, int column) {
    return chunk.column().pointAxis() == ParquetColumn.NO_AXIS
        ? new ValueConverter(chunk, schema, batch, column)
        : new PointDecoder(chunk.column().pointAxis(), schema, batch, column);
  }

  /** Returns a converter that only formats the values of {@code chunk}. */
  static ValueConverter createFormatter(SelectedChunk chunk) {
    InputSchema schema =
        new InputSchema(List.of(new Column("value", ColumnType.FLOAT64)), false, false, 0);
    return new ValueConverter(chunk, schema, new RecordBatch(schema.getTypes(), 1), 0);
  }

  ValueConverter(SelectedChunk chunk, InputSchema schema, RecordBatch batch, int column) {
    source = chunk.column();
    this.batch = batch;
    this.column = column;
    targetType = schema.columns().get(column).type();
    range = ValueRange.forColumn(schema, column);
    textParser = new ValueParser(schema, column, (byte) '.');
    storedType = source.getType();
    floatingPoint = source.isFloatingPoint();
    unsigned = source.isUnsigned();
    plainText = !source.isDecimal() && !source.isUuid();
    scale = source.getScale();
    skipsInvalidRows = schema.skipsInvalidRows() || schema.isOptional(column);
    floatIdLimit =
        targetType == ColumnType.STRING && chunk.hasLegacyRules()
            ? Double.POSITIVE_INFINITY
            : switch (storedType) {
              case DOUBLE -> 0x1p53;
              case FLOAT -> 0x1p24;
              default -> 0x1p11;
            };
  }

  @Override
  public boolean acceptsNulls() {
    return skipsInvalidRows;
  }

  @Override
  public void storeNull(int row) {
    MissingValues.storeMissing(batch, column, row);
  }

  @Override
  public int storeWords(long[] words, int count, int startRow) {
    if (targetType == ColumnType.FLOAT64) {
      double[] values = batch.getDoubles(column);
      convertToDoubles(words, count, values, startRow);
      return range.findRefusedValue(values, startRow, startRow + count, skipsInvalidRows)
          - startRow;
    }
    if (targetType == ColumnType.INT64
        && storedType == Type.INT64
        && !unsigned
        && scale == 0
        && !skipsInvalidRows) {
      System.arraycopy(words, 0, batch.getLongs(column), startRow, count);
      return count;
    }
    for (int index = 0; index < count; index++) {
      if (skipsInvalidRows && floatingPoint && !Double.isFinite(toDouble(words[index]))) {
        storeNull(startRow + index);
      } else if (!storeId(words[index], startRow + index)) {
        return index;
      }
    }
    return count;
  }

  private void convertToDoubles(long[] words, int count, double[] values, int startRow) {
    if (storedType == Type.DOUBLE) {
      for (int index = 0; index < count; index++) {
        values[startRow + index] = Double.longBitsToDouble(words[index]) + 0.0;
      }
      return;
    }
    for (int index = 0; index < count; index++) {
      values[startRow + index] = toDouble(words[index]) + 0.0;
    }
  }

  private boolean storeId(long word, int row) {
    if (floatingPoint && Math.abs(toDouble(word)) >= floatIdLimit) {
      return false;
    }
    if (targetType == ColumnType.INT64 && floatingPoint) {
      double value = toDouble(word);
      batch.getLongs(column)[row] = (long) value;
      return value == Math.rint(value);
    }
    if (targetType == ColumnType.INT64 && scale == 0) {
      long value = toInteger(word);
      batch.getLongs(column)[row] = value;
      return value >= 0 || !(unsigned || (skipsInvalidRows && value == MissingValues.MISSING_ID));
    }
    return Double.isFinite(toDouble(word)) && storeText(formatWord(word), row);
  }

  private long toInteger(long word) {
    if (storedType == Type.INT64) {
      return word;
    }
    return unsigned ? Integer.toUnsignedLong((int) word) : (int) word;
  }

  private double toDouble(long word) {
    if (floatingPoint) {
      return switch (storedType) {
        case DOUBLE -> Double.longBitsToDouble(word);
        case FLOAT -> Float.intBitsToFloat((int) word);
        default -> Float.float16ToFloat((short) word);
      };
    }
    long value = toInteger(word);
    boolean exact =
        value <= 1L << 53
            && value >= (unsigned ? 0 : -(1L << 53))
            && scale <= DecimalScaling.MAX_SCALE;
    return exact ? DecimalScaling.scaleExactMantissa(value, scale) : toDecimal(word).doubleValue();
  }

  private BigDecimal toDecimal(long word) {
    long value = toInteger(word);
    return unsigned && value < 0
        ? new BigDecimal(new BigInteger(Long.toUnsignedString(value)), scale)
        : BigDecimal.valueOf(value, scale);
  }

  String formatWord(long word) {
    if (storedType == Type.BOOLEAN) {
      return Boolean.toString(word != 0);
    }
    return source.isFloatingPoint()
        ? Double.toString(toDouble(word))
        : toDecimal(word).toPlainString();
  }

  @Override
  public boolean storeBinary(byte[] bytes, int length, int row) {
    return (plainText || length == 0)
        ? textParser.storeValue(bytes, 0, length, batch, row)
            || textParser.skipValue(bytes, 0, length, batch, row)
        : storeText(formatBinary(bytes, length), row);
  }

  String formatBinary(byte[] bytes, int length) {
    if (plainText || length == 0) {
      return new String(bytes, 0, length, StandardCharsets.UTF_8);
    }
    if (source.isUuid()) {
      ByteBuffer halves = ByteBuffer.wrap(bytes);
      return new UUID(halves.getLong(), halves.getLong()).toString();
    }
    return new BigDecimal(new BigInteger(bytes, 0, length), scale).toPlainString();
  }

  private boolean storeText(String text, int row) {
    // Equal numbers must give one id, whatever the types of their columns.
    String canonicalText =
        scale > 0 || floatingPoint
            ? new BigDecimal(text).stripTrailingZeros().toPlainString()
            : text;
    return textParser.storeValue(
        canonicalText.getBytes(StandardCharsets.ISO_8859_1), 0, canonicalText.length(), batch, row);
  }

  @Override
  public String describeInvalidWord(long word) {
    return describeInvalidValue(formatWord(word));
  }

  @Override
  public String describeInvalidBinary(byte[] bytes, int length) {
    return describeInvalidValue(formatBinary(bytes, length));
  }

  /** Explains why the value {@code text} was not stored. */
  String describeInvalidValue(String text) {
    if (floatingPoint && targetType != ColumnType.FLOAT64) {
      double magnitude = Math.abs(Double.parseDouble(text));
      if (Double.isFinite(magnitude) && magnitude >= floatIdLimit) {
        return "the floating-point id %s has a magnitude of at least %d, so distinct ids may have been rounded to it; export the ids as integers or strings"
            .formatted(text, (long) floatIdLimit);
      }
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return "the value %s is not %s; %s%s"
        .formatted(
            InputErrors.quoteText(text),
            textParser.describeExpectedValue(),
            textParser.describeRemedy(text),
            textParser.isSkippable(bytes, 0, bytes.length) ? MissingValues.REMEDY : "");
  }
}
