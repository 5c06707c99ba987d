package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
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
 * weights and ascends by higher id, so it takes about a third fewer bytes, and suits an {@link
 * AscendingJoiner}. A {@link JoinRunWriter} writes one for each range.
 */
final class JoinRuns {
  /** The label of a join run, which no partition of {@link VertexGroups} has. */
  static final int PARTITION = 1;

  /** A join run and the higher id of the last edge that was read from it. */
  private record Cursor(RecordReader source, long lastId) {}

  private JoinRuns() {}

  /** Returns whether any input is a join run. A split then has no other run. */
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
      InputScanner scanner, int pageRows, TaskContext split, Consumer<EdgeBatch> consumer) {
    int runCount = split.getInputs().size();
    long minReaderBytes = TaskMemory.alignSize(2L * TaskContext.getMaxPageBytes(pageRows, 2));
    int readerCount =
        Math.clamp(
            Math.min(
                scanner.readerBytes() / minReaderBytes, scanner.readerRecords() / (2L * pageRows)),
            1,
            runCount);
    int readerBytes = scanner.readerBytes() / readerCount;
    EdgeReader reader = new EdgeReader(false, scanner.batchRows());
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
        interleaveRuns(sources, reader, consumer);
      } finally {
        sources.forEach(RecordReader::close);
      }
      split.getMemory().releaseTo(allocatedBytes);
    }
  }

  private static void interleaveRuns(
      List<RecordReader> sources, EdgeReader reader, Consumer<EdgeBatch> consumer) {
    Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::lastId));
    sources.forEach(source -> cursors.add(new Cursor(source, Long.MIN_VALUE)));
    EdgeBatch edges = reader.getEdges();
    while (!cursors.isEmpty()) {
      RecordReader source = cursors.remove().source();
      if (reader.readEdges(source)) {
        source.releaseBatch();
        cursors.add(new Cursor(source, edges.getHigherIds()[edges.getSize() - 1]));
        // The unit weight of an unweighted edge could equal the excluded key.
        Arrays.fill(edges.getKeys(), 0, edges.getSize(), Edge.MIN.key());
        consumer.accept(edges);
      }
    }
  }
}
