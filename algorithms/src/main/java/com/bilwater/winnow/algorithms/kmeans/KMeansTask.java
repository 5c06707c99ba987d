package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;

/** The arguments and the code of one task. */
sealed interface KMeansTask
    permits SampleTask,
        SelectTask,
        AssignTask,
        CentroidTask,
        ReclusterTask,
        LloydTask,
        SurveyTask,
        ChooseSitesTask,
        ReportTask {
  /** Runs the task and returns its summary. */
  byte[] runTask(TaskContext context);
}
