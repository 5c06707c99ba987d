package com.bilwater.winnow.server.coordinator.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What tells a job that this catalog has deleted from one that it never had, or has lost.
 *
 * @param catalogId random; 0 for every catalog that a release before 3.0.0 began
 * @param recoveryId identifies the latest recovery of the log that the catalog has applied
 * @param resumedMillis the wall-clock time of the latest possible rollback, or 0
 * @param skippedRanges the job ids that were skipped since the latest accepted loss. A worker that
 *     stores one of them proves a rollback.
 * @param abandonedCatalogIds the other catalogs whose loss an operator has accepted
 */
public record CatalogHistory(
    long catalogId,
    long recoveryId,
    long resumedMillis,
    List<IdRange> skippedRanges,
    List<Long> abandonedCatalogIds) {
  static final CatalogHistory LEGACY = new CatalogHistory(0, 0, 0, List.of(), List.of());

  private static final int MILLIS_PER_EPOCH = 100;
  private static final int VERSIONS_PER_MILLI = 1_000;

  /** Leaves half of the epochs for consecutive use. */
  private static final int MAX_EPOCH_FLOOR = 1 << 30;

  /** The ids from {@code firstId} to {@code lastId}, inclusive. */
  public record IdRange(long firstId, long lastId) {
    boolean containsId(long id) {
      return firstId <= id && id <= lastId;
    }

    /** Returns a list of {@code earlierRanges} and this one, which it merges if adjacent. */
    List<IdRange> appendTo(List<IdRange> earlierRanges) {
      List<IdRange> ranges = new ArrayList<>(earlierRanges);
      if (!ranges.isEmpty() && ranges.getLast().lastId() + 1 == firstId) {
        ranges.add(new IdRange(ranges.removeLast().firstId(), lastId));
      } else if (firstId <= lastId) {
        ranges.add(this);
      }
      return List.copyOf(ranges);
    }
  }

  /**
   * The leader's input to a change of the history.
   *
   * @param catalogId the id that the catalog takes, if this is its first update
   * @param abandonedCatalogIds the catalogs whose loss this change accepts
   * @param highestVersion a catalog version that is known to have been assigned
   */
  public record Update(
      long catalogId, long recoveryId, List<Long> abandonedCatalogIds, long highestVersion) {}

  /**
   * Returns the history after a possible rollback, at which the ids in {@code skipped} were
   * skipped.
   */
  CatalogHistory applyUpdate(Update update, boolean lossAccepted, IdRange skipped, LogTime time) {
    return new CatalogHistory(
        resumedMillis == 0 ? update.catalogId() : catalogId,
        update.recoveryId(),
        Math.max(resumedMillis + 1, time.wallMillis()),
        lossAccepted ? List.of() : skipped.appendTo(skippedRanges),
        Stream.concat(abandonedCatalogIds.stream(), update.abandonedCatalogIds().stream())
            .distinct()
            .toList());
  }

  /** Returns a value that differs between catalogs, and changes at every possible rollback. */
  public long getGenerationId() {
    return catalogId ^ resumedMillis;
  }

  /** Returns a membership or catalog version above those that lost entries may have assigned. */
  long getMinVersion() {
    return resumedMillis * VERSIONS_PER_MILLI;
  }

  public boolean isSkipped(long jobId) {
    return skippedRanges.stream().anyMatch(range -> range.containsId(jobId));
  }

  /**
   * Returns the epoch of the next lease of {@code job}. Lost entries may have granted later epochs
   * than its current one, which the workers have in their fences and block ids. After a possible
   * rollback, epochs therefore continue from the job's age, as job ids do from the cluster's.
   */
  public int getNextEpoch(JobEntry job) {
    long ageMillis = resumedMillis - job.submission().time().wallMillis();
    return Math.max(
        job.driver().epoch() + 1, Math.clamp(ageMillis / MILLIS_PER_EPOCH, 0, MAX_EPOCH_FLOOR));
  }
}
