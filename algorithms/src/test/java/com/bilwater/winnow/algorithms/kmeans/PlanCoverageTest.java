package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.algorithms.kmeans.planning.CostModel;
import com.bilwater.winnow.algorithms.kmeans.planning.KMeansParameters;
import com.bilwater.winnow.algorithms.kmeans.planning.KMeansPlanner;
import com.bilwater.winnow.algorithms.kmeans.planning.Phase;
import com.bilwater.winnow.algorithms.kmeans.planning.RoundLayout;
import com.bilwater.winnow.algorithms.kmeans.planning.Schedule;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Runs every plan that {@link KMeansPlanner} can choose. The engine fails on any exceeded bound,
 * and each result must equal that of one thread.
 */
class PlanCoverageTest {
  private static final ClusterLimits ONE_THREAD = JobFixtures.createLimits(1, 1L << 28, 1);

  private enum Feature {
    INITIAL_CENTERS,
    EVERY_ROW_IS_A_CANDIDATE,
    ONE_SEEDING_ROUND,
    TWO_SEEDING_ROUNDS,
    THREE_SEEDING_ROUNDS,
    SEEDING_ENDS_EARLY,
    SEEDING_COULD_END_EARLY_BUT_CONTINUES,
    REDUCER_RECLUSTERS,
    LLOYD_TASKS_RECLUSTER,
    MEASURE_TASKS_RECLUSTER,
    SEVERAL_LLOYD_REDUCERS,
    SEVERAL_MEASURE_REDUCERS,
    SEVERAL_MAP_SPLITS,
    SEVERAL_REDUCE_SPLITS,
    SPLITS_LIMITED_BY_MEMORY,
    SPLITS_LIMITED_BY_INPUT_FRACTION,
    SMALLEST_ACCEPTED_MEMORY,
    LISTED_ASSIGNMENTS,
    SAMPLED_WEIGHING,
    SAMPLED_LLOYD_PASS
  }

  private final Set<Feature> reached = EnumSet.noneOf(Feature.class);

  /** Gives a small input the task and thread counts of a large one. */
  private static final class WideCostModel extends CostModel {
    private final ClusterLimits limits;
    private final int reducerCount;

    WideCostModel(Schedule schedule, ClusterLimits limits, int reducerCount) {
      super(schedule, limits);
      this.limits = limits;
      this.reducerCount = reducerCount;
    }

    @Override
    public int countMapTasks(int searchedCount, int outputCount) {
      return limits.workerCount();
    }

    @Override
    public int countMapSplits(int searchedCount, int outputCount, int taskCount) {
      return limits.getWorkerSlotCount();
    }

    @Override
    public int countReducers(Phase phase, int cellCount, int taskCount) {
      return Math.min(reducerCount, cellCount);
    }

    @Override
    public int countReduceSplits(CellTotals.Format format, int partitionSize, int taskCount) {
      return limits.getWorkerSlotCount();
    }

    @Override
    public int countReclusterThreads() {
      return limits.getWorkerSlotCount();
    }
  }

  /** k-means with a {@link WideCostModel}; it records the features of the plans that it runs. */
  private final class WideAlgorithm extends DelegatingAlgorithm {
    private final int reducerCount;

    WideAlgorithm(int reducerCount) {
      super(KMeansJobs.ALGORITHM);
      this.reducerCount = reducerCount;
    }

    KMeansPlanner createPlanner(Schedule schedule, ClusterLimits limits) {
      return new KMeansPlanner(schedule, limits, new WideCostModel(schedule, limits, reducerCount));
    }

    @Override
    public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
      return createPlanner(Schedule.create(spec, statistics), limits).planJob(0);
    }

    @Override
    public JobProgram createProgram(
        JobSpec spec,
        InputStatistics statistics,
        ClusterLimits limits,
        List<Run> input,
        List<Run> sideInput) {
      Schedule schedule = Schedule.create(spec, statistics);
      List<RoundLayout> rounds = createPlanner(schedule, limits).planRounds();
      recordSchedule(schedule);
      rounds.forEach(PlanCoverageTest.this::recordRound);
      int splitCount = countSplits(schedule, limits);
      recordFeature(
          Feature.SPLITS_LIMITED_BY_MEMORY,
          splitCount < countSplits(schedule, limits.withTaskMemory(1L << 30)));
      recordFeature(
          Feature.SPLITS_LIMITED_BY_INPUT_FRACTION,
          limits.taskMemoryBytes() == ONE_THREAD.taskMemoryBytes()
              && splitCount < countSplits(schedule, limits.withInputFraction(1)));
      return new KMeansProgram(
          createPlanner(schedule, limits), spec.seed(), statistics, input, sideInput);
    }

    private int countSplits(Schedule schedule, ClusterLimits limits) {
      return createPlanner(schedule, limits).planRounds().stream()
          .mapToInt(round -> round.mapTasks().splitCount())
          .sum();
    }

