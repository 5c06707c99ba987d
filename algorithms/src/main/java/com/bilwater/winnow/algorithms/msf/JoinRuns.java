package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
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
 * AscendingJoiner}. A task writes one for each range.
 */
final class JoinRuns {
  /** The label of a join run, which no partition of {@link VertexGroups} has. */
  static final int PARTITION = 1;

  /**
   * Allows for a share with fewer light edges than others, whose run would pass its range's start.
   */
  private static final double SIZE_MARGIN = 0.99;

  /** A join run and the higher id of the last edge that was read from it. */
  private record Cursor(RecordReader source, long lastId) {}

  private JoinRuns() {}

  /**
   * Writes the join runs of the sorted {@code edges}, and overwrites those. Each ends at a
   * quantile, so that the driver can tell which positions follow it.
   *
   * @param maxSizes the most edges of each run, in ascending order
   */
  static void writeRuns(
      MsfTask task, TaskContext context, EdgeBuffer edges, List<Long> maxSizes, long quantileStep) {
    long[] sizes =
        maxSizes.stream()
            .mapToLong(size -> Math.min(edges.getSize() - 1, (long) (SIZE_MARGIN * size)))
            .map(size -> size - size % quantileStep)
            .filter(size -> size > 0)
            .distinct()
            .toArray();
    long minId = task.groups().domain().minId();
    EdgeBatch batch = new EdgeBatch(EdgeBatch.MAX_CAPACITY);
    long end = 0;
    for (int index = 0; index < sizes.length; index++) {
      for (; readBatch(edges, end, sizes[index], batch); end += batch.getSize()) {
        // The key orders the edges, and the higher id names the shortest run that has them.
        System.arraycopy(batch.getHigherIds(), 0, batch.getKeys(), 0, batch.getSize());
        Arrays.fill(batch.getHigherIds(), minId + index);
        edges.writeEdges(end, batch, 0, batch.getSize());
      }
    }
    edges.truncate(end);
    new EdgeSorter(edges, context::checkCancellation)
        .drainEdges(sorted -> edges.appendEdges(sorted, 0));
    EdgeWriter writer = new EdgeWriter(false, task.outputPageRows());
    int[] indexes = new int[EdgeBatch.MAX_CAPACITY];
    for (int index = sizes.length - 1; index >= 0; index--) {
      RecordWriter run = context.startRun(task.outputKind(), PARTITION);
      long size = edges.getSize();
      edges.truncate(0);
      for (long position = 0;
          readBatch(edges, position, size, batch);
          position += batch.getCapacity()) {
        batch.keepEdges(indexes, selectMembers(batch, minId + index, indexes));
        edges.appendEdges(batch, 0);
        System.arraycopy(batch.getKeys(), 0, batch.getHigherIds(), 0, batch.getSize());
        writer.writeEdges(batch, run);
      }
      writer.flushPage(run);
    }
  }

  /** Returns false if {@code position} is not before {@code end}. */
  private static boolean readBatch(EdgeBuffer edges, long position, long end, EdgeBatch batch) {
    edges.readEdges(position, Math.clamp(end - position, 0, batch.getCapacity()), batch);
    return batch.getSize() > 0;
  }

  private static int selectMembers(EdgeBatch edges, long runId, int[] indexes) {
    long[] shortestRunIds = edges.getHigherIds();
    int count = 0;
    for (int index = 0; index < edges.getSize(); index++) {
      indexes[count] = index;
      count += 1 - (int) ((runId - shortestRunIds[index]) >>> 63);
    }
    return count;
  }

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
