package com.bilwater.winnow.algorithms.kmeans;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs k-means jobs in process, and checks results by exhaustive search. */
final class KMeansJobs {
  static final KMeansAlgorithm ALGORITHM = new KMeansAlgorithm();
  static final ClusterLimits LIMITS = JobFixtures.createLimits(4, JobFixtures.WORKER_TASK_BYTES, 1);

  private KMeansJobs() {}

  static JobSpec createSpec(int centerCount, long seed) {
    return createSpec(centerCount, seed, false);
  }

  static JobSpec createSpec(int centerCount, long seed, boolean listAssignments) {
    return JobFixtures.createSpec(
        "kmeans",
        seed,
        Map.of(
            "k",
            Integer.toString(centerCount),
            "distances",
            "true",
            "list_assignments",
            Boolean.toString(listAssignments)));
  }

  static JobSpec addInitialCenters(JobSpec spec) {
    return spec.toBuilder().sideInput("/centers").build();
  }

  static JobOutcome runJob(double[][] coordinates, int centerCount, long seed) {
    return runJob(JobInput.createPoints(coordinates, null, false), createSpec(centerCount, seed));
  }

  static JobOutcome runJob(JobInput input, JobSpec spec) {
    return InProcessEngine.runJob(ALGORITHM, spec, input, LIMITS, spec.seed());
  }

  /** Returns the centers, indexed by dimension and then by center. */
  static double[][] getCenters(JobOutcome outcome, int dimensionCount) {
    return IntStream.rangeClosed(1, dimensionCount)
        .mapToObj(outcome.getResult()::getDoubles)
        .toArray(double[][]::new);
  }

  /** Checks the numbering, the counts, the distances and the cost of a Euclidean result. */
  static void assertValidResult(
      JobOutcome outcome, double[][] points, double @Nullable [] weights, int centerCount) {
    assertArrayEquals(LongStream.range(0, centerCount).toArray(), outcome.getResult().getLongs(0));
    double[][] centers = getCenters(outcome, points.length);
    long[] counts = new long[centerCount];
    double[] totalWeights = new double[centerCount];
    double[] distanceSums = new double[centerCount];
    double[] maxDistances = new double[centerCount];
    double cost = 0;
    RecordTable assignments = outcome.tables().get("assignments");
    for (int row = 0; row < points[0].length; row++) {
      int center = SequentialKMeans.findNearest(points, row, centers);
      double square = SequentialKMeans.computeSquaredDistance(points, row, centers, center);
      double weight = weights == null ? 1 : weights[row];
      if (assignments != null) {
        assertEquals(row, assignments.getLong(row, 0));
        assertEquals(center, assignments.getLong(row, 1));
        assertEquals(Math.sqrt(square), assignments.getDouble(row, 2));
      }
      counts[center]++;
      totalWeights[center] += weight;
      distanceSums[center] += weight * Math.sqrt(square);
      maxDistances[center] = Math.max(maxDistances[center], Math.sqrt(square));
      cost += weight * square;
    }
    assertArrayEquals(counts, outcome.getResult().getLongs(points.length + 1));
    assertArrayEquals(maxDistances, outcome.getResult().getDoubles(points.length + 3));
    for (int center = 0; center < centerCount; center++) {
      if (weights != null) {
        assertEquals(
            totalWeights[center],
            outcome.getResult().getDouble(center, points.length + 4),
            1e-10 * totalWeights[center]);
      }
      double mean = totalWeights[center] == 0 ? 0 : distanceSums[center] / totalWeights[center];
      assertEquals(
          mean,
          outcome.getResult().getDouble(center, points.length + 2),
          1e-9 * maxDistances[center]);
    }
    assertEquals(cost, outcome.getValue("cost"), 1e-10 * cost);
  }
}
