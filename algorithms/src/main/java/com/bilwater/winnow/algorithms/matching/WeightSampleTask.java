package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;

/**
 * The reduce task that commits the sample of the {@link WeightWindows}, with the lightest of each
 * edge's duplicates, and the limit of the first window. Its runs are sorted by rank.
 */
record WeightSampleTask(
    WindowMerge merge, int windowSampleCount, ScanBuffer scanBuffer, int pageRows)
    implements MatchingTask {
  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        Math.max(merge.getRequiredBytes(), scanBuffer.byteCount()),
        Math.max(merge.getBufferedRecords(), scanBuffer.recordCount() + windowSampleCount)
            + pageRows,
        merge.threadCount());
  }

  @Override
  public byte[] runTask(TaskContext context) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    RecordWriter run = context.startRun(OutputKind.ROUND_RECORDS, 0);
    EdgeWriter writer = new EdgeWriter(true, pageRows);
    DuplicateFilter filter = new DuplicateFilter();
    RankOrder order = merge.graph().getRankOrder();
    merge.mergeRuns(
        context,
        true,
        (EdgeBatch edges) -> {
          order.assignRanks(edges);
          filter.removeDuplicates(edges);
          order.restoreEdges(edges);
          writer.writeEdges(edges, run);
        });
    writer.flushPage(run);
    context.getMemory().releaseTo(allocatedBytes);
    new WindowLimit(windowSampleCount).writeLimit(context, scanBuffer, 0, _ -> {});
    return new byte[0];
  }
}
