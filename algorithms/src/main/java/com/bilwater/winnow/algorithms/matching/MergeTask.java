package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;

/** Merges some of the runs that are sorted by weight into one, which the round commits. */
record MergeTask(WindowMerge merge) implements MatchingTask {
  TaskPlan createPlan(List<Run> inputs) {
    return createPlan(
        inputs,
        merge.getRequiredBytes(),
        merge.getBufferedRecords() + merge.merger().pageRows(),
        merge.threadCount());
  }

  @Override
  public byte[] runTask(TaskContext context) {
    RecordWriter run = context.startRun(OutputKind.ROUND_RECORDS, 0);
    EdgeWriter writer = new EdgeWriter(merge.graph().weighted(), merge.merger().pageRows());
    merge.mergeRuns(context, false, edges -> writer.writeEdges(edges, run));
    writer.flushPage(run);
    return new byte[0];
  }
}
