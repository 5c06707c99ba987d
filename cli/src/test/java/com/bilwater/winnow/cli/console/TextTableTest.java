package com.bilwater.winnow.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextTableTest {
  @ParameterizedTest
  @ValueSource(ints = {0x1b, 0x9b, 0x202e, 0x2067})
  void replacesControlCharacters(int codePoint) {
    assertThat(TextTable.escapeControlCharacters("a" + Character.toString(codePoint) + "ü"))
        .isEqualTo("a ü");
  }
}
