package com.bilwater.winnow.server.coordinator.jobs;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.StrictInput;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.server.coordinator.catalog.BatchTable;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.stores.s3.S3Location;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What can be decided about a submission before any input is read. */
public final class SubmissionChecks {
  /** How far the job count may exceed the retained job count. */
  static final int MAX_QUEUED_JOBS = 4_000;

  private static final int MAX_NAME_LENGTH = 512;
  private static final int MAX_RUN_ID_LENGTH = 64;
  private static final int MAX_SPEC_BYTES = 64 * 1024;

  private SubmissionChecks() {}

  /**
   * Throws if {@code request} exceeds a limit that is independent of the {@code CatalogBudget}.
   *
   * @param precedingJobCount the jobs that its log record creates before this one
   */
  static void requireStorable(SubmitRequest request, Catalog catalog, int precedingJobCount) {
    int idLength = request.requestId().codePointCount(0, request.requestId().length());
    requireValid(
        idLength > 0 && idLength <= 2 * MAX_NAME_LENGTH,
        "The length of request_id",
        idLength,
        "from 1 to " + 2 * MAX_NAME_LENGTH);
    requireValidName(request.job().name());
    requireLength("submission_id", Objects.toString(request.submissionId(), ""), MAX_RUN_ID_LENGTH);
    requireLength(
        "side_input_result_job_id",
        Objects.toString(request.sideInputResultJobId(), ""),
        MAX_RUN_ID_LENGTH);
    requireLength(
        "replaced_job_id", Objects.toString(request.replacedJobId(), ""), MAX_RUN_ID_LENGTH);
    int specBytes = getEncodedBytes(request.job());
    requireValid(
        specBytes <= MAX_SPEC_BYTES,
        "The size of the job's options in bytes",
        specBytes,
        "at most " + MAX_SPEC_BYTES);
    int fileCount = countFiles(request.upload());
    requireValid(
        fileCount <= UploadOffer.MAX_FILE_COUNT,
        "The number of files in upload",
        fileCount,
        "at most " + UploadOffer.MAX_FILE_COUNT);
    if (catalog.isPlainRepetition(request)) {
      return;
    }
    if (request.upload() != null) {
      requireListingFitsWorkers(request.upload(), catalog);
    }
    long unsuccessfulCount =
        Math.min(JobExpiry.MAX_UNSUCCESSFUL_JOBS, JobExpiry.countUnsuccessfulJobs(catalog));
    if (catalog.getJobs().size() + precedingJobCount - unsuccessfulCount - MAX_QUEUED_JOBS
        >= catalog.getSettings().maxRetainedJobs()) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "The job queue is full, with %d jobs; retry later".formatted(catalog.getJobs().size()));
    }
  }

  /** Throws if {@code run} exceeds a limit that is independent of the {@code CatalogBudget}. */
  static void requireStorable(BatchRun run) {
    requireLength("batch_id", run.batchId(), 2 * MAX_NAME_LENGTH);
    requireLength("run_id", run.runId(), MAX_RUN_ID_LENGTH);
    requireValid(
        run.jobNames().size() <= BatchTable.MAX_NAME_COUNT,
        "The length of job_names",
        run.jobNames().size(),
        "at most " + BatchTable.MAX_NAME_COUNT);
    run.jobNames().forEach(name -> requireLength("a name in job_names", name, MAX_NAME_LENGTH));
  }

  public static void requireValidName(String jobName) {
    requireLength("name", jobName, MAX_NAME_LENGTH);
  }

  private static void requireLength(String memberName, String text, int maxLength) {
    int length = text.codePointCount(0, text.length());
    requireValid(
        length <= maxLength, "The length of " + memberName, length, "at most " + maxLength);
  }

  /** Any worker may host the driver, which receives the whole offer. */
  private static void requireListingFitsWorkers(UploadOffer offer, Catalog catalog) {
    long maxBytes =
        catalog.getWorkers().getEntries().stream()
            .filter(worker -> !worker.down())
            .mapToLong(DriverPlacement::getMaxListingBytes)
            .min()
            .orElse(FileListing.MAX_MESSAGE_BYTES);
    long listingBytes = offer.getListingBytes();
    if (listingBytes > maxBytes) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The %d input files have %d bytes of names and metadata, but the limit is %d; combine them into larger parts, or raise the workers' --memory to 1g"
              .formatted(countFiles(offer), listingBytes, maxBytes));
    }
  }

  private static int getEncodedBytes(JobSpec spec) {
    return RecordCodec.encode(JobSpec.class, spec).length;
  }

  private static int countFiles(@Nullable UploadOffer offer) {
    return offer == null ? 0 : offer.files().size() + offer.sideFiles().size();
  }

  /** Throws the job's refusal, if it is already known. */
  public static void validateSpec(JobSpec spec, Algorithm algorithm, double clusterFraction) {
    var _ = spec.inputOptions().parseSelection();
    requireValid(!spec.input().isBlank(), "input", "empty", "a path or URI");
    requireValid(spec.maxRounds() > 0, "max_rounds", spec.maxRounds(), "at least 1");
    requireValid(spec.minRecords() >= 0, "min_records", spec.minRecords(), "at least 0");
    requireValid(
        spec.taskMemoryBytes() == null || spec.taskMemoryBytes() > 0,
        "task_memory_bytes",
        spec.taskMemoryBytes(),
        "positive");
    requireValid(
        spec.timeoutSeconds() == null || spec.timeoutSeconds() > 0,
        "timeout_seconds",
        spec.timeoutSeconds(),
        "positive");
    requireValid(
        spec.waitForInputSeconds() == null || spec.waitForInputSeconds() >= 0,
        "wait_for_input_seconds",
        spec.waitForInputSeconds(),
        "at least 0");
    Double fraction = spec.maxInputFraction();
    requireValid(
        fraction == null || (fraction > 0 && fraction <= clusterFraction),
        "max_input_fraction",
        fraction,
        "above 0 and at most the cluster's fraction of " + clusterFraction);
    JobSpec.validateInputReplicas("input_replicas", spec.inputReplicas());
    String output = spec.output();
    if (output != null) {
      S3Location.validateOutput(output);
      requireValid(
          !S3Location.isUnderRoots(output, List.of(spec.input())),
          "output",
          "'" + output + "'",
          "outside the input " + spec.input());
    }
    WorkerPartMode.parseMode(spec.inputOptions());
    algorithm.validateSpec(spec);
  }

  /** Throws if {@code spec} has an invalid input version, or lacks what a strict input requires. */
  public static void validateDeclarations(JobSpec spec, ReplicatedSettings settings) {
    if (spec.inputVersion() != null) {
      SealHeader.validateVersion(spec.inputVersion());
    }
    if (spec.strictInput() || settings.strictInput()) {
      // Only the inspection shows whether the input is text.
      StrictInput.requireDeclarations(spec, false);
    }
  }
}
