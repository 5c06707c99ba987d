package com.bilwater.winnow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeLocalTest {
  @Test
  void createsAValueFromOtherVariables() {
    NodeLocal<Integer> variable = new NodeLocal<>(() -> 0);
    for (int depth = 0; depth < 200; depth++) {
      NodeLocal<Integer> inner = variable;
      variable = new NodeLocal<>(() -> inner.getValue() + 1);
    }

    assertThat(variable.getValue()).isEqualTo(200);
  }
}
