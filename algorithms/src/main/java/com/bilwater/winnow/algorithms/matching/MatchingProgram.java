package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.WeightSum;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Plans the rounds of a matching job. Every round scans the input again, so only the pairs and the
 * matched set are committed.
 *
 * <p>One round also collects the vertices that are still unmatched, which gives the vertex count.
 * It is the last round, or the one before it if the last must list the unmatched vertices.
 *
 * <p>The schedule's bound holds for any graph, and far fewer edges are usually live. When the rest
 * is estimated to fit, the window is speculative: the round is the last if the map tasks' counts
 * confirm that, and otherwise matches only the scheduled window.
 */
final class MatchingProgram implements JobProgram {
  static final String UNMATCHED_COUNT = "unmatched_vertex_count";
  static final String UNLISTED_COUNT = "unlisted_vertex_count";
  static final String TOTAL_WEIGHT = "total_weight";

  private static final String NO_PAIRS_NOTE =
      "Every row is a self-loop or outside the weight range; if the two columns number different"
          + " things, such as workers and tasks, give them distinct ids";

  /** A split may write this multiple of its share of a speculative window. */
  private static final int MAX_TASK_SKEW = 4;

  /** The estimate of the live edges is high if the bound on the vertex count is. */
  private static final double ESTIMATE_TOLERANCE = 1.5;

  private final MatchingPlan plan;
  private final TaskSizes sizes;
  private final MatchingGraph graph;
  private final boolean listsUnmatched;
  private final long declaredVertexCount;
  private final List<Run> input;
  private final List<Run> pairs = new ArrayList<>();

  /** The vertices of the pairs, as one run per round; workers cache the earlier runs. */
  private final List<Run> matchedSets = new ArrayList<>();

  private BigInteger weightSum = BigInteger.ZERO;
  private boolean sampling;
  private EdgeWindow window = new EdgeWindow.LightEdges();

  /** The current window as fractions of all ranks; the end is 1 once every edge is covered. */
  private double windowStart;

  private double windowEnd;
  private boolean speculating;
  private long windowEdgeCount;
  private boolean collectedVertices;
  private boolean lastRound;
  private long vertexCount;
  private List<Run> unmatchedCandidates = List.of();

  MatchingProgram(MatchingPlan plan, long declaredVertexCount, List<Run> input) {
    this.plan = plan;
    this.declaredVertexCount = declaredVertexCount;
    sizes = plan.getSizes();
    graph = sizes.graph();
    listsUnmatched = plan.getOptions().listsUnmatched();
    this.input = input;
  }

  @Override
  public Step planFirstStep() {
    sampling = plan.samplesWeights();
    if (sampling) {
      return new Step.Round(
          MatchingPlan.SAMPLE_ROUND,
          sizes.planMapTasks(
              input, (splits, runs) -> createSampleTask(false, splits).createPlan(runs)),
          List.of(),
          List.of());
    }
    return plan.getOptions().prefersLightEdges()
        ? planLightRound(List.of())
        : planRankRound(plan.getSchedule().getWindowEnd(0), 0);
  }

  /** The limit edge is expected to follow half as many edges as the weight phase may have. */
  private WeightSampleTask createSampleTask(boolean reduces, TaskSplits splits) {
    double sampleFraction = 2.0 * WeightSampleTask.SAMPLE_SIZE / plan.getLightEdgeLimit();
    return new WeightSampleTask(
        graph, RankOrder.getMaxRank(sampleFraction), reduces, sizes.scanBuffer(), splits);
  }

  private Step planLightRound(List<Run> limitEdge) {
    windowEnd = limitEdge.isEmpty() ? 1 : 0;
    return planFilterRound(MatchingPlan.LIGHT_ROUND, input, limitEdge);
  }

  private Step planRankRound(double end, long speculativeRows) {
    speculating = speculativeRows > 0;
    windowStart = windowEnd;
    windowEnd = end;
    window =
        new EdgeWindow.RankRange(
            windowStart == 0 ? Long.MIN_VALUE : RankOrder.getMaxRank(windowStart) + 1,
            RankOrder.getMaxRank(end),
            speculativeRows);
    return planFilterRound(MatchingPlan.RANK_ROUND, input, List.copyOf(matchedSets));
  }

  private Step planFilterRound(String name, List<Run> edges, List<Run> broadcast) {
    lastRound = windowEnd == 1 && (collectedVertices || !listsUnmatched);
    boolean collectsVertices =
        !collectedVertices
            && (windowEnd == 1
                || (listsUnmatched && plan.getSchedule().getWindowEnd(windowEnd) == 1));
    collectedVertices |= collectsVertices;
    int vertexPartitionCount =
        collectsVertices || speculating ? plan.countVertexPartitions(countMatchedVertices()) : 0;
    return new Step.Round(
        name,
        sizes.planFilterTasks(edges, window, countMatchedVertices(), vertexPartitionCount),
        broadcast,
        Stream.concat(pairs.stream(), matchedSets.stream()).toList());
  }

