package com.bilwater.winnow.cli.batch;

import com.bilwater.winnow.cli.options.SubmissionOptions;
import com.bilwater.winnow.cli.output.OutputManifest;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.util.List;

/**
 * Refuses a batch that would attach to a job whose replacement has written the output. The restore
 * of an older backup returns the request id to that job, and only the manifest records the
 * replacement.
 */
record StaleResultCheck(
    WinnowClient client, BatchRun run, List<JobSpec> specs, SubmissionOptions submission) {
  void checkManifest(OutputManifest manifest) throws InterruptedException {
    if (!run.batchId().equals(manifest.requestId())
        || manifest.jobs().stream().allMatch(entry -> entry.replacedDigests() == null)) {
      return;
    }
    for (JobStatus job : client.listJobs(run.batchId())) {
      for (OutputManifest.Entry entry : manifest.jobs()) {
        if (job.requestId().equals(run.batchId() + "/" + entry.name())
            && entry.hasReplacedResult(job)) {
          for (JobSpec spec : specs) {
            if (spec.name().equals(entry.name()) && !isReplacedAgain(spec)) {
              throw new WinnowException(
                  ErrorCode.OUTPUT_CHANGED,
                  ("--output has the result of job %s (%s), which replaced job %s, but the catalog"
                       + " has lost that replacement, as after a restore. The output is unchanged."
                       + " Keep it, add --retry-failed if the newer input exists under the same"
                       + " options, or use another --request-id or --output")
                      .formatted(entry.id(), entry.name(), job.id()));
            }
          }
        }
      }
    }
  }

  /** The request id has a job, so this submission only compares the input and creates no job. */
  private boolean isReplacedAgain(JobSpec spec) throws InterruptedException {
    if (!submission.isFailedRetried()) {
      return false;
    }
    try {
      var _ = client.submitBatchJob(run, spec, submission.isUploadForced(), _ -> {});
      return false;
    } catch (WinnowException e) {
      return switch (e.getCode()) {
        case INPUT_CHANGED -> true;
        // With other options, the batch would rewrite the manifest even if their input is gone.
        case OUTPUT_CHANGED, REQUEST_ID_CONFLICT -> false;
        default -> throw e;
      };
    }
  }
}
