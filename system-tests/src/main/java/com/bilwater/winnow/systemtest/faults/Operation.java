package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobStatus;
import org.jspecify.annotations.Nullable;

/**
 * One client operation and its outcome. It took effect, if at all, between its start and its end.
 *
 * @param requestId identifies the job, whose name is {@code jobName}
 * @param digest the SHA-256 of a download that ended without an error
 * @param error {@code CLUSTER_UNAVAILABLE} for a timeout or a broken connection, whose outcome is
 *     unknown
 */
record Operation(
    Type type,
    String requestId,
    String jobName,
    long startMicros,
    long endMicros,
    @Nullable JobStatus status,
    @Nullable String digest,
    @Nullable Reason error) {
  /** The request. */
  enum Type {
    SUBMIT,
    STATUS,
    DOWNLOAD,
    DELETE
  }

  boolean hasError(ErrorCode code) {
    return error != null && error.code() == code;
  }
}
