package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.algorithms.graph.DerivedInput;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.UncountedRound;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a matching job: windows of the weight order, of random ranks, or first one and then
 * the other.
 *
 * <p>The load limit bounds a window, and {@link WindowCostModel} may choose smaller ones.
 */
final class MatchingPlan {
  static final String SAMPLE_ROUND = "sample weights";
  static final String SORT_ROUND = "sort by weight";
  static final String LIGHT_ROUND = "match by weight";
  static final String RANK_ROUND = "match by rank";
  static final String LIST_ROUND = "list unmatched";
  static final String AUGMENT_ROUND = "augment pairs";

  /** The catalog stores the bounds of each planned round, so their number is limited. */
  static final int MAX_WINDOW_COUNT = 1024;

  private static final int MAX_ONE_LEVEL_FETCHES = 4000;

  /** Two replicas each of the input, the merged runs and the pairs. */
  private static final int TWO_LEVEL_INPUT_COPIES = 6;

  private static final long VERTEX_PARTITION_RECORDS = 1 << 20;
  private static final int MAX_VERTEX_RUN_COUNT = 8192;
  private static final int PAGE_HEADER_BYTES = TaskContext.getMaxPageBytes(0, 3);

  private final MatchingOptions options;
  private final MatchingGraph graph;
  private final ClusterLimits limits;
  private final long recordCount;
  private final long vertexCount;
  private final GraphCounts counts;
  private final long distinctEdgeCount;
  private final TaskSizes sizes;
  private final @Nullable TaskSizes augmentingSizes;
  private final TaskSizes oneLevelSizes;
  private final long loadLimit;

  /** The rounds of the greedy matching. */
  private final int roundLimit;

  private final int uncountedRoundCount;

  private final @Nullable WeightWindows weightWindows;

  private final @Nullable EdgeRecount recount;

  /** The windows if no edge is matched by weight. */
  private final RankPlan rankPlan;

  private final boolean twoLevelMerge;
  private final @Nullable LinkSearch search;

  record RankPlan(WindowCostModel costModel, RankSchedule schedule) {}

  /** Plans a job, or refuses it. */
  MatchingPlan(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    if (statistics.schema().getTypes().contains(ColumnType.STRING)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "id_type is string, but matching requires integer vertex ids");
    }
    this.limits = limits;
    boolean weighted = statistics.schema().weighted();
    recordCount = statistics.recordCount();
    // An empty input has no row that shows whether it is weighted.
    options = MatchingOptions.parseParameters(spec.parameters(), weighted || recordCount == 0);
    graph =
        new MatchingGraph(
            spec.seed(),
            VertexDomain.create(statistics),
            weighted,
            options.weightRange().includeRoundedLimits(statistics.schema()),
            false);
    vertexCount = graph.domain().maxVertexCount();
    counts = GraphCounts.create(statistics);
    distinctEdgeCount = counts.boundDistinctEdges();
    weightWindows = options.prefersLightEdges() ? counts.findWeightWindows() : null;
    recount =
        weightWindows != null && DerivedInput.isMarked(spec)
            ? new EdgeRecount(
                spec.seed(),
                counts,
                statistics.bindings() != null && statistics.bindings().count() > 0)
            : null;
    search =
        ChangeOptions.hasPrevious(spec) ? LinkSearch.planSearch(spec, statistics, limits) : null;
    oneLevelSizes =
        TaskSizes.chooseSizes(
            graph,
            graph.getVertexSetBytes(vertexCount)
                + (search == null ? 0 : StableMatcher.READER_BYTES),
            recordCount,
            limits,
            options.prefersLightEdges() && weightWindows == null);
    augmentingSizes = options.maximizesPairs() ? chooseAugmentingSizes() : null;
    int addedRoundCount =
        options.maximizesPairs() || (search != null && weightWindows == null) ? 1 : 0;

