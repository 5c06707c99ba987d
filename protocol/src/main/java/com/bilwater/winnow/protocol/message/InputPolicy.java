package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's part in the decision whether a job's input may be loaded.
 *
 * @param strict whether the job or the cluster has {@code strict-input}
 * @param lastListing whether an incomplete export refuses the job, instead of returning it to its
 *     wait
 * @param replicaCount the larger of the job's and the cluster's {@code input-replicas}
 * @param clientSubject what the export lacks at a client that sees its marker, or null
 */
public record InputPolicy(
    boolean strict, boolean lastListing, int replicaCount, @Nullable String clientSubject) {
  public static final InputPolicy DEFAULT =
      new InputPolicy(false, true, JobSpec.DEFAULT_INPUT_REPLICAS, null);

  /** Returns {@code subject}, for which the workers wait, with the client's if that differs. */
  public String addClientSubject(String subject) {
    return clientSubject == null || clientSubject.equals(subject)
        ? subject
        : subject + ", or at the client for " + clientSubject;
  }
}
