package com.bilwater.winnow.server.driver.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChurnMeterTest {
  private final ChurnMeter meter = new ChurnMeter();

  @ParameterizedTest
  @ValueSource(ints = {20, 300, 2_000, 10_000})
  void detectsTheLossOfATenthOfTheWorkersOverAMinute(int workerCount) {
    int lossCount = workerCount / 10;
    for (int index = 0; index < lossCount; index++) {
      assertThat(meter.isChurning(workerCount, 60_000L * index / lossCount)).isFalse();
      meter.recordLoss(60_000L * index / lossCount);
    }

    assertThat(meter.isChurning(workerCount, 60_000)).isTrue();
    assertThat(meter.isChurning(workerCount, 121_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 2_000})
  void ignoresTheLossOfAZoneAtOneMoment(int workerCount) {
    for (int index = 0; index < workerCount / 3; index++) {
      meter.recordLoss(index);
    }

    assertThat(meter.isChurning(workerCount, 1_000)).isFalse();
  }
}