  private long countMatchedVertices() {
    return 2 * Runs.countRecords(pairs);
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    List<Run> edgeRuns = mapOutput.getRuns(OutputKind.SHUFFLE_RECORDS);
    if (sampling) {
      return List.of(
          createSampleTask(true, new TaskSplits(0, List.of(edgeRuns.size()))).createPlan(edgeRuns));
    }
    long runEdges = TaskSizes.countLongestRun(edgeRuns);
    if (speculating) {
      edgeRuns = resolveSpeculation(edgeRuns, mapOutput.summaries());
    }
    windowEdgeCount = Runs.countRecords(edgeRuns);
    List<TaskPlan> tasks = new ArrayList<>();
    tasks.add(
        createGreedyTask(sizes.createMerge(edgeRuns, runEdges))
            .createPlan(Stream.concat(edgeRuns.stream(), unmatchedCandidates.stream()).toList()));
    if (!collectedVertices) {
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

  GreedyTask createGreedyTask(WindowMerge merge) {
    return new GreedyTask(
        graph,
        window,
        countMatchedVertices(),
        lastRound,
        merge,
        sizes.scanBuffer(),
        sizes.resultPageRows());
  }

  /** Makes the round the last if all live edges are within the load limit; returns its edges. */
  private List<Run> resolveSpeculation(List<Run> edgeRuns, List<byte[]> summaries) {
    List<OptionalLong> speculativeCounts =
        summaries.stream().map(FilterTask::decodeSpeculativeEdgeCount).toList();
    if (speculativeCounts.stream().allMatch(OptionalLong::isPresent)
        && Runs.countRecords(edgeRuns) <= plan.getSchedule().windowEdges()) {
      windowEnd = 1;
      collectedVertices = true;
      lastRound = true;
      return edgeRuns;
    }
    return edgeRuns.stream()
        .map(run -> run.slice(0, run.recordCount() - speculativeCounts.get(run.task()).orElse(0)))
        .filter(run -> run.recordCount() > 0)
        .toList();
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    List<Run> stateRuns = reduceOutput.getRuns(OutputKind.ROUND_STATE);
    if (sampling) {
      sampling = false;
      return planLightRound(stateRuns);
    }
    List<byte[]> summaries = reduceOutput.summaries();
    if (collectedVertices && vertexCount == 0) {
      vertexCount =
          countMatchedVertices()
              + summaries.stream().skip(1).mapToLong(VertexUnionTask::decodeVertexCount).sum();
    }
    long previousMatchedCount = countMatchedVertices();
    pairs.addAll(reduceOutput.getRuns(OutputKind.ROUND_RECORDS));
    weightSum = weightSum.add(new BigInteger(summaries.getFirst()));
    unmatchedCandidates = stateRuns.stream().filter(run -> run.task() > 0).toList();
    List<Run> greedyState = stateRuns.stream().filter(run -> run.task() == 0).toList();
    if (lastRound) {
      return finishJob(greedyState);
    }
    matchedSets.addAll(greedyState);
    if (windowEnd == 1) {
      window = new EdgeWindow.RankRange(0, 0, 0);
      return planFilterRound(MatchingPlan.LIST_ROUND, List.of(), List.copyOf(matchedSets));
    }
    return planNextWindow(previousMatchedCount);
  }

  private Step planNextWindow(long previousMatchedCount) {
    WindowCostModel costModel = plan.getCostModel();
    double end = plan.getSchedule().getWindowEnd(windowEnd);
    if (end == 1
        || (windowEnd > 0
            && RankSchedule.getMaxRemainingEdges(windowStart, windowEnd, windowEdgeCount)
                <= costModel.getMaxFinalEdges())) {
      return planRankRound(1, 0);
    }
    if (listsUnmatched
        || estimateRemainingEdges(previousMatchedCount)
            > ESTIMATE_TOLERANCE * costModel.getMaxSpeculativeEdges()) {
      return planRankRound(end, 0);
    }
    long taskRows =
        MAX_TASK_SKEW * Math.ceilDiv(costModel.getMaxFinalEdges(), sizes.getSplitCount());
    return planRankRound(end, Math.min(sizes.runCapacity(), taskRows));
  }

  /** Assumes that the last round matched the endpoints of a live edge independently. */
  private double estimateRemainingEdges(long previousMatchedCount) {
    double maxVertexCount = (double) graph.domain().maxVertexCount();
    double unmatchedFraction =
        (maxVertexCount - countMatchedVertices())
            / Math.max(1, maxVertexCount - previousMatchedCount);
    double previousEdges =
        windowEnd == 0
            ? plan.getSchedule().edgeCount()
            : windowEdgeCount * (1 - windowEnd) / (windowEnd - windowStart);
    return previousEdges * unmatchedFraction * unmatchedFraction;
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
    counts.put("vertex_count", totalVertexCount);
    counts.put(UNMATCHED_COUNT, totalVertexCount - countMatchedVertices());
    if (totalVertexCount > vertexCount) {
      counts.put(UNLISTED_COUNT, totalVertexCount - vertexCount);
    }
    Map<String, String> labels =
        new TreeMap<>(
            Map.of("edge_order", plan.getOptions().prefersLightEdges() ? "weight" : "random"));
    // A maximal matching has a pair if any edge is not a self-loop.
    if (vertexCount > 0 && Runs.countRecords(pairs) == 0) {
      labels.put("note", NO_PAIRS_NOTE);
    }
    return new Step.Finish(
        tables, new ResultMetrics(counts, describeWeight(graph, pairs, weightSum), labels));
  }

  static Map<String, Double> describeWeight(
      MatchingGraph graph, List<Run> pairs, BigInteger weightSum) {
    return Map.of(
        TOTAL_WEIGHT,
        graph.weighted() ? WeightSum.roundSum(weightSum) : (double) Runs.countRecords(pairs));
  }
}
