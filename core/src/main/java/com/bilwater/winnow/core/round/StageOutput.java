package com.bilwater.winnow.core.round;

import java.util.List;

/**
 * The output of all tasks of a stage.
 *
 * <p>A driver holds about 50 bytes per run, so a stage should write under 100,000 runs on 256 MiB
 * workers.
 *
 * @param runs the non-empty runs, by task and then in the order written
 * @param summaries what each task returned, by task index
 */
public record StageOutput(List<Run> runs, List<byte[]> summaries) {
  /** Returns the output of tasks {@code fromTask} to {@code toTask}, exclusive. */
  public StageOutput selectTasks(int fromTask, int toTask) {
    return new StageOutput(
        runs.stream().filter(run -> run.task() >= fromTask && run.task() < toTask).toList(),
        summaries.subList(fromTask, toTask));
  }

  /** Returns the runs of one {@code kind}. */
  public List<Run> getRuns(OutputKind kind) {
    return runs.stream().filter(run -> run.kind() == kind).toList();
  }
}
