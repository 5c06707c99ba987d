package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogLineage;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog.Cause;
import com.bilwater.winnow.server.coordinator.catalog.CatalogVersions;
import com.bilwater.winnow.server.coordinator.fleet.WitnessQuorum;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.server.policy.Timeouts;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader from serving a catalog that may have lost jobs as if it had not; see {@link
 * CatalogLineage}, {@link CatalogHistory} and {@link CatalogVersions}. The caller holds the
 * catalog's monitor.
 */
final class ContinuityGuard {
  private static final Duration EVIDENCE_LIFETIME =
      Duration.ofMillis(Timeouts.LOSS_EVIDENCE_MILLIS);

  /**
   * How long {@link #isAwaitingWorkers} also waits for the workers beyond the {@link
   * RegistrationQuorum}, which no guarantee relies on.
   */
  static final Duration GRACE_PERIOD = Duration.ofMillis(Timeouts.REGISTRATION_GRACE_MILLIS);

  private static final int MAX_NAMED_WORKER_COUNT = 10;

  private static final String REMEDY =
      ", which the catalog does not know, so the coordinators have lost data. Stop them all and"
          + " start them on their data directories, or restore a backup. Otherwise run 'winnow"
          + " cluster recover --accept-data-loss', after which the workers delete the blocks of"
          + " unknown jobs";

  /**
   * What rejected workers have shown. {@code message} and {@code receivedNanos} are the latest
   * one's.
   *
   * @param catalogIds the catalogs of those workers
   * @param generationId the {@link CatalogHistory#getGenerationId} that they were checked against,
   *     which a recovery changes
   * @param checksByWorkerId whether the catalog still lacks what a worker has shown; a deposed
   *     leader may have caught up since
   */
  private record Evidence(
      String message,
      long highestJobId,
      long highestVersion,
      Set<Long> catalogIds,
      long generationId,
      Map<String, BooleanSupplier> checksByWorkerId,
      long receivedNanos) {}

  private record Rejection(MembershipMessage.RegisterWorker registration, long receivedNanos) {}

  private final Catalog catalog;
  private final ReplicatedLog log;
  private final RegistrationQuorum quorum;
  private @Nullable Evidence evidence;
  private volatile @Nullable Rejection localRejection;
  private volatile @Nullable Rejection peerRejection;

