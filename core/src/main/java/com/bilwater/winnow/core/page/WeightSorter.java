package com.bilwater.winnow.core.page;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a stream of weighted edges into runs of a fixed row count, and sorts each by weight. The
 * sort is stable, so the output depends only on the records and that count.
 *
 * <p>A sorted weight takes about 2 bits of a page, and a scan for light edges reads only the start
 * of each run. See journal/sorted-input.md.
 *
 * <p>Rows go to a {@link PackedRunSorter} while they fit it. A {@link GeneralRunSorter} takes those
 * that are too heavy for it, and all rows once one does not fit. Not thread-safe.
 */
public final class WeightSorter implements RecordWriter {
  public static final List<ColumnType> TYPES =
      List.of(ColumnType.INT64, ColumnType.INT64, ColumnType.FLOAT64);

  static final int GROUP_ROWS = RecordBatch.getMaxCapacity(TYPES.size());

  private final int runRows;
  private final Supplier<RecordWriter> runFactory;

  /**
   * Two words per row. The general sorter fills it from the start, so its end has room for one word
   * of every packed row.
   */
  private final MemorySegment pairs;

  /** One word per row. The general sorter needs it only for ids that the packed one rejects. */
  private final MemorySegment words;

  /** Empty between calls. */
  private final RecordBatch output = new RecordBatch(TYPES);

  private @Nullable PackedRunSorter packedSorter;
  private @Nullable GeneralRunSorter generalSorter;
  private int bufferedCount;

  /**
   * Allocates {@link #getRequiredBytes} from {@code memory}.
   *
   * @param runFactory starts the next run
   */
  public WeightSorter(TaskMemory memory, int runRows, Supplier<RecordWriter> runFactory) {
    this.runRows = runRows;
    this.runFactory = runFactory;
    long columnBytes = getRequiredBytes(runRows) / TYPES.size();
    pairs = memory.allocateBytes("sorted rows", 2 * columnBytes);
    words = memory.allocateBytes("sorted ids", columnBytes);
  }

  public static long getRequiredBytes(int runRows) {
    return (long) GeneralRunSorter.getChunkCount(runRows)
        * GeneralRunSorter.CHUNK_ROWS
        * TYPES.size()
        * Long.BYTES;
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    for (int row = 0; row < batch.getRowCount(); ) {
      int count =
          Math.min(GROUP_ROWS, Math.min(batch.getRowCount() - row, runRows - bufferedCount));
      addRows(row == 0 ? batch : copyRows(batch, row, count), count);
      row += count;
      bufferedCount += count;
      if (bufferedCount == runRows) {
        finishRun();
      }
    }
  }

  /** C2 vectorizes a loop only if it uses the same index in all arrays. */
  private static RecordBatch copyRows(RecordBatch batch, int firstRow, int count) {
    RecordBatch copy = new RecordBatch(TYPES, count);
    System.arraycopy(batch.getLongs(0), firstRow, copy.getLongs(0), 0, count);
    System.arraycopy(batch.getLongs(1), firstRow, copy.getLongs(1), 0, count);
    System.arraycopy(batch.getDoubles(2), firstRow, copy.getDoubles(2), 0, count);
    return copy;
  }

  private void addRows(RecordBatch batch, int count) {
    if (packedSorter == null && generalSorter == null) {
      packedSorter = PackedRunSorter.tryCreate(batch, count, runRows, words, pairs, output);
    }
    RecordWriter generalWriter = rows -> getGeneralSorter().addRows(rows, rows.getRowCount());
    if (packedSorter != null && !packedSorter.tryAddRows(batch, count, generalWriter)) {
      packedSorter.drainRows(generalWriter, false);
      packedSorter = null;
    }
    if (packedSorter == null) {
      getGeneralSorter().addRows(batch, count);
    }
  }

  private GeneralRunSorter getGeneralSorter() {
    if (generalSorter == null) {
      generalSorter = new GeneralRunSorter(runRows, pairs, words, output);
    }
    return generalSorter;
  }

  /** Writes the buffered rows, if there are any, as a run. */
  public void finishRun() {
    if (bufferedCount == 0) {
      return;
    }
    RecordWriter run = runFactory.get();
    if (packedSorter != null) {
      boolean effective = packedSorter.getHeavyRowCount() <= runRows / 2;
      packedSorter.drainRows(run, true);
      packedSorter = effective ? packedSorter : null;
    }
    if (generalSorter != null) {
      generalSorter.drainRows(run);
    }
    flushBatch(output, run);
    bufferedCount = 0;
  }

  /** Writes and removes the rows of {@code batch}, if it has any. */
  static void flushBatch(RecordBatch batch, RecordWriter writer) {
    if (batch.getRowCount() > 0) {
      writer.writeBatch(batch);
      batch.setRowCount(0);
    }
  }
}
