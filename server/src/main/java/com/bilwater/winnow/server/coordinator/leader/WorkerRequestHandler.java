package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.admission.CatalogBudget;
import com.bilwater.winnow.server.coordinator.admission.DiskQueue;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import com.bilwater.winnow.server.coordinator.fleet.CatalogWitnesses;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.fleet.IdentityGuard;
import com.bilwater.winnow.server.coordinator.fleet.RegistrationQueue;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.jobs.ExportLeaseQueue;
import com.bilwater.winnow.server.coordinator.repair.RepairSupervisor;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Answers the workers' membership and catalog requests. */
final class WorkerRequestHandler {

  private final Catalog catalog;
  private final LeaderSettings settings;
  private final RecordAppender appender;
  private final CatalogBudget budget;
  private final FailureDetector detector;
  private final DriverSupervisor supervisor;
  private final IdentityGuard identities;
  private final RegistrationQueue registrations;
  private final CatalogWitnesses witnesses;
  private final RepairSupervisor repairs;
  private final DiskQueue diskQueue;
  private final ExportLeaseQueue exportLeases;
  private final RestartTracker restart;

  WorkerRequestHandler(
      Catalog catalog,
      LeaderSettings settings,
      RecordAppender appender,
      CatalogBudget budget,
      FailureDetector detector,
      DriverSupervisor supervisor,
      RepairSupervisor repairs,
      DiskQueue diskQueue,
      ExportLeaseQueue exportLeases,
      IdentityGuard identities,
      RestartTracker restart) {
    this.restart = restart;
    this.identities = identities;
    this.catalog = catalog;
    this.settings = settings;
    this.appender = appender;
    this.budget = budget;
    this.detector = detector;
    this.supervisor = supervisor;
    this.repairs = repairs;
    this.diskQueue = diskQueue;
    this.exportLeases = exportLeases;
    witnesses =
        new CatalogWitnesses(
            catalog,
            worker ->
                !detector.isLate(worker)
                    && detector.getHealth().findReason(worker.getInfo()) == null);
    registrations = new RegistrationQueue(catalog.getWorkers(), appender);
  }

