package com.bilwater.winnow.algorithms.matching;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createMulticoreLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.matching.GraphShape.Ids;
import com.bilwater.winnow.algorithms.matching.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs seeded jobs through every plan and fallback. Each must equal the result of one large worker
 * and keep the load limit; {@link InProcessEngine} checks the bounds of its plan.
 */
class MatchingPlanCoverageTest {
  private enum Feature {
    DENSE_SET,
    SPARSE_SET,
    WEIGHT_LIMIT,
    SAMPLE_WITHOUT_LIMIT,
    TWO_LEVEL_MERGE,
    LIST_ROUND,
    THREE_WINDOWS,
    EARLY_FINISH,
    SPECULATION_CONFIRMED,
    SPECULATION_ABANDONED,
    SPECULATION_OVER_LOAD_LIMIT,
    VERTEX_PARTITIONS,
    SINGLE_PAGE_PREFETCH,
    PARALLEL_SAMPLE,
    PARALLEL_DENSE_SCAN,
    PARALLEL_SPARSE_SCAN,
    PARALLEL_SCAN_OF_SEVERAL_RUNS,
    PARALLEL_SPECULATION_CONFIRMED,
    PARALLEL_SPECULATION_ABANDONED,
    PARALLEL_WEIGHT_MERGE,
    PARALLEL_RANK_MERGE,
    FEWER_THREADS_THAN_CORES
  }

  private static final Algorithm ALGORITHM = new MatchingAlgorithm();

  private final Set<Feature> reached = EnumSet.noneOf(Feature.class);

  private void recordFeature(Feature feature, boolean present) {
    if (present) {
      reached.add(feature);
    }
  }

  /** A record limit would make a union read its runs one at a time, although state is uncapped. */
  private static final class UnionContext extends DelegatingTaskContext {
    UnionContext(TaskContext delegate) {
      super(delegate);
    }

    @Override
    public TaskContext withMemory(TaskMemory memory) {
      return new UnionContext(getDelegate().withMemory(memory));
    }

