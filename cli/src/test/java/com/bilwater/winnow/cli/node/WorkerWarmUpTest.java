package com.bilwater.winnow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerWarmUpTest {
  @ParameterizedTest
  @CsvSource({"29, 10, false", "31, 10, true", "31, 0, true", "59, 55, false", "61, 90, true"})
  void continuesLongerOnItsOwnCore(int wallSeconds, int cpuSeconds, boolean expected) {
    assertThat(
            WorkerWarmUp.isTimeExhausted(
                Duration.ofSeconds(wallSeconds), Duration.ofSeconds(cpuSeconds)))
        .isEqualTo(expected);
  }
}
