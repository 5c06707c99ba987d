package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedRunSizeTest {
  @ParameterizedTest
  @CsvSource({
    "1500, 1600, 0.125, 1900000000, 2097152",
    "400, 1600, 1, 0, 524288",
    "21, 1600, 1, 0, 131072",
    "10, 1600, 1, 0, 0",
    "1500, 16, 1, 0, 524288",
    "1500, 2, 1, 0, 0",
    "1500, 1600, 0.75, 2900000, 131072",
    "1500, 1600, 0.1, 2900000, 0"
  })
  void isLimitedByTheInputTheMemoryAndTheCap(
      long slotMebibytes,
      long memoryMebibytes,
      double fraction,
      long countedRecords,
      int expected) {
    assertThat(
            SortedRunSize.chooseRowCount(
                slotMebibytes << 20, memoryMebibytes << 20, fraction, countedRecords))
        .isEqualTo(expected);
  }
}
