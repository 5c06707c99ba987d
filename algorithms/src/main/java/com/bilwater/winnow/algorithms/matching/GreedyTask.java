package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.RunMerger;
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
 * pairs, and as state the whole matched set. In the {@code last} round its state is instead the
 * unmatched ones of the vertex ids in its inputs after the sorted runs.
 */
record GreedyTask(
    MatchingGraph graph,
    EdgeWindow window,
    long matchedCount,
    boolean last,
    RunMerger merger,
    ScanBuffer scanBuffer,
    int resultPageRows)
    implements MatchingTask {
  /** Returns the memory of a task whose merger needs {@code mergeBytes}. */
  static long getRequiredBytes(MatchingGraph graph, ScanBuffer scanBuffer, long mergeBytes) {
    return graph.getVertexSetBytes(graph.domain().maxVertexCount())
        + Math.max(scanBuffer.byteCount(), mergeBytes);
  }

  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        getRequiredBytes(graph, scanBuffer, merger.getRequiredBytes(graph.getBufferDomain())),
        merger.getBufferedRecords() + resultPageRows);
  }

  /** Returns the {@linkplain WeightSum#getExactSum exact sum} of the new pairs' weights. */
  @Override
  public byte[] runTask(TaskContext context) {
    VertexSet matched = graph.createVertexSet(context.getMemory(), graph.domain().maxVertexCount());
    if (matchedCount > 0) {
      matched.mergeBroadcast(context, scanBuffer.byteCount());
    }
    boolean ranked = window instanceof EdgeWindow.RankRange;
    GreedyMatcher matcher =
        new GreedyMatcher(
            matched,
            graph.getRankOrder(),
            ranked,
            resultPageRows,
            context.startRun(OutputKind.ROUND_RECORDS, 0));
    merger.mergeRuns(
        context,
        0,
        ranked ? graph.getBufferDomain() : graph.domain(),
        graph.weighted(),
        matcher::assignKeys,
        matcher);
    BigInteger weightSum = matcher.finishRun();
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
    try (RecordReader reader = scanBuffer.openInputs(context, merger.runCount())) {
      while (reader.readBatch(candidates)) {
        for (int row = 0; row < candidates.getRowCount(); row++) {
          long id = candidates.getLongs(0)[row];
          if (!matched.containsId(id)) {
            page.getLongs(0)[page.getRowCount()] = id;
            VertexSet.finishRow(page, run);
          }
        }
      }
    }
    run.writeBatch(page);
  }
}
