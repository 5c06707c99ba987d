package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.job.JobSpec;

/**
 * The catalog's part in the decision whether a job's input may be loaded.
 *
 * @param strict whether the job or the cluster has {@code strict-input}
 * @param lastListing whether an incomplete export refuses the job, instead of returning it to its
 *     wait
 * @param replicaCount the larger of the job's and the cluster's {@code input-replicas}
 */
public record InputPolicy(boolean strict, boolean lastListing, int replicaCount) {
  public static final InputPolicy DEFAULT =
      new InputPolicy(false, true, JobSpec.DEFAULT_INPUT_REPLICAS);
}
