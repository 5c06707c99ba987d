package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.ChangeWriter;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.WeightSum;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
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
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plans the rounds of a matching job. Every round scans the input again, so only the pairs, the
 * matched set and a small sample are committed.
 *
 * <p>One round also collects the vertices that are still unmatched, which gives the vertex count.
 * It is the last round, or the one before it if the last must list the unmatched vertices.
 */
final class MatchingProgram implements JobProgram {
  static final String UNMATCHED_COUNT = "unmatched_vertex_count";
  static final String TOTAL_WEIGHT = "total_weight";
  static final String EXACT_WEIGHT_ORDER = "exact_weight_order";

  private static final String NO_PAIRS_NOTE =
      "Every row is a self-loop or outside the weight range; if the two columns number different"
          + " things, such as workers and tasks, give them distinct ids";

  private final Function<ClusterLimits, MatchingPlan> planner;
  private final MatchingGraph graph;
  private final boolean listsUnmatched;
  private final long declaredVertexCount;
  private final List<Run> input;
  private final WindowSequence windows;
  private MatchingPlan plan;

  // The output of the finished rounds.
  private final List<Run> pairs = new ArrayList<>();

  /** The vertices of the pairs, as one run per round; workers cache the earlier runs. */
  private final List<Run> matchedSets = new ArrayList<>();

  private List<Run> sample = List.of();
  private List<Run> windowLimit = List.of();
  private List<Run> unmatchedCandidates = List.of();
  private BigInteger weightSum = BigInteger.ZERO;
  private boolean collectedVertices;
  private long vertexCount;
  private int roundCount;
  private @Nullable PreviousPairs previous;

  // The current round.
  private WindowSequence.Window window = new WindowSequence.Window(new EdgeWindow.LightEdges(), 0);
  private boolean collectsVertices;
  private long windowEdgeCount;

  /** Creates a program that follows {@code plan}, and gets any later one from {@code planner}. */
  MatchingProgram(
      MatchingPlan plan,
      Function<ClusterLimits, MatchingPlan> planner,
      long declaredVertexCount,
      List<Run> input) {
    this.plan = plan;
    this.planner = planner;
    this.declaredVertexCount = declaredVertexCount;
    this.input = input;
    graph = plan.getSizes().graph();
    listsUnmatched = plan.getOptions().listsUnmatched();
    windows = new WindowSequence(plan);
  }

  /** Makes the rounds prefer {@code previousPairs}. No edge has been matched yet. */
  void setPreviousPairs(PreviousPairs previousPairs) {
    previous = previousPairs;
  }

  @Override
  public Step planFirstStep() {
    return planRound();
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    plan = planner.apply(limits);
    return windows.replacePlan(plan, countRemainingRounds())
        ? Optional.of(planRound())
        : Optional.empty();
  }

  private int countRemainingRounds() {
    return plan.getRoundLimit() - roundCount;
  }

  /** Returns the weight windows if the current round samples their edges. */
  private @Nullable WeightWindows findSampledWindows() {
    return roundCount == 0 ? plan.getWeightWindows() : null;
  }

  private Step planRound() {
    WeightWindows sampled = findSampledWindows();
    if (sampled != null) {
      EdgeRecount recount = plan.getRecount();
      double rate =
          recount == null
              ? sampled.getSampleRate()
              : plan.getCounts().createDensestWindows().getSampleRate();
      EdgeWindow ranks = new EdgeWindow.RankRange(Long.MIN_VALUE, RankOrder.getMaxRank(rate), 0);
      return new Step.Round(
          MatchingPlan.SAMPLE_ROUND,
          getSampleSizes().planFilterTasks(input, ranks, 0, 0, recount),
          List.of(),
          List.of());
    }
    if (windows.coversAllEdges()) {
      window = new WindowSequence.Window(new EdgeWindow.RankRange(0, 0, 0), 1);
      return planFilterRound(MatchingPlan.LIST_ROUND, List.of());
    }
    window = windows.chooseWindow(!windowLimit.isEmpty());
    return planFilterRound(
        windows.isInWeightOrder() ? MatchingPlan.LIGHT_ROUND : MatchingPlan.RANK_ROUND, input);
  }

  private TaskSizes getSampleSizes() {
    return plan.getSizes().withGraph(graph.deriveSampleGraph());
  }

