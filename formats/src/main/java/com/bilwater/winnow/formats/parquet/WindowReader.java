package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.ValueRange;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads wide points and lists, whose pages and dictionaries would not fit the workspace together.
 *
 * <p>It decodes a window of rows one column at a time, and then transposes it into batches. So a
 * row group that fits one window is read sequentially and once. In a larger one, a page that
 * crosses the end of a window is read again, and so is a dictionary that is still in use. Windows
 * therefore end with a page of the first column, where the other columns' pages usually end too.
 *
 * <p>Row ids and the named columns of a side input have no window. Their readers share a quarter of
 * the workspace, and fill each batch.
 */
final class WindowReader implements RowGroupReader {
  /** Holds the buffers of a streamed page, and the offsets of a small dictionary. */
  private static final long MIN_PAGE_MEMORY_BYTES = 2 << 20;

  private static final double RANGE_MARGIN = 1.02;
  private static final InputSchema VALUE_SCHEMA =
      new InputSchema(List.of(new Column("value", ColumnType.FLOAT64)), false, false, 0);

  private final OpenFile file;
  private final InputSchema schema;
  private final RecordWriter writer;
  private final RecordBatch batch;
  private final RecordBatch decodedValues =
      new RecordBatch(VALUE_SCHEMA.getTypes(), ValueDecoder.Words.MAX_COUNT);
  private final ColumnReader.SplitState split;

  /** The values of one chunk in the current window. */
  private static final class ChunkWindow {
    private final SelectedChunk chunk;
    private final boolean singlePrecision;
    private MemorySegment values = MemorySegment.NULL;
    private ColumnReader.Position position;

    /** The end of the bytes that have been read. */
    private long loadedEndByte;

    ChunkWindow(SelectedChunk chunk) {
      this.chunk = chunk;
      singlePrecision = chunk.column().isNarrowFloat();
      position = ColumnReader.Position.createStart(chunk);
      loadedEndByte = chunk.range().startByte();
    }

    long getRowBytes() {
      return (long) chunk.valuesPerRow() * (singlePrecision ? Float.BYTES : Double.BYTES);
    }

    /** Returns the share of the chunk's bytes that have been read. */
    double getLoadedShare() {
      ByteRange range = chunk.range();
      return (double) (loadedEndByte - range.startByte()) / (range.endByte() - range.startByte());
    }

    void storeValues(double[] source, int count, long firstValue) {
      if (singlePrecision) {
        for (int index = 0; index < count; index++) {
          values.setAtIndex(
              ValueLayout.JAVA_FLOAT_UNALIGNED, firstValue + index, (float) source[index]);
        }
      } else {
        MemorySegment.copy(
            source, 0, values, ValueLayout.JAVA_DOUBLE_UNALIGNED, firstValue * Double.BYTES, count);
      }
    }

    /** Appends {@code rowCount} rows of the window to the columns of {@code target}. */
    void copyRows(long firstRow, int rowCount, RecordBatch target) {
      int stride = chunk.valuesPerRow();
      int startRow = target.getRowCount();
      for (int element = 0; element < stride; element++) {
        double[] column = target.getDoubles(chunk.batchColumn() + element);
        long index = firstRow * stride + element;
        for (int row = 0; row < rowCount; row++, index += stride) {
          column[startRow + row] =
              singlePrecision
                  ? values.getAtIndex(ValueLayout.JAVA_FLOAT_UNALIGNED, index)
                  : values.getAtIndex(ValueLayout.JAVA_DOUBLE_UNALIGNED, index);
        }
      }
    }
  }

  /** Creates a reader of points. */
  WindowReader(ColumnReader.SplitState split, InputSchema schema, RecordWriter writer) {
    this.split = split;
    file = split.file();
    this.schema = schema;
    this.writer = writer;
    batch = new RecordBatch(schema.getTypes());
  }

  /** Returns a workspace with which no page of {@code chunks} is streamed or refused. */
  static long getSufficientBytes(List<SelectedChunk> chunks, long rowCount) {
    // The row ids get a quarter, and the pages of the other columns two quarters of the remainder.
    return 4
        * (MIN_PAGE_MEMORY_BYTES
            + chunks.stream()
                .mapToLong(chunk -> chunk.getSufficientBytes(rowCount))
                .max()
                .orElse(0));
  }

