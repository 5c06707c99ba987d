package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.kmeans.planning.CostModel;
import com.bilwater.winnow.algorithms.kmeans.planning.KMeansPlanner;
import com.bilwater.winnow.algorithms.kmeans.planning.Phase;
import com.bilwater.winnow.algorithms.kmeans.planning.Schedule;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.ReplanningProgram;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replaces the plan of a job after each of its rounds in turn. */
class KMeansReplanTest {
  private static final ClusterLimits LARGE_LIMITS =
      JobFixtures.createLimits(7, JobFixtures.WORKER_TASK_BYTES, 1);
  private static final ClusterLimits SMALL_LIMITS =
      JobFixtures.createLimits(3, JobFixtures.WORKER_TASK_BYTES / 8, 1);

  @ParameterizedTest
  @CsvSource({
    "2, 6, 1, 3, 3",
    "2, 6, 3, 1, 3",
    "2, 3, 1, 3, 1",
    "2, 3, 3, 1, 1",
    "32, 6, 1, 3, 2",
    "32, 6, 3, 1, 2"
  })
  void resultIsIndependentOfTheRoundInWhichThePlanChanges(
      int dimensionCount,
      int maxRounds,
      int oldReducerCount,
      int newReducerCount,
      int seedingRoundCount) {
    SplittableRandom random = new SplittableRandom(1);
    double[][] points =
        Stream.generate(() -> random.doubles(4000).toArray())
            .limit(dimensionCount)
            .toArray(double[][]::new);
    JobInput input = JobInput.createPoints(points, null, false);
    JobSpec spec = KMeansJobs.createSpec(20, 1, true).withMaxRounds(maxRounds);
    JobOutcome expected = KMeansJobs.runJob(input, spec);
    assertThat(expected.rounds())
        .hasSize(maxRounds)
        .filteredOn(round -> round.name().startsWith("seed"))
        .hasSize(seedingRoundCount);

    for (int keptRoundCount = 1; keptRoundCount < maxRounds; keptRoundCount++) {
      JobOutcome outcome =
          InProcessEngine.runJob(
              new ReplannedAlgorithm(keptRoundCount, oldReducerCount, newReducerCount),
              spec,
              input,
              LARGE_LIMITS,
              keptRoundCount);

      assertThat(outcome.tables()).isEqualTo(expected.tables());
      assertThat(outcome.metrics()).isEqualTo(expected.metrics());
      assertThat(outcome.rounds().subList(keptRoundCount, maxRounds))
          .allMatch(round -> round.taskMemoryBytes() <= SMALL_LIMITS.taskMemoryBytes());
    }
  }

  private static KMeansPlanner createPlanner(
      Schedule schedule, ClusterLimits limits, int reducerCount) {
    return new KMeansPlanner(
        schedule,
        limits,
        new CostModel(schedule, limits) {
          @Override
          public int countMapTasks(int searchedCount, int outputCount) {
            return limits.workerCount();
          }

          @Override
          public int countReducers(Phase phase, int cellCount, int taskCount) {
            return reducerCount;
          }
        });
  }

  private static final class ReplannedAlgorithm extends DelegatingAlgorithm {
    private final int keptRoundCount;
    private final int oldReducerCount;
    private final int newReducerCount;

    ReplannedAlgorithm(int keptRoundCount, int oldReducerCount, int newReducerCount) {
      super(KMeansJobs.ALGORITHM);
      this.keptRoundCount = keptRoundCount;
      this.oldReducerCount = oldReducerCount;
      this.newReducerCount = newReducerCount;
    }

    /** Returns bounds that cover both plans. */
    @Override
    public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
      JobPlan plan = super.planJob(spec, statistics, limits);
      long recordCount = plan.storedRecords();
      return new JobPlan(
          Collections.nCopies(
              spec.maxRounds(),
              new RoundBound(
                  "any", limits.taskMemoryBytes(), recordCount, recordCount, recordCount)),
          recordCount,
          plan.diskBytes(),
          plan.resultBytes());
    }

    @Override
    public JobProgram createProgram(
        JobSpec spec,
        InputStatistics statistics,
        ClusterLimits limits,
        List<Run> input,
        List<Run> sideInput) {
      Schedule schedule = Schedule.create(spec, statistics);
      KMeansProgram program =
          new KMeansProgram(
              createPlanner(schedule, limits, oldReducerCount),
              spec.seed(),
              statistics,
              input,
              sideInput);
      return new ReplanningProgram(
          program,
          (roundCount, step) ->
              roundCount == keptRoundCount
                  ? program.replacePlanner(createPlanner(schedule, SMALL_LIMITS, newReducerCount))
                  : step);
    }
  }
}
