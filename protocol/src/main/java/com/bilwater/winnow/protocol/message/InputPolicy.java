package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.JobSpec;
import java.util.Set;

/**
 * The catalog's part in the decision whether a job's input may be loaded.
 *
 * @param strict whether the job or the cluster has {@code strict-input}
 * @param lastListing whether an incomplete export refuses the job, instead of returning it to its
 *     wait
 * @param replicaCount the larger of the job's and the cluster's {@code input-replicas}
 * @param snapshotSelectsSchema whether {@code --snapshot} selects a current Iceberg snapshot's own
 *     schema; false for a job that was submitted before release 5.0.0
 * @param earlierDiskHashes the {@link DiskParts#hashDisk} of each disk from which an earlier job of
 *     the request id has read parts, so that a listing can report the files in its place
 */
public record InputPolicy(
    boolean strict,
    boolean lastListing,
    int replicaCount,
    boolean snapshotSelectsSchema,
    Set<Long> earlierDiskHashes) {
  public static final InputPolicy DEFAULT =
      new InputPolicy(false, true, JobSpec.DEFAULT_INPUT_REPLICAS, true, Set.of());

  /** Returns the selection of the main input of {@code spec}. */
  public FileSelection parseSelection(JobSpec spec) {
    FileSelection selection = spec.inputOptions().parseSelection();
    return selection.withSnapshot(selection.snapshotId(), snapshotSelectsSchema);
  }
}
