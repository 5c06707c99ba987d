package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.MissingValues;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Removes the {@link MissingValues} from a reader's batches, which it may modify. An invalid point
 * is dropped. An invalid edge keeps its valid ids as vertices: it gets {@link
 * InputSchema#SKIPPED_WEIGHT}, and is a self-loop if only one id is valid.
 */
final class InvalidRowFilter implements RecordWriter {
  private final boolean hasEdges;
  private final RecordWriter writer;
  private final Consumer<OmittedRows> countConsumer;
  private final RecordBatch output;

  InvalidRowFilter(InputSchema schema, RecordWriter writer, Consumer<OmittedRows> countConsumer) {
    this.writer = writer;
    this.countConsumer = countConsumer;
    output = new RecordBatch(schema.getTypes());
    hasEdges = output.getTypes().getFirst() != ColumnType.FLOAT64;
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    int checkedColumnCount = hasEdges ? 2 : batch.getTypes().size();
    BitSet invalidRows = new BitSet();
    for (int column = 0; column < checkedColumnCount; column++) {
      markMissingValues(batch, column, invalidRows);
    }
    boolean needsCopy = !invalidRows.isEmpty();
    if (checkedColumnCount < batch.getTypes().size()) {
      markMissingValues(batch, checkedColumnCount, invalidRows);
      double[] weights = batch.getDoubles(checkedColumnCount);
      invalidRows.stream().forEach(row -> weights[row] = InputSchema.SKIPPED_WEIGHT);
    }
    int unstoredCount = 0;
    if (needsCopy) {
      unstoredCount = writeRemainingRows(batch, invalidRows);
    } else {
      writer.writeBatch(batch);
    }
    countConsumer.accept(new OmittedRows(invalidRows.cardinality(), unstoredCount, 0));
  }

  private static void markMissingValues(RecordBatch batch, int column, BitSet rows) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (MissingValues.isMissing(batch, column, row)) {
        rows.set(row);
      }
    }
  }

  /** Returns the number of rows that it dropped. */
  private int writeRemainingRows(RecordBatch batch, BitSet invalidRows) {
    int droppedCount = 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      int sourceColumn = hasEdges && MissingValues.isMissing(batch, 0, row) ? 1 : 0;
      int targetColumn = hasEdges && MissingValues.isMissing(batch, 1, row) ? 0 : 1;
      if (hasEdges ? sourceColumn > targetColumn : invalidRows.get(row)) {
        droppedCount++;
      } else {
        appendRow(batch, row, sourceColumn, targetColumn);
      }
    }
    flushOutput();
    return droppedCount;
  }

  /** Appends a row whose first two values come from the given columns. */
  private void appendRow(RecordBatch batch, int row, int firstColumn, int secondColumn) {
    int stringBytes = BatchRows.appendValue(batch, firstColumn, row, output, 0);
    for (int column = 1; column < batch.getTypes().size(); column++) {
      stringBytes =
          Math.max(
              stringBytes,
              BatchRows.appendValue(
                  batch, column == 1 ? secondColumn : column, row, output, column));
    }
    output.setRowCount(output.getRowCount() + 1);
    if (stringBytes > RecordBatch.MAX_STRING_BYTES - InputLimits.MAX_ID_BYTES) {
      flushOutput();
    }
  }

  private void flushOutput() {
    if (output.getRowCount() > 0) {
      writer.writeBatch(output);
      output.setRowCount(0);
    }
  }
}
