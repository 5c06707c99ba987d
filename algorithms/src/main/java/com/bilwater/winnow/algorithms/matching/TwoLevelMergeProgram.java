package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs a matching whose only round is by weight as two rounds, with the same result.
 *
 * <p>At a small input fraction or task memory, one task that merges all sorted runs may buffer a
 * few dozen edges of each, and so makes tens of thousands of requests. Here the first round merges
 * groups of runs, and the second matches their output. The pages of that output fit only the
 * planned merge, so a replan repeats the first round.
 */
final class TwoLevelMergeProgram implements JobProgram {
  private final MatchingProgram oneRound;
  private final TaskSizes sizes;
  private int mergeTaskCount;
  private boolean merged;
  private List<byte[]> vertexCountSummaries = List.of();

  TwoLevelMergeProgram(MatchingProgram oneRound, TaskSizes sizes) {
    this.oneRound = oneRound;
    this.sizes = sizes;
  }

  /** Returns the runs of a group, which also bounds the group count. */
  static int getGroupSize(int runCount) {
    return (int) Math.sqrt(runCount) + 1;
  }

  @Override
  public Step planFirstStep() {
    Step.Round round = (Step.Round) oneRound.planFirstStep();
    return new Step.Round(
        MatchingPlan.SORT_ROUND, round.mapTasks(), round.broadcast(), round.retained());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    if (merged) {
      return List.of();
    }
    List<Run> runs = mapOutput.getRuns(OutputKind.SHUFFLE_RECORDS);
    int groupSize = getGroupSize(runs.size());
    List<TaskPlan> tasks = new ArrayList<>();
    for (int start = 0; start < runs.size(); start += groupSize) {
      List<Run> group = runs.subList(start, Math.min(runs.size(), start + groupSize));
      tasks.add(new MergeTask(sizes.createMerge(group)).createPlan(group));
    }
    mergeTaskCount = tasks.size();
    // The greedy task is the first; the others count the vertices.
    oneRound.planReduceTasks(mapOutput).stream().skip(1).forEach(tasks::add);
    return tasks;
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (merged) {
      List<byte[]> summaries =
          Stream.concat(mapOutput.summaries().stream(), vertexCountSummaries.stream()).toList();
      return oneRound.planNextStep(mapOutput, new StageOutput(mapOutput.runs(), summaries));
    }
    merged = true;
    vertexCountSummaries = reduceOutput.summaries().stream().skip(mergeTaskCount).toList();
    List<Run> runs = reduceOutput.getRuns(OutputKind.ROUND_RECORDS);
    TaskPlan greedyTask = oneRound.createGreedyTask(sizes.createMerge(runs)).createPlan(runs);
    return new Step.Round(MatchingPlan.LIGHT_ROUND, List.of(greedyTask), List.of(), List.of());
  }
}
