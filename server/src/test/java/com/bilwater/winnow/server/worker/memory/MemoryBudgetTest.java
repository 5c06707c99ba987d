package com.bilwater.winnow.server.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /**
   * The limits are those under which journal/bugs/memory/bug-46-resident-memory.md measured the
   * reserve.
   */
  @ParameterizedTest
  @CsvSource({"1, false, 82", "1, true, 68", "4, false, 58", "4, true, 44"})
  void boundsTheJvmOfASmallWorkerWithoutTakingTaskMemory(
      int coreCount, boolean tlsEnabled, long taskMebibytes) {
    MemoryBudget budget = MemoryBudget.create(256L << 20, coreCount, tlsEnabled);

    assertThat(budget.taskMemoryBytes()).isEqualTo(taskMebibytes << 20);
    assertThat(budget.getJvmOptions())
        .contains(
            "-XX:-UseTransparentHugePages",
            "-XX:+UseSerialGC",
            "-XX:CICompilerCount=2",
            "-XX:ReservedCodeCacheSize=16m",
            "-XX:CompileCommand=MemLimit,*.*,7m~stop",
            "-Djdk.reflect.useNativeAccessorOnly=true");
    assertThat(budget.listEnvironmentEntries())
        .singleElement()
        .asString()
        .contains("mmap_threshold");
  }

  @Test
  void givesMostOfLargeBudgetToTasks() {
    assertThat(MemoryBudget.create(64L << 30, 32, true).taskMemoryBytes())
        .isBetween(58L << 30, 62L << 30);
  }
}
