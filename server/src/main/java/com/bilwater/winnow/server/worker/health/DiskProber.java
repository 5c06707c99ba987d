package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.core.io.DirectIo;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.ProbePlan;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overwrites a page of a probe file, fsyncs it and reads the file past the page cache, on a thread
 * that nothing waits for. Most probes read one page. Reading the whole file shows a disk with a low
 * rate even while it is idle, and does not wear it.
 */
final class DiskProber implements AutoCloseable {
  static final String FILE_NAME = "disk-probe";

  private static final Logger LOG = LoggerFactory.getLogger(DiskProber.class);
  private static final int PAGE_BYTES = 4096;

  private static final long MEMORY_BYTES_PER_CHUNK_PAGE = 16L << 20;
  private static final int MAX_CHUNK_PAGES = 256;
  private static final int PROBES_PER_FULL_READ = 4;
  private static final int MAX_REPEATED_PROBES = 3;
  private static final int REPEAT_DELAY_MILLIS = 50;
  private static final int CLOSE_TIMEOUT_MILLIS = 1_000;
  private static final int PAUSE_PER_PROBE_TIME = 3;

  private static final long FILE_SCAN_INTERVAL_MILLIS = 10_000;
  private static final int PAUSE_PER_SCAN_TIME = 100;

  /**
   * A disk with less space may fail a probe for that reason, which drivers handle by themselves.
   */
  private static final long MIN_FREE_BYTES = 64 << 20;

  private record Start(long timeMillis, Map<String, Long> diskBytes) {
    HealthReport.Disk measureUntil(long nowMillis, @Nullable String error) {
      long maxBytes = 0;
      if (nowMillis - timeMillis >= ProbePlan.SLOW_PROBE_MILLIS) {
        for (Map.Entry<String, Long> device : KernelCounters.readDiskBytes().entrySet()) {
          maxBytes =
              Math.max(
                  maxBytes,
                  device.getValue() - diskBytes.getOrDefault(device.getKey(), device.getValue()));
        }
      }
      return new HealthReport.Disk(
          nowMillis - timeMillis, maxBytes * 1_000 / Math.max(1, nowMillis - timeMillis), error);
    }
  }

  private final Path file;
  private final ByteBuffer chunk;
  private final LongSupplier clock;
  private final Runnable fileScan;
  private final Runnable heartbeatRequest;
  private final Thread thread;
  private volatile ProbePlan plan = ProbePlan.WITHOUT_PEERS;
  private volatile HealthReport.Disk lastProbe = HealthReport.EMPTY.disk();
  private volatile @Nullable Start currentProbe;
  private boolean directIoSupported = true;

  /**
   * Starts probing {@code directory}.
   *
   * @param memoryBytes the worker's budget, of which the read buffer takes 1/4,096
   * @param clock the milliseconds in which this process was able to run
   * @param fileScan finds block files that have disappeared
   */
  DiskProber(
      Path directory,
      long memoryBytes,
      LongSupplier clock,
      Runnable fileScan,
      Runnable heartbeatRequest) {
    file = directory.resolve(FILE_NAME);
    int chunkBytes =
        PAGE_BYTES * Math.clamp(memoryBytes / MEMORY_BYTES_PER_CHUNK_PAGE, 1, MAX_CHUNK_PAGES);
    chunk = Arena.ofAuto().allocate(chunkBytes, PAGE_BYTES).asByteBuffer();
    this.clock = clock;
    this.fileScan = fileScan;
    this.heartbeatRequest = heartbeatRequest;
    thread = Thread.ofPlatform().daemon().name("disk-probe").start(this::probeUntilClosed);
  }

  void applyPlan(ProbePlan newPlan) {
    plan = newPlan;
  }

  /** Returns the latest measurement without accessing the disk. */
  HealthReport.Disk getReport() {
    Start start = currentProbe;
    HealthReport.Disk last = lastProbe;
    long nowMillis = clock.getAsLong();
    return start != null && nowMillis - start.timeMillis() > last.probeMillis()
        ? start.measureUntil(nowMillis, last.error())
        : last;
  }

  /** Waits briefly for a probe in progress, which could otherwise create the file again. */
  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join(CLOSE_TIMEOUT_MILLIS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void probeUntilClosed() {
    long nextScanMillis = clock.getAsLong() + FILE_SCAN_INTERVAL_MILLIS;
    int abnormalCount = 0;
    String previousError = null;
    for (long probeCount = 0; !Thread.currentThread().isInterrupted(); probeCount++) {
      Start start = new Start(clock.getAsLong(), KernelCounters.readDiskBytes());
      currentProbe = start;
      String error = probeDisk(abnormalCount > 0 || probeCount % PROBES_PER_FULL_READ == 0);
      HealthReport.Disk probe =
          start.measureUntil(clock.getAsLong(), previousError == null ? null : error);
      lastProbe = probe;
      currentProbe = null;
      previousError = error;
      abnormalCount =
          error != null || probe.probeMillis() >= ProbePlan.SLOW_PROBE_MILLIS
              ? abnormalCount + 1
              : 0;
      long pauseMillis =
          Math.clamp(
              PAUSE_PER_PROBE_TIME * probe.probeMillis(),
              plan.intervalMillis(),
              ProbePlan.MAX_INTERVAL_MILLIS);
      if (abnormalCount > 0 && abnormalCount <= MAX_REPEATED_PROBES) {
        heartbeatRequest.run();
        pauseMillis = REPEAT_DELAY_MILLIS;
      }
      long scanStartMillis = clock.getAsLong();
      if (scanStartMillis >= nextScanMillis) {
        fileScan.run();
        nextScanMillis =
            scanStartMillis
                + FILE_SCAN_INTERVAL_MILLIS
                + (clock.getAsLong() - scanStartMillis) * PAUSE_PER_SCAN_TIME;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
    }
  }

  /** Returns the error, or null. */
  private @Nullable String probeDisk(boolean fullRead) {
    try (FileChannel channel = openFile()) {
      long fileBytes = plan.getDiskReadBytes();
      for (long position = channel.size() / chunk.capacity() * chunk.capacity();
          position < fileBytes;
          position += chunk.capacity()) {
        // Storage below the file system may not store zeros.
        chunk.clear();
        while (chunk.hasRemaining()) {
          chunk.putLong(ThreadLocalRandom.current().nextLong());
        }
        channel.write(chunk.flip(), position);
      }
      channel.write(chunk.clear().limit(PAGE_BYTES), 0);
      channel.force(false);
      for (long position = 0; position < (fullRead ? fileBytes : 1); position += chunk.capacity()) {
        channel.read(chunk.clear().limit(fullRead ? chunk.capacity() : PAGE_BYTES), position);
      }
      return null;
    } catch (IOException e) {
      LOG.debug("The disk probe failed", e);
      Path directory = Objects.requireNonNull(file.getParent());
      if (!Files.isDirectory(directory)) {
        return directory + " does not exist";
      }
      return directory.toFile().getUsableSpace() < MIN_FREE_BYTES ? null : e.getMessage();
    }
  }

  private FileChannel openFile() throws IOException {
    Set<OpenOption> options =
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    if (directIoSupported) {
      try {
        return DirectIo.openFile(file, options);
      } catch (IOException e) {
        FileChannel.open(file, options).close();
        LOG.info(
            "Disk probes read from the page cache, because {} has no direct I/O: {}",
            file,
            e.toString());
        directIoSupported = false;
      }
    }
    return FileChannel.open(file, options);
  }
}
