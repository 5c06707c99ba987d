package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A join run repeats the edges of a sorted run for the tasks that only join them. The copy has no
 * weights, and the edges between two quantiles are sorted by id, so it takes about a quarter fewer
 * bytes. Up to each quantile, it has the same edges as the sorted run.
 */
final class JoinRuns {
  /** The label of a join run, which no partition of {@link VertexGroups} has. */
  static final int PARTITION = 1;

  private JoinRuns() {}

  /** Writes the sorted {@code edges}, and overwrites them. */
  static void writeRun(MsfTask task, TaskContext context, EdgeBuffer edges, long quantileStep) {
    List<EdgeBuffer> buckets = new ArrayList<>();
    for (long start = 0; start < edges.getSize(); start += quantileStep) {
      buckets.add(edges.createSlice(start, Math.min(quantileStep, edges.getSize() - start)));
    }
    context.runInParallel(buckets.size(), index -> sortByIds(buckets.get(index), context));
    EdgeBatch batch = new EdgeBatch(EdgeBatch.MAX_CAPACITY);
    EdgeWriter writer = new EdgeWriter(false, task.outputPageRows());
    RecordWriter run = context.startRun(task.outputKind(), PARTITION);
    for (EdgeBuffer bucket : buckets) {
      for (long position = 0; readBatch(bucket, position, batch); position += batch.getSize()) {
        writer.writeEdges(batch, run);
      }
      writer.flushPage(run);
    }
  }

  private static void sortByIds(EdgeBuffer bucket, TaskContext context) {
    EdgeBatch batch = new EdgeBatch((int) Math.min(EdgeBatch.MAX_CAPACITY, bucket.getSize()));
    for (long position = 0; readBatch(bucket, position, batch); position += batch.getSize()) {
      clearKeys(batch);
      bucket.writeEdges(position, batch, 0, batch.getSize());
    }
    new EdgeSorter(bucket, context::checkCancellation)
        .drainEdges(sorted -> bucket.appendEdges(sorted, 0));
  }

  /** Returns false if {@code position} is the end of {@code edges}. */
  private static boolean readBatch(EdgeBuffer edges, long position, EdgeBatch batch) {
    edges.readEdges(
        position, (int) Math.min(batch.getCapacity(), edges.getSize() - position), batch);
    return batch.getSize() > 0;
  }

  /** Reads the inputs of a split, which are all join runs or all weighted runs. */
  static void readEdges(InputScanner scanner, TaskContext split, Consumer<EdgeBatch> consumer) {
    if (split.getInputs().stream().anyMatch(run -> run.partition() == PARTITION)) {
      // The unit weight of an unweighted edge could equal the excluded key.
      scanner.readInputs(
          split, false, ((Consumer<EdgeBatch>) JoinRuns::clearKeys).andThen(consumer));
    } else {
      scanner.readInputs(split, true, consumer);
    }
  }

  private static void clearKeys(EdgeBatch edges) {
    Arrays.fill(edges.getKeys(), 0, edges.getSize(), Edge.MIN.key());
  }
}
