package com.bilwater.winnow.algorithms;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.kmeans.KMeansAlgorithm;
import com.bilwater.winnow.algorithms.matching.MatchingAlgorithm;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A reserved machine lowers the storage capacity, but refuses no job for its rounds or memory. */
class ReservedMachineTest {
  private static final List<Long> RECORD_COUNTS = List.of(300_000L, 10_000_000L, 1_000_000_000L);

  private int admittedCount;
  private int refusedCount;

  @Test
  void keepsTheRoundsOfForests() {
    checkGraphs(new MsfAlgorithm(), createSpec("msf", 0, Map.of()));
  }

  @Test
  void keepsTheRoundsOfMatchings() {
    checkGraphs(new MatchingAlgorithm(), createSpec("matching", 0, Map.of()));
  }

  @Test
  void keepsTheRoundsOfKMeans() {
    InputSchema schema = JobInput.createPoints(new double[2][0], null, false).schema();
    List<Double> bounds = List.of(1.0, 1.0);
    for (long rowCount : RECORD_COUNTS) {
      for (String centerCount : List.of("10", "5000")) {
        checkLimits(
            new KMeansAlgorithm(),
            createSpec("kmeans", 0, Map.of("k", centerCount, "list_assignments", "true")),
            new InputStatistics(schema, rowCount, 0, 0, 0, 0, bounds, bounds));
      }
    }
    assertBothOutcomes();
  }

  private void checkGraphs(Algorithm algorithm, JobSpec spec) {
    InputSchema schema = new InputSchema(EdgeWriter.getColumns(true), true, false, 0);
    for (long edgeCount : RECORD_COUNTS) {
      for (long vertexCount : List.of(Math.min(edgeCount, 4_000_000), edgeCount / 1000)) {
        checkLimits(
            algorithm,
            spec,
            new InputStatistics(
                schema,
                edgeCount,
                20 * edgeCount,
                0,
                vertexCount - 1,
                vertexCount,
                List.of(0.0),
                List.of(1.0)));
      }
    }
    assertBothOutcomes();
  }

  private void assertBothOutcomes() {
    assertThat(admittedCount).isPositive();
    assertThat(refusedCount).isPositive();
  }

  private void checkLimits(Algorithm algorithm, JobSpec spec, InputStatistics statistics) {
    for (ClusterLimits limits : listLimits()) {
      for (int maxRounds : List.of(2, 4, spec.maxRounds())) {
        JobSpec limitedSpec = spec.withMaxRounds(maxRounds);
        if (Admission.findPlan(algorithm, limitedSpec, statistics, limits).isPresent()) {
          checkReserve(algorithm, limitedSpec, statistics, limits.withReservedMachines(1));
        }
      }
    }
  }

  private void checkReserve(
      Algorithm algorithm, JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    try {
      JobPlan plan = Admission.admitJob(algorithm, spec, statistics, limits);
      assertThat(plan.rounds()).hasSizeLessThanOrEqualTo(spec.maxRounds());
      admittedCount++;
    } catch (WinnowException refusal) {
      assertThat(refusal.getCode())
          .as("%s with %s: %s", statistics, limits, refusal.getMessage())
          .isEqualTo(ErrorCode.INPUT_FRACTION_EXCEEDED);
      assertThat(refusal).hasMessageContainingAll("one in reserve", "--max-input-fraction");
      refusedCount++;
    }
  }

  /** Returns clusters with two workers per machine, whose capacity is 2 to 12 times the input. */
  private static List<ClusterLimits> listLimits() {
    List<ClusterLimits> limits = new ArrayList<>();
    for (int machineCount : List.of(4, 8, 16, 31)) {
      for (long taskBytes : List.of(WORKER_TASK_BYTES, 4L << 30)) {
        for (double capacity = 2; capacity < Math.min(12, machineCount); capacity *= 1.15) {
          int workerCount = 2 * machineCount;
          double fraction = capacity / machineCount;
          limits.add(
              new ClusterLimits(
                  workerCount, machineCount, workerCount, taskBytes, taskBytes, fraction));
        }
      }
    }
    return limits;
  }
}
