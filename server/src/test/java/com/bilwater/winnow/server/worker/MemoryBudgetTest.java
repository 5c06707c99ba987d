package com.bilwater.winnow.server.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  @Test
  void acceptsTheBudgetThatItsRefusalNames() {
    assertThatThrownBy(() -> MemoryBudget.create(128L << 20, 1, true))
        .hasMessageContaining("194m plus 12m per core");
    for (int coreCount = 1; coreCount <= 256; coreCount++) {
      long memoryBytes = (194L + 12L * coreCount) << 20;
      assertThat(MemoryBudget.create(memoryBytes, coreCount, true).taskMemoryBytes())
          .isGreaterThanOrEqualTo(16 << 20);
    }
  }

  @Test
  void givesMostOfLargeBudgetToTasks() {
    assertThat(MemoryBudget.create(64L << 30, 32, true).taskMemoryBytes())
        .isBetween(58L << 30, 62L << 30);
  }
}
