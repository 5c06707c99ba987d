package com.bilwater.winnow.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCapTest {
  private static final int MACHINE_COUNT = 100;
  private static final RecordCap CAP = RecordCap.create(0.1, 1_000_000, MACHINE_COUNT);

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000, 4_500_000, 5_500_000, 6_500_000})
  void enlargedBlocksKeepTheSharesAndTheRequiredCapacity(long requiredRecords) {
    RecordCap enlarged = CAP.enlargeBlocks(requiredRecords);

    assertThat(enlarged)
        .usingRecursiveComparison()
        .ignoringFields("blockRecords", "clusterStoredRecords")
        .isEqualTo(CAP);
    assertThat(enlarged.blockRecords()).isBetween(CAP.blockRecords() + 1, CAP.storedRecords() / 2);
    assertThat(enlarged.clusterStoredRecords())
        .isBetween(
            requiredRecords, MACHINE_COUNT * (CAP.storedRecords() - enlarged.blockRecords()));
  }

  /** Each machine's share is rounded to whole records. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void capacityGrowsWithTheMachinesAndTheFraction(int reservedCount) {
    for (int machineCount = 4; machineCount < 2100; machineCount += 1 + machineCount / 300) {
      for (double fraction = 0.001; fraction < 0.98; fraction *= 1.02) {
        long minCapacity =
            computeCapacity(machineCount, fraction, reservedCount) - 2L * machineCount;

        assertThat(computeCapacity(machineCount + 1, fraction, reservedCount))
            .as("one more than %d machines at fraction %s", machineCount, fraction)
            .isGreaterThanOrEqualTo(minCapacity);
        assertThat(computeCapacity(machineCount, 1.02 * fraction, reservedCount))
            .as("%d machines above fraction %s", machineCount, fraction)
            .isGreaterThanOrEqualTo(minCapacity);
      }
    }
  }

  private static long computeCapacity(int machineCount, double fraction, int reservedCount) {
    long recordCount = 1_000_000_000;
    ClusterLimits limits =
        new ClusterLimits(
            machineCount, machineCount, machineCount, 1, 1, fraction, reservedCount, 0);
    RecordCap cap = limits.fitRecordCap(recordCount, Long.MAX_VALUE);
    assertThat(cap.bufferedRecords() + cap.writeBufferRecords() + cap.storedRecords())
        .isEqualTo(RecordCap.computeTotalRecords(fraction, recordCount));
    return cap.clusterStoredRecords();
  }

  @Test
  void keepsTheBlocksOfAPlanWithoutSpareCapacity() {
    assertThat(CAP.enlargeBlocks(CAP.clusterStoredRecords())).isEqualTo(CAP);
  }
}
