package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.Run;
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

  /** The label of a join run in the tiled {@link JoinOrder}. */
  static final int TILED_PARTITION = 2;

  private static final List<ColumnType> COLUMN_TYPES = List.of(ColumnType.INT64, ColumnType.INT64);

  /** A join run and the position of the last edge that was read from it. */
  private record Cursor(RecordReader source, boolean tiled, long position) {}

  private JoinRuns() {}

  /** Returns whether any input is a join run. The splits then have no other run. */
  static boolean hasJoinRuns(TaskContext context) {
    return context.getInputs().stream().anyMatch(JoinRuns::isJoinRun);
  }

  static boolean isJoinRun(Run run) {
    return run.partition() == PARTITION || run.partition() == TILED_PARTITION;
  }

  /**
   * Reads a split's join runs side by side, as many as the buffers of {@code scanner} allow, so
   * that the batches are roughly in the order of the runs.
   *
   * @param pageRows the records of the largest page of any run
   */
  static void readEdges(
      VertexDomain domain,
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
        interleaveRuns(
            domain, sources, split.getInputs().subList(firstRun, runCount), records, consumer);
      } finally {
        sources.forEach(RecordReader::close);
      }
      split.getMemory().releaseTo(allocatedBytes);
    }
  }

  private static void interleaveRuns(
      VertexDomain domain,
      List<RecordReader> sources,
      List<Run> runs,
      RecordBatch records,
      Consumer<EdgeBatch> consumer) {
    JoinOrder order = new JoinOrder(domain);
    Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::position));
    for (int run = 0; run < sources.size(); run++) {
      cursors.add(
          new Cursor(
              sources.get(run), runs.get(run).partition() == TILED_PARTITION, Long.MIN_VALUE));
    }
    // No key may equal the excluded key, and the lower id is already in the first column.
    long[] keys = new long[records.getCapacity()];
    Arrays.fill(keys, Edge.MIN.key());
    EdgeBatch edges = new EdgeBatch(keys, records.getLongs(0), records.getLongs(1));
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      RecordReader source = cursor.source();
      if (source.readBatch(records)) {
        edges.setSize(records.getRowCount());
        long lowerId = edges.getLowerIds()[edges.getSize() - 1];
        long higherId = edges.getHigherIds()[edges.getSize() - 1];
        long position =
            cursor.tiled() ? domain.minId() + order.getPosition(lowerId, higherId) : higherId;
        cursors.add(new Cursor(source, cursor.tiled(), position));
        consumer.accept(edges);
        source.releaseBatch();
      }
    }
  }
}
