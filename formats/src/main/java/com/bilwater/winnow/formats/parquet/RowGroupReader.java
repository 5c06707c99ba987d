package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.source.InputErrors;
import com.bilwater.winnow.formats.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Advances the selected columns of row groups together, to fill batches. */
final class RowGroupReader {
  private static final int MIN_STRING_STEP_ROWS = 16;

  private final OpenFile file;
  private final List<ParquetColumn> columns;
  private final ColumnSelection selection;

  private final RecordWriter writer;
  private final RecordBatch batch;
  private final ColumnReader.ScratchArrays scratch = new ColumnReader.ScratchArrays();

  RowGroupReader(
      OpenFile file, List<ParquetColumn> columns, ColumnSelection selection, RecordWriter writer) {
    this.file = file;
    this.columns = columns;
    this.selection = selection;

    this.writer = writer;
    batch = new RecordBatch(selection.schema().getTypes());
  }

  /** Reads {@code group}, whose first row has the 0-based {@code rowIndex} in the file. */
  void readRowGroup(ParquetFooter.RowGroupMetadata group, long rowIndex, MemorySegment workspace) {
    List<ColumnReader> readers = new ArrayList<>();
    List<MemorySegment> slices = divideWorkspace(group, workspace);
    try {
      for (int column = 0; column < selection.fieldIndexes().size(); column++) {
        if (!selection.isStored(column)) {
          continue;
        }
        int field = selection.fieldIndexes().get(column);
        long valueCount = group.chunks().get(field).getNum_values();
        if (valueCount != group.rowCount()) {
          throw new ParquetException(
              "a row group has %d rows, but column %s has %d values"
                  .formatted(group.rowCount(), columns.get(field).name(), valueCount));
        }
        ValueConverter converter =
            new ValueConverter(columns.get(field), selection.schema(), batch, column);
        readers.add(
            new ColumnReader(
                file,
                columns.get(field),
                group.chunks().get(field),
                rowIndex,
                converter,
                slices.get(readers.size()),
                scratch));
      }
      for (long remainingRows = group.rowCount(); remainingRows > 0; ) {
        int rowCount = (int) Math.min(remainingRows, reserveRows());
        int startRow = batch.getRowCount();
        for (ColumnReader reader : readers) {
          reader.readRows(startRow, startRow + rowCount);
        }
        batch.setRowCount(startRow + rowCount);
        remainingRows -= rowCount;
      }
    } finally {
      readers.forEach(ColumnReader::close);
    }
  }

  /**
   * Gives each selected column room for a large dictionary, and an equal share of the remainder.
   */
  private List<MemorySegment> divideWorkspace(
      ParquetFooter.RowGroupMetadata group, MemorySegment workspace) {
    int columnCount = Math.max(1, selection.getStoredFields().size());
    long smallChunkBytes = workspace.byteSize() / columnCount / 4;
    long[] dictionarySizes =
        selection.getStoredFields().stream()
            .map(group.chunks()::get)
            .mapToLong(
                chunk ->
                    chunk.getTotal_uncompressed_size() < smallChunkBytes
                        ? 0
                        : ColumnReader.readDictionarySize(file, chunk))
            .toArray();
    long dictionaryBytes = LongStream.of(dictionarySizes).sum();
    if (dictionaryBytes > workspace.byteSize()) {
      throw InputErrors.createLimitExceeded(
          file.getLocation(),
          "the dictionaries of a row group need %d bytes, but the limit is %d; write smaller row groups"
              .formatted(dictionaryBytes, workspace.byteSize()));
    }
    List<MemorySegment> slices = new ArrayList<>();
    long offset = 0;
    for (long dictionarySize : dictionarySizes) {
      slices.add(
          workspace.asSlice(
              offset,
              (dictionarySize + (workspace.byteSize() - dictionaryBytes) / columnCount)
                  & -Long.BYTES));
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
    if (batch.getTypes().getFirst() != ColumnType.STRING) {
      return Integer.MAX_VALUE;
    }
    int rowCount = batch.getRowCount();
    int usedBytes =
        Math.max(batch.getStrings(0).getOffset(rowCount), batch.getStrings(1).getOffset(rowCount));
    return (RecordBatch.MAX_STRING_BYTES - usedBytes) / InputLimits.MAX_ID_BYTES;
  }

  void flushBatch() {
    if (batch.getRowCount() > 0) {
      writer.writeBatch(batch);
      batch.setRowCount(0);
    }
  }
}
