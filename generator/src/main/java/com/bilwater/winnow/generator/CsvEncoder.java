package com.bilwater.winnow.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Formats rows of a dataset as CSV text without allocating per row. */
final class CsvEncoder {
  /** A sign, 19 digits, a decimal point and a delimiter. */
  private static final int MAX_NUMBER_BYTES = 22;

  private CsvEncoder() {}

  static ByteBuffer encodeHeader(Dataset dataset) {
    return UTF_8.encode(
        dataset.getFields().stream()
            .map(Dataset.Field::name)
            .collect(Collectors.joining(",", "", "\n")));
  }

  /** Encodes rows {@code fromRow} to {@code toRow}, exclusive, from the last digit to the first. */
  static ByteBuffer encodeRows(Dataset dataset, long fromRow, long toRow) {
    List<Dataset.Field> fields = dataset.getFields();
    byte[][] prefixes =
        fields.stream().map(field -> field.prefix().getBytes(UTF_8)).toArray(byte[][]::new);
    int[] decimalCounts = fields.stream().mapToInt(Dataset.Field::decimalCount).toArray();
    int maxRowBytes =
        Arrays.stream(prefixes).mapToInt(prefix -> prefix.length + MAX_NUMBER_BYTES).sum();
    byte[] text = new byte[Math.toIntExact((toRow - fromRow) * maxRowBytes)];
    long[] values = new long[fields.size()];
    int position = text.length;
    for (long row = toRow - 1; row >= fromRow; row--) {
      dataset.generateRecord(row, values);
      for (int column = values.length - 1; column >= 0; column--) {
        text[--position] = (byte) (column == values.length - 1 ? '\n' : ',');
        position = prependNumber(text, position, values[column], decimalCounts[column]);
        for (int index = prefixes[column].length - 1; index >= 0; index--) {
          text[--position] = prefixes[column][index];
        }
      }
    }
    return ByteBuffer.wrap(text, position, text.length - position);
  }

  /** Writes a fixed-point {@code value} that ends before {@code end}, and returns its start. */
  private static int prependNumber(byte[] text, int end, long value, int decimalCount) {
    int position = end;
    long remainder = Math.abs(value);
    int digitCount = 0;
    do {
      text[--position] = (byte) ('0' + remainder % 10);
      remainder /= 10;
      if (++digitCount == decimalCount) {
        text[--position] = '.';
      }
    } while (remainder > 0 || digitCount <= decimalCount);
    if (value < 0) {
      text[--position] = '-';
    }
    return position;
  }
}
