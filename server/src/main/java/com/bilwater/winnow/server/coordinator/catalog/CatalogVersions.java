package com.bilwater.winnow.server.coordinator.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * Numbers the changes of a catalog that clients or drivers depend on. Workers store the latest
 * version that they have seen, so they show a rollback even if it has lost no submission.
 *
 * <p>Versions skip ahead at every possible rollback, so two histories never assign the same one.
 *
 * @param lastVersion the version of the latest change, or 0. A restart does not alter it, so a
 *     worker can return from an older copy that has changed nothing.
 * @param nextVersion 0 until release 3.0.0 resumes the catalog, because earlier snapshots have no
 *     count
 * @param skippedRanges the versions that were skipped since the latest accepted loss
 * @param firstVersion the version of the first start, which no recovery changes, or 0
 * @param reserved ignored; it keeps the component order of release 3.0.0
 * @param acceptedRanges the versions that were skipped up to the latest accepted loss, unless a
 *     release before 5.0.0 accepted it
 */
public record CatalogVersions(
    long lastVersion,
    long nextVersion,
    List<CatalogHistory.IdRange> skippedRanges,
    long firstVersion,
    List<CatalogHistory.IdRange> reserved,
    List<CatalogHistory.IdRange> acceptedRanges) {
  static final CatalogVersions NONE = new CatalogVersions(0, 0, List.of(), 0, List.of(), List.of());

  /**
   * Returns the versions after {@code record}. Restarts, leases and repairs get no version, because
   * every leader derives them again from the workers' state.
   */
  CatalogVersions countRecord(CatalogRecord record) {
    return switch (record) {
      case CatalogRecord.InitializeCluster _,
          CatalogRecord.ResumeCatalog _,
          CatalogRecord.AdvanceClock _,
          CatalogRecord.RecordWorkerOutage _,
          CatalogRecord.AddWorkers _,
          CatalogRecord.AdvanceWitnessGroups _,
          CatalogRecord.RecordWorkerShutdown _,
          CatalogRecord.MarkWorkerDown _,
          CatalogRecord.ReleaseJob _,
          CatalogRecord.AssignDriver _,
          CatalogRecord.MarkJobRunning _,
          CatalogRecord.RequestRepair _,
          CatalogRecord.StartRepair _,
          CatalogRecord.FinishRepair _,
          CatalogRecord.FinishExportCleanup _,
          CatalogRecord.ReleaseExportLease _,
          CatalogRecord.AnnounceHealthChange _ ->
          this;
      default -> countChange();
    };
  }

  CatalogVersions countChange() {
    return nextVersion == 0
        ? this
        : new CatalogVersions(
            nextVersion, nextVersion + 1, skippedRanges, firstVersion, List.of(), acceptedRanges);
  }

  /** Returns the versions after a possible rollback, which continue from {@code minVersion}. */
  CatalogVersions skipVersions(long minVersion, boolean lossAccepted) {
    long version = Math.max(nextVersion, minVersion);
    var skipped = new CatalogHistory.IdRange(nextVersion, version - 1);
    List<CatalogHistory.IdRange> ranges = skipped.appendTo(skippedRanges);
    List<CatalogHistory.IdRange> accepted = acceptedRanges;
    if (lossAccepted) {
      accepted = Stream.concat(accepted.stream(), ranges.stream()).toList();
      ranges = List.of();
    }

    // The first start counts as a change, because upgraded catalogs all have the same id.
    return nextVersion == 0
        ? new CatalogVersions(version, version + 1, ranges, version, List.of(), accepted)
        : new CatalogVersions(lastVersion, version, ranges, firstVersion, List.of(), accepted);
  }

  /**
   * Returns whether a loss was accepted since the first start, which skipped the lowest versions.
   */
  public boolean hasAcceptedLoss() {
    return !isLost(1);
  }

  /** Returns whether another history assigned {@code version}, even if its loss is accepted. */
  public boolean lacksVersion(long version) {
    return isLost(version) || acceptedRanges.stream().anyMatch(range -> range.containsId(version));
  }

  /** Returns whether another history assigned {@code version}, and its loss is not accepted. */
  public boolean isLost(long version) {
    return version > 0
        && (version >= nextVersion
            || skippedRanges.stream().anyMatch(range -> range.containsId(version)));
  }
}
