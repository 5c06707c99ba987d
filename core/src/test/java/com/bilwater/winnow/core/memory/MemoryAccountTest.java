package com.bilwater.winnow.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private final MemoryAccount account = new MemoryAccount("frames", 100);

  @Test
  void enforcesItsLimit() {
    assertThat(account.tryReserve(101)).isFalse();
    assertThat(account.tryReserve(70)).isTrue();
    assertThat(account.tryReserve(31)).isFalse();

    account.releaseBytes(40);

    assertThat(account.tryReserve(70)).isTrue();
    assertThat(account.tryReserve(1)).isFalse();
  }

  @Test
  void rejectsReleaseOfUnreservedBytes() {
    assertThat(account.tryReserve(10)).isTrue();

    assertThatThrownBy(() -> account.releaseBytes(11)).hasMessageContaining("frames");
    assertThat(account.tryReserve(91)).isFalse();
    assertThat(account.tryReserve(90)).isTrue();
  }
}
