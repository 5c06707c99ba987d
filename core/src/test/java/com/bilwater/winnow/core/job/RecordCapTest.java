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

  @Test
  void keepsTheBlocksOfAPlanWithoutSpareCapacity() {
    assertThat(CAP.enlargeBlocks(CAP.clusterStoredRecords())).isEqualTo(CAP);
  }
}
