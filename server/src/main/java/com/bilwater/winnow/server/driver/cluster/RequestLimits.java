package com.bilwater.winnow.server.driver.cluster;

/**
 * The unanswered requests that one driver may have.
 *
 * @param storeCount copies and fsyncs of blocks
 * @param updateCount attempt updates. More would queue on the host's cores, and make healthy
 *     workers seem overdue.
 */
public record RequestLimits(int storeCount, int updateCount) {
  private static final int MIN_STORE_COUNT = 256;
  private static final int UPDATES_PER_CORE = 96;
  private static final int LARGE_CLUSTER_UPDATE_FACTOR = 6;
  private static final int LARGE_CLUSTER_STORE_FACTOR = 2;

  /** The heap per pending request, which covers its connection and the host's other drivers. */
  private static final long HEAP_BYTES_PER_REQUEST = 160 << 10;

  /** Returns the limits for a host with {@code heapBytes} of heap and {@code coreCount} cores. */
  public static RequestLimits create(long heapBytes, int coreCount) {
    int storeCount =
        Math.clamp(heapBytes / HEAP_BYTES_PER_REQUEST, MIN_STORE_COUNT, Short.MAX_VALUE);
    return new RequestLimits(storeCount, Math.min(storeCount, UPDATES_PER_CORE * coreCount));
  }

  /** Returns the limits for a cluster. A large one has more requests in flight at equal latency. */
  public RequestLimits scaleToCluster(int workerCount) {
    return workerCount > updateCount
        ? new RequestLimits(
            LARGE_CLUSTER_STORE_FACTOR * storeCount, LARGE_CLUSTER_UPDATE_FACTOR * updateCount)
        : this;
  }

  /** Returns the limit on the runs in unanswered updates, which take up to 200 bytes each. */
  public int getRunCount() {
    return 64 * storeCount;
  }

  public int getDeletionCount() {
    return updateCount / 6;
  }

  public int getInventoryCount() {
    return updateCount / 3;
  }
}
