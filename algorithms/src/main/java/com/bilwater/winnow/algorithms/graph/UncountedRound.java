package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.job.JobSpec;

/**
 * Marks one round of a wrapped algorithm's limit as one that must not change its result. Whether a
 * job needs it depends on the cluster.
 */
public final class UncountedRound {
  /** No job can set this parameter, because no algorithm declares it. */
  private static final String PARAMETER = "uncounted_round";

  private UncountedRound() {}

  public static JobSpec markLastRound(JobSpec spec) {
    return spec.toBuilder().parameter(PARAMETER, "true").build();
  }

  public static int countRounds(JobSpec spec) {
    return spec.parameters().containsKey(PARAMETER) ? 1 : 0;
  }
}