  void handleRequest(Message request, Consumer<Message> onReply) {
    switch (request) {
      case MembershipMessage.Heartbeat heartbeat -> {
        Message reply = handleHeartbeat(heartbeat);
        if (heartbeat.damagedJobIds().isEmpty()) {
          onReply.accept(reply);
        } else {
          // The reply makes the worker forget the damage, so the request must commit first.
          appender.appendRecord(
              new CatalogRecord.RequestRepair(heartbeat.damagedJobIds()),
              rejection ->
                  onReply.accept(
                      rejection == null ? reply : RecordAppender.createReply(rejection)));
        }
      }
      case MembershipMessage.Keepalive(String workerId, long incarnation) -> {
        WorkerEntry worker =
            catalog.getWorkers().findLiveWorker(new WorkerProcess(workerId, incarnation));
        if (worker != null) {
          detector.recordKeepalive(worker);
        }
        onReply.accept(new Message.Ack());
      }
      case MembershipMessage.AnnounceShutdown(String workerId, long incarnation) ->
          appender.appendRecord(
              new CatalogRecord.RecordWorkerShutdown(new WorkerProcess(workerId, incarnation)),
              rejection -> onReply.accept(RecordAppender.createReply(rejection)));
      case MembershipMessage.RegisterWorker registration -> {
        validateRegistration(registration);
        if (isRemovedProcess(registration.worker())) {
          onReply.accept(createRemoved(registration.worker()));
          return;
        }
        identities.checkRegistration(
            registration.worker(),
            () ->
                registrations.registerWorker(
                    registration,
                    rejection ->
                        onReply.accept(
                            rejection == null
                                ? createRegistered(registration)
                                : RecordAppender.createReply(rejection))),
            conflict -> onReply.accept(new Message.Failure(conflict)));
      }
      case CatalogMessage.ReserveDisk reservation -> diskQueue.reserveDisk(reservation, onReply);
      case CatalogMessage.AcquireExportLease acquisition ->
          exportLeases.acquireLease(acquisition, onReply);
      case CatalogMessage.ConsumeMarkers consumption -> {
        JobEntry job = catalog.getJob(consumption.lease().jobId());
        String subject =
            catalog.getConsumedMarkers().describeConsumption(job, consumption.markers());
        if (subject != null) {
          throw SuccessMarker.createNotReady(subject);
        }
        budget.appendDriverRequest(
            consumption, rejection -> onReply.accept(RecordAppender.createReply(rejection)));
      }
      case CatalogMessage.DriverRequest driverRequest ->
          budget.appendDriverRequest(
              driverRequest,
              rejection ->
                  onReply.accept(
                      rejection != null || budget.hasRoomForManifests()
                          ? RecordAppender.createReply(rejection)
                          : new CatalogMessage.InlineManifestsFull()));
      case CatalogMessage.GetResult(long jobId) -> onReply.accept(createPublishedResult(jobId));
      default ->
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER,
              "A coordinator does not handle " + request.getClass().getSimpleName());
    }
  }

  /** The worker's process started before its registration committed, so no lease is too old. */
  private Message createRegistered(MembershipMessage.RegisterWorker registration) {
    return new MembershipMessage.Registered(
        catalog.getJobs().stream()
            .filter(job -> job.driver().epoch() > 1)
            .filter(job -> !job.isFinished() || job.id() <= registration.highestJobId())
            .map(JobEntry::getLease)
            .toList());
  }

  private void validateRegistration(MembershipMessage.RegisterWorker registration) {
    WorkerInfo info = registration.worker();
    if (!getMajorVersion(registration.version()).equals(getMajorVersion(settings.version()))) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "Worker %s has version %s but the coordinators have %s; the major versions must be equal"
              .formatted(info.id(), registration.version(), settings.version()));
    }
  }

  private boolean isRemovedProcess(WorkerInfo worker) {
    WorkerEntry previous = catalog.getWorkers().findWorker(worker.id());
    return previous != null
        && previous.mode() == WorkerEntry.Mode.REMOVED
        && previous.getProcess().incarnation() == worker.incarnation();
  }

  private Message createRemoved(WorkerInfo worker) {
    return new MembershipMessage.Removed(
        new Reason(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "Worker %s was removed from the cluster; stop it, or restart it to join again"
                .formatted(worker.id())),
        catalog.getVersions().lastVersion(),
        catalog.getUpgradeId());
  }

  private static String getMajorVersion(String version) {
    return version.split("\\.", 2)[0];
  }

  private Message handleHeartbeat(MembershipMessage.Heartbeat heartbeat) {
    WorkerTable workers = catalog.getWorkers();
    WorkerProcess process = new WorkerProcess(heartbeat.workerId(), heartbeat.incarnation());
    WorkerEntry worker = workers.findLiveWorker(process);
    if (worker == null) {
      throw new WinnowException(
          ErrorCode.STALE_EPOCH,
          "Worker %s with incarnation %d is not registered, or was declared down"
              .formatted(process.workerId(), process.incarnation()));
    }
    Long membershipVersion = heartbeat.membershipVersion();
    if (membershipVersion != null && membershipVersion > workers.getVersion()) {
      // The worker has seen a later leader.
      return new MembershipMessage.NotLeader(null);
    }
    detector.recordHeartbeat(worker, heartbeat);
    supervisor.recordProgress(process, heartbeat.drivers());
    repairs.recordHeldJobs(worker.getId(), heartbeat.heldJobs());

    // A driver that has stopped is noticed by its absence from the next heartbeats.
    boolean driverHost = !heartbeat.drivers().isEmpty() || supervisor.isDriverHost(process);
    return new MembershipMessage.HeartbeatReply(
        membershipVersion == null ? null : createViewUpdate(membershipVersion),
        detector.getSuspectAddresses(),
        detector.listUnreachableAddresses(worker.getInfo()),
        detector.getHealth().selectRelays(worker.getInfo()),
        detector.getHealth().getDegradedWorkers().stream().map(WorkerInfo::address).toList(),
        heartbeat.drivers().stream().map(DriverProgress::lease).filter(catalog::isRevoked).toList(),
        heartbeat.heldJobs().stream()
            .map(catalog::findRetirement)
            .filter(Objects::nonNull)
            .toList(),
        detector.getTimeouts().getHeartbeatIntervalMillis(driverHost),
        detector.getHealth().getProbePlan(worker.getInfo()),
        catalog.getHistory().getGenerationId(),
        catalog.getVersions().lastVersion(),
        catalog.getUpgradeId(),
        witnesses.getRequiredVersion(worker.getId()));
  }

  private MembershipMessage.ViewUpdate createViewUpdate(long membershipVersion) {
    WorkerTable workers = catalog.getWorkers();
    return new MembershipMessage.ViewUpdate(
        workers.getVersion(),
        workers.getChangesSince(membershipVersion).stream().map(WorkerEntry::getInfo).toList(),
        detector.getSuspectIds(),
        detector.getHealth().getAvoidedWorkerIds(),
        List.copyOf(detector.getHealth().getUnusablePaths()),
        detector.sampleIdleIds(),
        detector.isFleetBusy(),
        supervisor.getActiveJobCount(),
        detector.getDiskView(),
        restart.getAgeMillis());
  }

  private CatalogMessage.PublishedResult createPublishedResult(long jobId) {
    repairs.recordDownload(catalog.getJob(jobId));
    return catalog.getJob(jobId).describeResult(catalog.getResult(jobId));
  }
}
