package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultCheck;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds a round that enlarges the result of a greedy program. Every matched vertex stays matched, so
 * the matching stays maximal.
 *
 * <p>That round shuffles the edges of the smallest ranks in an independent order. The first round
 * also counts the distinct edges and their endpoints, which gives the fraction of the ranks. So the
 * added pairs depend on the greedy matching and the set of edges, but on no other row of the input.
 */
final class AugmentingProgram implements JobProgram {
  /** Both estimates may err by a third, and the sample is still within the load limit. */
  private static final double SAMPLE_EDGES_PER_VERTEX = 2.25;

  private static final long MIN_SAMPLE_EDGES = 4096;

  private final JobProgram greedy;
  private final Function<ClusterLimits, MatchingPlan> planner;
  private final List<Run> input;
  private MatchingPlan plan;

  /** The sizes of the added round. */
  private TaskSizes sizes;

  private int countTaskCount;
  private double sampleRate;
  private Step.@Nullable Finish greedyResult;

  AugmentingProgram(
      JobProgram greedy,
      MatchingPlan plan,
      Function<ClusterLimits, MatchingPlan> planner,
      List<Run> input) {
    this.greedy = greedy;
    this.plan = plan;
    this.planner = planner;
    sizes = Objects.requireNonNull(plan.getAugmentingSizes());
    this.input = input;
  }

  /** Returns the expected edges of the added round. */
  static long getSampleSize(double vertexCount) {
    return Math.max(MIN_SAMPLE_EDGES, (long) (SAMPLE_EDGES_PER_VERTEX * vertexCount));
  }

  @Override
  public Step planFirstStep() {
    Step.Round round = (Step.Round) greedy.planFirstStep();
    TaskSizes scanSizes = plan.getSizes();
    List<TaskPlan> countTasks =
        scanSizes.planMapTasks(
            input,
            (splits, runs) ->
                new EdgeCountTask(sizes.graph(), scanSizes.scanBuffer(), splits).createPlan(runs));
    countTaskCount = countTasks.size();
    return new Step.Round(
        round.name(),
        Stream.concat(round.mapTasks().stream(), countTasks.stream()).toList(),
        round.broadcast(),
        round.retained());
  }

  private StageOutput removeCountTasks(StageOutput mapOutput) {
    List<byte[]> summaries = mapOutput.summaries();
    return new StageOutput(
        mapOutput.runs(), summaries.subList(0, summaries.size() - countTaskCount));
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    if (greedyResult == null) {
      return greedy.planReduceTasks(removeCountTasks(mapOutput));
    }
    List<Run> inputs = new ArrayList<>(mapOutput.getRuns(OutputKind.SHUFFLE_RECORDS));
    List<Run> pairs = greedyResult.tables().getFirst().runs();
    double meanWeight =
        greedyResult.metrics().values().getOrDefault(MatchingProgram.TOTAL_WEIGHT, 0.0)
            / Runs.countRecords(pairs);
    AugmentTask task =
        new AugmentTask(
            sizes.graph(),
            inputs.size(),
            pairs.size(),
            meanWeight > 0 && Double.isFinite(meanWeight) ? meanWeight : 1,
            sizes.scanBuffer(),
            sizes.resultPageRows());
    greedyResult.tables().forEach(table -> inputs.addAll(table.runs()));
    return List.of(task.createPlan(inputs));
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    if (greedyResult != null) {
      return finishJob(greedyResult, reduceOutput);
    }
    Step step = greedy.planNextStep(removeCountTasks(mapOutput), reduceOutput);
    if (countTaskCount > 0) {
      List<byte[]> sketches = mapOutput.summaries().reversed().subList(0, countTaskCount);
      sampleRate =
          Math.min(
              1,
              getSampleSize(EdgeCountTask.estimateVertexCount(sketches))
                  / EdgeCountTask.estimateEdgeCount(sketches));
      countTaskCount = 0;
    }
    if (!(step instanceof Step.Finish finish) || isMaximum(finish)) {
      return step;
    }
    greedyResult = finish;
    return planAddedRound();
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    plan = planner.apply(limits);
    sizes = Objects.requireNonNull(plan.getAugmentingSizes());
    return greedyResult == null ? greedy.replanRounds(limits) : Optional.of(planAddedRound());
  }

  private Step planAddedRound() {
    long maxRank = RankOrder.getMaxRank(sampleRate);
    return new Step.Round(
        MatchingPlan.AUGMENT_ROUND,
        sizes.planFilterTasks(
            input, new EdgeWindow.RankRange(Long.MIN_VALUE, maxRank, 0), 0, 0, null),
        List.of(),
        List.of());
  }

  private static boolean isMaximum(Step.Finish result) {
    return result.tables().getFirst().runs().isEmpty() || countUnmatchedVertices(result) < 2;
  }

  private static long countUnmatchedVertices(Step.Finish result) {
    Map<String, Long> counts = result.metrics().counts();
    return counts.getOrDefault(MatchingProgram.UNMATCHED_COUNT, 0L)
        - counts.getOrDefault(ResultCheck.UNLISTED_COUNT, 0L);
  }

  private Step finishJob(Step.Finish previous, StageOutput output) {
    List<Run> pairs = output.getRuns(OutputKind.ROUND_RECORDS);
    long addedPairCount =
        Runs.countRecords(pairs) - Runs.countRecords(previous.tables().getFirst().runs());
    Map<String, Long> counts = new TreeMap<>(previous.metrics().counts());
    counts.merge(MatchingProgram.UNMATCHED_COUNT, -2 * addedPairCount, Long::sum);
    List<ResultTable> tables =
        previous.tables().stream()
            .map(
                table ->
                    new ResultTable(
                        table.name(),
                        table.columns(),
                        table.name().equals(ResultTable.PRIMARY_NAME)
                            ? pairs
                            : output.getRuns(OutputKind.ROUND_STATE)))
            .toList();
    Map<String, String> labels = new TreeMap<>(previous.metrics().labels());
    if (addedPairCount > 0) {
      labels.replace(MatchingProgram.EXACT_WEIGHT_ORDER, Boolean.toString(false));
    }
    BigInteger weightSum = new BigInteger(output.summaries().getFirst());
    return new Step.Finish(
        tables,
        new ResultMetrics(
            counts, MatchingProgram.describeWeight(sizes.graph(), pairs, weightSum), labels));
  }
}