    roundLimit = Math.min(spec.maxRounds(), MAX_WINDOW_COUNT) - addedRoundCount;
    uncountedRoundCount = UncountedRound.countRounds(spec);
    loadLimit =
        Math.max(
            limits.taskMemoryBytes() / EdgeBuffer.getEdgeBytes(graph.getBufferDomain()),
            GraphCounts.LOAD_EDGES_PER_VERTEX
                * Math.max(vertexCount, counts.getOrderVertexCount()));
    long lightEdgeCount =
        Math.max(
            Math.min(distinctEdgeCount, counts.getLightEdgeLimit()),
            weightWindows == null
                ? 0
                : weightWindows.getMaxWindowEdges() + weightWindows.getMaxSampleEdges());
    if (options.prefersLightEdges() && lightEdgeCount > loadLimit) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "edge_order weight sends %d edges to one task, but the load limit is %d edges with task memory of %d bytes"
              .formatted(lightEdgeCount, loadLimit, limits.taskMemoryBytes()));
    }
    RankSchedule widest = RankSchedule.createWidest(vertexCount, distinctEdgeCount, loadLimit);
    int minRoundCount = listRequiredRounds(widest).size();
    if (minRoundCount > roundLimit) {
      throw new WinnowException(
          ErrorCode.ROUND_LIMIT_EXCEEDED,
          "Matching %d edges on %d vertices takes %d rounds at the load limit of %d edges, but max_rounds is %d"
              .formatted(
                  recordCount,
                  vertexCount,
                  minRoundCount + addedRoundCount,
                  loadLimit,
                  spec.maxRounds()));
    }
    rankPlan =
        planRanks(
            vertexCount, distinctEdgeCount, weightWindows == null ? roundLimit : roundLimit - 2);
    twoLevelMerge =
        listRoundNames().equals(List.of(LIGHT_ROUND))
            && search == null
            && spec.maxRounds() > 1 + addedRoundCount
            && oneLevelSizes.hasSmallPages()
            && oneLevelSizes.estimateFetchCount((double) recordCount) > MAX_ONE_LEVEL_FETCHES
            && TWO_LEVEL_INPUT_COPIES * recordCount
                <= limits.getRecordCap(recordCount).clusterStoredRecords();
    sizes = twoLevelMerge ? oneLevelSizes.fitTwoLevelPages(recordCount) : oneLevelSizes;
  }

  private TaskSizes chooseAugmentingSizes() {
    if (VertexNumbering.countNumbers(graph.domain()) > LinkCodec.MAX_NUMBER_COUNT) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "maximize_pairs supports up to 250,000,000 vertices, but the input has up to %d; remove it"
              .formatted(vertexCount));
    }
    return TaskSizes.chooseSizes(
        graph.deriveAugmentingGraph(),
        AugmentTask.getStateBytes(graph),
        recordCount,
        limits,
        recordCount <= 2 * AugmentingProgram.getSampleSize((double) vertexCount));
  }

  /** Returns the sizes of the round that enlarges the matching, if the job has one. */
  @Nullable TaskSizes getAugmentingSizes() {
    return augmentingSizes;
  }

  /** Returns whether the job runs as a {@link TwoLevelMergeProgram}. */
  boolean mergesInTwoLevels() {
    return twoLevelMerge;
  }

  /** Returns the fastest rank windows of at most {@code roundCount} rounds, or else the widest. */
  RankPlan planRanks(long unmatchedCount, long liveEdgeCount, int roundCount) {
    WindowCostModel costModel =
        new WindowCostModel(
            oneLevelSizes,
            RankSchedule.createWidest(unmatchedCount, liveEdgeCount, loadLimit),
            recordCount,
            limits.getNetworkModel());
    return new RankPlan(
        costModel,
        costModel.chooseSchedule(schedule -> schedule.countWindows(0, roundCount) <= roundCount));
  }

  /** Lists the rounds if the first weight window matches nothing, and ranks follow it. */
  private List<String> listRequiredRounds(RankSchedule schedule) {
    List<String> names = new ArrayList<>();
    if (weightWindows != null) {
      names.add(SAMPLE_ROUND);
    }
    if (options.prefersLightEdges()) {
      names.add(LIGHT_ROUND);
    }
    if (weightWindows != null || !options.prefersLightEdges()) {
      names.addAll(Collections.nCopies(schedule.countWindows(0, MAX_WINDOW_COUNT), RANK_ROUND));
    }
    if (options.listsUnmatched() && names.size() == 1) {
      names.add(LIST_ROUND);
    }
    return names;
  }

  /** Lists the most rounds. Further weight windows take those that ranks do not need. */
  private List<String> listRoundNames() {
    List<String> names = listRequiredRounds(rankPlan.schedule());
    if (weightWindows == null) {
      return names;
    }
    // A recount may find fewer vertices, and so smaller windows.
    long windowCount =
        recount == null
            ? weightWindows.boundWindowCount(weightWindows.getMaxSampleEdges())
            : MAX_WINDOW_COUNT;
    if (windowCount < roundLimit) {
      names.removeIf(RANK_ROUND::equals);
    }
    while (names.size() < Math.min(roundLimit, 1 + windowCount)) {
      names.add(1, LIGHT_ROUND);
    }
    if (options.listsUnmatched() && names.size() < roundLimit) {
      names.add(LIST_ROUND);
    }
    return names;
  }

  GraphCounts getCounts() {
    return counts;
  }

  /** Returns null unless the windows depend on the counts of a derived input. */
  @Nullable EdgeRecount getRecount() {
    return recount;
  }

  /** Returns null unless the weight order may need several windows. */
  @Nullable WeightWindows getWeightWindows() {
    return weightWindows;
  }

  /** Returns null unless the job has a previous result. */
  @Nullable LinkSearch getSearch() {
    return search;
  }

  RankPlan getRankPlan() {
    return rankPlan;
  }

  int getRoundLimit() {
    return roundLimit;
  }

  /** Returns how many rounds of the limit only ranks may use, which keeps the result unchanged. */
  int getUncountedRoundCount() {
    return uncountedRoundCount;
  }

  MatchingOptions getOptions() {
    return options;
  }

  TaskSizes getSizes() {
    return sizes;
  }

  /** Returns the most records in the state of a vertex set. */
  private long getStateRecords() {
    return graph.hasDenseIds()
        ? Math.min(vertexCount, DenseVertexSet.getMaxStateRecords(graph.domain()))
        : vertexCount;
  }

  private long getVertexShuffleRecords() {
    return Math.min(2 * recordCount, sizes.mapTaskCount() * getStateRecords());
  }

  /** Returns the number of tasks that count the vertices outside {@code matchedCount} others. */
  int countVertexPartitions(long matchedCount) {
    long shuffleRecords =
        Math.min(getVertexShuffleRecords(), sizes.mapTaskCount() * (vertexCount - matchedCount));
    return Math.clamp(
        Math.ceilDiv(shuffleRecords, VERTEX_PARTITION_RECORDS),
        1,
        Math.clamp(limits.slotCount() - 1L, 1, MAX_VERTEX_RUN_COUNT / sizes.mapTaskCount()));
  }

  /**
   * Returns the bounds. Any round but the sample can be the last. Record bounds count a duplicate
   * once per sorted run, so only the input size bounds them; the load limit is on distinct edges.
   */
  JobPlan computeBounds() {
    long pairCount = Math.min(distinctEdgeCount, vertexCount / 2);
    long stateRecords = getStateRecords() + (options.listsUnmatched() ? vertexCount : 0);
    long runCount = sizes.getSplitCount() + recordCount / sizes.runCapacity();
    long sampleEdges = boundSampleEdges();
    long recountRecords =
        recount == null ? 0 : (long) sizes.mapTaskCount() * EdgeRecount.MAX_STATE_RECORDS;
    long maxEdgeRecords = 0;
    List<RoundBound> rounds = new ArrayList<>();
    for (String name : listRoundNames()) {
      boolean sampling = name.equals(SAMPLE_ROUND);
      // Any later round of a job with weight windows can be one of ranks.
      long windowEdges =
          sampling
              ? sampleEdges
              : name.equals(LIGHT_ROUND) && weightWindows == null
                  ? counts.getLightEdgeLimit()
                  : loadLimit;
      long edgeRecords = (long) Math.min((double) recordCount, (double) runCount * windowEdges);
      maxEdgeRecords = Math.max(maxEdgeRecords, edgeRecords);
      rounds.add(
          sampling
              ? new RoundBound(
                  name,
                  sizes.getMaxTaskBytes(),
                  edgeRecords + recountRecords,
                  edgeRecords + recountRecords,
                  sampleEdges + WindowLimit.VALUE_COUNT)
              : new RoundBound(
                  name,
                  sizes.getMaxTaskBytes(),
                  Math.max(edgeRecords + sampleEdges, getVertexShuffleRecords()),
                  edgeRecords + getVertexShuffleRecords(),
                  pairCount + stateRecords + WindowLimit.VALUE_COUNT));
    }
    long storedRecords =
        2 * (recordCount + pairCount + sampleEdges) + Math.max(maxEdgeRecords, pairCount);
    if (twoLevelMerge) {
      RoundBound light = rounds.removeFirst();
      rounds.add(
          new RoundBound(
              SORT_ROUND,
              light.taskMemoryBytes(),
              light.taskRecords(),
              light.shuffleRecords(),
              recordCount));
      rounds.add(
          new RoundBound(
              LIGHT_ROUND, light.taskMemoryBytes(), recordCount, 0, light.outputRecords()));
      storedRecords = TWO_LEVEL_INPUT_COPIES * recordCount;
      maxEdgeRecords = storedRecords - 2 * recordCount;
    }
    int pageRows = sizes.pageRows();
    if (augmentingSizes != null) {
      long bufferCount =
          augmentingSizes.getSplitCount() + recordCount / augmentingSizes.runCapacity();
      long edgeRecords =
          (long)
              Math.min(
                  (double) recordCount,
                  16.0 / 9 * bufferCount * AugmentingProgram.getSampleSize((double) vertexCount));
      appendRound(
          rounds,
          new RoundBound(
              AUGMENT_ROUND,
              augmentingSizes.getMaxTaskBytes(),
              edgeRecords,
              edgeRecords,
              pairCount + stateRecords));
      storedRecords = Math.max(storedRecords, 2 * recordCount + 4 * pairCount + edgeRecords);
      maxEdgeRecords = Math.max(maxEdgeRecords, edgeRecords);
      runCount = Math.max(runCount, bufferCount);
      pageRows = Math.min(pageRows, augmentingSizes.pageRows());
    }
    long diskBytes =
        storedRecords * getMaxRecordBytes()
            + (storedRecords / sizes.resultPageRows() + maxEdgeRecords / pageRows + runCount)
                * PAGE_HEADER_BYTES
            + (4 * stateRecords + getVertexShuffleRecords() + recountRecords) * 2 * Long.BYTES;
    long resultBytes =
        pairCount * getMaxRecordBytes()
            + pairCount / sizes.resultPageRows() * PAGE_HEADER_BYTES
            + (options.listsUnmatched() ? vertexCount * Long.BYTES : 0);
    JobPlan bounds = new JobPlan(rounds, storedRecords, diskBytes, resultBytes);
    return search == null
        ? bounds
        : PairSearchProgram.extendBounds(
            bounds, search, weightWindows != null, recordCount, pairCount);
  }

  private long boundSampleEdges() {
    if (recount != null) {
      return Math.min(
          distinctEdgeCount,
          (long)
              RankSchedule.addDeviation(
                  counts.createDensestWindows().getSampleRate() * distinctEdgeCount));
    }
    return weightWindows == null ? 0 : weightWindows.getMaxSampleEdges();
  }

  /** Appends {@code last}, which runs in any round but the first if the earlier ones end early. */
  private static void appendRound(List<RoundBound> rounds, RoundBound last) {
    rounds
        .subList(1, rounds.size())
        .replaceAll(
            round ->
                new RoundBound(
                    round.name(),
                    Math.max(round.taskMemoryBytes(), last.taskMemoryBytes()),
                    Math.max(round.taskRecords(), last.taskRecords()),
                    Math.max(round.shuffleRecords(), last.shuffleRecords()),
                    round.outputRecords()));
    rounds.add(last);
  }

  private int getMaxRecordBytes() {
    return 2 * graph.domain().getPackedIdBytes() + (graph.weighted() ? Double.BYTES : 0);
  }
}
