package com.bilwater.winnow.server.worker.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.io.DiskPermit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DiskProberTest {
  @TempDir Path root;

  @Test
  void reportsADeletedDirectoryUntilItIsRestored() throws Exception {
    Path directory = root.resolve("data");
    try (DiskProber prober = new DiskProber(directory, 256 << 20, () -> 0, () -> {})) {
      waitUntil(() -> prober.getReport().error() != null);
      assertThat(prober.getReport().error()).isEqualTo(directory + " does not exist");

      Files.createDirectory(directory);
      waitUntil(() -> prober.getReport().error() == null);
      assertThat(Files.size(directory.resolve(ProbeFile.FILE_NAME))).isEqualTo(1 << 20);
    }
  }

  @Test
  void measuresAProbeWithTheGivenClock() throws Exception {
    AtomicLong clock = new AtomicLong();
    try (DiskProber prober =
        new DiskProber(root, 256 << 20, () -> clock.addAndGet(6_000), () -> {})) {
      waitUntil(() -> prober.getReport().probeMillis() > 0);
      assertThat(prober.getReport().probeMillis()).isGreaterThanOrEqualTo(6_000);
    }
  }

  @Test
  void measuresTheLongestCallOfAProbe() throws Exception {
    AtomicLong clock = new AtomicLong();
    Thread testThread = Thread.currentThread();
    try (DiskProber prober =
        new DiskProber(
            root,
            256 << 20,
            () -> clock.addAndGet(Thread.currentThread().equals(testThread) ? 0 : 500),
            () -> {})) {
      waitUntil(() -> prober.getReport().probeMillis() >= 8_000);
      assertThat(prober.getReport().maxCallMillis()).isBetween(500L, 1_500L);
    }
  }

  @Test
  void reportsABlockedFileAccessUntilItEnds() throws Exception {
    AtomicLong clock = new AtomicLong();
    try (DiskProber prober = new DiskProber(root, 256 << 20, clock::get, () -> {})) {
      // A probe during which the clock jumps would count as slow, and hide the blocked access.
      prober.close();
      try (DiskPermit _ = DiskPermit.acquirePermit()) {
        assertThat(prober.getReport().error()).isNull();
        clock.set(9_000);
        assertThat(prober.getReport().error()).isNull();
        clock.set(30_000);
        assertThat(prober.getReport().error()).contains("block file");
      }
      assertThat(prober.getReport().error()).isNull();
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