  ContinuityGuard(Catalog catalog, ReplicatedLog log, RegistrationQuorum quorum) {
    this.quorum = quorum;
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
            empty
                ? NodeRuntime.getCurrent().getSecureRandom().nextLong(1, Long.MAX_VALUE)
                : history.catalogId(),
            recovering ? log.getRecoveryId() : history.recoveryId(),
            List.of(),
            0);
    return Optional.of(
        new CatalogRecord.ResumeCatalog(
            processIds, recovering ? Cause.RECOVERY : restart, 0, update));
  }

  /**
   * Returns the reply to a worker's request that the leader must not handle. A {@link
   * Message.Failure} to a registration means that its worker shows a loss.
   */
  Optional<Message> checkRequest(Message request) {
    CatalogHistory history = catalog.getHistory();
    return switch (request) {
      case MembershipMessage.RegisterWorker registration -> {
        Optional<Message> reply =
            checkRegistration(registration, NodeRuntime.getCurrent().getTimeNanos());
        // A rejected worker must not count, because its evidence expires once it has stopped.
        if (reply.filter(Message.Failure.class::isInstance).isEmpty()) {
          quorum.recordRegistration(registration);
        }
        yield reply;
      }
      // A worker that kept running during a rollback is still registered.
      case MembershipMessage.Heartbeat heartbeat ->
          heartbeat.heldJobs().stream()
              .filter(job -> job.blockCount() > 0 && history.isSkipped(job.jobId()))
              .findFirst()
              .map(
                  job ->
                      rejectWorker(
                          heartbeat.workerId(), job.jobId(), 0, history.catalogId(), () -> true))
              .or(() -> requestRegistration(heartbeat.workerId()));
      case CatalogMessage.DriverRequest _ when isRolledBack() ->
          Optional.of(new MembershipMessage.NotLeader(null));
      default -> Optional.empty();
    };
  }

  /** A worker that registered with an earlier leader would not do so again by itself. */
  private Optional<Message> requestRegistration(String workerId) {
    return quorum.isPending(workerId) && !quorum.isReached()
        ? Optional.of(
            new Message.Failure(
                new Reason(
                    ErrorCode.STALE_EPOCH,
                    "Worker %s must register again after a restart of the coordinators"
                        .formatted(workerId))))
        : Optional.empty();
  }

  /**
   * Returns whether, at {@code wallMillis}, a worker may still show a loss after a possible
   * rollback. A catalog without workers may have lost their registrations.
   */
  boolean isAwaitingWorkers(long wallMillis) {
    if (isLossDetected()) {
      return false;
    }
    boolean recent =
        Math.abs(wallMillis - catalog.getHistory().resumedMillis()) < GRACE_PERIOD.toMillis();
    return !quorum.isReached()
        || (recent
            && (!quorum.getMissingIds().isEmpty() || catalog.getWorkers().getEntries().isEmpty()));
  }

  /** Returns a registration that has recently shown a loss. It needs no monitor. */
  Optional<PeerMessage.RejectedWorker> findRejection() {
    return filterRecent(localRejection)
        .map(
            latest ->
                new PeerMessage.RejectedWorker(
                    latest.registration(),
                    NodeRuntime.getCurrent().getTimeNanos() - latest.receivedNanos()));
  }

  /** Records the {@link #findRejection} of another coordinator. It needs no monitor. */
  void recordPeerRejection(PeerMessage.RejectedWorker worker) {
    peerRejection =
        new Rejection(
            worker.registration(), NodeRuntime.getCurrent().getTimeNanos() - worker.ageNanos());
  }

  /** Lets a new leader detect a loss before the worker that its predecessor rejected asks again. */
  void checkPeerRejection() {
    var _ =
        filterRecent(peerRejection)
            .flatMap(latest -> checkRegistration(latest.registration(), latest.receivedNanos()));
  }

  private static Optional<Rejection> filterRecent(@Nullable Rejection rejection) {
    return Optional.ofNullable(rejection)
        .filter(
            latest ->
                NodeRuntime.getCurrent().getTimeNanos() - latest.receivedNanos()
                    < EVIDENCE_LIFETIME.toNanos());
  }

  /** Returns the reply to a request whose job ids are those of another catalog. */
  Optional<Message> checkCatalogId(Message request) {
    long catalogId = catalog.getHistory().catalogId();
    if (!(request instanceof Message.ForCatalog bound) || bound.catalogId() == catalogId) {
      return Optional.empty();
    }
    String message =
        "The worker has catalog %x, but the coordinators have catalog %x"
            .formatted(bound.catalogId(), catalogId);
    // A download's client must retry, because the worker may be about to join this catalog.
    ErrorCode code =
        Message.ForCatalog.unwrapRequest(request) instanceof CatalogMessage.GetResult
            ? ErrorCode.CLUSTER_UNAVAILABLE
            : ErrorCode.STALE_EPOCH;
    return Optional.of(new Message.Failure(new Reason(code, message)));
  }

  private Optional<Message> checkRegistration(
      MembershipMessage.RegisterWorker registration, long receivedNanos) {
    long catalogId = catalog.getHistory().catalogId();
    boolean foreign = registration.catalogId() != catalogId;
    long version = foreign ? 0 : registration.catalogVersion();
    boolean jobsLost = hasLostJobs(registration);
    if (jobsLost || catalog.getVersions().isLost(version)) {
      MembershipMessage.RegisterWorker rejected = registration;
      localRejection = new Rejection(rejected, receivedNanos);
      long jobId = jobsLost ? registration.highestJobId() : 0;
      return Optional.of(
          rejectWorker(
              registration.worker().id(),
              jobId,
              version,
              registration.catalogId(),
              () -> hasLostJobs(rejected) || catalog.getVersions().isLost(version)));
    }
    return foreign ? Optional.of(new MembershipMessage.JoinCatalog(catalogId)) : Optional.empty();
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

  /** Records a loss. {@code jobId} is 0 if only {@code version} shows it. */
  private Message rejectWorker(
      String workerId, long jobId, long version, long catalogId, BooleanSupplier lossCheck) {
    String message =
        jobId == 0
            ? "Worker %s has seen change %d%s".formatted(workerId, version, REMEDY)
            : "Worker %s stores blocks of job %d%s".formatted(workerId, jobId, REMEDY);
    if (catalogId != catalog.getHistory().catalogId()) {
      message +=
          (". The worker's job is of catalog %x, and the coordinators have catalog %x; if it is"
                  + " the worker that has the wrong data directory, stop it instead")
              .formatted(catalogId, catalog.getHistory().catalogId());
    }
    Evidence previous =
        findEvidence().orElse(new Evidence("", 0, 0, Set.of(), 0, new HashMap<>(), 0));
    previous.checksByWorkerId().put(workerId, lossCheck);
    Set<Long> catalogIds = new HashSet<>(previous.catalogIds());
    catalogIds.add(catalogId);
    evidence =
        new Evidence(
            message,
            Math.max(jobId, previous.highestJobId()),
            Math.max(version, previous.highestVersion()),
            catalogIds,
            catalog.getHistory().getGenerationId(),
            previous.checksByWorkerId(),
            NodeRuntime.getCurrent().getTimeNanos());
    return new Message.Failure(new Reason(ErrorCode.CLUSTER_UNAVAILABLE, message));
  }

  /**
   * Returns whether workers show that this is an older copy of their catalog. Its jobs may have
   * advanced in the current copy, so running, repairing or expiring them could delete its blocks.
   */
  boolean isRolledBack() {
    return findEvidence()
        .filter(loss -> loss.catalogIds().contains(catalog.getHistory().catalogId()))
        .isPresent();
  }

  /** Returns whether {@link #checkRequest} is rejecting a worker. */
  boolean isLossDetected() {
    return findEvidence().isPresent();
  }

  /** Throws while {@link #isLossDetected}, or until the {@link RegistrationQuorum} is reached. */
  void requireNoLoss() {
    Optional<Evidence> current = findEvidence();
    if (current.isPresent()) {
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, current.get().message());
    }
    Optional<String> wait = describeRegistrationWait();
    if (wait.isPresent()) {
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, wait.get());
    }
  }

  /** Names the missing workers, until the {@link RegistrationQuorum} is reached. */
  Optional<String> describeRegistrationWait() {
    if (quorum.isReached()) {
      return Optional.empty();
    }
    Set<String> missingIds = quorum.listBlockingIds();
    return Optional.of(
        ("Submissions are refused. After a restart, most of the %d listed workers must register"
                + " with their data, and most of their witnesses and of the active ones, because"
                + " only they can show that the coordinators lack data. %d have not, among them"
                + " %s. Start them, or %s")
            .formatted(
                quorum.getListedCount(),
                missingIds.size(),
                missingIds.stream().sorted().limit(MAX_NAMED_WORKER_COUNT).toList(),
                WitnessQuorum.REMOVAL_ADVICE));
  }

  /**
   * Returns the record that accepts the loss which workers have shown, and forgets that loss.
   * Throws if there is none, but too few workers have registered to rule one out.
   */
  Optional<CatalogRecord> acceptLoss() {
    Optional<Evidence> accepted = findEvidence();
    if (accepted.isEmpty()) {
      requireNoLoss();
      if (catalog.getWorkers().getEntries().isEmpty()) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "No worker has registered, and only workers can show that the coordinators lack data,"
                + " so nothing was changed. Start the workers, and repeat the recovery");
      }
    }
    evidence = null;
    CatalogHistory history = catalog.getHistory();
    return accepted.map(
        loss ->
            new CatalogRecord.ResumeCatalog(
                log.listProcessIds(),
                Cause.RECOVERY,
                loss.highestJobId(),
                new CatalogHistory.Update(
                    history.catalogId(), history.recoveryId(),
                    loss.catalogIds().stream().filter(id -> id != history.catalogId()).toList(),
                        loss.highestVersion())));
  }

  private Optional<Evidence> findEvidence() {
    return Optional.ofNullable(evidence)
        .filter(latest -> latest.generationId() == catalog.getHistory().getGenerationId())
        .filter(
            latest ->
                latest.checksByWorkerId().values().stream().anyMatch(BooleanSupplier::getAsBoolean))
        .filter(
            latest ->
                NodeRuntime.getCurrent().getTimeNanos() - latest.receivedNanos()
                    < EVIDENCE_LIFETIME.toNanos());
  }

  private List<Long> getRecordedProcessIds() {
    CatalogLineage lineage = catalog.getLineage();
    return lineage == null ? List.of() : lineage.processIds();
  }
}
