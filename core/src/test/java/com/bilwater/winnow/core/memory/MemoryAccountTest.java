package com.bilwater.winnow.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private final MemoryAccount parent = new MemoryAccount("heap", 100);
  private final MemoryAccount first = parent.createChild("first", 70);
  private final MemoryAccount second = parent.createChild("second", 70);

  @Test
  void enforcesTheLimitsOfChildAndParent() {
    assertThat(first.tryReserve(71)).isFalse();
    assertThat(first.tryReserve(70)).isTrue();
    assertThat(second.tryReserve(31)).isFalse();
    assertThat(second.getReservedBytes()).isZero();

    first.releaseBytes(40);

    assertThat(second.tryReserve(70)).isTrue();
    assertThat(parent.getReservedBytes()).isEqualTo(100);
  }

  @Test
  void rejectsReleaseOfUnreservedBytes() {
    assertThat(first.tryReserve(10)).isTrue();

    assertThatThrownBy(() -> second.releaseBytes(10)).hasMessageContaining("heap/second");
    assertThat(parent.getReservedBytes()).isEqualTo(10);
  }
}
