package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WidthPolicyTest {
  private static final long MEBIBYTE = 1 << 20;

  @ParameterizedTest
  @ValueSource(ints = {16, 200, 2000, 32_000})
  void widthsOfSmallJobsSumToAtMostTheSlotsOrTheJobs(int clusterSlotCount) {
    int jobCount = 40;

    int slotCount = WidthPolicy.chooseSlotCount(20 * MEBIBYTE, jobCount, clusterSlotCount);

    assertThat(jobCount * slotCount).isBetween(jobCount, Math.max(jobCount, clusterSlotCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 200, 2000})
  void widthOfALargeJobFollowsItsInput(int clusterSlotCount) {
    assertThat(WidthPolicy.chooseSlotCount(4800 * MEBIBYTE, 40, clusterSlotCount)).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 1000, 2000})
  void heapOfASmallWorkerLimitsNoJobOfUpTo2000Slots(int workerCount) {
    assertThat(WidthPolicy.computeMaxSlotCount(workerCount, 40 * MEBIBYTE)).isGreaterThan(2000);
  }

  @Test
  void widthOn10000WorkersFollowsTheDriversHeap() {
    assertThat(WidthPolicy.computeMaxSlotCount(10_000, 40 * MEBIBYTE)).isBetween(256, 1000);
    assertThat(WidthPolicy.computeMaxSlotCount(10_000, 256 * MEBIBYTE)).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void singleJobMayUseEverySlot(int activeJobCount) {
    assertThat(WidthPolicy.chooseSlotCount(MEBIBYTE, activeJobCount, 2000))
        .isGreaterThanOrEqualTo(2000);
  }

  @Test
  void onlyWritersWithEnoughInputWidenAJob() {
    assertThat(WidthPolicy.widenToWriters(5, 1000 * MEBIBYTE, 200)).isEqualTo(200);
    assertThat(WidthPolicy.widenToWriters(5, 40 * MEBIBYTE, 200)).isEqualTo(10);
    assertThat(WidthPolicy.widenToWriters(5, MEBIBYTE, 200)).isEqualTo(5);
  }
}
