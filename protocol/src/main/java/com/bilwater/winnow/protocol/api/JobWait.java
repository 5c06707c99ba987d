package com.bilwater.winnow.protocol.api;

import java.util.List;

/**
 * The body of {@code POST /v1/jobs/wait}, which waits until one of the jobs has finished, is absent
 * or requires an upload.
 */
public record JobWait(List<String> jobIds, long waitMillis) {
  /**
   * The reply.
   *
   * @param jobs those that ended the wait; all jobs if none did, or if {@code waitMillis} is 0
   */
  public record Statuses(List<JobStatus> jobs, List<String> absentJobIds) {}
}
