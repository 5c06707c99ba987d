package com.bilwater.winnow.client.download;

import java.util.concurrent.Semaphore;

/**
 * One download's share of the memory of all downloads in this process. A download reuses its
 * buffers, so it keeps its share until it ends.
 */
final class DownloadMemory implements AutoCloseable {
  /** The parts that every download may hold, so that fetching overlaps writing. */
  private static final int MIN_PART_COUNT = 2;

  private static final int CAPACITY_KIB =
      Math.clamp(Runtime.getRuntime().maxMemory() / 4 / 1024, 1, Integer.MAX_VALUE);

  private static final Semaphore BASE_KIB = new Semaphore(CAPACITY_KIB, true);

  /** Further parts have a budget of their own, so that they delay no other download's start. */
  private static final Semaphore PREFETCH_KIB = new Semaphore(CAPACITY_KIB);

  private final int baseKib;
  private final int partKib;
  private int prefetchPartCount;

  /** Waits for {@code fixedBytes} and {@link #MIN_PART_COUNT} parts of {@code partBytes}. */
  DownloadMemory(long fixedBytes, long partBytes) throws InterruptedException {
    baseKib = Math.clamp((fixedBytes + MIN_PART_COUNT * partBytes) / 1024, 1, CAPACITY_KIB);
    partKib = Math.clamp(partBytes / 1024, 1, Integer.MAX_VALUE);
    BASE_KIB.acquire(baseKib);
  }

  /** Returns whether the download may hold one more than {@code partCount} parts. */
  boolean tryAddPart(int partCount) {
    if (partCount == MIN_PART_COUNT + prefetchPartCount && PREFETCH_KIB.tryAcquire(partKib)) {
      prefetchPartCount++;
    }
    return partCount < MIN_PART_COUNT + prefetchPartCount;
  }

  @Override
  public void close() {
    PREFETCH_KIB.release(prefetchPartCount * partKib);
    BASE_KIB.release(baseKib);
  }
}
