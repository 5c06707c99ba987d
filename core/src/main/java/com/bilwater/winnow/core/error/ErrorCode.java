package com.bilwater.winnow.core.error;

/**
 * The stable reason codes of refusals and failures. docs/reference/reason-codes.md is generated
 * from them. Stored records identify a constant by its name, so never rename one.
 */
public enum ErrorCode {
  INVALID_PARAMETER("An option is unknown or out of range.", "Correct it."),
  INPUT_NOT_FOUND(
      "No file matches the input.",
      "Check the path and the mounts. Parts on the workers' disks need `worker:///PATH`."),
  INPUT_NOT_ALLOWED(
      "The input is outside `input-roots`, or the S3 credentials are missing or rejected.",
      "Move it, add the root, renew the credentials, or submit from a machine that can upload it."),
  INPUT_UNREADABLE(
      "A file or object cannot be read.", "Check its permissions and the S3 endpoint."),
  INPUT_THROTTLED(
      "S3 throttled a task for `wait-timeout`.",
      "Submit fewer jobs at once, or spread the objects over more prefixes."),
  INPUT_UNRESPONSIVE(
      "The input's file system did not respond for `wait-timeout`.",
      "Repair the mount on the named worker, which needs no restart, and submit the job again."),
  INPUT_MALFORMED("A row or file is invalid.", "Correct the named file and line."),
  INPUT_AMBIGUOUS(
      "The input can be read in several ways.",
      "Set the option that the message names, and check it with `winnow inspect`."),
  INPUT_CHANGED(
      "A file or the list of files changed during loading, or since the job of this request id read"
          + " it.",
      "Submit after the export has finished, with `--retry-failed`."),
  INPUT_INCOMPLETE(
      "There are fewer records than expected, the export is unfinished or differs from its seal, or"
          + " a worker's disk has changed.",
      "Check the export, `--min-records` and `--wait-for-input`. After a disk change or a restore,"
          + " run `winnow cluster confirm-workers`."),
  INPUT_NOT_READY("A listing found the awaited export incomplete.", "None: the job waits again."),
  INPUT_LIMIT_EXCEEDED(
      "The input is past a limit, the result would be too large, or the catalog is full.",
      "Export the input within the named limit, or delete finished jobs."),
  UPLOAD_TIMEOUT(
      "The client stopped uploading.",
      "Submit again, and keep the client running until the job is accepted."),
  OUTPUT_NOT_ALLOWED(
      "The output is outside `output-roots`, the bucket does not exist, the S3 credentials are"
          + " missing or rejected, or an earlier result would be replaced only in part.",
      "Correct the workers' settings, or delete the object that the message names."),
  OUTPUT_UNWRITABLE(
      "S3 failed or throttled the export, or the cleanup of an earlier one on its key, for"
          + " `wait-timeout`.",
      "Check the S3 endpoint. `winnow result` downloads a result that was published."),
  OUTPUT_CHANGED(
      "Another job, program or cluster replaced an output while the job wrote it, or before its"
          + " submission was repeated.",
      "Give each writer its own key. `winnow result` downloads the result."),
  ROUND_LIMIT_EXCEEDED(
      "No plan fits `--max-rounds`.",
      "Apply a remedy from the message, or try others with `winnow plan`."),
  MEMORY_LIMIT_EXCEEDED(
      "No plan fits the memory of a task.",
      "Apply a remedy from the message, or try others with `winnow plan`."),
  INPUT_FRACTION_EXCEEDED(
      "The machines cannot store the job within its input fraction.",
      "Add machines, or raise `max-input-fraction` to the value in the message."),
  INSUFFICIENT_WORKERS(
      "Too few machines are up. With no usable worker, a loading job ends after 2 minutes and an"
          + " accepted one after an hour.",
      "Start or undrain workers, or remove those that stay down. Check that `machine-id` differs"
          + " between machines."),
  INSUFFICIENT_DISK(
      "The job's planned space exceeds the cluster's, its result does not fit on 3 machines, the"
          + " disks stayed full before its acceptance or blocked every active job, or the leader"
          + " has no room for a backup.",
      "Delete old jobs, raise `max-disk`, add workers, or drain the full ones."),
  INPUT_LOST(
      "No replica of an input block was reachable for `wait-timeout`, and its source is gone or has"
          + " changed.",
      "Restore the workers, and run the job again."),
  RESULT_LOST(
      "No replica of a result block was reachable for 30 s.",
      "Restore the workers, or run the job again. The same seed gives the same result."),
  BLOCK_UNAVAILABLE(
      "A block could not be read or written.",
      "Retry. If it persists, check the network and the named worker's disk."),
  TASK_FAILED(
      "Every attempt of a task failed, or the job made workers run out of heap three times.",
      "Search the workers' logs for `job=JOB`."),
  DRIVER_FAILED(
      "20 consecutive drivers committed nothing. Stopping a driver's host with SIGTERM resets that"
          + " count.",
      "Search the workers' logs for `job=JOB`."),
  NONDETERMINISTIC_TASK(
      "A rerun gave other output, so nothing was published.",
      "Suspect faulty memory or mixed builds. Keep the logs, and report it."),
  JOB_TIMEOUT("The job outlasted `--timeout`.", "Raise that or `--priority`."),
  CATALOG_RECOVERED(
      "The job was unfinished in a restored or recovered catalog.", "Submit it again."),
  CANCELLED("A client cancelled the job.", "None."),
  STALE_EPOCH("A request of a replaced driver was rejected.", "None."),
  JOB_NOT_FOUND("The id is wrong, or the job was deleted.", "Check `winnow list` and `retention`."),
  JOB_NOT_FINISHED("The job is still active.", "Wait for it, or cancel it first."),
  REQUEST_ID_CONFLICT("The request id was used with other options.", "Use a new id."),
  UNAUTHENTICATED(
      "The token is missing, belongs to another cluster, or was rotated.",
      "Check `--credentials`."),
  INCOMPATIBLE_VERSION(
      "A node, client, data directory or job is from another release.",
      "Follow the upgrade steps in the changelog."),
  CLUSTER_UNAVAILABLE(
      "No leader or worker responded.",
      "Follow the message, which `/ready` on each coordinator also gives. Check that the URL scheme"
          + " and `ca.pem` match the cluster."),
  INTERNAL_ERROR(
      "A local I/O error or a defect.", "Act on the message, or report it with the logs."),
  CREDENTIALS_EXPIRED(
      "S3 rejected the session token as expired for `wait-timeout`.",
      "Renew the workers' S3 credentials before they expire.");

  private final String cause;
  private final String remedy;

  ErrorCode(String cause, String remedy) {
    this.cause = cause;
    this.remedy = remedy;
  }

  public String getCause() {
    return cause;
  }

  public String getRemedy() {
    return remedy;
  }
}