  private Step planFilterRound(String name, List<Run> edges) {
    collectsVertices =
        !collectedVertices
            && (window.end() == 1
                || (listsUnmatched
                    && (countRemainingRounds() == 2 || windows.precedesLastWindow(window))));
    int vertexPartitionCount =
        collectsVertices || window.isSpeculative()
            ? plan.countVertexPartitions(countMatchedVertices())
            : 0;
    return new Step.Round(
        name,
        plan.getSizes()
            .planFilterTasks(
                edges, window.edges(), countMatchedVertices(), vertexPartitionCount, null),
        concatenateRuns(List.of(matchedSets, windowLimit)),
        concatenateRuns(
            List.of(
                pairs,
                matchedSets,
                sample,
                unmatchedCandidates,
                previous == null ? List.of() : previous.listRetainedRuns())));
  }

  private static List<Run> concatenateRuns(List<List<Run>> lists) {
    return lists.stream().flatMap(List::stream).toList();
  }

  private long countMatchedVertices() {
    return 2 * Runs.countRecords(pairs);
  }

  private boolean isLastRound() {
    return window.end() == 1 && (collectedVertices || !listsUnmatched);
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    TaskSizes sizes = plan.getSizes();
    List<Run> edgeRuns = mapOutput.getRuns(OutputKind.SHUFFLE_RECORDS);
    WeightWindows sampled = findSampledWindows();
    if (sampled != null) {
      return List.of(
          planSampleTask(sampled, edgeRuns, mapOutput.getRuns(OutputKind.SHUFFLE_STATE)));
    }
    long runEdges = TaskSizes.countLongestRun(edgeRuns);
    if (window.isSpeculative()) {
      edgeRuns = resolveSpeculation(edgeRuns, mapOutput.summaries());
    }
    windowEdgeCount = Runs.countRecords(edgeRuns);
    List<TaskPlan> tasks = new ArrayList<>();
    tasks.add(
        createGreedyTask(sizes.createMerge(edgeRuns, runEdges))
            .createPlan(
                concatenateRuns(
                    List.of(
                        edgeRuns,
                        previous == null ? List.of() : previous.getRemainingRuns(),
                        isLastRound() ? unmatchedCandidates : sample))));
    if (!collectsVertices) {
      return tasks;
    }
    VertexUnionTask unionTask =
        new VertexUnionTask(
            graph,
            countMatchedVertices(),
            plan.countVertexPartitions(countMatchedVertices()),
            listsUnmatched,
            sizes.scanBuffer());
    for (List<Run> partition :
        Runs.groupByPartition(mapOutput.getRuns(OutputKind.SHUFFLE_STATE)).values()) {
      tasks.add(unionTask.createPlan(partition));
    }
    return tasks;
  }

  private TaskPlan planSampleTask(WeightWindows sampled, List<Run> edgeRuns, List<Run> stateRuns) {
    TaskSizes sizes = getSampleSizes();
    WindowMerge merge = sizes.createMerge(edgeRuns);
    EdgeRecount recount = plan.getRecount();
    // Only a merge on one thread can end early.
    return new WeightSampleTask(
            recount == null ? merge : new WindowMerge(merge.graph(), merge.merger(), 1),
            plan.getCounts(),
            recount,
            sizes.scanBuffer(),
            sizes.resultPageRows())
        .createPlan(
            concatenateRuns(List.of(edgeRuns, stateRuns)),
            (recount == null ? sampled : plan.getCounts().createDensestWindows())
                .windowSampleCount());
  }

  GreedyTask createGreedyTask(WindowMerge merge) {
    WeightWindows weights = windows.getWeightWindows();
    return new GreedyTask(
        graph,
        window.edges(),
        countMatchedVertices(),
        isLastRound(),
        weights == null || sample.isEmpty() ? 0 : weights.windowSampleCount(),
        merge,
        plan.getSizes().scanBuffer(),
        plan.getSizes().resultPageRows(),
        previous == null ? null : previous.createOptions(window.end() == 1));
  }

