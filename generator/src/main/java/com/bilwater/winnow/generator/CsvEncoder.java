package com.bilwater.winnow.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.stream.Collectors;

/** Formats rows of a dataset as CSV text without allocating per row. */
final class CsvEncoder implements FileEncoder {
  /** Holds the longest host name or number, and a delimiter. */
  static final int MAX_FIELD_BYTES = 32;

  private static final int CHUNK_VALUE_COUNT = 32 * 1024;
  private static final byte[] SITE_PREFIX = "edge-site-".getBytes(UTF_8);
  private static final byte[] HOST_PREFIX = "edge-".getBytes(UTF_8);
  private static final byte[] HOST_SUFFIX = ".cdn.example.net".getBytes(UTF_8);
  private static final int HOST_DIGIT_COUNT = 7;
  private static final byte[][] INVALID_TEXTS = {
    new byte[0], "NaN".getBytes(UTF_8), "timeout".getBytes(UTF_8)
  };

  private final Dataset dataset;

  CsvEncoder(Dataset dataset) {
    this.dataset = dataset;
  }

  @Override
  public int getChunkRowCount() {
    return CHUNK_VALUE_COUNT / dataset.getFields().size();
  }

  @Override
  public void writeHeader(OutputStream output) throws IOException {
    output.write(
        dataset.getFields().stream()
            .map(Dataset.Field::name)
            .collect(Collectors.joining(",", "", "\n"))
            .getBytes(UTF_8));
  }

  /** Encodes from the last digit to the first. */
  @Override
  public Chunk encodeChunk(long fromRow, long toRow) {
    Dataset.Field[] fields = dataset.getFields().toArray(Dataset.Field[]::new);
    byte[] text = new byte[Math.toIntExact((toRow - fromRow) * fields.length * MAX_FIELD_BYTES)];
    long[] values = new long[fields.length];
    int position = text.length;
    for (long row = toRow - 1; row >= fromRow; row--) {
      dataset.generateRecord(row, values);
      for (int column = values.length - 1; column >= 0; column--) {
        text[--position] = (byte) (column == values.length - 1 ? '\n' : ',');
        position =
            values[column] == Dataset.INVALID_VALUE
                ? prependBytes(text, position, INVALID_TEXTS[(int) (row % INVALID_TEXTS.length)])
                : prependValue(text, position, fields[column], values[column]);
      }
    }
    int start = position;
    return output -> output.write(text, start, text.length - start);
  }

  /**
   * Writes a {@code value} of {@code field} that ends before {@code end}, and returns its start.
   */
  static int prependValue(byte[] text, int end, Dataset.Field field, long value) {
    return switch (field.notation()) {
      case INTEGER_ID, DECIMAL -> prependNumber(text, end, value, field.decimalCount());
      case SITE_NAME -> prependBytes(text, prependNumber(text, end, value, 0), SITE_PREFIX);
      case HOST_NAME -> prependHostName(text, end, value);
      case IPV4_ADDRESS -> prependAddress(text, end, value);
    };
  }

  private static int prependHostName(byte[] text, int end, long value) {
    int digitsEnd = prependBytes(text, end, HOST_SUFFIX);
    int position = prependNumber(text, digitsEnd, value, 0);
    while (digitsEnd - position < HOST_DIGIT_COUNT) {
      text[--position] = '0';
    }
    return prependBytes(text, position, HOST_PREFIX);
  }

  private static int prependAddress(byte[] text, int end, long value) {
    int position = prependNumber(text, end, value & 0xff, 0);
    for (int shift = Byte.SIZE; shift < Integer.SIZE; shift += Byte.SIZE) {
      text[--position] = '.';
      position = prependNumber(text, position, (value >>> shift) & 0xff, 0);
    }
    return position;
  }

  private static int prependBytes(byte[] text, int end, byte[] bytes) {
    System.arraycopy(bytes, 0, text, end - bytes.length, bytes.length);
    return end - bytes.length;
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
