package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightSum;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskContext;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs that a task writes. A last task omits excluded edges, and sums the weights. */
final class TaskOutput {
  private final MsfTask task;
  private final TaskContext context;
  private final EdgeWriter writer;
  private final WeightSum totalWeight = new WeightSum();
  private final QuantileCollector quantiles;
  private @Nullable RecordWriter run;

  TaskOutput(MsfTask task, TaskContext context) {
    this.task = task;
    this.context = context;
    quantiles = new QuantileCollector(task.groups().domain());
    writer = new EdgeWriter(true, task.outputPageRows());
  }

  /** See {@link QuantileCollector#expectEdges}. */
  void expectEdges(long count) {
    quantiles.expectEdges(count);
  }

  /** Appends {@code edges} to the current run, or to a new run labelled {@code partition}. */
  void writeEdges(EdgeBatch edges, int partition) {
    if (run == null) {
      run = context.startRun(task.outputKind(), partition);
    }
    if (task.isLastStage()) {

      removeExcludedSuffix(edges);
      addWeights(edges.getKeys(), edges.getSize());
    } else if (task.reportsQuantiles()) {
      quantiles.addEdges(edges);
    }
    writer.writeEdges(edges, run);
  }

  private void removeExcludedSuffix(EdgeBatch edges) {
    while (edges.getSize() > 0 && edges.getKeys()[edges.getSize() - 1] == task.excludedKey()) {
      edges.setSize(edges.getSize() - 1);
    }
  }

  private void addWeights(long[] keys, int count) {
    for (int index = 0; index < count; index++) {
      totalWeight.addWeight(WeightKeys.decodeWeight(keys[index]));
    }
  }

  void endRun() {
    if (run != null) {
      writer.flushPage(run);
      run = null;
    }
  }

  /**
   * Returns the summary of a task that is not last, and ignored the edges from {@code limit} on.
   */
  byte[] encodeSummary(Edge limit, List<Long> inputKeys) {
    return task.reportsQuantiles()
        ? RecordCodec.encode(SortedRuns.Summary.class, quantiles.createSummary(limit, inputKeys))
        : new byte[0];
  }

  /** Returns the distance between the quantiles of the summary. */
  long getQuantileStep() {
    return quantiles.getStep();
  }

  BigInteger getExactWeight() {
    return totalWeight.getExactSum();
  }
}
