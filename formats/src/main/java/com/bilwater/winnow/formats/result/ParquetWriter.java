package com.bilwater.winnow.formats.result;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.result.ResultWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Writes Parquet with required columns in checksummed, uncompressed PLAIN pages.
 *
 * <p>The heap holds one row group of at most about 1 MiB, and about 200 bytes of metadata for each
 * column of each earlier row group. A row group with more than {@code maxBufferedRowCount} rows is
 * only measured for its page headers, and then read again for each column.
 */
final class ParquetWriter implements ResultWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
  private static final int ROW_GROUP_BYTES = 1024 * 1024;

  private final List<Column> columns;
  private final OutputStream output;
  private final long maxBufferedRowCount;
  private final @Nullable RowSource source;
  private final ByteBuffer[] pages;
  private final CRC32[] pageChecksums;
  private final int[] pageSizes;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private long fileOffset;
  private long writtenRowCount;
  private int groupRowCount;
  private int groupBytes;

  /**
   * Whether a string is not UTF-8. All string columns are then binary, so that they can be joined.
   */
  private boolean hasBinaryValues;

  ParquetWriter(
      List<Column> columns,
      OutputStream output,
      long maxBufferedRowCount,
      @Nullable RowSource source) {
    this.columns = List.copyOf(columns);
    this.output = output;
    this.maxBufferedRowCount = maxBufferedRowCount;
    this.source = source;
    pages = new ByteBuffer[columns.size()];
    Arrays.setAll(pages, _ -> allocateBuffer(Long.BYTES));
    pageChecksums = new CRC32[columns.size()];
    Arrays.setAll(pageChecksums, _ -> new CRC32());
    pageSizes = new int[columns.size()];
    writeBytes(MAGIC, MAGIC.length);
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      groupRowCount++;
      for (int column = 0; column < pages.length; column++) {
        appendValue(batch, column, row);
        if (groupRowCount > maxBufferedRowCount) {
          measureValues(column);
          pages[column].clear();
        }
      }
      if (groupBytes >= ROW_GROUP_BYTES) {
        writeRowGroup();
      }
    }
  }

  /** Adds the buffered values of {@code column} to the size and checksum of its page. */
  private void measureValues(int column) {
    pageSizes[column] += pages[column].position();
    pageChecksums[column].update(pages[column].flip());
  }

  @SuppressWarnings("ByteBufferBackingArray") // allocateBuffer returns whole heap buffers.
  private void writeValues(int column) {
    writeBytes(pages[column].array(), pages[column].position());
    pages[column].clear();
  }

  private void copyValuesFromSource(int column) {
    RecordBatch batch = new RecordBatch(Column.getTypes(columns));
    try (RecordReader reader =
        Objects.requireNonNull(source).openRows(writtenRowCount, groupRowCount)) {
      while (reader.readBatch(batch)) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          appendValue(batch, column, row);
        }
        writeValues(column);
      }
    }
  }

  private void appendValue(RecordBatch batch, int column, int row) {
    switch (columns.get(column).type()) {
      case INT64 -> reserveBytes(column, Long.BYTES).putLong(batch.getLongs(column)[row]);
      case FLOAT64 -> reserveBytes(column, Double.BYTES).putDouble(batch.getDoubles(column)[row]);
      case STRING -> {
        StringColumn strings = batch.getStrings(column);
        int length = strings.getLength(row);
        hasBinaryValues =
            hasBinaryValues || !isUtf8(strings.getBytes(), strings.getOffset(row), length);
        reserveBytes(column, Integer.BYTES + length)
            .putInt(length)
            .put(strings.getBytes(), strings.getOffset(row), length);
      }
    }
  }

  private static boolean isUtf8(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] < 0) {
        byte[] reencoded =
            new String(bytes, offset, length, StandardCharsets.UTF_8)
                .getBytes(StandardCharsets.UTF_8);
        return Arrays.equals(reencoded, 0, reencoded.length, bytes, offset, offset + length);
      }
    }
    return true;
  }

  private ByteBuffer reserveBytes(int column, int byteCount) {
    ByteBuffer page = pages[column];
    if (page.remaining() < byteCount) {
      pages[column] =
          allocateBuffer(Math.max(2 * page.capacity(), page.position() + byteCount))
              .put(page.flip());
    }
    groupBytes += byteCount;
    return pages[column];
  }

  private void writeRowGroup() {
    long startOffset = fileOffset;
    List<ColumnChunk> chunks = new ArrayList<>(pages.length);
    for (int column = 0; column < pages.length; column++) {
      measureValues(column);
      PageHeader header =
          new PageHeader(PageType.DATA_PAGE, pageSizes[column], pageSizes[column])
              .setCrc((int) pageChecksums[column].getValue())
              .setData_page_header(
                  new DataPageHeader(groupRowCount, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
      long pageOffset = fileOffset;
      writeStructure(buffer -> Util.writePageHeader(header, buffer));
      writeValues(column);
      if (groupRowCount > maxBufferedRowCount) {
        copyValuesFromSource(column);
      }
      pageSizes[column] = 0;
      pageChecksums[column].reset();
      long chunkBytes = fileOffset - pageOffset;
      ColumnMetaData metadata =
          new ColumnMetaData(
              getPhysicalType(columns.get(column)),
              List.of(Encoding.PLAIN),
              List.of(columns.get(column).name()),
              CompressionCodec.UNCOMPRESSED,
              groupRowCount,
              chunkBytes,
              chunkBytes,
              pageOffset);
      chunks.add(new ColumnChunk(0).setMeta_data(metadata));
    }
    rowGroups.add(new RowGroup(chunks, fileOffset - startOffset, groupRowCount));
    writtenRowCount += groupRowCount;
    groupRowCount = 0;
    groupBytes = 0;
  }

  @Override
  public void finish() {
    if (groupRowCount > 0) {
      writeRowGroup();
    }
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(columns.size()));
    for (Column column : columns) {
      SchemaElement element =
          new SchemaElement(column.name())
              .setType(getPhysicalType(column))
              .setRepetition_type(FieldRepetitionType.REQUIRED);
      schema.add(
          column.type() == ColumnType.STRING && !hasBinaryValues
              ? element.setConverted_type(ConvertedType.UTF8)
              : element);
    }
    FileMetaData footer =
        new FileMetaData(1, schema, writtenRowCount, rowGroups).setCreated_by("winnow");
    long footerOffset = fileOffset;
    writeStructure(buffer -> Util.writeFileMetaData(footer, buffer));
    byte[] trailer = new byte[Integer.BYTES + MAGIC.length];
    ByteBuffer.wrap(trailer)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(Math.toIntExact(fileOffset - footerOffset))
        .put(MAGIC);
    writeBytes(trailer, trailer.length);
    applyOperation(OutputStream::flush, output);
  }

  private static Type getPhysicalType(Column column) {
    return switch (column.type()) {
      case INT64 -> Type.INT64;
      case FLOAT64 -> Type.DOUBLE;
      case STRING -> Type.BYTE_ARRAY;
    };
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  private interface StreamOperation {
    void applyTo(OutputStream stream) throws IOException;
  }

  private void writeStructure(StreamOperation serializer) {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    applyOperation(serializer, buffer);
    writeBytes(buffer.toByteArray(), buffer.size());
  }

  private void writeBytes(byte[] bytes, int length) {
    applyOperation(stream -> stream.write(bytes, 0, length), output);
    fileOffset += length;
  }

  private static void applyOperation(StreamOperation operation, OutputStream stream) {
    try {
      operation.applyTo(stream);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
