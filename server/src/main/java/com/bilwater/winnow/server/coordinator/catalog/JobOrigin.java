package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The submission that created a job, and the files that it has loaded. An accepted job has the
 * identity of each of its inputs, unless a release before 4.0.0 accepted it.
 *
 * @param replacedJobId the job that had the request id when this one was submitted in its place
 * @param replacementPending whether that job keeps the request id until this one is accepted
 * @param offeredSideDigests the side files that a pending replacement offered at its submission
 */
public record JobOrigin(
    @Nullable String submissionId,
    @Nullable SourceIdentity mainSource,
    Map<String, SourceIdentity> sideSources,
    @Nullable String replacedJobId,
    boolean replacementPending,
    Map<String, FileSetDigest> offeredSideDigests) {
  static final JobOrigin UNKNOWN = new JobOrigin(null, null, Map.of());

  public JobOrigin {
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
    this(submissionId, mainSource, sideSources, null, false, Map.of());
  }

  JobOrigin withReplacedJob(@Nullable String jobId, boolean pending) {
    return withReplacedJob(jobId, pending, Map.of());
  }

  JobOrigin withReplacedJob(
      @Nullable String jobId, boolean pending, Map<String, FileSetDigest> sideDigests) {
    return new JobOrigin(submissionId, mainSource, sideSources, jobId, pending, sideDigests);
  }

  private static SourceIdentity packListings(SourceIdentity source) {
    return new SourceIdentity(
        PackedList.packElements(SourceIdentity.Listing.class, source.listings()),
        source.uploaded(),
        source.minCopyCount(),
        source.skippedWorkerIds(),
        source.schemaDigest(),
        source.partNameSum());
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
            offeredSideDigests);
  }
}
