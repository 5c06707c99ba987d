package com.bilwater.winnow.algorithms.testing;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.Map;

/** Factories of job specifications and cluster limits. */
public final class JobFixtures {
  /** The task memory of a 256 MiB worker. */
  public static final long WORKER_TASK_BYTES = 82L << 20;

  /** The task memory of a 256 MiB worker with TLS. */
  public static final long TLS_WORKER_TASK_BYTES = 68L << 20;

  private JobFixtures() {}

  /** Returns a job with the default round limit. */
  public static JobSpec createSpec(String type, long seed, Map<String, String> parameters) {
    return JobSpec.createWithDefaults("test", type, "/input", seed, parameters);
  }

  /** Returns the limits of one-core workers, each on its own machine. */
  public static ClusterLimits createLimits(
      int workerCount, long taskMemoryBytes, double maxInputFraction) {
    return createMulticoreLimits(workerCount, 1, taskMemoryBytes, maxInputFraction);
  }

  /** Returns the limits of workers with {@code coreCount} cores, each on its own machine. */
  public static ClusterLimits createMulticoreLimits(
      int workerCount, int coreCount, long taskMemoryBytes, double maxInputFraction) {
    return new ClusterLimits(
        workerCount,
        workerCount,
        workerCount * coreCount,
        taskMemoryBytes,
        taskMemoryBytes / coreCount,
        maxInputFraction);
  }
}
