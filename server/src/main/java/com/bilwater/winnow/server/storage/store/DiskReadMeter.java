package com.bilwater.winnow.server.storage.store;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether the disk, under its present load, reads blocks about as fast as a task scans them.
 * Thread-safe. See journal/loading.md.
 */
public final class DiskReadMeter {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReadMeter.class);

  /** 400 MB/s for one block at a time. */
  private static final double MAX_NANOS_PER_BYTE = 2.5;

  private static final long VALIDITY_NANOS = 60_000_000_000L;

  /** A slow disk spends at most this fraction of its time on measurements. */
  private static final int BACKOFF_FACTOR = 16;

  /** Reads a block that is not in the page cache. */
  @FunctionalInterface
  public interface BlockRead {
    void readBlock() throws IOException;
  }

  private final LongSupplier nanoClock;
  private long nextMeasurementNanos;
  private boolean fast;

  public DiskReadMeter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nextMeasurementNanos = nanoClock.getAsLong();
  }

  /** Times {@code read}, of {@code byteCount} bytes, if the last measurement has expired. */
  public boolean isFast(long byteCount, BlockRead read) throws IOException {
    long startNanos = nanoClock.getAsLong();
    synchronized (this) {
      if (startNanos - nextMeasurementNanos < 0) {
        return fast;
      }
      nextMeasurementNanos = startNanos + VALIDITY_NANOS;
    }
    read.readBlock();
    long nanos = nanoClock.getAsLong() - startNanos;
    LOG.debug("Read {} bytes from the disk in {} ms", byteCount, nanos / 1_000_000);
    synchronized (this) {
      fast = (double) nanos <= MAX_NANOS_PER_BYTE * (double) byteCount;
      nextMeasurementNanos =
          startNanos + (fast ? VALIDITY_NANOS : Math.min(VALIDITY_NANOS, BACKOFF_FACTOR * nanos));
      return fast;
    }
  }
}