  @Override
  public void readRowGroup(
      List<SelectedChunk> chunks, long rowCount, long readAheadEndByte, MemorySegment workspace) {
    List<SelectedChunk> idChunks =
        chunks.stream()
            .filter(chunk -> chunk.batchColumn() >= schema.getValueColumnCount())
            .toList();
    long idBytes = (workspace.byteSize() / 4 / Math.max(1, idChunks.size())) & -Long.BYTES;
    List<ColumnReader> ids = new ArrayList<>();
    try {
      for (SelectedChunk chunk : idChunks) {
        ids.add(
            new ColumnReader(
                split,
                chunk,
                ColumnReader.Position.createStart(chunk),
                new ValueConverter(chunk, schema, batch, chunk.batchColumn()),
                workspace.asSlice(ids.size() * idBytes, idBytes)));
      }
      readWindows(
          chunks.stream().filter(chunk -> !idChunks.contains(chunk)).toList(),
          ids,
          rowCount,
          ids.isEmpty() ? readAheadEndByte : 0,
          workspace.asSlice(ids.size() * idBytes));
    } finally {
      ids.forEach(ColumnReader::close);
    }
  }

  private void readWindows(
      List<SelectedChunk> chunks,
      List<ColumnReader> ids,
      long rowCount,
      long readAheadEndByte,
      MemorySegment workspace) {
    List<ChunkWindow> windows = chunks.stream().map(ChunkWindow::new).toList();
    long maxChunkBytes =
        chunks.stream().mapToLong(SelectedChunk::uncompressedBytes).max().orElseThrow();
    // A page is held both compressed and decompressed.
    long pageMemoryBytes =
        MIN_PAGE_MEMORY_BYTES + 2 * Math.clamp(maxChunkBytes, 0, workspace.byteSize() / 4);
    long rowBytes = windows.stream().mapToLong(ChunkWindow::getRowBytes).sum();
    long capacity = Math.min(rowCount, (workspace.byteSize() - pageMemoryBytes) / rowBytes);
    long offset = 0;
    for (ChunkWindow window : windows) {
      window.values = workspace.asSlice(offset, capacity * window.getRowBytes());
      offset += window.values.byteSize();
    }
    MemorySegment pageMemory = workspace.asSlice(Math.ceilDiv(offset, Long.BYTES) * Long.BYTES);
    announceWindow(windows, rowCount, capacity, readAheadEndByte);
    for (long remainingRows = rowCount; remainingRows > 0; ) {
      List<ChunkWindow> unreadWindows = windows;
      long windowRows = remainingRows;
      if (remainingRows > capacity) {
        windowRows = readChunk(windows.getFirst(), capacity / 2, capacity, pageMemory);
        unreadWindows = windows.subList(1, windows.size());
        announceRanges(unreadWindows, windows.getFirst().getLoadedShare(), 0);
      }
      for (ChunkWindow window : unreadWindows) {
        readChunk(window, windowRows, windowRows, pageMemory);
      }
      long firstRow = rowCount - remainingRows;
      remainingRows -= windowRows;
      if (remainingRows > 0) {
        announceWindow(windows, remainingRows, capacity, 0);
      }
      writeRows(windows, ids, firstRow, windowRows);
    }
  }

  /** Announces the last window whole, and of another the first chunk, which shows where it ends. */
  private void announceWindow(
      List<ChunkWindow> windows, long remainingRows, long capacity, long readAheadEndByte) {
    if (remainingRows <= capacity) {
      announceRanges(windows, 1, readAheadEndByte);
    } else {
      double loadedShare = windows.getFirst().getLoadedShare();
      announceRanges(
          windows.subList(0, 1), loadedShare + (1 - loadedShare) * capacity / remainingRows, 0);
    }
  }

  /** Announces the bytes from each chunk's position up to about {@code endShare} of the chunk. */
  private void announceRanges(List<ChunkWindow> windows, double endShare, long readAheadEndByte) {
    List<ByteRange> ranges = new ArrayList<>();
    for (ChunkWindow window : windows) {
      ByteRange chunk = window.chunk.range();
      long startByte = window.position.pageStartByte();
      double estimatedEnd = chunk.startByte() + endShare * (chunk.endByte() - chunk.startByte());
      long endByte = startByte + (long) (RANGE_MARGIN * (estimatedEnd - startByte));
      appendRange(ranges, startByte, Math.clamp(endByte, startByte, chunk.endByte()));
      if (window.position.dictionaryEncoded()) {
        appendRange(ranges, chunk.startByte(), window.position.dictionaryEndByte());
      }
    }
    if (ranges.size() == 1 && ranges.getLast().endByte() < readAheadEndByte) {
      appendRange(ranges, ranges.getLast().endByte(), readAheadEndByte);
    }
    file.source().announceRanges(ranges);
  }

