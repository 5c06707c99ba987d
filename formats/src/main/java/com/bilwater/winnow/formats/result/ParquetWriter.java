package com.bilwater.winnow.formats.result;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.result.ResultWriter;
import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Writes Parquet with required columns in checksummed, uncompressed PLAIN pages.
 *
 * <p>The heap holds one row group of at most about 1 MiB, and about one byte for each column of
 * each earlier row group. A row group with more than {@code maxBufferedRowCount} rows is only
 * measured for its page headers, and then read again in passes. A pass streams one column, and
 * prefetches as many of the following ones as hold the values of one batch.
 */
final class ParquetWriter implements ResultWriter {
  private static final int ROW_GROUP_BYTES = 1024 * 1024;
  private static final int STRUCTURE_BYTES = 1024;

  /** After a read from the source, a larger page or column of strings is not kept for reuse. */
  private static final int MAX_RETAINED_BYTES = 8 << 10;

  private static final int MAX_PREFETCH_BYTES = 32 << 10;

  /** A pass prefetches at most this fraction of the columns, and so none of a narrow table. */
  private static final int PREFETCH_COLUMN_DIVISOR = 16;

  private final List<Column> columns;
  private final OutputStream output;
  private final @Nullable RowSource source;
  private final ByteBuffer[] pages;
  private final CRC32[] pageChecksums;
  private final int[] pageSizes;
  private final int[] stringColumns;
  private final List<ParquetLayout.Group> rowGroups = new ArrayList<>();
  private @Nullable RecordBatch sourceBatch;
  private long maxBufferedRowCount;
  private long fileOffset;
  private long writtenRowCount;
  private int maxBatchRowCount;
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
      @Nullable RowSource source,
      boolean startsFile) {
    this.columns = List.copyOf(columns);
    this.output = output;
    this.maxBufferedRowCount = maxBufferedRowCount;
    this.source = source;
    pages = new ByteBuffer[columns.size()];
    Arrays.setAll(pages, _ -> allocateBuffer(Long.BYTES));
    pageChecksums = new CRC32[columns.size()];
    Arrays.setAll(pageChecksums, _ -> new CRC32());
    pageSizes = new int[columns.size()];
    stringColumns =
        IntStream.range(0, columns.size())
            .filter(column -> columns.get(column).type() == ColumnType.STRING)
            .toArray();
    if (startsFile) {
      writeBytes(ParquetLayout.MAGIC, ParquetLayout.MAGIC.length);
    }
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    maxBatchRowCount = Math.max(maxBatchRowCount, batch.getRowCount());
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

  /**
   * Allocates the pages that the pass of {@code column} prefetches, and returns their end index.
   */
  private int allocatePrefetchPages(int column) {
    int divisor = Math.max(PREFETCH_COLUMN_DIVISOR, Math.ceilDiv(groupRowCount, maxBatchRowCount));
    int maxEndColumn = Math.min(pages.length, column + 1 + pages.length / divisor);
    int endColumn = column + 1;
    int remainingBytes = MAX_PREFETCH_BYTES;
    for (; endColumn < maxEndColumn && pageSizes[endColumn] <= remainingBytes; endColumn++) {
      pages[endColumn] = allocateBuffer(pageSizes[endColumn]);
      remainingBytes -= pageSizes[endColumn];
    }
    return endColumn;
  }

  /** Writes {@code column}, and fills the pages of the later columns before {@code endColumn}. */
  private void copyValuesFromSource(int column, int endColumn) {
    try (RecordReader reader =
        Objects.requireNonNull(source).openRows(writtenRowCount, groupRowCount)) {
      while (appendNextBatch(reader, column, endColumn)) {
        writeValues(column);
      }
    }
    discardLargePage(column);
  }

  /** A write can block for long, so its frame must not refer to a batch of long strings. */
  private boolean appendNextBatch(RecordReader reader, int firstColumn, int endColumn) {
    RecordBatch batch =
        sourceBatch == null ? RecordBatch.createSmallBatch(Column.getTypes(columns)) : sourceBatch;
    boolean hasBatch = reader.readBatch(batch);
    for (int row = 0; hasBatch && row < batch.getRowCount(); row++) {
      for (int column = firstColumn; column < endColumn; column++) {
        appendValue(batch, column, row);
      }
    }
    boolean large = false;
    for (int stringColumn : stringColumns) {
      large |= batch.getStrings(stringColumn).getBytes().length > MAX_RETAINED_BYTES;
    }
    sourceBatch = large ? null : batch;
    return hasBatch;
  }

  private void discardLargePage(int column) {
    if (pages[column].capacity() > MAX_RETAINED_BYTES) {
      pages[column] = allocateBuffer(Long.BYTES);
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
    long[] chunkSizes = new long[pages.length];
    for (int column = 0; column < pages.length; column++) {
      measureValues(column);
    }
    int prefetchEndColumn = 0;
    for (int column = 0; column < pages.length; column++) {
      PageHeader header =
          new PageHeader(PageType.DATA_PAGE, pageSizes[column], pageSizes[column])
              .setCrc((int) pageChecksums[column].getValue())
              .setData_page_header(
                  new DataPageHeader(groupRowCount, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
      long pageOffset = fileOffset;
      writeStructure(buffer -> Util.writePageHeader(header, buffer));
      writeValues(column);
      if (column < prefetchEndColumn) {
        pages[column] = allocateBuffer(Long.BYTES);
      } else if (groupRowCount > maxBufferedRowCount) {
        prefetchEndColumn = allocatePrefetchPages(column);
        copyValuesFromSource(column, prefetchEndColumn);
      }
      pageSizes[column] = 0;
      pageChecksums[column].reset();
      chunkSizes[column] = fileOffset - pageOffset;
    }
    rowGroups.add(ParquetLayout.Group.create(groupRowCount, chunkSizes));
    writtenRowCount += groupRowCount;
    groupRowCount = 0;
    groupBytes = 0;
    if (maxBufferedRowCount > 0 && source != null && source.tryReleaseBuffer()) {
      maxBufferedRowCount = 0;
      Arrays.setAll(pages, _ -> allocateBuffer(Long.BYTES));
    }
  }

  /** Writes the last row group but no footer, and returns what a footer has to describe. */
  ParquetLayout finishRowGroups() {
    if (groupRowCount > 0) {
      writeRowGroup();
    }
    return new ParquetLayout(rowGroups, hasBinaryValues);
  }

  /** Ends a file whose row groups before this writer's have the layouts {@code precedingParts}. */
  void finishFile(List<ParquetLayout> precedingParts) {
    List<ParquetLayout> parts =
        Stream.concat(precedingParts.stream(), Stream.of(finishRowGroups())).toList();
    long footerOffset = fileOffset;
    writeStructure(buffer -> ParquetLayout.writeMetadata(columns, parts, buffer));
    byte[] suffix = new byte[Integer.BYTES + ParquetLayout.MAGIC.length];
    ByteBuffer.wrap(suffix)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(Math.toIntExact(fileOffset - footerOffset))
        .put(ParquetLayout.MAGIC);
    writeBytes(suffix, suffix.length);
    applyOperation(OutputStream::flush, output);
  }

  @Override
  public void finish() {
    finishFile(List.of());
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  private interface StreamOperation {
    void applyTo(OutputStream stream) throws IOException;
  }

  /** Passes on what {@code serializer} writes, in pieces of about {@link #STRUCTURE_BYTES}. */
  private void writeStructure(StreamOperation serializer) {
    OutputStream counter =
        new FilterOutputStream(OutputStream.nullOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            // For a checked exception, the serializer would format the whole footer as its message.
            applyOperation(stream -> stream.write(bytes, offset, length), output);
            fileOffset += length;
          }
        };
    applyOperation(
        stream -> {
          serializer.applyTo(stream);
          stream.flush();
        },
        new BufferedOutputStream(counter, STRUCTURE_BYTES));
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
