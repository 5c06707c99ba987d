package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogLineage;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog.Cause;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader from serving a catalog that may have lost jobs as if it had not; see {@link
 * CatalogLineage} and {@link CatalogHistory}. The caller holds the catalog's monitor.
 */
final class ContinuityGuard {
  /** Exceeds the interval at which a rejected worker registers again. */
  private static final Duration EVIDENCE_LIFETIME = Duration.ofSeconds(10);

  /**
   * What rejected workers have shown. {@code message} and {@code receivedNanos} are the latest
   * one's.
   */
  private record Evidence(
      String message, long highestJobId, Set<Long> catalogIds, long receivedNanos) {}

  private final Catalog catalog;
  private final ReplicatedLog log;
  private @Nullable Evidence evidence;

  ContinuityGuard(Catalog catalog, ReplicatedLog log) {
    this.catalog = catalog;
    this.log = log;
  }

  /** Returns whether a majority of the running processes has served this catalog before. */
  boolean isContinuous() {
    return !isRecoveryPending() && log.isMajorityAmong(getRecordedProcessIds());
  }

  private boolean isRecoveryPending() {
    long recoveryId = log.getRecoveryId();
    return recoveryId != 0 && recoveryId != catalog.getHistory().recoveryId();
  }

  /** Returns whether the catalog includes everything that committed before this process started. */
  boolean isCurrent() {
    return getRecordedProcessIds().contains(log.getProcessId());
  }

  /** Returns the record that a leader must append because a coordinator has started. */
  Optional<CatalogRecord> findPendingRecord() {
    List<Long> processIds = log.listProcessIds();
    boolean recovering = isRecoveryPending();
    if (!recovering && getRecordedProcessIds().containsAll(processIds)) {
      return Optional.empty();
    }
    Cause restart = isContinuous() ? Cause.MINORITY_RESTART : Cause.MAJORITY_RESTART;
    boolean empty = catalog.getLineage() == null && catalog.getLastJobId() == 0;
    CatalogHistory history = catalog.getHistory();
    var update =
        new CatalogHistory.Update(
            empty ? new SecureRandom().nextLong(1, Long.MAX_VALUE) : history.catalogId(),
            recovering ? log.getRecoveryId() : history.recoveryId(),
            List.of());
    return Optional.of(
        new CatalogRecord.ResumeCatalog(
            processIds, recovering ? Cause.RECOVERY : restart, 0, update));
  }

  /**
   * Throws if {@code request} shows that its worker stores blocks of jobs which the catalog has
   * lost. Returns the reply to a worker that must join this catalog before it registers.
   */
  Optional<Message> checkRequest(Message request) {
    CatalogHistory history = catalog.getHistory();
    if (request instanceof MembershipMessage.RegisterWorker registration) {
      if (hasLostJobs(registration)) {
        rejectWorker(
            registration.worker().id(), registration.highestJobId(), registration.catalogId());
      }
      if (registration.catalogId() != history.catalogId()) {
        return Optional.of(new MembershipMessage.JoinCatalog(history.catalogId()));
      }
    } else if (request instanceof MembershipMessage.Heartbeat heartbeat) {
      // A worker that kept running during a rollback is still registered.
      for (MembershipMessage.HeldJob job : heartbeat.heldJobs()) {
        if (job.blockCount() > 0 && history.isSkipped(job.jobId())) {
          rejectWorker(heartbeat.workerId(), job.jobId(), history.catalogId());
        }
      }
    }
    return Optional.empty();
  }

  private boolean hasLostJobs(MembershipMessage.RegisterWorker registration) {
    long jobId = registration.highestJobId();
    if (jobId == 0) {
      return false;
    }
    CatalogHistory history = catalog.getHistory();
    if (registration.catalogId() != history.catalogId()) {
      return !history.abandonedCatalogIds().contains(registration.catalogId());
    }
    CatalogLineage lineage = catalog.getLineage();
    // A worker receives blocks only after its registration has committed.
    boolean forgotten =
        catalog.getWorkers().findWorker(registration.worker().id()) == null
            && (lineage == null || !lineage.isRecovered());
    return forgotten || jobId > catalog.getLastJobId() || history.isSkipped(jobId);
  }

  private void rejectWorker(String workerId, long jobId, long catalogId) {
    String message =
        ("Worker %s stores blocks of job %d, which the catalog does not know, so the coordinators"
             + " have lost data. Stop them all and start them on their data directories, or restore"
             + " a backup. Otherwise run 'winnow cluster recover --accept-data-loss', after which"
             + " the workers delete the blocks of unknown jobs")
            .formatted(workerId, jobId);
    Optional<Evidence> previous = findEvidence();
    Set<Long> catalogIds = new HashSet<>(previous.map(Evidence::catalogIds).orElse(Set.of()));
    if (catalogId != catalog.getHistory().catalogId()) {
      catalogIds.add(catalogId);
      message +=
          (". The worker's job is of catalog %x, and the coordinators have catalog %x; if it is"
                  + " the worker that has the wrong data directory, stop it instead")
              .formatted(catalogId, catalog.getHistory().catalogId());
    }
    long highestJobId = Math.max(jobId, previous.map(Evidence::highestJobId).orElse(0L));
    evidence = new Evidence(message, highestJobId, catalogIds, System.nanoTime());
    requireNoLoss();
  }

  /** Throws while {@link #checkRequest} is rejecting a worker. */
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
                log.listProcessIds(),
                Cause.RECOVERY,
                loss.highestJobId(),
                new CatalogHistory.Update(
                    catalog.getHistory().catalogId(),
                    catalog.getHistory().recoveryId(),
                    List.copyOf(loss.catalogIds()))));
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
