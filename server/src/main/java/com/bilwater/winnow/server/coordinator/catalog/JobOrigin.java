package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The submission that created a job, and the files that it has loaded. An accepted job has the
 * identity of each of its inputs, unless a release before 4.0.0 accepted it.
 *
 * @param replacedJobId the job that had the request id when this one was submitted in its place
 * @param replacementPending whether that job keeps the request id until this one is accepted
 * @param offeredSideDigests the side files that the job offered at its submission
 * @param history that of the job's predecessors, while the job has the request id
 */
public record JobOrigin(
    @Nullable String submissionId,
    @Nullable SourceIdentity mainSource,
    Map<String, SourceIdentity> sideSources,
    @Nullable String replacedJobId,
    boolean replacementPending,
    Map<String, FileSetDigest> offeredSideDigests,
    RequestHistory history) {
  static final JobOrigin UNKNOWN = new JobOrigin(null, null, Map.of());

  public JobOrigin {
    history = Objects.requireNonNullElse(history, RequestHistory.EMPTY);
    mainSource = mainSource == null ? null : packListings(mainSource);
    if (!sideSources.isEmpty()) {
      sideSources = new TreeMap<>(sideSources);
      sideSources.replaceAll((_, source) -> packListings(source));
    }
  }

  JobOrigin(
      @Nullable String submissionId,
      @Nullable SourceIdentity mainSource,
      Map<String, SourceIdentity> sideSources) {
    this(submissionId, mainSource, sideSources, null, false, Map.of(), RequestHistory.EMPTY);
  }

  /** Returns the origin of a job that waits for the request id of {@code jobId}. */
  JobOrigin withReplacedJob(@Nullable String jobId) {
    return new JobOrigin(
        submissionId, mainSource, sideSources, jobId, true, offeredSideDigests, history);
  }

  JobOrigin withOfferedSideDigests(Map<String, FileSetDigest> digests) {
    return new JobOrigin(
        submissionId, mainSource, sideSources, replacedJobId, replacementPending, digests, history);
  }

  /** Returns the origin of a job that has taken or lost a request id. */
  JobOrigin withHistory(RequestHistory newHistory) {
    return new JobOrigin(
        submissionId,
        mainSource,
        sideSources,
        replacedJobId,
        false,
        offeredSideDigests,
        newHistory);
  }

  static SourceIdentity packListings(SourceIdentity source) {
    return new SourceIdentity(
        PackedList.packElements(SourceIdentity.Listing.class, source.listings()),
        source.uploaded(),
        source.minCopyCount(),
        source.skippedWorkerIds(),
        source.schemaDigest(),
        source.partNameSum(),
        source.selectedDigest());
  }

  JobOrigin withSources(DriverMessage.@Nullable ListedSources sources) {
    return sources == null
        ? this
        : new JobOrigin(
            submissionId,
            sources.mainSource(),
            sources.sideSources(),
            replacedJobId,
            replacementPending,
            offeredSideDigests,
            history);
  }
}
