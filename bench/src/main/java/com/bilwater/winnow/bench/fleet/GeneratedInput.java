package com.bilwater.winnow.bench.fleet;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.reference.BatchInput;
import java.util.List;

/**
 * Row range {@code partIndex} of {@code partCount} of a generated job's input, without its files.
 */
record GeneratedInput(NightJob job, int partIndex, int partCount) implements BatchInput {
  private static final int SPLIT_ROW_COUNT = 1 << 18;
  private static final int BATCH_ROW_COUNT = 1024;

  @Override
  public InputSchema getSchema() {
    List<Column> columns = job.dataset().getColumns();
    boolean weighted = job.centerCount() == 0 && columns.size() > 2;
    return new InputSchema(columns, weighted, columns.getFirst().name().equals("latitude"), 0);
  }

  @Override
  public int getSplitCount() {
    return Math.toIntExact(
        Math.ceilDiv(getFirstRow(partIndex + 1) - getFirstRow(partIndex), SPLIT_ROW_COUNT));
  }

  @Override
  public void readSplit(int splitIndex, RecordWriter writer) {
    RecordBatch batch = new RecordBatch(getSchema().getTypes(), BATCH_ROW_COUNT);
    long startRow = getFirstRow(partIndex) + (long) splitIndex * SPLIT_ROW_COUNT;
    long endRow = Math.min(startRow + SPLIT_ROW_COUNT, getFirstRow(partIndex + 1));
    for (long row = startRow; row < endRow; row += BATCH_ROW_COUNT) {
      job.dataset().fillBatch(row, (int) Math.min(BATCH_ROW_COUNT, endRow - row), batch);
      writer.writeBatch(batch);
    }
  }

  private long getFirstRow(int index) {
    return Math.multiplyExact(job.dataset().getRecordCount(), index) / partCount;
  }
}
