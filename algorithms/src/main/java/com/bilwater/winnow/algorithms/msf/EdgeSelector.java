package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Selects, from one split of an {@link Operation.Select}, exactly the edges that precede a limit.
 * Excluded edges are never selected.
 *
 * <p>The first limit is extrapolated from the first edges, or from one sorted run. If it proves too
 * low, the inputs are read again without it. Whenever the buffer is full, the limit falls to the
 * median of a sample of it, so the expected time is linear in any input order. The output depends
 * only on the records, not on batches.
 */
final class EdgeSelector {
  private static final int SAMPLE_SIZE = 1024;
  private static final int EXTRAPOLATED_EDGE_COUNT = 32 * 1024;

  /** Added to the extrapolated rank, which is imprecise if it is small. */
  private static final int RANK_MARGIN = 16;

  private final MsfTask task;
  private final Operation.Select select;
  private final TaskContext context;
  private final EdgeBuffer buffer;
  private final EdgeBatch batch = new EdgeBatch(SAMPLE_SIZE);
  private final int[] indexes = new int[EdgeBatch.MAX_CAPACITY];
  private final SplittableRandom random = new SplittableRandom(0);
  private final EdgeSorter sorter;
  private Edge limit = Edge.MAX;

  /** The buffer size at which the limit is next lowered. */
  private long maxSize;

  /** The edges that {@link #skipToQuantile} has yet to pass. */
  private long remainingRank;

  EdgeSelector(MsfTask task, Operation.Select select, TaskContext context) {
    this.task = task;
    this.select = select;
    this.context = context;
    buffer = new EdgeBuffer(context.getMemory(), task.groups().domain(), select.getSplitCapacity());
    sorter = new EdgeSorter(buffer, context::checkCancellation);
  }

  /** Reads the inputs, and leaves the selected edges in no order. */
  void selectEdges() {
    boolean extrapolated =
        select.maxSplitEdgeCount() > EXTRAPOLATED_EDGE_COUNT / 2
            && Runs.countRecords(context.getInputs()) > select.getSplitCapacity();
    if (extrapolated && InputScanner.hasSortedInputs(context)) {
      readInputs(findRunQuantile(), select.getSplitCapacity());
    } else if (extrapolated) {
      readInputs(getExcludedLimit(), EXTRAPOLATED_EDGE_COUNT);
    }
    if (buffer.getSize() <= select.maxSplitEdgeCount() / 2) {
      readInputs(getExcludedLimit(), select.getSplitCapacity());
    }
    while (buffer.getSize() > select.maxSplitEdgeCount()) {
      lowerLimit(getTargetCount());
    }
  }

  /** Returns the split's {@link PrefixExtension#sampleKeys}, if its prefix can be extended. */
  List<Long> sampleInputKeys() {
    return ExtensionPlanner.supportsDomain(task.groups().domain())
        ? PrefixExtension.sampleKeys(select.scanner(), context)
        : List.of();
  }

  /** Returns the position from which on edges were ignored. */
  Edge getLimit() {
    return limit;
  }

  EdgeBuffer getEdges() {
    return buffer;
  }

  /** Sorts the selected edges, and passes each sorted batch to {@code consumer}. */
  void sortEdges(Consumer<EdgeBatch> consumer) {
    sorter.drainEdges(
        edges -> {
          buffer.appendEdges(edges, 0);
          consumer.accept(edges);
        });
  }

  private long getTargetCount() {
    return select.maxSplitEdgeCount() * 7L / 8;
  }

  private Edge getExcludedLimit() {
    return new Edge(task.excludedKey(), Long.MIN_VALUE, Long.MIN_VALUE);
  }

  private double getTargetFraction() {
    return (double) getTargetCount() / Math.max(1, Runs.countRecords(context.getInputs()));
  }

  /** Returns the limit that the longest input suggests. */
  private Edge findRunQuantile() {
    int index = InputScanner.findLongestInput(context);
    limit = getExcludedLimit();
    remainingRank =
        (long) (context.getInputs().get(index).recordCount() * getTargetFraction()) + RANK_MARGIN;
    EdgeReader reader = new EdgeReader(task.weightedInput(), select.scanner().batchRows());
    select
        .scanner()
        .readRunStart(context, index, getTargetFraction(), reader, this::skipToQuantile);
    return limit;
  }

  /** Returns false once it has set the limit, which follows all edges of the quantile's weight. */
  private boolean skipToQuantile(EdgeBatch edges) {
    edges.keepEdgesBefore(limit, indexes);
    task.weightRange().removeExcludedEdges(edges);
    if (remainingRank >= edges.getSize()) {
      remainingRank -= edges.getSize();
      return true;
    }
    limit = new Edge(edges.getKeys()[(int) remainingRank] + 1, Long.MIN_VALUE, Long.MIN_VALUE);
    return false;
  }

  private void readInputs(Edge firstLimit, long firstMaxSize) {
    buffer.truncate(0);
    limit = firstLimit;
    maxSize = firstMaxSize;
    select
        .scanner()
        .readLightEdges(
            context, task.weightedInput(), () -> limit.key(), getTargetFraction(), this::addEdges);
  }

  private void addEdges(EdgeBatch edges) {
    edges.keepEdgesBefore(limit, indexes);
    task.weightRange().removeExcludedEdges(edges);
    while (buffer.getSize() + edges.getSize() > maxSize) {
      int freeCount = (int) (maxSize - buffer.getSize());
      buffer.appendEdges(edges, 0);
      buffer.truncate(maxSize);
      edges.removeFirstEdges(freeCount);
      if (maxSize < select.getSplitCapacity()) {
        extrapolateLimit();
      } else {
        lowerLimit(maxSize / 2);
      }
      edges.keepEdgesBefore(limit, indexes);
    }
    buffer.appendEdges(edges, 0);
  }

  private void extrapolateLimit() {
    sorter.drainEdges(edges -> buffer.appendEdges(edges, 0));
    long rank = maxSize * getTargetCount() / Runs.countRecords(context.getInputs());
    buffer.readEdges(rank + RANK_MARGIN, 1, batch);
    applyLimit(batch.getEdge(0));
    maxSize = select.getSplitCapacity();
  }

  /** Lowers the limit so that about {@code targetCount} edges remain, and at least one fewer. */
  private void lowerLimit(long targetCount) {
    long size = buffer.getSize();
    Edge[] sample = new Edge[(int) Math.min(size, SAMPLE_SIZE)];
    for (int index = 0; index < sample.length; index++) {
      buffer.readEdges(random.nextLong(size), 1, batch);
      sample[index] = batch.getEdge(0);
    }
    Arrays.sort(sample);
    applyLimit(sample[(int) (sample.length * targetCount / size)]);
  }

  private void applyLimit(Edge newLimit) {
    limit = newLimit;
    long size = buffer.getSize();
    buffer.truncate(0);
    for (long position = 0; position < size; position += SAMPLE_SIZE) {
      context.checkCancellation();
      buffer.readEdges(position, (int) Math.min(SAMPLE_SIZE, size - position), batch);
      batch.keepEdgesBefore(limit, indexes);
      buffer.appendEdges(batch, 0);
    }
  }
}
