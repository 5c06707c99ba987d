package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.changes.ChangeWriter;
import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightSum;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rounds of a forest, and then a {@link LinkSearch} that ends in a {@link KeepLinksTask}. */
final class KeepLinksProgram implements JobProgram {
  private static final String ROUND_NAME = "keep previous links";

  private final JobProgram forestProgram;
  private final JobSpec spec;
  private final InputStatistics statistics;
  private final List<Run> input;
  private final List<Run> links;
  private LinkSearch search;

  /** The minimum forest; null before the last round. */
  private Step.@Nullable Finish minimum;

  KeepLinksProgram(
      JobProgram forestProgram,
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    this.forestProgram = forestProgram;
    this.spec = spec;
    this.statistics = statistics;
    this.input = input;
    links = LinkSearch.selectLinks(statistics, sideInput);
    search = LinkSearch.planSearch(spec, statistics, limits);
  }

  /** Returns {@code plan} and this program's round, or refuses the job. */
  static JobPlan appendRound(
      JobPlan plan, JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    LinkSearch search = LinkSearch.planSearch(spec, statistics, limits);
    VertexDomain domain = VertexDomain.create(statistics);
    long recordCount = statistics.recordCount();
    long edgeCount = Math.min(recordCount, domain.maxVertexCount());
    long reduceBytes = new KeepLinksTask(search, domain, 0).getMemoryBytes(edgeCount);
    search.checkMemory(reduceBytes, limits);
    RoundBound searchRound =
        search.boundRound(ROUND_NAME, recordCount, reduceBytes, 2 * edgeCount + search.linkCount());
    // The round runs earlier if the forest needs fewer rounds than planned.
    List<RoundBound> rounds = new ArrayList<>(plan.rounds());
    for (int index = 1; index < rounds.size(); index++) {
      rounds.set(index, rounds.get(index).includeBound(searchRound));
    }
    rounds.add(searchRound);
    long storedRecords = Math.max(plan.storedRecords(), 2 * recordCount + 5 * edgeCount);
    return search.extendPlan(plan, rounds, storedRecords, searchRound, edgeCount);
  }

  @Override
  public Step planFirstStep() {
    return continueAfter(forestProgram.planFirstStep());
  }

  private Step continueAfter(Step step) {
    if (step instanceof Step.Round round) {
      // No part of the minimum forest is final.
      return new Step.Round(round.name(), round.mapTasks(), round.broadcast(), round.retained());
    }
    minimum = (Step.Finish) step;
    return new Step.Round(
        ROUND_NAME,
        search.planScans(
            input,
            splits -> RecordCodec.encode(ForestJobTask.class, new LinkScanTask(search, splits))),
        links,
        minimum.tables().stream().skip(1).flatMap(table -> table.runs().stream()).toList());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    if (minimum == null) {
      return forestProgram.planReduceTasks(mapOutput);
    }
    List<Run> forest = minimum.tables().getFirst().runs();
    KeepLinksTask task =
        new KeepLinksTask(search, VertexDomain.create(statistics), mapOutput.runs().size());
    return List.of(
        new TaskPlan(
            RecordCodec.encode(ForestJobTask.class, task),
            Stream.concat(mapOutput.runs().stream(), forest.stream()).toList(),
            task.getMemoryBytes(Runs.countRecords(forest)),
            search.getThreadRecords(),
            1));
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (minimum == null) {
      return continueAfter(forestProgram.planNextStep(mapOutput, reduceOutput));
    }
    KeepLinksTask.Summary summary =
        RecordCodec.decode(KeepLinksTask.Summary.class, reduceOutput.summaries().getFirst());
    List<ResultTable> tables = new ArrayList<>(minimum.tables());
    tables.set(
        0,
        new ResultTable(
            ResultTable.PRIMARY_NAME,
            tables.getFirst().columns(),
            reduceOutput.getRuns(OutputKind.ROUND_RECORDS)));
    ResultMetrics metrics = minimum.metrics();
    Map<String, Double> values =
        Map.of(
            "total_weight",
            WeightSum.roundSum(new BigInteger(summary.weightSum())),
            "minimum_weight",
            Objects.requireNonNull(metrics.values().get("total_weight")));
    return ChangeWriter.appendTable(
        new Step.Finish(tables, new ResultMetrics(metrics.counts(), values, metrics.labels())),
        ChangeWriter.selectRuns(reduceOutput),
        summary.addedCount());
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    search = LinkSearch.planSearch(spec, statistics, limits);
    return minimum == null
        ? forestProgram.replanRounds(limits).map(this::continueAfter)
        : Optional.of(continueAfter(minimum));
  }
}