    @Override
    public RecordReader openInputs(
        int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
      assertEquals(Long.MAX_VALUE, maxBufferedRecords, "maxBufferedRecords of a vertex union");
      return super.openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords);
    }
  }

  /** Records the features of each task, and checks the distinct edges that it reads. */
  private final class ObservedAlgorithm extends DelegatingAlgorithm {
    private final ClusterLimits limits;
    private boolean speculated;
    private boolean abandoned;

    ObservedAlgorithm(ClusterLimits limits) {
      super(ALGORITHM);
      this.limits = limits;
    }

    @Override
    public byte[] runTask(byte[] arguments, TaskContext context) {
      MatchingTask task = RecordCodec.decode(MatchingTask.class, arguments);
      if (task instanceof GreedyTask greedy) {
        observeMerge(greedy, context);
      }
      byte[] summary =
          ALGORITHM.runTask(
              arguments, task instanceof VertexUnionTask ? new UnionContext(context) : context);
      if (task instanceof FilterTask filter) {
        observeScan(filter, context, summary);
      }
      recordFeature(Feature.TWO_LEVEL_MERGE, task instanceof MergeTask);
      recordFeature(
          Feature.VERTEX_PARTITIONS,
          task instanceof VertexUnionTask union && union.partitionCount() > 1);
      return summary;
    }

    private void observeScan(FilterTask task, TaskContext context, byte[] summary) {
      int splitCount = task.splits().getSplitCount();
      boolean dense = task.graph().hasDenseIds();
      reached.add(dense ? Feature.DENSE_SET : Feature.SPARSE_SET);
      recordFeature(
          dense ? Feature.PARALLEL_DENSE_SCAN : Feature.PARALLEL_SPARSE_SCAN, splitCount > 1);
      recordFeature(
          Feature.FEWER_THREADS_THAN_CORES,
          splitCount < limits.getWorkerSlotCount()
              && Runs.countRecords(context.getInputs()) > 1_000_000);
      if (task.window() instanceof EdgeWindow.RankRange range && range.speculativeRows() > 0) {
        boolean complete = FilterTask.decodeSpeculativeEdgeCount(summary).isPresent();
        speculated = true;
        abandoned |= !complete;
        recordFeature(
            complete
                ? Feature.PARALLEL_SPECULATION_CONFIRMED
                : Feature.PARALLEL_SPECULATION_ABANDONED,
            splitCount > 1);
      }
      recordFeature(
          Feature.PARALLEL_SAMPLE,
          splitCount > 1
              && task.graph().weighted()
              && task.matchedCount() == 0
              && task.window() instanceof EdgeWindow.RankRange);
      recordFeature(
          Feature.WEIGHT_LIMIT,
          task.window() instanceof EdgeWindow.LightEdges
              && WindowLimit.countMatchedSets(context.getBroadcast())
                  < context.getBroadcast().size());
    }

    private void observeMerge(GreedyTask task, TaskContext context) {
      WindowMerge merge = task.merge();
      boolean parallel = merge.threadCount() > 1;
      recordFeature(
          task.window() instanceof EdgeWindow.LightEdges
              ? Feature.PARALLEL_WEIGHT_MERGE
              : Feature.PARALLEL_RANK_MERGE,
          parallel);
      recordFeature(
          Feature.PARALLEL_SCAN_OF_SEVERAL_RUNS,
          limits.getWorkerSlotCount() > 1
              && parallel
              && merge.getRunCount() > limits.workerCount());
      recordFeature(
          Feature.SINGLE_PAGE_PREFETCH,
          merge.merger().prefetchPages() == 1
              && TaskSizes.countLongestRun(context.getInputs()) > merge.merger().pageRows());
      recordFeature(Feature.SPECULATION_ABANDONED, abandoned);
      recordFeature(
          task.last() ? Feature.SPECULATION_CONFIRMED : Feature.SPECULATION_OVER_LOAD_LIMIT,
          speculated && !abandoned);
      speculated = false;
      abandoned = false;

      MatchingGraph graph = task.graph();
      long loadLimit =
          Math.max(
              limits.taskMemoryBytes() / EdgeBuffer.getEdgeBytes(graph.getBufferDomain()),
              4 * graph.domain().maxVertexCount());
      long edgeCount = countDistinctEdges(merge, context);
      assertTrue(edgeCount <= loadLimit, edgeCount + " edges exceed the load limit " + loadLimit);
    }
  }

  private static long countDistinctEdges(WindowMerge merge, TaskContext context) {
    LongStream.Builder hashes = LongStream.builder();
    EdgeReader edgeReader = new EdgeReader(merge.graph().weighted(), EdgeBatch.MAX_CAPACITY);
    EdgeBatch edges = edgeReader.getEdges();
    int bufferBytes = TaskContext.getMaxPageBytes(merge.merger().pageRows(), 3);
    for (int run = 0; run < merge.getRunCount(); run++) {
      try (RecordReader reader = context.openInputs(run, run + 1, bufferBytes, 1)) {
        while (edgeReader.readEdges(reader)) {
          for (int index = 0; index < edges.getSize(); index++) {
            hashes.add(
                Hashing.hashLong(
                    Hashing.mixBits(edges.getLowerIds()[index]), edges.getHigherIds()[index]));
          }
        }
      }
      context.getMemory().releaseTo(0);
    }
    return hashes.build().sorted().distinct().count();
  }

  private void checkJob(JobInput input, Map<String, String> parameters, ClusterLimits... clusters) {
    JobSpec spec = createSpec("matching", input.records().getRowCount(), parameters);
    InputStatistics statistics = input.computeStatistics();
    JobOutcome expected =
        InProcessEngine.runJob(
            ALGORITHM, spec, input, null, statistics, createLimits(1, 1 << 30, 1), 0);
    for (ClusterLimits limits : clusters) {
      JobOutcome actual =
          InProcessEngine.runJob(
              new ObservedAlgorithm(limits), spec, input, null, statistics, limits, 1);
      assertEquals(expected.tables(), actual.tables(), limits.toString());
      assertEquals(expected.metrics(), actual.metrics(), limits.toString());
      List<String> names = actual.rounds().stream().map(RoundBound::name).toList();
      recordFeature(Feature.LIST_ROUND, names.contains(MatchingPlan.LIST_ROUND));
      recordFeature(
          Feature.THREE_WINDOWS,
          names.stream().filter(MatchingPlan.RANK_ROUND::equals).count() >= 3);
      recordFeature(Feature.EARLY_FINISH, names.size() < actual.plan().rounds().size());
      recordFeature(
          Feature.SAMPLE_WITHOUT_LIMIT,
          names.equals(List.of(MatchingPlan.SAMPLE_ROUND, MatchingPlan.LIGHT_ROUND)));
    }
  }

  /**
   * Returns a random graph, in which every {@code step}th of the first rows is one of {@code
   * pairCount} isolated edges.
   */
  private static JobInput createSkewedGraph(
      int rowCount, int vertexCount, int pairCount, int skewedRowCount, int step) {
    SplittableRandom random = new SplittableRandom(rowCount);
    long[] sources = random.longs(rowCount, 0, vertexCount).toArray();
    long[] targets = random.longs(rowCount, 0, vertexCount).toArray();
    for (int row = 0; row < skewedRowCount; row += step) {
      sources[row] = -1 - 2 * random.nextInt(pairCount);
      targets[row] = sources[row] - 1;
    }
    return JobInput.createEdges(sources, targets, null);
  }

  @Test
  void everyPlanIsReachedAndKeepsItsBounds() {
    Map<String, String> listed = Map.of("list_unmatched", "true");
    ClusterLimits multicore = createMulticoreLimits(1, 4, 8 << 20, 1);
    checkJob(
        GraphShape.SPARSE.createInput(800_000, Ids.SPARSE, Weights.RANDOM, 1),
        listed,
        createMulticoreLimits(2, 2, 64 << 20, 1));
    checkJob(
        GraphShape.HUB.createInput(450_000, Ids.SPARSE, Weights.RANDOM, 2), Map.of(), multicore);
    checkJob(
        GraphShape.HEAVY_DUPLICATES.createInput(450_000, Ids.DENSE, Weights.EQUAL, 3),
        Map.of(),
        multicore);
    checkJob(
        GraphShape.SPARSE.createInput(60_000, Ids.DENSE, Weights.RANDOM, 4),
        Map.of(),
        createLimits(1000, 90 << 20, 0.02));
    checkJob(
        GraphShape.SPARSE.createInput(600_000, Ids.DENSE, Weights.RANDOM, 5),
        Map.of(),
        createMulticoreLimits(1, 2, 7 << 20, 1));
    checkJob(createSkewedGraph(400_000, 4000, 0, 0, 1), Map.of(), createLimits(100, 400 << 10, 1));
    checkJob(
        createSkewedGraph(400_000, 4000, 400, 400_000, 8),
        Map.of(),
        createLimits(2000, 320 << 10, 0.01));
    checkJob(
        createSkewedGraph(4_000_000, 70_000, 0, 0, 1),
        Map.of(),
        createMulticoreLimits(2, 4, 4 << 20, 1));
    checkJob(
        createSkewedGraph(4_000_000, 70_000, 100, 400_000, 1),
        Map.of(),
        createMulticoreLimits(2, 4, 4 << 20, 1));

    assertEquals(EnumSet.allOf(Feature.class), reached);
  }
}
