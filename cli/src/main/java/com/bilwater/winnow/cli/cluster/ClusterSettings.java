package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import java.util.List;

/**
 * The saved settings of a local cluster.
 *
 * @param rackCount workers are assigned to racks in turn; 0 for no racks
 * @param workerOptions further {@code key=value} settings of each worker
 * @param coordinatorOptions further {@code key=value} settings of each coordinator
 * @param zoneCount racks, or else workers, are assigned to zones in turn; 0 for no zones
 */
public record ClusterSettings(
    int workerCount,
    int coordinatorCount,
    long memoryBytes,
    int coreCount,
    double maxInputFraction,
    int rackCount,
    boolean tls,
    List<String> workerOptions,
    List<String> coordinatorOptions,
    int zoneCount) {
  static final int DEFAULT_WORKER_COUNT = 4;
  static final long DEFAULT_MEMORY_BYTES = 256L << 20;
  private static final int MAX_WORKER_COUNT = 2_000;

  /** Creates settings without zones. */
  public ClusterSettings(
      int workerCount,
      int coordinatorCount,
      long memoryBytes,
      int coreCount,
      double maxInputFraction,
      int rackCount,
      boolean tls,
      List<String> workerOptions,
      List<String> coordinatorOptions) {
    this(
        workerCount,
        coordinatorCount,
        memoryBytes,
        coreCount,
        maxInputFraction,
        rackCount,
        tls,
        workerOptions,
        coordinatorOptions,
        0);
  }

  /** Returns the defaults for {@code workerCount} workers, which share this machine's cores. */
  public static ClusterSettings createDefault(int workerCount, long memoryBytes) {
    if (workerCount < 2 || workerCount > MAX_WORKER_COUNT) {
      throw new UsageException(
          "--workers is %d but must be from 2, the replica count, to %d"
              .formatted(workerCount, MAX_WORKER_COUNT));
    }
    int coreCount =
        MemoryBudget.getDefaultCoreCount(
            memoryBytes, Runtime.getRuntime().availableProcessors() / workerCount);
    return new ClusterSettings(
        workerCount,
        3,
        memoryBytes,
        coreCount,
        getDefaultInputFraction(workerCount),
        0,
        false,
        List.of(),
        List.of());
  }

  public static double getDefaultInputFraction(int workerCount) {
    return Math.clamp(12.0 / workerCount, 0.1, 1);
  }
}
