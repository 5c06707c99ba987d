package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SaturationMeterTest {
  private final AtomicInteger threadCount = new AtomicInteger();
  private final SaturationMeter meter = new SaturationMeter(3, threadCount::get);

  @Test
  void ignoresAShortGapButNotIdleCores() {
    threadCount.set(6);
    assertThat(meter.isSaturated(0)).isTrue();
    threadCount.set(0);
    assertThat(meter.isSaturated(100)).isTrue();
    assertThat(meter.isSaturated(200)).isFalse();
    threadCount.set(1);
    assertThat(meter.isSaturated(5000)).isFalse();
  }
}
