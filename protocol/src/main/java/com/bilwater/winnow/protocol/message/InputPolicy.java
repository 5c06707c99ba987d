package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.JobSpec;

/**
 * The catalog's part in the decision whether a job's input may be loaded.
 *
 * @param strict whether the job or the cluster has {@code strict-input}
 * @param lastListing whether an incomplete export refuses the job, instead of returning it to its
 *     wait
 * @param replicaCount the larger of the job's and the cluster's {@code input-replicas}
 * @param snapshotSelectsSchema whether {@code --snapshot} selects a current Iceberg snapshot's own
 *     schema; false for a job that was submitted before release 5.0.0
 */
public record InputPolicy(
    boolean strict, boolean lastListing, int replicaCount, boolean snapshotSelectsSchema) {
  public static final InputPolicy DEFAULT =
      new InputPolicy(false, true, JobSpec.DEFAULT_INPUT_REPLICAS, true);

  /** Returns the selection of the main input of {@code spec}. */
  public FileSelection parseSelection(JobSpec spec) {
    FileSelection selection = spec.inputOptions().parseSelection();
    return selection.withSnapshot(selection.snapshotId(), snapshotSelectsSchema);
  }
}
