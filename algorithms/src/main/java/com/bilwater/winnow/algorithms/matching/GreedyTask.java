package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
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
  /** Returns the memory of a task whose merger needs {@code mergeBytes}. */
  static long getRequiredBytes(
      MatchingGraph graph, long setCapacity, ScanBuffer scanBuffer, long mergeBytes) {
    return graph.getVertexSetBytes(setCapacity) + Math.max(scanBuffer.byteCount(), mergeBytes);
  }

  private long getSetCapacity(boolean listsUnmatched) {
    return Math.max(0, graph.domain().maxVertexCount() - (listsUnmatched ? 0 : matchedCount));
  }

  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        getRequiredBytes(
            graph,
            getSetCapacity(inputs.size() > merge.getRunCount()),
            scanBuffer,
            merge.getRequiredBytes()),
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
    RecordWriter state = context.startRun(OutputKind.ROUND_STATE, 0);
    if (last) {
      writeUnmatchedIds(context, matched, state);
    } else {
      matched.writeState(0, 1, state);
    }
    return weightSum.toByteArray();
  }

  private void writeUnmatchedIds(TaskContext context, VertexSet matched, RecordWriter run) {
    RecordBatch page = new RecordBatch(VertexSet.ID_TYPES);
    RecordBatch candidates = new RecordBatch(VertexSet.ID_TYPES);
    byte[] unmatchedFlags = new byte[candidates.getCapacity()];
    try (RecordReader reader = scanBuffer.openInputs(context, merge.getRunCount())) {
      while (reader.readBatch(candidates)) {
        matched.flagAbsentIds(candidates.getLongs(0), candidates.getRowCount(), unmatchedFlags);
        for (int row = 0; row < candidates.getRowCount(); row++) {
          if ((unmatchedFlags[row] & 1) != 0) {
            page.getLongs(0)[page.getRowCount()] = candidates.getLongs(0)[row];
            VertexSet.finishRow(page, run);
          }
        }
      }
    }
    run.writeBatch(page);
  }
}
