package com.bilwater.winnow.server.coordinator.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * Runs a check of the member's disk on a dedicated thread, so that a disk that hangs or fails is
 * noticed even if the log is idle.
 */
final class DiskMonitor implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final CheckedRunnable<IOException> diskCheck;
  private final Thread thread;
  private volatile @Nullable Long checkStartNanos;
  private volatile @Nullable String failureMessage;

  DiskMonitor(Path directory, CheckedRunnable<IOException> diskCheck) {
    this.directory = directory;
    this.diskCheck = diskCheck;
    thread = Thread.ofPlatform().daemon().name("raft-disk-monitor").start(this::checkUntilClosed);
  }

  /** Describes the current check if it is overdue, or else the previous one if it failed. */
  Optional<String> findProblem() {
    Long startNanos = checkStartNanos;
    if (startNanos != null && System.nanoTime() - startNanos > CHECK_TIMEOUT.toNanos()) {
      return Optional.of(
          "A write to %s has not finished in %d s".formatted(directory, CHECK_TIMEOUT.toSeconds()));
    }
    return Optional.ofNullable(failureMessage);
  }

  private void checkUntilClosed() {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        checkStartNanos = System.nanoTime();
        try {
          diskCheck.run();
          failureMessage = null;
        } catch (IOException | RuntimeException exception) {
          failureMessage = "Cannot write to %s: %s".formatted(directory, exception);
        }
        checkStartNanos = null;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join(CHECK_TIMEOUT.toMillis());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
