package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockedInputCallsTest {
  private static final long DELAY_NANOS = BlockedInputCalls.MIN_RETRY_DELAY.toNanos();

  private final BlockedInputCalls calls = new BlockedInputCalls();

  @Test
  void rejectsAPathUntilItsCallReturns() {
    BlockedInputCalls.Call call = calls.addCall(new CallTarget("/mount/a"), 0);

    assertThat(calls.isRejected(new CallTarget("/mount/a"), 1)).isTrue();
    assertThat(calls.isRejected(new CallTarget("/mount/b"), 1)).isFalse();
    calls.removeCall(call);
    assertThat(calls.isRejected(new CallTarget("/mount/a"), 1)).isFalse();
  }

  @Test
  void rejectsOnlyTheDirectoryWithManyBlockedEntries() {
    for (int index = 0; index < BlockedInputCalls.MAX_BLOCKED_ENTRY_COUNT; index++) {
      assertThat(calls.isRejected(new CallTarget("/data/mount/other"), 1)).isFalse();
      calls.addCall(new CallTarget("/data/mount/export-" + index + "/part"), 0);
    }

    assertThat(calls.isRejected(new CallTarget("/data/mount/other"), 1)).isTrue();
    assertThat(calls.isRejected(new CallTarget("/data/disk/other"), 1)).isFalse();
  }

  @Test
  void acceptsAnotherMountInAHungDirectory() {
    for (int index = 0; index < BlockedInputCalls.MAX_BLOCKED_ENTRY_COUNT; index++) {
      calls.addCall(new CallTarget("/export-" + index), 0);
    }

    assertThat(calls.isRejected(new CallTarget("/other/part"), 1)).isTrue();
    assertThat(calls.isRejected(new CallTarget("/proc/part"), 1)).isFalse();
  }

  @Test
  void retriesAPathAfterGrowingDelays() {
    calls.addCall(new CallTarget("/a"), 0);
    assertThat(calls.isRejected(new CallTarget("/a"), DELAY_NANOS)).isFalse();

    calls.addCall(new CallTarget("/a"), 2 * DELAY_NANOS);
    assertThat(calls.isRejected(new CallTarget("/a"), 3 * DELAY_NANOS)).isTrue();
    assertThat(calls.isRejected(new CallTarget("/a"), 4 * DELAY_NANOS)).isFalse();
  }
}
