package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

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
    long columnBytes = (workspace.byteSize() / selection.fieldIndexes().size()) & -Long.BYTES;
    try {
      for (int field : selection.fieldIndexes()) {
        ValueConverter converter =
            new ValueConverter(columns.get(field), selection.schema(), batch, readers.size());
        readers.add(
            new ColumnReader(
                file,
                columns.get(field),
                group.chunks().get(field),
                rowIndex,
                converter,
                workspace.asSlice(readers.size() * columnBytes, columnBytes),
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
