package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs whose values span more orders of magnitude than their squares and products can. */
class UnderflowTest {
  private static final int ROW_COUNT = 300;
  private static final JobSpec SPEC = KMeansJobs.createSpec(4, 1);

  /** Returns {@code outlier}, then {@code start}, and then values that ascend by {@code step}. */
  private static double[] createColumn(double outlier, double start, double step) {
    return IntStream.range(0, ROW_COUNT)
        .mapToDouble(row -> row == 0 ? outlier : start + (row - 1) * step)
        .toArray();
  }

  private static JobInput createInput(double[] column, boolean isWeight) {
    return isWeight
        ? JobInput.createPoints(new double[][] {createColumn(-1000, 0, 1)}, column, false)
        : JobInput.createPoints(new double[][] {column}, null, false);
  }

  @ParameterizedTest
  @CsvSource({
    "-1.7976931348623157E308, false",
    "1.7976931348623157E308, false",
    "1.7976931348623157E308, true"
  })
  void refusesANoDataValueAtAdmission(double outlier, boolean isWeight) {
    JobInput input = createInput(createColumn(outlier, 1, 1), isWeight);

    assertThatThrownBy(
            () -> KMeansJobs.ALGORITHM.planJob(SPEC, input.computeStatistics(), KMeansJobs.LIMITS))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_LIMIT_EXCEEDED)
        .hasMessageContaining(Double.toString(outlier));
  }

  @ParameterizedTest
  @CsvSource({
    "1e308, 1, false",
    "1e308, 1e-200, false",
    "1e308, 1, true",
    "1e300, 1e-300, true",
    "1, 1e-310, true"
  })
  void failsIfTheColumnRangesHideTheUnderflow(double outlier, double step, boolean isWeight) {
    JobInput input = createInput(createColumn(outlier, 0, step), isWeight);

    assertThatThrownBy(() -> KMeansJobs.runJob(input, SPEC))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_LIMIT_EXCEEDED)
        .hasMessageContaining(Double.toString(outlier));
  }

  @ParameterizedTest
  @CsvSource({
    "-3.4028235e38, 1, false",
    "1e200, 1, false",
    "-1e300, 1e290, false",
    "1e100, 1, true"
  })
  void separatesAnOutlierWithinTheRange(double outlier, double step, boolean isWeight) {
    JobOutcome outcome =
        KMeansJobs.runJob(createInput(createColumn(outlier, step, step), isWeight), SPEC);

    assertThat(outcome.getResult().getLongs(2)).contains(1).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-200, 1e-260, 1e-300, Double.MIN_VALUE})
  void separatesTinyValuesBetweenZeroAndAnOutlier(double step) {
    double[] column = createColumn(9999, 0, step);

    RecordTable centers = KMeansJobs.runJob(createInput(column, false), SPEC).getResult();

    long[] expectedCounts = new long[4];
    for (double value : column) {
      int nearest = 0;
      for (int center = 1; center < expectedCounts.length; center++) {
        if (Math.abs(value - centers.getDouble(center, 1))
            < Math.abs(value - centers.getDouble(nearest, 1))) {
          nearest = center;
        }
      }
      expectedCounts[nearest]++;
    }
    assertThat(centers.getLongs(2)).containsExactly(expectedCounts).contains(1).doesNotContain(0);
  }

  @Test
  void acceptsTinyProbabilitiesBesideOrdinaryValues() {
    double[] probabilities =
        IntStream.range(0, ROW_COUNT)
            .mapToDouble(row -> row % 2 == 0 ? 0.5 : row * 1e-310)
            .toArray();
    double[][] points = {createColumn(0, 1, 1), probabilities};

    JobOutcome outcome =
        KMeansJobs.runJob(JobInput.createPoints(points, probabilities, false), SPEC);

    KMeansJobs.assertValidResult(outcome, points, probabilities, 4);
  }

  @Test
  void acceptsSaturatedProbabilities() {
    JobOutcome outcome = KMeansJobs.runJob(createSaturatedInput(1), KMeansJobs.createSpec(2, 1));

    assertThat(outcome.getResult().getLongs(3)).containsExactly(150L, 150L);
  }

  @Test
  void separatesSaturatedProbabilitiesByTheirTinyValues() {
    JobOutcome outcome = KMeansJobs.runJob(createSaturatedInput(1), SPEC);

    assertThat(Arrays.stream(outcome.getResult().getLongs(3)))
        .hasSize(4)
        .allMatch(count -> count > 50 && count < 100);
  }

  @Test
  void separatesSaturatedProbabilitiesIfEveryColumnHasAZero() {
    assertThat(KMeansJobs.runJob(createSaturatedInput(2), SPEC).getResult().getLongs(3))
        .hasSize(4)
        .doesNotContain(0);
  }

  @Test
  void separatesSaturatedProbabilitiesNearTheSmallestDouble() {
    assertThat(KMeansJobs.runJob(createSaturatedInput(2, 1e-300), SPEC).getResult().getLongs(3))
        .hasSize(4)
        .doesNotContain(0);
  }

  private static JobInput createSaturatedInput(int zeroRowCount) {
    return createSaturatedInput(zeroRowCount, 1e-200);
  }

  private static JobInput createSaturatedInput(int zeroRowCount, double step) {
    double[][] points = new double[2][ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
      points[row % 2][row] = 1;
      points[1 - row % 2][row] = row < zeroRowCount ? 0 : row * step;
    }
    return JobInput.createPoints(points, null, false);
  }
}