    @Override
    public byte[] runTask(byte[] arguments, TaskContext context) {
      KMeansTask task = RecordCodec.decode(KMeansTask.class, arguments);
      KMeansTask firstStep = task instanceof ReclusterTask reducer ? reducer.centroids() : task;
      recordFeature(
          Feature.SAMPLED_WEIGHING,
          firstStep instanceof CentroidTask centroids && centroids.rowStride() > 1);
      recordFeature(Feature.SAMPLED_LLOYD_PASS, task instanceof LloydTask pass && pass.sampled());
      byte[] summary = task.runTask(context);
      if (task instanceof SelectTask select && select.spec().keptCount() < select.spec().size()) {
        reached.add(
            RecordCodec.decode(SelectTask.Estimates.class, summary).endsSeeding()
                ? Feature.SEEDING_ENDS_EARLY
                : Feature.SEEDING_COULD_END_EARLY_BUT_CONTINUES);
      }
      return summary;
    }
  }

  private void recordFeature(Feature feature, boolean isReached) {
    if (isReached) {
      reached.add(feature);
    }
  }

  private void recordSchedule(Schedule schedule) {
    reached.add(
        switch (schedule.sampleSizes().size()) {
          case 0 -> Feature.INITIAL_CENTERS;
          case 1 ->
              schedule.maxCandidateCount() == schedule.rowCount()
                  ? Feature.EVERY_ROW_IS_A_CANDIDATE
                  : Feature.ONE_SEEDING_ROUND;
          case 2 -> Feature.TWO_SEEDING_ROUNDS;
          default -> Feature.THREE_SEEDING_ROUNDS;
        });
  }

  private void recordRound(RoundLayout round) {
    boolean severalReducers = round.reduceTasks().taskCount() > 1;
    recordFeature(Feature.REDUCER_RECLUSTERS, round.phase() == Phase.WEIGH && !severalReducers);
    recordFeature(Feature.SEVERAL_MAP_SPLITS, round.mapTasks().splitCount() > 1);
    recordFeature(Feature.SEVERAL_REDUCE_SPLITS, round.reduceTasks().splitCount() > 1);
    if (round.phase() == Phase.LLOYD) {
      recordFeature(Feature.LLOYD_TASKS_RECLUSTER, round.reclusters());
      recordFeature(Feature.SEVERAL_LLOYD_REDUCERS, severalReducers);
    } else if (round.phase() == Phase.MEASURE) {
      recordFeature(Feature.MEASURE_TASKS_RECLUSTER, round.reclusters());
      recordFeature(Feature.SEVERAL_MEASURE_REDUCERS, severalReducers);
    }
  }

  @Test
  void everyPlanRespectsItsBoundsAndGivesOneResult() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int rowCount = (int) (100 * StrictMath.pow(200, random.nextDouble()));
      JobSpec spec =
          KMeansJobs.createSpec((int) StrictMath.pow(100, random.nextDouble()), seed, seed % 6 < 2)
              .withMaxRounds(3 + seed % 5);
      ClusterLimits limits =
          JobFixtures.createMulticoreLimits(
              random.nextInt(8, 14),
              random.nextInt(1, 5),
              ONE_THREAD.taskMemoryBytes(),
              random.nextBoolean() ? 1 : 0.9);
      checkJob(spec, rowCount, random.nextInt(1, 4) * (seed % 4 < 2 ? 1 : 5), limits, random);
    }
    // Enough rows for a sample.
    JobSpec spec = KMeansJobs.createSpec(2, 2).withMaxRounds(7);
    for (int seed = 0; seed < 3; seed++) {
      ClusterLimits limits = JobFixtures.createMulticoreLimits(3, 2, 1 << 24, 1);
      checkJob(spec, 80_000, 4, limits, new SplittableRandom(seed));
    }
    assertThat(reached).containsExactly(Feature.values());
  }

  /** The job's seed selects the shape, the weights, initial centers and the memory limit. */
  private void checkJob(
      JobSpec job,
      int rowCount,
      int dimensionCount,
      ClusterLimits cluster,
      SplittableRandom random) {
    int seed = (int) job.seed();
    int centerCount = KMeansParameters.parseSpec(job).centerCount();
    PointShape shape = PointShape.values()[seed / 3 % PointShape.values().length];
    double[][] points = shape.createPoints(rowCount, dimensionCount, seed);
    double[] weights = seed % 3 == 2 ? null : random.doubles(rowCount, 0, 9).toArray();
    JobInput input = JobInput.createPoints(points, weights, false);
    InputStatistics statistics = input.computeStatistics();
    RecordTable centers =
        seed % 8 == 7
            ? RecordTable.fromColumns(
                List.of((Object[]) PointShape.sliceRows(points, 0, centerCount)))
            : null;
    JobSpec spec = centers == null ? job : KMeansJobs.addInitialCenters(job);
    Algorithm algorithm = new WideAlgorithm(random.nextInt(1, 4));
    ClusterLimits limits = cluster;
    if (seed % 7 >= 3) {
      limits = findSmallestMemory(algorithm, spec, statistics, cluster);
      reached.add(Feature.SMALLEST_ACCEPTED_MEMORY);
    }
    JobOutcome expected =
        InProcessEngine.runJob(
            KMeansJobs.ALGORITHM, spec, input, centers, statistics, ONE_THREAD, 0);
    JobOutcome actual =
        InProcessEngine.runJob(algorithm, spec, input, centers, statistics, limits, seed);
    assertEquals(expected.tables(), actual.tables(), "seed " + seed);
    recordFeature(Feature.LISTED_ASSIGNMENTS, actual.tables().containsKey("assignments"));
    assertEquals(expected.metrics(), actual.metrics(), "seed " + seed);
    assertThat(actual.getCount("candidate_count"))
        .isLessThanOrEqualTo(actual.getCount("planned_candidate_count"));
    KMeansJobs.assertValidResult(actual, points, weights, centerCount);
  }

  private static ClusterLimits findSmallestMemory(
      Algorithm algorithm, JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    long bytes = limits.taskMemoryBytes();
    for (long step = bytes / 2; step > 0; step /= 2) {
      if (Admission.findPlan(algorithm, spec, statistics, limits.withTaskMemory(bytes - step))
          .isPresent()) {
        bytes -= step;
      }
    }
    return limits.withTaskMemory(bytes);
  }
}