  /** Makes the round the last if all live edges are within the load limit; returns its edges. */
  private List<Run> resolveSpeculation(List<Run> edgeRuns, List<byte[]> summaries) {
    List<OptionalLong> speculativeCounts =
        summaries.stream().map(FilterTask::decodeSpeculativeEdgeCount).toList();
    if (speculativeCounts.stream().allMatch(OptionalLong::isPresent)
        && Runs.countRecords(edgeRuns) <= windows.getMaxRankEdges()) {
      window = new WindowSequence.Window(window.edges(), 1);
      collectsVertices = true;
      return edgeRuns;
    }
    return edgeRuns.stream()
        .map(run -> run.slice(0, run.recordCount() - speculativeCounts.get(run.task()).orElse(0)))
        .filter(run -> run.recordCount() > 0)
        .toList();
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    List<Run> records = reduceOutput.getRuns(OutputKind.ROUND_RECORDS);
    List<Run> stateRuns =
        reduceOutput.getRuns(OutputKind.ROUND_STATE).stream()
            .filter(run -> run.partition() != ChangeWriter.PARTITION)
            .toList();
    List<Run> firstTaskState = stateRuns.stream().filter(run -> run.task() == 0).toList();
    int setCount = WindowLimit.countMatchedSets(firstTaskState);
    windowLimit = firstTaskState.subList(setCount, firstTaskState.size());
    boolean sampled = findSampledWindows() != null;
    roundCount++;
    if (sampled) {
      sample = records;
      windows.setCounts(RecordCodec.decode(GraphCounts.class, reduceOutput.summaries().getFirst()));
    } else {
      boolean last = isLastRound();
      if (collectsVertices) {
        collectedVertices = true;
        vertexCount =
            countMatchedVertices()
                + reduceOutput.summaries().stream()
                    .skip(1)
                    .mapToLong(VertexUnionTask::decodeVertexCount)
                    .sum();
        unmatchedCandidates = stateRuns.stream().filter(run -> run.task() > 0).toList();
      }
      GreedyTask.Summary summary =
          RecordCodec.decode(GreedyTask.Summary.class, reduceOutput.summaries().getFirst());
      pairs.addAll(records);
      weightSum = weightSum.add(new BigInteger(summary.weightSum()));
      if (previous != null) {
        previous.recordRound(reduceOutput, Objects.requireNonNull(summary.progress()));
        matchedSets.clear();
      }
      if (last) {
        return finishJob(firstTaskState);
      }
      matchedSets.addAll(firstTaskState.subList(0, setCount));
      windows.finishWindow(
          window,
          windowEdgeCount,
          Runs.countRecords(records),
          summary.liveSampleCount(),
          countRemainingRounds());
    }
    if (windowLimit.isEmpty() || !windows.isInWeightOrder()) {
      sample = List.of();
      windowLimit = List.of();
    }
    return planRound();
  }

  private Step finishJob(List<Run> unmatchedIds) {
    List<ResultTable> tables = new ArrayList<>();
    tables.add(
        new ResultTable(
            ResultTable.PRIMARY_NAME, EdgeWriter.getColumns(graph.weighted()), List.copyOf(pairs)));
    if (listsUnmatched) {
      tables.add(
          new ResultTable(
              MatchingOptions.UNMATCHED_TABLE,
              List.of(new Column("vertex", ColumnType.INT64)),
              unmatchedIds));
    }
    long totalVertexCount = Math.max(vertexCount, declaredVertexCount);
    Map<String, Long> counts = new TreeMap<>();
    counts.put(ResultCheck.VERTEX_COUNT, totalVertexCount);
    counts.put(UNMATCHED_COUNT, totalVertexCount - countMatchedVertices());
    if (totalVertexCount > vertexCount) {
      counts.put(ResultCheck.UNLISTED_COUNT, totalVertexCount - vertexCount);
    }
    Map<String, String> labels =
        new TreeMap<>(
            Map.of("edge_order", plan.getOptions().prefersLightEdges() ? "weight" : "random"));
    if (graph.weighted()) {
      labels.put(EXACT_WEIGHT_ORDER, Boolean.toString(windows.isInWeightOrder()));
    }
    // A maximal matching has a pair if any edge is not a self-loop.
    if (vertexCount > 0 && Runs.countRecords(pairs) == 0) {
      labels.put("note", NO_PAIRS_NOTE);
    }
    Step.Finish result =
        new Step.Finish(
            tables, new ResultMetrics(counts, describeWeight(graph, pairs, weightSum), labels));
    return previous == null ? result : previous.appendChanges(result);
  }

  static Map<String, Double> describeWeight(
      MatchingGraph graph, List<Run> pairs, BigInteger weightSum) {
    return Map.of(
        TOTAL_WEIGHT,
        graph.weighted() ? WeightSum.roundSum(weightSum) : (double) Runs.countRecords(pairs));
  }
}
