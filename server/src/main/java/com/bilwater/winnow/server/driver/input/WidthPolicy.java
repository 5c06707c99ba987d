package com.bilwater.winnow.server.driver.input;

/**
 * Chooses a job's width: the slots that its load and its planner may use. Each task has a fixed
 * cost, so a job takes many small tasks only while the cores would otherwise be idle. The widths of
 * all jobs sum to about the cluster's slots plus their full tasks, at any cluster size.
 *
 * <p>The width is a preference. A planner uses fewer slots if that is faster, and more if the job
 * would otherwise be refused. See journal/job-parallelism.md.
 */
public final class WidthPolicy {
  /** About 100 ms of work over all stages, which is several times the fixed cost of its tasks. */
  static final long MIN_BYTES_PER_SLOT = 4 << 20;

  /** With this much input per slot, the fixed cost of the tasks is negligible. */
  private static final long FULL_BYTES_PER_SLOT = 48 << 20;

  // A driver's heap, as measured in journal/driver-heap.md. A slot has a task in the load and in
  // each
  // of six rounds, and the host's view has an entry for each worker too.
  private static final long DRIVER_BYTES_PER_SLOT = 7 * 1_100;
  private static final long DRIVER_BYTES_PER_WORKER = 1_300;
  private static final double DRIVER_HEAP_SHARE = 0.45;

  /** A narrower job would save little of the heap that the cluster's size takes. */
  private static final int MIN_HEAP_SLOT_COUNT = 256;

  private WidthPolicy() {}

  /** Returns the widest job whose driver fits this process, in a cluster of {@code workerCount}. */
  public static int getMaxSlotCount(int workerCount) {
    return computeMaxSlotCount(workerCount, Runtime.getRuntime().maxMemory());
  }

  /** Returns the heap for the rounds of a job of {@code slotCount} slots, and for its workers. */
  public static long estimateDriverBytes(long slotCount, int workerCount) {
    return DRIVER_BYTES_PER_SLOT * slotCount + DRIVER_BYTES_PER_WORKER * workerCount;
  }

  public static int computeMaxSlotCount(int workerCount, long heapBytes) {
    long freeBytes = (long) (DRIVER_HEAP_SHARE * heapBytes) - DRIVER_BYTES_PER_WORKER * workerCount;
    return Math.clamp(freeBytes / DRIVER_BYTES_PER_SLOT, MIN_HEAP_SLOT_COUNT, Integer.MAX_VALUE);
  }

  /**
   * Returns an equal share of the cluster's slots, or more if {@code inputBytes} fill them. The
   * result may exceed {@code clusterSlotCount}, so that a plan can use workers that join later.
   *
   * @param activeJobCount the unfinished jobs of the cluster, which may omit this one
   */
  public static int chooseSlotCount(long inputBytes, int activeJobCount, int clusterSlotCount) {
    if (activeJobCount <= 1) {
      return Integer.MAX_VALUE;
    }
    return Math.clamp(
        Math.max(clusterSlotCount / activeJobCount, Math.ceilDiv(inputBytes, FULL_BYTES_PER_SLOT)),
        1,
        Integer.MAX_VALUE);
  }

  /**
   * Returns the width of a job that {@code writerCount} workers have loaded. Fewer tasks than
   * writers read their input remotely in each round, which costs less only if each wrote little.
   */
  public static int widenToWriters(int slotCount, long inputBytes, int writerCount) {
    return Math.max(slotCount, Math.clamp(inputBytes / MIN_BYTES_PER_SLOT, 0, writerCount));
  }
}
