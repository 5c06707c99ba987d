package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A join run repeats the start of a sorted run for the range that only joins those edges. It has no
 * weights and ascends by higher id, so it takes about a third fewer bytes, and suits a {@link
 * BitmapJoiner}. A {@link JoinRunWriter} writes one for each range.
 */
final class JoinRuns {
  /** The label of a join run, which no partition of {@link VertexGroups} has. */
  static final int PARTITION = 1;

  private static final List<ColumnType> COLUMN_TYPES = List.of(ColumnType.INT64, ColumnType.INT64);

  /** A join run and the higher id of the last edge that was read from it. */
  private record Cursor(RecordReader source, long lastId) {}

  private JoinRuns() {}

  /** Returns whether any input is a join run. The splits then have no other run. */
  static boolean hasJoinRuns(TaskContext context) {
    return context.getInputs().stream().anyMatch(run -> run.partition() == PARTITION);
  }

  /**
   * Reads a split's join runs side by side, as many as the buffers of {@code scanner} allow, so
   * that the higher ids of the batches roughly ascend.
   *
   * @param pageRows the records of the largest page of any run
   */
  static void readEdges(
      InputScanner scanner,
      int pageRows,
      int batchRows,
      TaskContext split,
      Consumer<EdgeBatch> consumer) {
    int runCount = split.getInputs().size();
    long minReaderBytes = TaskMemory.alignSize(2L * TaskContext.getMaxPageBytes(pageRows, 2));
    int readerCount =
        Math.clamp(
            Math.min(
                scanner.readerBytes() / minReaderBytes, scanner.readerRecords() / (2L * pageRows)),
            1,
            Math.max(1, runCount));
    int readerBytes = scanner.readerBytes() / readerCount;
    RecordBatch records = new RecordBatch(COLUMN_TYPES, batchRows);
    for (int firstRun = 0; firstRun < runCount; firstRun += readerCount) {
      long allocatedBytes = split.getMemory().getAllocatedBytes();
      List<RecordReader> sources = new ArrayList<>();
      try {
        for (int run = firstRun; run < Math.min(runCount, firstRun + readerCount); run++) {
          sources.add(
              split.openInputs(
                  run,
                  run + 1,
                  readerBytes - readerBytes % TaskMemory.ALIGNMENT_BYTES,
                  scanner.readerRecords() / readerCount));
        }
        interleaveRuns(sources, records, consumer);
      } finally {
        sources.forEach(RecordReader::close);
      }
      split.getMemory().releaseTo(allocatedBytes);
    }
  }

  private static void interleaveRuns(
      List<RecordReader> sources, RecordBatch records, Consumer<EdgeBatch> consumer) {
    Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::lastId));
    sources.forEach(source -> cursors.add(new Cursor(source, Long.MIN_VALUE)));
    // No key may equal the excluded key, and the lower id is already in the first column.
    long[] keys = new long[records.getCapacity()];
    Arrays.fill(keys, Edge.MIN.key());
    EdgeBatch edges = new EdgeBatch(keys, records.getLongs(0), records.getLongs(1));
    while (!cursors.isEmpty()) {
      RecordReader source = cursors.remove().source();
      if (source.readBatch(records)) {
        edges.setSize(records.getRowCount());
        cursors.add(new Cursor(source, edges.getHigherIds()[edges.getSize() - 1]));
        consumer.accept(edges);
        source.releaseBatch();
      }
    }
  }
}
