package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * Removes the rows that a {@link RowSelector} rejects from the batches of its current row group.
 *
 * <p>A rejected row may have nulls, so the reader marks missing values, and this class refuses
 * those of the accepted rows.
 */
final class RowGroupFilter implements RecordWriter {
  private final OpenFile file;
  private final RowSelector selector;
  private final ColumnSelection selection;
  private final RecordWriter writer;
  private final RecordBatch output;
  private final int[] acceptedRows;
  private long firstRow;
  private long nextRow;
  private long filteredRowCount;
  private long acceptedCount;

  RowGroupFilter(
      OpenFile file, RowSelector selector, ColumnSelection selection, RecordWriter writer) {
    this.file = file;
    this.selector = selector;
    this.selection = selection;
    this.writer = writer;
    output = new RecordBatch(selection.schema().getTypes());
    acceptedRows = new int[output.getCapacity()];
  }

  /** Starts {@code group}; see {@link RowSelector#selectRows}. */
  Optional<MemorySegment> selectRows(
      ParquetFooter.RowGroupMetadata group, MemorySegment workspace) {
    firstRow = group.firstRow();
    nextRow = 0;
    filteredRowCount = 0;
    return selector.selectRows(group, workspace);
  }

  /** Expects the group's rows again from its first, and drops those that it has received. */
  void restartGroup() {
    filteredRowCount = nextRow;
    nextRow = 0;
  }

  /** Returns the number of rows that were written. */
  long getAcceptedCount() {
    return acceptedCount;
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    int count = 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      acceptedRows[count] = row;
      count += nextRow + row < filteredRowCount || selector.isRejected(nextRow + row) ? 0 : 1;
    }
    for (int column = 0; column < batch.getTypes().size(); column++) {
      if (selection.isStored(column)) {
        copyValues(batch, column, count);
        requireValues(column, count);
      }
    }
    nextRow += batch.getRowCount();
    acceptedCount += count;
    if (count > 0) {
      output.setRowCount(count);
      writer.writeBatch(output);
    }
  }

  private void copyValues(RecordBatch batch, int column, int count) {
    switch (batch.getTypes().get(column)) {
      case INT64 -> {
        long[] source = batch.getLongs(column);
        long[] target = output.getLongs(column);
        for (int row = 0; row < count; row++) {
          target[row] = source[acceptedRows[row]];
        }
      }
      case FLOAT64 -> {
        double[] source = batch.getDoubles(column);
        double[] target = output.getDoubles(column);
        for (int row = 0; row < count; row++) {
          target[row] = source[acceptedRows[row]];
        }
      }
      case STRING -> {
        StringColumn source = batch.getStrings(column);
        for (int row = 0; row < count; row++) {
          output
              .getStrings(column)
              .setValue(
                  row,
                  source.getBytes(),
                  source.getOffset(acceptedRows[row]),
                  source.getLength(acceptedRows[row]));
        }
      }
    }
  }

  private void requireValues(int column, int count) {
    for (int row = 0; row < count && !selection.schema().skipsInvalidRows(); row++) {
      if (MissingValues.isMissing(output, column, row)) {
        throw InputErrors.createMalformed(
            "%s, row %d, column %s"
                .formatted(
                    file.getLocation(),
                    firstRow + nextRow + acceptedRows[row] + 1,
                    selection.describeColumn(column)),
            "the value is null, empty or not a finite number; fill it in or remove the row"
                + MissingValues.REMEDY);
      }
    }
  }
}
