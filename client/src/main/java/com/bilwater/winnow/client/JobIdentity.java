package com.bilwater.winnow.client;

import com.bilwater.winnow.protocol.api.JobStatus;

/** Distinguishes a job from the jobs with its id in other catalogs. */
record JobIdentity(String requestId, long submittedAtMillis) {
  JobIdentity(JobStatus status) {
    this(status.requestId(), status.submittedAtMillis());
  }

  /**
   * A detached job and a pending replacement have no request id, but keep their submission time.
   */
  boolean matchesJob(JobStatus status) {
    return (status.requestId().isEmpty() || requestId.isEmpty())
        ? status.submittedAtMillis() == submittedAtMillis
        : status.requestId().equals(requestId);
  }
}
