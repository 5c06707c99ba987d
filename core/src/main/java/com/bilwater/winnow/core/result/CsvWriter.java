package com.bilwater.winnow.core.result;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes comma-separated UTF-8 with LF line ends. Numbers round-trip. A string keeps its bytes, and
 * is quoted if a reader could otherwise split it, trim it or take it for a comment.
 */
public final class CsvWriter implements ResultWriter {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final List<Column> columns;
  private final ColumnType[] types;
  private final NumberFormatter[] formatters;
  private final @Nullable ColumnarFormatter columnarFormatter;
  private final OutputStream output;
  private final long maxBufferedRowCount;
  private byte[] buffer = new byte[BUFFER_BYTES];
  private int position;

  /** An upper bound on the rows in {@link #buffer}. */
  private long bufferedRowCount;

  /** Creates a writer that has not yet written a header. */
  public CsvWriter(List<Column> columns, OutputStream output) {
    this(columns, output, Long.MAX_VALUE);
  }

  /** Creates a writer that holds at most {@code maxBufferedRowCount} rows between batches. */
  public CsvWriter(List<Column> columns, OutputStream output, long maxBufferedRowCount) {
    this.maxBufferedRowCount = maxBufferedRowCount;
    this.columns = List.copyOf(columns);
    this.output = output;
    types = Column.getTypes(columns).toArray(ColumnType[]::new);
    formatters = new NumberFormatter[types.length];
    Arrays.setAll(formatters, _ -> new NumberFormatter());
    columnarFormatter =
        ColumnarFormatter.supportsTypes(List.of(types))
            ? new ColumnarFormatter(List.of(types))
            : null;
  }

  /** Returns the header line, which precedes the output of a writer. */
  public static byte[] encodeHeader(List<Column> columns) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    // Without columns, the writer allocates no formatters.
    CsvWriter writer = new CsvWriter(List.of(), bytes);
    writer.writeNames(columns);
    writer.finish();
    return bytes.toByteArray();
  }

  public void writeHeader() {
    writeNames(columns);
  }

  private void writeNames(List<Column> namedColumns) {
    for (Column column : namedColumns) {
      byte[] name = column.name().getBytes(StandardCharsets.UTF_8);
      writeString(name, 0, name.length);
      buffer[position++] = ',';
    }
    buffer[position - 1] = '\n';
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    for (int start = 0; start < batch.getRowCount(); start += ColumnarFormatter.MAX_ROWS) {
      int rowCount = Math.min(ColumnarFormatter.MAX_ROWS, batch.getRowCount() - start);
      if (columnarFormatter != null && columnarFormatter.formatRows(batch, start, rowCount)) {
        reserveBytes(columnarFormatter.getMaxByteCount());
        position = columnarFormatter.writeRows(buffer, position);
      } else {
        for (int row = start; row < start + rowCount; row++) {
          writeRow(batch, row);
        }
      }
    }
    bufferedRowCount += batch.getRowCount();
    if (bufferedRowCount > maxBufferedRowCount) {
      drainBuffer();
      bufferedRowCount = 0;
    }
  }

  private void writeRow(RecordBatch batch, int row) {
    for (int column = 0; column < types.length; column++) {
      reserveBytes(NumberFormatter.MAX_BYTES);
      if (types[column] == ColumnType.INT64) {
        position = NumberFormatter.writeLong(buffer, position, batch.getLongs(column)[row]);
      } else if (types[column] == ColumnType.FLOAT64) {
        position = formatters[column].writeDouble(buffer, position, batch.getDoubles(column)[row]);
      } else {
        StringColumn strings = batch.getStrings(column);
        writeString(strings.getBytes(), strings.getOffset(row), strings.getLength(row));
      }
      buffer[position++] = ',';
    }
    buffer[position - 1] = '\n';
  }

  private void writeString(byte[] bytes, int offset, int length) {
    reserveBytes(2 * length + 3);
    if (!needsQuotes(bytes, offset, offset + length)) {
      System.arraycopy(bytes, offset, buffer, position, length);
      position += length;
      return;
    }
    buffer[position++] = '"';
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] == '"') {
        buffer[position++] = '"';
      }
      buffer[position++] = bytes[index];
    }
    buffer[position++] = '"';
  }

  private static boolean needsQuotes(byte[] bytes, int start, int end) {
    if (start == end || isSpecialFirstByte(bytes[start]) || bytes[end - 1] == ' ') {
      return true;
    }
    if (hasOnlyBytesAboveComma(bytes, start, end)) {
      return false;
    }
    for (int index = start; index < end; index++) {
      int value = bytes[index] & 0xff;
      if (value == ',' || value == '"' || value < ' ') {
        return true;
      }
    }
    return false;
  }

  static boolean isSpecialFirstByte(byte value) {
    return value == ' ' || value == '#' || value == '%' || value == '`' || value == '/';
  }

  /** Checks a word at a time, and is false for fewer bytes. It holds for host names. */
  static boolean hasOnlyBytesAboveComma(byte[] bytes, int start, int end) {
    if (end - start < Long.BYTES) {
      return false;
    }
    long borrows = 0;
    for (int index = start; index < end; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, Math.min(index, end - Long.BYTES));
      borrows |= (word - (',' + 1) * ONES) & ~word;
    }
    return (borrows & (ONES << 7)) == 0;
  }

  private void reserveBytes(int byteCount) {
    if (position + byteCount > buffer.length) {
      drainBuffer();
      if (byteCount > buffer.length) {
        buffer = new byte[byteCount];
      }
    }
  }

  private void drainBuffer() {
    try {
      output.write(buffer, 0, position);
      position = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flushes the rows written so far. More batches may follow. */
  @Override
  public void finish() {
    drainBuffer();
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
