package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import org.jspecify.annotations.Nullable;

/**
 * The submission that created a job, and the files that it has loaded. An accepted job has the
 * identity of each of its inputs, unless a release before 4.0.0 accepted it.
 */
public record JobOrigin(
    @Nullable String submissionId,
    @Nullable SourceIdentity mainSource,
    @Nullable SourceIdentity sideSource) {
  static final JobOrigin UNKNOWN = new JobOrigin(null, null, null);

  public JobOrigin {
    mainSource = packListings(mainSource);
    sideSource = packListings(sideSource);
  }

  private static @Nullable SourceIdentity packListings(@Nullable SourceIdentity source) {
    return source == null
        ? null
        : new SourceIdentity(
            PackedList.packElements(SourceIdentity.Listing.class, source.listings()),
            source.uploaded(),
            source.minCopyCount(),
            source.skippedWorkerIds());
  }

  JobOrigin withSources(DriverMessage.@Nullable ListedSources sources) {
    return sources == null
        ? this
        : new JobOrigin(submissionId, sources.mainSource(), sources.sideSource());
  }
}