  private static void appendRange(List<ByteRange> ranges, long startByte, long endByte) {
    long gapBytes = ranges.isEmpty() ? -1 : startByte - ranges.getLast().endByte();
    boolean adjacent = gapBytes >= 0 && gapBytes <= ByteSource.MAX_GAP_BYTES;
    ranges.add(new ByteRange(adjacent ? ranges.removeLast().startByte() : startByte, endByte));
  }

  /**
   * Decodes {@code maxRows} rows into {@code window}, or at least {@code minRows} if they end with
   * a page and a further page of that size would not fit. Returns the row count.
   */
  private long readChunk(ChunkWindow window, long minRows, long maxRows, MemorySegment pageMemory) {
    SelectedChunk chunk = window.chunk;
    int stride = chunk.valuesPerRow();
    ValueSink converter =
        ValueConverter.createSink(
            chunk, VALUE_SCHEMA.withSkipping(schema.skipsInvalidRows()), decodedValues, 0);
    try (ColumnReader reader =
        new ColumnReader(split, chunk, window.position, converter, pageMemory)) {
      long valueCount = 0;
      while (valueCount < maxRows * stride) {
        int count = reader.readValues(0, maxRows * stride - valueCount);
        window.storeValues(decodedValues.getDoubles(0), count, valueCount);
        valueCount += count;
        if (reader.isAtPageEnd()
            && valueCount % stride == 0
            && valueCount >= minRows * stride
            && valueCount + reader.getPageValueCount() > maxRows * stride) {
          break;
        }
      }
      window.position = reader.getPosition();
      window.loadedEndByte = reader.getLoadedEndByte();
      return valueCount / stride;
    }
  }

  private void writeRows(
      List<ChunkWindow> windows, List<ColumnReader> ids, long firstRow, long rowCount) {
    for (long row = 0; row < rowCount; ) {
      int count = (int) Math.min(rowCount - row, (long) batch.getCapacity() - batch.getRowCount());
      count = Math.min(count, countFittingIds());
      for (ColumnReader reader : ids) {
        reader.readRows(batch.getRowCount(), batch.getRowCount() + count);
      }
      for (ChunkWindow window : windows) {
        window.copyRows(row, count, batch);
        checkRanges(window.chunk, firstRow + row, count);
      }
      batch.setRowCount(batch.getRowCount() + count);
      row += count;
      if (batch.getRowCount() == batch.getCapacity() || countFittingIds() == 0) {
        flushBatch();
      }
    }
  }

  /** Returns how many more rows fit the batch, even with the longest ids. */
  private int countFittingIds() {
    return IntStream.range(schema.getValueColumnCount(), batch.getTypes().size())
        .filter(column -> batch.getTypes().get(column) == ColumnType.STRING)
        .map(
            column ->
                (RecordBatch.MAX_STRING_BYTES
                        - batch.getStrings(column).getOffset(batch.getRowCount()))
                    / InputLimits.MAX_ID_BYTES)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /** Checks the latitudes, longitudes and weights among the rows that were just appended. */
  private void checkRanges(SelectedChunk chunk, long firstRow, int rowCount) {
    int startRow = batch.getRowCount();
    for (int column = chunk.batchColumn();
        column < chunk.batchColumn() + chunk.valuesPerRow();
        column++) {
      ValueRange range = ValueRange.forColumn(schema, column);
      double[] values = batch.getDoubles(column);
      int endRow = startRow + rowCount;
      int invalidRow =
          range.equals(ValueRange.FINITE)
              ? endRow
              : range.findRefusedValue(values, startRow, endRow, schema.skipsInvalidRows());
      while (invalidRow < endRow && split.rejectedRows().test(firstRow + invalidRow - startRow)) {
        invalidRow = range.findRefusedValue(values, invalidRow + 1, endRow, true);
      }
      if (invalidRow < endRow) {
        throw InputErrors.createMalformed(
            chunk.describeRow(file, firstRow + invalidRow - startRow),
            new ValueConverter(chunk, schema, batch, column)
                .describeInvalidValue(Double.toString(values[invalidRow])));
      }
    }
  }

  @Override
  public void flushBatch() {
    if (batch.getRowCount() > 0) {
      writer.writeBatch(batch);
      batch.setRowCount(0);
    }
  }
}
