package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Runs the {@link LinkSearch} for the previous pairs before any edge is matched: beside the tasks
 * that sample weights, or else as a round of its own.
 */
final class PairSearchProgram implements JobProgram {
  static final String ROUND_NAME = "find previous pairs";

  private final MatchingProgram matching;
  private final LinkSearch search;
  private final boolean sharesRound;
  private final List<Run> input;
  private final List<Run> pairs;
  private boolean searched;

  // The tasks that sample weights. Those of the search follow them.
  private int sampleMapCount;
  private int sampleReduceCount;

  PairSearchProgram(MatchingProgram matching, MatchingPlan plan, List<Run> input, List<Run> pairs) {
    this.matching = matching;
    search = Objects.requireNonNull(plan.getSearch());
    sharesRound = plan.getWeightWindows() != null;
    this.input = input;
    this.pairs = pairs;
  }

  /** Adds the search and the changes to the {@code bounds} of the matching's own rounds. */
  static JobPlan extendBounds(
      JobPlan bounds, LinkSearch search, boolean sharesRound, long recordCount, long pairCount) {
    long linkCount = search.linkCount();
    RoundBound searchRound =
        search.boundRound(ROUND_NAME, recordCount, search.getReduceBytes(0), linkCount);
    List<RoundBound> rounds = new ArrayList<>(sharesRound ? List.of() : List.of(searchRound));
    for (RoundBound round : bounds.rounds()) {
      RoundBound added =
          rounds.isEmpty() ? searchRound : new RoundBound("", 0, 0, 0, linkCount + pairCount);
      RoundBound largest = round.includeBound(added);
      rounds.add(
          new RoundBound(
              round.name(),
              largest.taskMemoryBytes(),
              largest.taskRecords(),
              round.shuffleRecords() + added.shuffleRecords(),
              round.outputRecords() + added.outputRecords()));
    }
    return search.extendPlan(bounds, rounds, bounds.storedRecords(), searchRound, pairCount);
  }

  @Override
  public Step planFirstStep() {
    List<TaskPlan> tasks =
        new ArrayList<>(
            sharesRound ? ((Step.Round) matching.planFirstStep()).mapTasks() : List.of());
    sampleMapCount = tasks.size();
    tasks.addAll(
        search.planScans(
            input,
            splits -> RecordCodec.encode(MatchingTask.class, new PairScanTask(search, splits))));
    return new Step.Round(
        sharesRound ? MatchingPlan.SAMPLE_ROUND : ROUND_NAME, tasks, pairs, List.of());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    if (searched) {
      return matching.planReduceTasks(mapOutput);
    }
    List<TaskPlan> tasks =
        new ArrayList<>(
            sharesRound
                ? matching.planReduceTasks(mapOutput.selectTasks(0, sampleMapCount))
                : List.of());
    sampleReduceCount = tasks.size();
    List<Run> shuffle = mapOutput.selectTasks(sampleMapCount, mapOutput.summaries().size()).runs();
    tasks.add(new ValidPairsTask(search).createPlan(shuffle, search.getReduceBytes(0), 0, 1));
    return tasks;
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (searched) {
      return matching.planNextStep(mapOutput, reduceOutput);
    }
    searched = true;
    matching.setPreviousPairs(
        new PreviousPairs(
            search.threshold(),
            reduceOutput.selectTasks(sampleReduceCount, sampleReduceCount + 1)));
    return sharesRound
        ? matching.planNextStep(
            mapOutput.selectTasks(0, sampleMapCount),
            reduceOutput.selectTasks(0, sampleReduceCount))
        : matching.planFirstStep();
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    return matching.replanRounds(limits);
  }
}
