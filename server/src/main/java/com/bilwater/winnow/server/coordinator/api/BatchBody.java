package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.ManifestEntryParser;
import com.bilwater.winnow.protocol.api.RandomIds;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.server.coordinator.jobs.SubmissionChecks;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link BatchSubmission} as received; an absent member is null. */
record BatchBody(
    @Nullable String batchId,
    @Nullable String runId,
    @Nullable List<@Nullable Submission> jobs,
    @Nullable List<String> jobNames) {
  /**
   * A validated body.
   *
   * @param requests the valid elements of {@code jobs}, by index
   * @param errors why each other element is invalid
   */
  record Batch(
      BatchRun run, SortedMap<Integer, SubmitRequest> requests, Map<Integer, Reason> errors) {}

  /** Validates the members and gives the absent ones their defaults. */
  Batch toBatch(ManifestEntryParser entryParser) {
    requireValid(batchId != null, "batch_id", "absent", "present");
    String id = Objects.requireNonNull(batchId);
    String run = Objects.requireNonNullElseGet(runId, RandomIds::createId);
    List<@Nullable Submission> submissions = jobs == null ? List.of() : jobs;
    requireValid(
        submissions.size() <= BatchSubmission.MAX_JOB_COUNT,
        "The length of jobs",
        submissions.size(),
        "at most %d; declare the others in job_names, and submit them separately"
            .formatted(BatchSubmission.MAX_JOB_COUNT));
    Set<String> names = new LinkedHashSet<>(jobNames == null ? List.of() : jobNames);
    requireValid(!names.contains(null), "An element of job_names", "null", "a string");
    SortedMap<Integer, SubmitRequest> requests = new TreeMap<>();
    Map<Integer, Reason> errors = new HashMap<>();
    for (int index = 0; index < submissions.size(); index++) {
      Submission submission = submissions.get(index);
      requireValid(submission != null, "An element of jobs", "null", "an object");
      try {
        SubmitRequest request =
            Objects.requireNonNull(submission).toBatchRequest(entryParser, id, run);
        SubmissionChecks.requireValidName(request.job().name());
        requests.put(index, request);
        names.add(request.job().name());
      } catch (WinnowException invalid) {
        errors.put(index, invalid.getReason());
      }
    }
    return new Batch(new BatchRun(id, run, List.copyOf(names)), requests, errors);
  }
}
