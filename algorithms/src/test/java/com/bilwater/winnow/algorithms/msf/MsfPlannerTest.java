package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.TLS_WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MsfPlannerTest {
  /** Returns statistics whose vertex bound has the sketch's margin. */
  static InputStatistics createStatistics(double edgeCount, double vertexCount, boolean dense) {
    return new InputStatistics(
        new InputSchema(EdgeWriter.getColumns(true), true, false, 0),
        (long) edgeCount,
        (long) (20 * edgeCount),
        0,
        dense ? (long) vertexCount - 1 : Long.MAX_VALUE,
        (long) (1.06 * vertexCount) + 16,
        List.of(0.0),
        List.of(1.0));
  }

  /** Checks all rounds against the memory and load limits, and counts those of the whole graph. */
  private static int admitJob(InputStatistics statistics, ClusterLimits limits) {
    JobPlan plan =
        Admission.admitJob(new MsfAlgorithm(), createSpec("msf", 0, Map.of()), statistics, limits);
    long loadLimit = Math.max(limits.taskMemoryBytes() / 16, 4 * statistics.maxVertexCount());
    assertThat(plan.rounds()).hasSizeBetween(1, 6);
    for (RoundBound round : plan.rounds()) {
      assertThat(round.taskMemoryBytes()).isLessThanOrEqualTo(limits.taskMemoryBytes());
      assertThat(round.taskRecords()).isLessThanOrEqualTo(loadLimit);
    }
    return (int) plan.rounds().stream().filter(round -> !round.name().endsWith("prefix")).count();
  }

  private static void assertAccepted(double edgeCount, double vertexCount, ClusterLimits limits) {
    admitJob(createStatistics(edgeCount, vertexCount, true), limits);
    admitJob(createStatistics(edgeCount, vertexCount, false), limits);
  }

  @Test
  void plansTheResultWithPackedIds() {
    InputStatistics statistics = createStatistics(1e6, 60_000, true);
    JobPlan plan =
        Admission.admitJob(
            new MsfAlgorithm(),
            createSpec("msf", 0, Map.of("list_components", "true")),
            statistics,
            createLimits(3, WORKER_TASK_BYTES, 1));

    // Each vertex has up to one weight, and two ids of 16 bits in each table.
    assertThat(plan.resultBytes()).isBetween(60_000 * 16L, 60_000 * 18L);
  }

  @ParameterizedTest
  @CsvSource({
    "1e8, 1e6, 16, 0.75",
    "1e8, 4e6, 16, 0.75",
    "1e8, 4e6, 64, 0.1",
    "1e9, 1e6, 16, 0.75",
    "1e9, 4e6, 2, 1",
    "1e9, 4e6, 1000, 0.02",
    "3e9, 4e6, 1000, 0.02"
  })
  void acceptsLargeJobsOnSmallWorkers(
      double edgeCount, double vertexCount, int workerCount, double fraction) {
    assertAccepted(edgeCount, vertexCount, createLimits(workerCount, WORKER_TASK_BYTES, fraction));
    assertAccepted(
        edgeCount, vertexCount, createLimits(workerCount, TLS_WORKER_TASK_BYTES, fraction));
  }

  @ParameterizedTest
  @CsvSource({
    "1e8, 1e6, 16, 0.75, 90, false",
    "1e9, 4e6, 250, 0.08, 72, true",
    "1e9, 4e6, 1000, 0.02, 72, false",
    "3e10, 4e6, 2000, 0.01, 57344, false"
  })
  void contractsAPrefixOfLargeGraphs(
      double edgeCount,
      double vertexCount,
      int workerCount,
      double fraction,
      long taskMebibytes,
      boolean joinRunAllowed) {
    MsfPlan plan =
        new MsfPlanner(
                createSpec("msf", 0, Map.of()),
                createStatistics(edgeCount, vertexCount, true),
                createLimits(workerCount, taskMebibytes << 20, fraction))
            .choosePlan();

    Stage map = Objects.requireNonNull(plan.prefix()).stages().getFirst();
    long joinRunRecords =
        map.taskCount() * ((Operation.Select) map.operation()).countJoinRunEdges();
    assertThat(plan.toJobPlan().rounds().getFirst().name()).isEqualTo("select prefix");
    assertThat(plan.toJobPlan().rounds().getFirst().shuffleRecords() - joinRunRecords)
        .isLessThan((long) (7 * vertexCount));
    assertThat(joinRunRecords).isLessThanOrEqualTo(joinRunAllowed ? (long) (13 * vertexCount) : 0);
  }

  @ParameterizedTest
  @CsvSource({"160, 3, 5200, 0.125, 3", "320, 3, 5200, 0.06, 1", "2000, 16, 57344, 0.01, 1"})
  void givesTheProductionForestMultithreadedRangesAndFilterTasks(
      int workerCount, int coreCount, long taskMebibytes, double fraction, long tasksPerWorker) {
    InputStatistics statistics = createStatistics(3e10, 1.25e8, true);
    ClusterLimits limits =
        JobFixtures.createMulticoreLimits(workerCount, coreCount, taskMebibytes << 20, fraction);
    MsfPlanner planner = new MsfPlanner(createSpec("msf", 0, Map.of()), statistics, limits);
    MsfPlan plan = planner.choosePlan();
    Pass prefix = Objects.requireNonNull(plan.prefix());
    Scope.Contraction contraction =
        new Scope.Contraction(
            VertexDomain.create(statistics), 124_000_000, 100_000, 120_000_000, false);
    Stage filter = planner.listSecondPasses(plan, contraction).getFirst().stages().getFirst();

    assertThat(plan.toJobPlan().rounds()).hasSizeLessThanOrEqualTo(6);
    assertThat(prefix.rangeCount()).isGreaterThanOrEqualTo(4);
    assertThat(prefix.stages().getLast().operation().threadCount()).isEqualTo(coreCount);
    assertThat(filter.taskCount()).isEqualTo(tasksPerWorker * workerCount);
    assertThat(filter.operation().threadCount()).isEqualTo(coreCount);
  }

  @Test
  void plansNoPrefixIfSparseIdsLeaveNoRoomForItsLabels() {
    MsfPlanner planner =
        new MsfPlanner(
            createSpec("msf", 0, Map.of()),
            createStatistics(1e9, 4e6, false),
            createLimits(1000, 68 << 20, 0.02));

    assertThat(planner.choosePlan().prefix()).isNull();
  }

  @Test
  void scansOnEveryCoreOfLargeWorkers() {
    InputStatistics statistics = createStatistics(2.2e9, 8.8e6, true);
    MsfPlanner planner =
        new MsfPlanner(
            createSpec("msf", 0, Map.of()),
            statistics,
            new ClusterLimits(8, 8, 64, 22L << 30, 22L << 27, 1));
    MsfPlan plan = planner.choosePlan();
    Pass secondPass =
        planner
            .listSecondPasses(
                plan,
                new Scope.Contraction(
                    VertexDomain.create(statistics), 8_600_000, 100_000, 0, false))
            .getFirst();

    assertThat(List.of(Objects.requireNonNull(plan.prefix()), secondPass))
        .allMatch(
            pass ->
                pass.stages().getFirst().taskCount()
                        * pass.stages().getFirst().operation().threadCount()
                    == 64);
  }

  @ParameterizedTest
  @CsvSource({"3e10, 4e6", "3e10, 1.25e8", "3e11, 4e6", "3e11, 1.25e8", "3e11, 1e9", "1e9, 1e9"})
  void acceptsProductionJobs(double edgeCount, double vertexCount) {
    long taskBytes = 56L << 30;
    for (int coreCount : new int[] {1, 8, 64}) {
      assertAccepted(
          edgeCount,
          vertexCount,
          new ClusterLimits(2000, 2000, 2000 * coreCount, taskBytes, taskBytes / coreCount, 0.01));
    }
  }

  @ParameterizedTest
  @CsvSource({"64, 0.1", "16, 0.75", "1000, 0.02", "2000, 0.006"})
  void acceptsEverySizeAndDensityWhoseVerticesFit(int workerCount, double fraction) {
    ClusterLimits limits = createLimits(workerCount, WORKER_TASK_BYTES, fraction);
    for (double vertexCount = 2; vertexCount < 5.4e6; vertexCount *= 1.3) {
      for (double density : new double[] {0.5, 1, 2, 3, 4, 4.1, 4.3, 5, 6, 8, 9, 13, 20, 100}) {
        assertAccepted(density * vertexCount, vertexCount, limits);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1e8, 1e6, 16, true",
    "1e8, 1e6, 16, false",
    "2e6, 2e4, 16, true",
    "1e7, 1e5, 4, true",
    "4e6, 5e4, 8, false"
  })
  void addsRoundsAsMemoryFallsAndThenRefuses(
      double edgeCount, double vertexCount, int workerCount, boolean dense) {
    InputStatistics statistics = createStatistics(edgeCount, vertexCount, dense);
    List<Integer> roundCounts = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              for (long bytes = 512 << 20; bytes > 0; bytes /= 2) {
                roundCounts.add(
                    admitJob(
                        statistics,
                        createLimits(workerCount, bytes, Math.min(1, 12.0 / workerCount))));
              }
            })
        .isInstanceOf(WinnowException.class)
        .hasMessageContaining("--task-memory");
    assertThat(roundCounts).isSorted();
    assertThat(roundCounts.getLast()).isGreaterThan(roundCounts.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesVertexStateThatExceedsOneTask(boolean dense) {
    assertRefused(
        createStatistics(1e8, 4e7, dense), WORKER_TASK_BYTES, ErrorCode.MEMORY_LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(doubles = {2.1e9, 2.35e9})
  void acceptsBillionsOfSparseIdsOnProductionWorkers(double vertexCount) {
    admitJob(
        createStatistics(3e11, vertexCount, false),
        JobFixtures.createMulticoreLimits(2000, 16, 56L << 30, 0.01));
  }

  @Test
  void refusesMoreVerticesThanATableHolds() {
    assertRefused(createStatistics(1e10, 3e9, true), 1L << 40, ErrorCode.INPUT_LIMIT_EXCEEDED);
  }

  private static void assertRefused(
      InputStatistics statistics, long taskBytes, ErrorCode expectedCode) {
    assertThatThrownBy(() -> admitJob(statistics, createLimits(16, taskBytes, 1)))
        .isInstanceOfSatisfying(
            WinnowException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }
}
