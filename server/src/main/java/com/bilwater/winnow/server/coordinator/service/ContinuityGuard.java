package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogLineage;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog.Cause;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader from serving a catalog that may have lost jobs as if it had not; see {@link
 * CatalogLineage}. The caller holds the catalog's monitor.
 */
final class ContinuityGuard {
  /** Exceeds the interval at which a rejected worker registers again. */
  private static final Duration EVIDENCE_LIFETIME = Duration.ofSeconds(10);

  /** The latest registration that showed a loss of jobs. */
  private record Evidence(String message, long highestJobId, long receivedNanos) {}

  private final Catalog catalog;
  private final ReplicatedLog log;
  private @Nullable Evidence evidence;

  ContinuityGuard(Catalog catalog, ReplicatedLog log) {
    this.catalog = catalog;
    this.log = log;
  }

  /** Returns whether a majority of the running processes has served this catalog before. */
  boolean isContinuous() {
    return log.isMajorityAmong(getRecordedProcessIds());
  }

  /** Returns whether the catalog includes everything that committed before this process started. */
  boolean isCurrent() {
    return getRecordedProcessIds().contains(log.getProcessId());
  }

  /** Returns the record that a leader must append because a coordinator has started. */
  Optional<CatalogRecord> findPendingRecord() {
    List<Long> processIds = log.listProcessIds();
    if (getRecordedProcessIds().containsAll(processIds)) {
      return Optional.empty();
    }
    Cause discontinuity = log.isLossAccepted() ? Cause.RECOVERY : Cause.MAJORITY_RESTART;
    return Optional.of(
        new CatalogRecord.ResumeCatalog(
            processIds, isContinuous() ? Cause.MINORITY_RESTART : discontinuity, 0));
  }

  /** Rejects a worker that stores blocks of jobs which the catalog has lost. */
  void checkRegistration(MembershipMessage.RegisterWorker registration) {
    long jobId = registration.highestJobId();
    String workerId = registration.worker().id();
    CatalogLineage lineage = catalog.getLineage();
    // A worker receives blocks only after its registration has committed.
    boolean forgotten =
        jobId > 0
            && catalog.getWorkers().findWorker(workerId) == null
            && (lineage == null || !lineage.isRecovered());
    if (forgotten || jobId > catalog.getLastJobId()) {
      String message =
          ("Worker %s stores blocks of job %d, which the catalog does not know, so the coordinators"
                  + " have lost data. Restart them on their data directories, or restore a backup."
                  + " Otherwise run 'winnow cluster recover --accept-data-loss', after which the"
                  + " workers delete the blocks of unknown jobs")
              .formatted(workerId, jobId);
      long highestJobId = Math.max(jobId, findEvidence().map(Evidence::highestJobId).orElse(0L));
      evidence = new Evidence(message, highestJobId, System.nanoTime());
      requireNoLoss();
    }
  }

  /** Throws while {@link #checkRegistration} is rejecting a worker. */
  void requireNoLoss() {
    Optional<Evidence> current = findEvidence();
    if (current.isPresent()) {
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, current.get().message());
    }
  }

  /** Returns the record that accepts the loss which workers have shown, and forgets that loss. */
  Optional<CatalogRecord> acceptLoss() {
    Optional<Evidence> accepted = findEvidence();
    evidence = null;
    return accepted.map(
        loss ->
            new CatalogRecord.ResumeCatalog(
                log.listProcessIds(), Cause.RECOVERY, loss.highestJobId()));
  }

  private Optional<Evidence> findEvidence() {
    return Optional.ofNullable(evidence)
        .filter(latest -> System.nanoTime() - latest.receivedNanos() < EVIDENCE_LIFETIME.toNanos());
  }

  private List<Long> getRecordedProcessIds() {
    CatalogLineage lineage = catalog.getLineage();
    return lineage == null ? List.of() : lineage.processIds();
  }
}
