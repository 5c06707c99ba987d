package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.math.BigInteger;
import java.util.List;

/**
 * The reduce task that merges a round's sorted runs and extends the matching. It commits the new
 * pairs, and as state their vertices. Its edges are live, so it needs no earlier round's vertices.
 * In the {@code last} round its state is instead the unmatched ones of the vertex ids in its inputs
 * after the sorted runs.
 */
record GreedyTask(
    MatchingGraph graph,
    EdgeWindow window,
    long matchedCount,
    boolean last,
    WindowMerge merge,
    ScanBuffer scanBuffer,
    int resultPageRows)
    implements MatchingTask {
  private long getSetCapacity(boolean listsUnmatched) {
    return Math.max(0, graph.domain().maxVertexCount() - (listsUnmatched ? 0 : matchedCount));
  }

  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        graph.getVertexSetBytes(getSetCapacity(inputs.size() > merge.getRunCount()))
            + Math.max(scanBuffer.byteCount(), merge.getRequiredBytes()),
        merge.getBufferedRecords() + resultPageRows,
        merge.threadCount());
  }

  /** Returns the {@linkplain WeightSum#getExactSum exact sum} of the new pairs' weights. */
  @Override
  public byte[] runTask(TaskContext context) {
    boolean listsUnmatched = context.getInputs().size() > merge.getRunCount();
    VertexSet matched = graph.createVertexSet(context.getMemory(), getSetCapacity(listsUnmatched));
    if (listsUnmatched) {
      matched.mergeBroadcast(context, scanBuffer.byteCount());
    }
    PairWriter writer = new PairWriter(context, graph.weighted(), resultPageRows);
    merge.mergeRuns(
        context, window instanceof EdgeWindow.RankRange, new GreedyMatcher(matched, writer));
    BigInteger weightSum = writer.finishRun();
    if (last) {
      UnmatchedIds.copyAbsentIds(context, scanBuffer, merge.getRunCount(), matched);
    } else {
      matched.writeState(0, 1, context.startRun(OutputKind.ROUND_STATE, 0));
    }
    return weightSum.toByteArray();
  }
}
