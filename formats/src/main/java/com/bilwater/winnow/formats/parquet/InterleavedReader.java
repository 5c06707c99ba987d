package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** Advances a few columns together, each with its own share of the workspace, to fill batches. */
final class InterleavedReader implements RowGroupReader {
  private static final int MIN_STRING_STEP_ROWS = 16;

  private final OpenFile file;
  private final InputSchema schema;
  private final RecordWriter writer;
  private final RecordBatch batch;
  private final ColumnReader.SplitState split;

  /** The stored columns of the batch that hold strings. */
  private final List<StringColumn> stringColumns = new ArrayList<>();

  InterleavedReader(ColumnReader.SplitState split, ColumnSelection selection, RecordWriter writer) {
    this.split = split;
    file = split.file();
    this.writer = writer;
    schema = selection.schema();
    batch = new RecordBatch(schema.getTypes());
    for (int column = 0; column < schema.columns().size(); column++) {
      if (selection.isStored(column) && batch.getTypes().get(column) == ColumnType.STRING) {
        stringColumns.add(batch.getStrings(column));
      }
    }
  }

  @Override
  public void readRowGroup(
      List<SelectedChunk> chunks, long rowCount, long readAheadEndByte, MemorySegment workspace) {
    List<ColumnReader> readers = new ArrayList<>();
    Map<Integer, VectorReader> vectorsByColumn = new TreeMap<>();
    List<MemorySegment> slices =
        chunks.isEmpty() ? List.of() : divideWorkspace(chunks, rowCount, workspace);
    file.source().announceRanges(chunks.stream().map(SelectedChunk::range).toList());
    try {
      for (int index = 0; index < chunks.size(); index++) {
        SelectedChunk chunk = chunks.get(index);
        if (chunks.stream()
            .anyMatch(
                other -> other.batchColumn() == chunk.batchColumn() && other.column().isList())) {
          vectorsByColumn
              .computeIfAbsent(chunk.batchColumn(), _ -> new VectorReader(split))
              .openChunk(chunk, slices.get(index));
        } else {
          ValueSink converter =
              ValueConverter.createSink(chunk, schema, batch, chunk.batchColumn());
          readers.add(
              new ColumnReader(
                  split,
                  chunk,
                  ColumnReader.Position.createStart(chunk),
                  converter,
                  slices.get(index)));
        }
      }
      for (long remainingRows = rowCount; remainingRows > 0; ) {
        int stepRows = (int) Math.min(remainingRows, reserveRows());
        int startRow = batch.getRowCount();
        for (ColumnReader reader : readers) {
          reader.readRows(startRow, startRow + stepRows);
        }
        for (VectorReader reader : vectorsByColumn.values()) {
          reader.readRows(schema, batch, startRow, startRow + stepRows);
        }
        batch.setRowCount(startRow + stepRows);
        remainingRows -= stepRows;
      }
    } finally {
      readers.forEach(ColumnReader::close);
      vectorsByColumn.values().forEach(VectorReader::close);
    }
  }

  /** Returns a workspace with which no page of {@code chunks} is streamed or refused. */
  static long getSufficientBytes(List<SelectedChunk> chunks, long rowCount) {
    return chunks.stream().mapToLong(chunk -> chunk.getSufficientBytes(rowCount)).sum();
  }

  /**
   * Gives each selected column room for its whole chunk or else for a large dictionary, and an
   * equal share of the remainder.
   */
  private List<MemorySegment> divideWorkspace(
      List<SelectedChunk> chunks, long rowCount, MemorySegment workspace) {
    int columnCount = chunks.size();
    long smallChunkBytes = workspace.byteSize() / columnCount / 4;
    ToLongFunction<SelectedChunk> minSize =
        getSufficientBytes(chunks, rowCount) <= workspace.byteSize()
            ? chunk -> chunk.getSufficientBytes(rowCount)
            : chunk ->
                chunk.uncompressedBytes() < smallChunkBytes
                    ? 0
                    : ColumnReader.readDictionarySize(file, chunk);
    long[] minSizes = chunks.stream().mapToLong(minSize).toArray();
    long minBytes = LongStream.of(minSizes).sum();
    if (minBytes > workspace.byteSize()) {
      throw InputErrors.createLimitExceeded(
          file.getLocation(),
          "the dictionaries of a row group need %d bytes, but the limit is %d; write smaller row groups"
              .formatted(minBytes, workspace.byteSize()));
    }
    List<MemorySegment> slices = new ArrayList<>();
    long offset = 0;
    for (long size : minSizes) {
      slices.add(
          workspace.asSlice(
              offset, (size + (workspace.byteSize() - minBytes) / columnCount) & -Long.BYTES));
      offset += slices.getLast().byteSize();
    }
    return slices;
  }

  /** Flushes a full batch, and returns how many more rows fit, even with the longest ids. */
  private int reserveRows() {
    if (batch.getRowCount() == batch.getCapacity()
        || countFittingStrings() < MIN_STRING_STEP_ROWS) {
      flushBatch();
    }
    return Math.min(batch.getCapacity() - batch.getRowCount(), countFittingStrings());
  }

  private int countFittingStrings() {
    int count = Integer.MAX_VALUE;
    for (StringColumn strings : stringColumns) {
      int freeBytes = RecordBatch.MAX_STRING_BYTES - strings.getOffset(batch.getRowCount());
      count = Math.min(count, freeBytes / InputLimits.MAX_ID_BYTES);
    }
    return count;
  }

  @Override
  public void flushBatch() {
    if (batch.getRowCount() > 0) {
      writer.writeBatch(batch);
      batch.setRowCount(0);
    }
  }
}
