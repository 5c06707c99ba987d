package com.bilwater.winnow.algorithms.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WeightSumTest {
  private static double computeSum(double... weights) {
    WeightSum sum = new WeightSum();
    Arrays.stream(weights).forEach(sum::addWeight);
    return WeightSum.roundSum(sum.getExactSum());
  }

  @Test
  void equalsTheRoundedExactSum() {
    SplittableRandom random = new SplittableRandom(1);
    for (int exponent = -1100; exponent < 950; exponent += 7) {
      int minExponent = exponent;
      double[] weights =
          random
              .doubles(50, -1, 1)
              .map(value -> Math.scalb(value, minExponent + random.nextInt(60)))
              .toArray();
      BigDecimal expected =
          Arrays.stream(weights).mapToObj(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
      assertThat(computeSum(weights)).isEqualTo(expected.doubleValue());
    }
  }

  @Test
  void overflowsOnlyIfTheTotalDoes() {
    double max = Double.MAX_VALUE;
    assertThat(computeSum(max, max, Double.MIN_VALUE, -max, -max)).isEqualTo(Double.MIN_VALUE);
    assertThat(computeSum(-max, -max)).isEqualTo(Double.NEGATIVE_INFINITY);
    assertThat(computeSum()).isZero();
  }
}
