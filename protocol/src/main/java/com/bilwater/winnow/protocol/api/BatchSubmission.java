package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.error.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/batches/submit}, which starts a {@link BatchRun} and creates its jobs
 * with one log record. The reply is {@link Outcomes}.
 *
 * @param jobNames further jobs of the run, which the client submits separately
 */
public record BatchSubmission(
    String batchId, String runId, List<SubmitRequest> jobs, List<String> jobNames) {
  /** The limit on {@code jobs}, and on the ids of a {@link JobWait}. */
  public static final int MAX_JOB_COUNT = 512;

  /** What {@code POST /v1/jobs} would have replied. Exactly one component is set. */
  public record Outcome(@Nullable JobStatus job, @Nullable Reason error) {}

  /** One outcome per element of {@code jobs}, in that order. */
  public record Outcomes(List<Outcome> outcomes) {}
}
