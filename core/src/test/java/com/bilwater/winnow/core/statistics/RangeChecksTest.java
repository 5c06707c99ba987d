package com.bilwater.winnow.core.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class RangeChecksTest {
  private static final long[] IDS = {Long.MIN_VALUE, -5, -1, 0, 1, 1L << 62, Long.MAX_VALUE};
  private static final double[] VALUES =
      DoubleStream.of(0, Double.MIN_VALUE, 0.5, 3, Double.MAX_VALUE, Double.POSITIVE_INFINITY)
          .flatMap(value -> DoubleStream.of(value, -value))
          .toArray();

  @Test
  void comparesIdsAsSignedIntegers() {
    for (long min : IDS) {
      for (long max : IDS) {
        for (long id : IDS) {
          assertThat(RangeChecks.containsIds(new long[] {min, id, max}, 2, min, max))
              .isEqualTo(min <= id && id <= max);
        }
      }
    }
  }

  @Test
  void comparesValuesInTheTotalOrderOfDoubles() {
    for (double min : VALUES) {
      for (double max : VALUES) {
        for (double value : VALUES) {
          assertThat(RangeChecks.containsValues(toBits(value), 1, min, max))
              .isEqualTo(Double.compare(min, value) <= 0 && Double.compare(value, max) <= 0);
        }
      }
    }
  }

  @Test
  void ignoresZerosAndSignsInMagnitudes() {
    for (double limit : DoubleStream.of(VALUES).filter(value -> value > 0).toArray()) {
      for (double value : VALUES) {
        assertThat(RangeChecks.hasSmallerMagnitude(toBits(value), 1, limit))
            .isEqualTo(value != 0 && Math.abs(value) < limit);
      }
    }
  }

  private static long[] toBits(double value) {
    return new long[] {Double.doubleToRawLongBits(value)};
  }
}
