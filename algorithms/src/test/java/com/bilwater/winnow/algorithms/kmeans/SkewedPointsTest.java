package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.core.job.RoundBound;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs whose cost is decided by small groups that a uniform sample misses. */
class SkewedPointsTest {
  /** One center per city is a feasible solution, whose expected cost is rows x dimensions. */
  @ParameterizedTest
  @CsvSource({
    "60000,2,300,1.5,3",
    "60000,3,200,2,3",
    "30000,8,150,1.7,3",
    "1500000,2,60,2.7,1",
  })
  void everyCityOfAZipfDistributionGetsACenter(
      int rowCount, int dimensionCount, int cityCount, double exponent, int seedCount) {
    SplittableRandom random = new SplittableRandom(cityCount);
    double[][] cities = PointShape.UNIFORM.createPoints(cityCount, dimensionCount, 1);
    double[] shares =
        IntStream.rangeClosed(1, cityCount)
            .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
            .toArray();
    Arrays.parallelPrefix(shares, Double::sum);
    double[][] points = new double[dimensionCount][rowCount];
    for (int row = 0; row < rowCount; row++) {
      int city = ~Arrays.binarySearch(shares, random.nextDouble(shares[cityCount - 1]));
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        points[dimension][row] = 2e4 * cities[dimension][city] + random.nextGaussian();
      }
    }
    for (int seed = 0; seed < seedCount; seed++) {
      assertThat(KMeansJobs.runJob(points, cityCount, seed).getValue("cost"))
          .isLessThan(1.03 * rowCount * dimensionCount);
    }
  }

  @Test
  void aLloydPassReplacesTheLastSeedingRoundUnlessAGroupIsDistant() {
    double[][] points = PointShape.UNIFORM.createPoints(10_000, 16, 0);
    assertThat(KMeansJobs.runJob(points, 20, 0).rounds())
        .extracting(RoundBound::name)
        .contains("lloyd 2")
        .doesNotContain("seed 3");
    Arrays.setAll(points[0], row -> row < 5 ? 1e9 + 1e3 * row : points[0][row]);
    JobOutcome outcome = KMeansJobs.runJob(points, 20, 0);
    assertThat(outcome.rounds()).extracting(RoundBound::name).contains("seed 3");
    // One center for the unit cube would cost 1/12 per value.
    assertThat(outcome.getValue("cost")).isLessThan(10_000 * 16 / 12.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {10, 1e-1, 1e-3})
  void eachPointOfADistantGroupGetsACenter(double spacing) {
    int nearCount = 20_000;
    double[][] points = new double[1][nearCount + 5];
    Arrays.setAll(
        points[0], row -> row < nearCount ? row * 5e-11 : 1e5 + spacing * (row - nearCount));
    // Five centers divide the interval [0, 1e-6) into equal parts.
    double expectedCost = nearCount * 2e-7 * 2e-7 / 12;
    for (int seed = 0; seed < 5; seed++) {
      assertEquals(
          expectedCost, KMeansJobs.runJob(points, 10, seed).getValue("cost"), 0.03 * expectedCost);
    }
  }
}
