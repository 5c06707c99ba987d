package com.bilwater.winnow.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitsTest {
  @Test
  void rejectsTheSuffixThatCanMeanMonths() {
    assertThatThrownBy(() -> Units.parseDuration("1M")).hasMessageContainingAll("1m", "30d");
  }

  @ParameterizedTest
  @CsvSource({"1m, PT1M", "7D, P7D", "2H, PT2H", "500MS, PT0.5S", "30, PT30S"})
  void parsesUnambiguousSuffixesInEitherCase(String text, Duration expectedDuration) {
    assertThat(Units.parseDuration(text)).isEqualTo(expectedDuration);
  }
}
