package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;

/** The arguments and the code of one task of a matching job. */
sealed interface MatchingTask
    permits WeightSampleTask,
        FilterTask,
        MergeTask,
        GreedyTask,
        VertexUnionTask,
        EdgeCountTask,
        AugmentTask,
        PairScanTask,
        ValidPairsTask {
  /** Runs the task and returns its summary. */
  byte[] runTask(TaskContext context);

  default TaskPlan createPlan(
      List<Run> inputs, long memoryBytes, long bufferedRecords, int threadCount) {
    return new TaskPlan(
        RecordCodec.encode(MatchingTask.class, this),
        inputs,
        memoryBytes,
        bufferedRecords,
        threadCount);
  }
}
