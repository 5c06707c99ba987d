package com.bilwater.winnow.server.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class DiskReadMeterTest {
  private long timeMillis;
  private int readCount;
  private final DiskReadMeter meter = new DiskReadMeter(() -> timeMillis * 1_000_000);

  @Test
  void measuresASlowDiskRarelyAndKeepsAFastResultForAMinute() throws IOException {
    assertThat(isFast(40)).isFalse();
    assertThat(isFast(5)).isFalse();
    assertThat(readCount).isEqualTo(1);

    timeMillis += 1000;
    assertThat(isFast(5)).isTrue();
    timeMillis += 59_000;
    assertThat(isFast(40)).isTrue();
    assertThat(readCount).isEqualTo(2);

    timeMillis += 1000;
    assertThat(isFast(40)).isFalse();
  }

  private boolean isFast(long readMillis) throws IOException {
    return meter.isFast(
        8 << 20,
        () -> {
          readCount++;
          timeMillis += readMillis;
        });
  }
}
