package com.bilwater.winnow.core.result;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.page.PageDecoder;
import com.bilwater.winnow.core.page.PageEncoder;
import com.bilwater.winnow.core.page.PageFormat;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Rows of a table as pages, which a client converts to CSV. They take about a third of the bytes.
 *
 * <p>The stream is {@link #FIRST_BYTE}, the column count, each column's type and name, the pages,
 * and at least {@link #MIN_PADDING_BYTES} zeros. Its version is {@link PageFormat#VERSION}. A
 * reader checks the digest of the CSV instead of the pages' checksums.
 */
public final class PageStream {
  public static final String CONTENT_TYPE = "application/vnd.winnow.pages";

  /** No CSV result starts with this byte, because control characters are quoted. */
  public static final int FIRST_BYTE = 0;

  public static final int MIN_PADDING_BYTES = PageFormat.HEADER_BYTES;

  private PageStream() {}

  /** Returns the bytes that precede the pages. */
  public static byte[] encodeHeader(List<Column> columns) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeByte(FIRST_BYTE);
    output.writeInt(columns.size());
    for (Column column : columns) {
      byte[] name = column.name().getBytes(StandardCharsets.UTF_8);
      output.writeInt(column.type().ordinal());
      output.writeInt(name.length);
      output.write(name);
    }
    return bytes.toByteArray();
  }

  /** Returns a writer of the pages between the header and the padding. It buffers no rows. */
  public static ResultWriter createPageWriter(OutputStream output) {
    return new ResultWriter() {
      private final PageEncoder encoder = new PageEncoder();
      private byte[] page = new byte[0];

      @Override
      public void writeBatch(RecordBatch batch) {
        for (int row = 0; row < batch.getRowCount(); ) {
          int rowCount = PageEncoder.getPageRowCount(batch, row, Long.MAX_VALUE);
          int maxByteCount = (int) PageEncoder.getMaxByteCount(batch, row, rowCount);
          page = page.length < maxByteCount ? new byte[maxByteCount] : page;
          int byteCount = encoder.encodePage(batch, row, rowCount, MemorySegment.ofArray(page), 0);
          try {
            output.write(page, 0, byteCount);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          row += rowCount;
        }
      }

      @Override
      public void finish() {}
    };
  }

  /**
   * Reads {@code stream} to its end and writes its rows to {@code output}.
   *
   * @throws IOException if {@code stream} fails, is truncated or is malformed
   */
  public static void convertToCsv(InputStream stream, OutputStream output, boolean hasHeader)
      throws IOException {
    copyRows(
            stream,
            columns -> {
              CsvWriter writer = new CsvWriter(columns, output);
              if (hasHeader) {
                writer.writeHeader();
              }
              return writer;
            })
        .finish();
  }

  /**
   * Writes the rows of {@code stream} to the writer for its columns, and returns that writer.
   *
   * @throws IOException if {@code stream} fails, is truncated or is malformed
   */
  public static ResultWriter copyRows(
      InputStream stream, Function<List<Column>, ResultWriter> writerFactory) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    List<Column> columns = readHeader(input);
    ResultWriter writer = writerFactory.apply(columns);
    RecordBatch batch = new RecordBatch(Column.getTypes(columns));
    PageDecoder decoder = new PageDecoder();
    byte[] bytes = new byte[PageFormat.MAX_PAGE_BYTES];
    MemorySegment page = MemorySegment.ofArray(bytes);
    while (true) {
      input.readFully(bytes, 0, PageFormat.HEADER_BYTES);
      int byteCount = PageFormat.getByteCount(page, 0);
      if (byteCount == 0) {
        break;
      }
      checkRange("page size", byteCount, PageFormat.HEADER_BYTES, bytes.length);
      input.readFully(bytes, PageFormat.HEADER_BYTES, byteCount - PageFormat.HEADER_BYTES);
      decodePage(decoder, page.asSlice(0, byteCount), batch);
      writer.writeBatch(batch);
    }
    return writer;
  }

  private static List<Column> readHeader(DataInputStream input) throws IOException {
    checkRange("first byte", input.readByte(), FIRST_BYTE, FIRST_BYTE);
    int columnCount = checkRange("column count", input.readInt(), 1, Character.MAX_VALUE);
    ColumnType[] types = ColumnType.values();
    List<Column> columns = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      ColumnType type = types[checkRange("column type", input.readInt(), 0, types.length - 1)];
      byte[] name =
          input.readNBytes(checkRange("name length", input.readInt(), 0, Integer.MAX_VALUE));
      columns.add(new Column(new String(name, StandardCharsets.UTF_8), type));
    }
    return columns;
  }

  private static void decodePage(PageDecoder decoder, MemorySegment page, RecordBatch batch)
      throws IOException {
    int rowCount = checkRange("row count", PageFormat.getRowCount(page, 0), 1, batch.getCapacity());
    try {
      decoder.openPage(page, 0, rowCount);
      decoder.decodeRows(batch);
    } catch (RuntimeException e) {
      throw new IOException("A page of the page stream is malformed: " + e, e);
    }
  }

  private static int checkRange(String name, int value, int min, int max) throws IOException {
    if (value < min || value > max) {
      throw new IOException(
          "A page stream's %s is %d but must be from %d to %d".formatted(name, value, min, max));
    }
    return value;
  }
}
