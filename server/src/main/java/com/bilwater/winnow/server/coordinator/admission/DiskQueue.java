package com.bilwater.winnow.server.coordinator.admission;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.server.policy.ReplicaSpace;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Grants disk reservations by priority and age, while they fit beside the retained results.
 *
 * <p>Reservations are logged; the queue is soft state that waiting drivers refresh. The space for
 * results is soft state too. A job that has to queue, or does not fit at all, loses what it had
 * reserved, so no job holds space while it waits, and jobs cannot deadlock.
 */
public final class DiskQueue {
  private static final long WAITER_TIMEOUT_MILLIS = 2000;

  private record Waiter(long diskBytes, long resultBytes, long requestMillis) {}

  private final Catalog catalog;
  private final RecordAppender appender;
  private final FailureDetector detector;
  private final ResultSpace resultSpace;
  private final Map<Long, Long> resultBytesByJobId = new HashMap<>();
  private final Map<Long, Waiter> waitersByJobId = new HashMap<>();
  private final List<CatalogMessage.ReserveDisk> uncommittedGrants = new ArrayList<>();

  public DiskQueue(Catalog catalog, RecordAppender appender, FailureDetector detector) {
    this.detector = detector;
    this.catalog = catalog;
    this.appender = appender;
    resultSpace = new ResultSpace(catalog, detector);
  }

  public void reserveDisk(CatalogMessage.ReserveDisk request, Consumer<Message> onReply) {
    if (catalog.isRevoked(request.lease())) {
      throw new WinnowException(ErrorCode.STALE_EPOCH, request.lease() + " has ended");
    }
    JobEntry job = catalog.getJob(request.lease().jobId());
    long nowMillis = appender.getClusterMillis();
    waitersByJobId.remove(job.id());
    waitersByJobId
        .values()
        .removeIf(waiter -> nowMillis - waiter.requestMillis() > WAITER_TIMEOUT_MILLIS);
    ReservableSpace space = new ReservableSpace(catalog.getWorkers().getEntries(), detector);
    boolean small = request.diskBytes() == 0;
    long totalBytes =
        catalog.getWorkers().getEntries().stream()
            .mapToLong(worker -> space.getMaxBytes(worker.getInfo()))
            .sum();
    if (request.requiredBytes() > totalBytes) {
      releaseReservation(job);
      onReply.accept(new CatalogMessage.DiskExceeded(totalBytes));
      return;
    }
    String spreadShortage = small ? null : findSpreadShortage(request, space);
    if (spreadShortage != null) {
      refuseJob(job, spreadShortage, onReply);
      return;
    }
    // A small job may also use the space that is never reserved.
    long capacityBytes =
        small ? countDiskBytes(space) - countRetainedBytes() : getCapacityBytes(space);
    if (request.requiredBytes() > Math.max(0, capacityBytes)) {
      releaseReservation(job);
      throw new WinnowException(
          ErrorCode.INSUFFICIENT_DISK,
          "the workers that are up have %d bytes for replicas on distinct machines beside retained results; delete finished jobs or add workers"
              .formatted(capacityBytes));
    }
    if (small) {
      releaseReservation(job);
      onReply.accept(
          reserveResultSpace(job, request.resultBytes())
              ? new Message.Ack()
              : enqueueJob(job, 0, request.resultBytes()));
      return;
    }
    JobEntry replaced =
        job.isPendingReplacement()
            ? catalog.findJobByRequestId(job.submission().requestId())
            : null;
    // The zones' limit does not apply to the replaced job, whose end the replacement must not
    // await.
    long replacedBytes = 0;
    if (replaced != null && !replaced.isFinished()) {
      replacedBytes = replaced.driver().diskBytes();
      capacityBytes = Math.max(0, capacityBytes - replacedBytes);
      if (request.requiredBytes() > capacityBytes) {
        refuseJob(
            job,
            "The job needs %d bytes of disk space, but %d are left beside job %d, which continues until its replacement is accepted; run 'winnow cancel %3$d' or wait for that job, and repeat the command"
                .formatted(request.requiredBytes(), capacityBytes, replaced.id()),
            onReply);
        return;
      }
    }
    capacityBytes = Math.min(capacityBytes, estimateZoneCapacityBytes(space));
    long diskBytes = Math.min(request.diskBytes(), capacityBytes);
    if (!reserveResultSpace(job, request.resultBytes())) {
      onReply.accept(enqueueJob(job, diskBytes, request.resultBytes()));
      return;
    }
    if (request.diskBytes() <= job.driver().diskBytes()) {
      // The log already covers this much, so the job need not wait for an fsync.
      appender.proposeRecord(new CatalogRecord.ApplyDriverRequest(request));
      onReply.accept(new Message.Ack());
      return;
    }
    if (diskBytes <= capacityBytes + replacedBytes - getCompetingBytes(job)) {
      uncommittedGrants.add(request);
      appender.appendRecord(
          new CatalogRecord.ApplyDriverRequest(request),
          rejection -> {
            uncommittedGrants.remove(request);
            onReply.accept(RecordAppender.createReply(rejection));
          });
      return;
    }
    onReply.accept(enqueueJob(job, diskBytes, request.resultBytes()));
  }

  private void refuseJob(JobEntry job, String message, Consumer<Message> onReply) {
    appender.proposeRecord(
        new CatalogRecord.EndJob(job.id(), new Reason(ErrorCode.INSUFFICIENT_DISK, message)));
    onReply.accept(new CatalogMessage.DiskQueued());
  }

  /**
   * Returns why the input can never be on distinct machines, or the input and the result never in a
   * second zone, or null. Members that are down count, so that a passing failure refuses no job.
   */
  private @Nullable String findSpreadShortage(
      CatalogMessage.ReserveDisk request, ReservableSpace space) {
    if (request.inputBytes() == 0) {
      return null;
    }
    ReplicaSpace memberSpace =
        createReplicaSpace(
            worker -> worker.state() != WorkerInfo.State.REMOVED, space::getMaxBytes);
    long machineLimit = memberSpace.computeMachineLimit(request.inputReplicaCount());
    if (request.inputBytes() > machineLimit) {
      return "The input has %d bytes, but only %d fit on %d machines each; add workers or disk space"
          .formatted(request.inputBytes(), machineLimit, request.inputReplicaCount());
    }
    long replicaBytes = request.inputBytes() + request.resultBytes();
    long zoneLimit = memberSpace.computeZoneLimit();
    return replicaBytes > zoneLimit && estimateZoneCapacityBytes(space) < Long.MAX_VALUE
        ? "A replica of the input and the result takes up to %d bytes, but the workers outside zone %s have %d bytes for jobs; add workers or disk space in another zone"
            .formatted(replicaBytes, memberSpace.findLargestZone(), zoneLimit)
        : null;
  }

  private ReplicaSpace createReplicaSpace(
      Predicate<WorkerInfo> filter, ToLongFunction<WorkerInfo> getBytes) {
    ReplicaSpace space = new ReplicaSpace();
    catalog.getWorkers().getEntries().stream()
        .map(WorkerEntry::getInfo)
        .filter(filter)
        .forEach(worker -> space.addWorker(worker, getBytes.applyAsLong(worker)));
    return space;
  }

  private Message enqueueJob(JobEntry job, long diskBytes, long resultBytes) {
    waitersByJobId.put(job.id(), new Waiter(diskBytes, resultBytes, appender.getClusterMillis()));
    releaseReservation(job);
    return new CatalogMessage.DiskQueued();
  }

  /**
   * Returns false if the space is reserved by other jobs, or awaited ahead of {@code job}.
   *
   * @throws WinnowException if {@code resultBytes} would not fit without those jobs either
   */
  private boolean reserveResultSpace(JobEntry job, long resultBytes) {
    resultBytesByJobId
        .keySet()
        .removeIf(
            jobId -> {
              JobEntry other = catalog.findJob(jobId);
              return jobId == job.id()
                  || other == null
                  || other.isFinished()
                  || other.export() != null;
            });
    if (resultBytes == 0) {
      return true;
    }
    ResultManifestLimit.checkResultSize(
        resultBytes, catalog.getWorkers().getEntries().stream().map(WorkerEntry::getId).toList());
    long competingBytes = resultBytesByJobId.values().stream().mapToLong(Long::longValue).sum();
    for (Map.Entry<Long, Waiter> waiter : waitersByJobId.entrySet()) {
      JobEntry other = catalog.findJob(waiter.getKey());
      if (other != null && JobEntry.QUEUE_ORDER.compare(other, job) < 0) {
        competingBytes += waiter.getValue().resultBytes();
      }
    }
    String shortage = resultSpace.findShortage(resultBytes + competingBytes);
    if (shortage == null) {
      resultBytesByJobId.put(job.id(), resultBytes);
      return true;
    }
    shortage = competingBytes > 0 ? resultSpace.findShortage(resultBytes) : shortage;
    if (shortage == null) {
      return false;
    }
    releaseReservation(job);
    throw new WinnowException(
        ErrorCode.INSUFFICIENT_DISK,
        "the workers that are up cannot store a result of up to %d bytes %s; delete finished jobs, add disk space or workers, or drain the full workers"
            .formatted(resultBytes, shortage));
  }

  /** Takes the reservation from a LOADING job, whose driver discards what it has stored. */
  public void releaseReservation(JobEntry job) {
    if (job.getState() != JobState.LOADING) {
      return;
    }
    resultBytesByJobId.remove(job.id());
    if (job.driver().diskBytes() > 0) {
      appender.proposeRecord(
          new CatalogRecord.ApplyDriverRequest(
              new CatalogMessage.ReserveDisk(job.getLease(), 0, 0, 0)));
    }
  }

  /** Returns the space beside retained results in which every block can be on two machines. */
  private long getCapacityBytes(ReservableSpace space) {
    Map<String, Long> bytesByMachineId = new HashMap<>();
    Map<String, String> machineIdsByWorkerId = new HashMap<>();
    long capacityBytes = 0;
    for (WorkerEntry worker : catalog.getWorkers().getEntries()) {
      WorkerInfo info = worker.getInfo();
      if (info.state() == WorkerInfo.State.UP) {
        machineIdsByWorkerId.put(info.id(), info.machineId());
        bytesByMachineId.merge(info.machineId(), space.getBytes(info), Long::sum);
        capacityBytes += space.getBytes(info);
      }
    }
    List<StoredResult> results = listResults();
    capacityBytes -= results.stream().mapToLong(StoredResult::diskBytes).sum();
    if (capacityBytes <= 0 || Collections.max(bytesByMachineId.values()) <= capacityBytes / 2) {
      return Math.max(0, capacityBytes);
    }
    for (StoredResult result : results) {
      result.visitHolders(
          (holderId, byteCount) -> {
            String machineId = machineIdsByWorkerId.get(holderId);
            if (machineId != null) {
              bytesByMachineId.merge(machineId, -byteCount, Long::sum);
            }
          });
    }
    long otherBytes = capacityBytes - Collections.max(bytesByMachineId.values());
    return Math.clamp(2 * otherBytes, 0, capacityBytes);
  }

  /**
   * Returns the reservations that may be granted together, because half of their bytes fit outside
   * the largest zone. A job that reserves more runs alone. There is no limit while only one zone is
   * up.
   */
  private long estimateZoneCapacityBytes(ReservableSpace space) {
    long limitBytes =
        createReplicaSpace(WorkerEligibility::isInService, space::getBytes).computeZoneLimit();
    if (limitBytes == Long.MAX_VALUE) {
      return limitBytes;
    }
    return Math.max(1, 2 * (limitBytes - countRetainedBytes() / StoredResult.TARGET_REPLICA_COUNT));
  }

  private long countDiskBytes(ReservableSpace space) {
    return catalog.getWorkers().getEntries().stream()
        .mapToLong(worker -> space.getDiskBytes(worker.getInfo()))
        .sum();
  }

  private long countRetainedBytes() {
    return listResults().stream().mapToLong(StoredResult::diskBytes).sum();
  }

  private List<StoredResult> listResults() {
    return catalog.getJobs().stream().map(JobEntry::getResult).filter(Objects::nonNull).toList();
  }

  /** Returns the bytes that other jobs have reserved, or wait for ahead of {@code job}. */
  private long getCompetingBytes(JobEntry job) {
    Map<Long, Long> bytesByJobId = new HashMap<>();
    for (JobEntry other : catalog.getJobs()) {
      Waiter waiter = waitersByJobId.get(other.id());
      if (!other.isFinished()) {
        bytesByJobId.put(
            other.id(),
            waiter != null && JobEntry.QUEUE_ORDER.compare(other, job) < 0
                ? waiter.diskBytes()
                : other.driver().diskBytes());
      }
    }
    uncommittedGrants.forEach(
        grant -> bytesByJobId.merge(grant.lease().jobId(), grant.diskBytes(), Math::max));
    bytesByJobId.remove(job.id());
    return bytesByJobId.values().stream().mapToLong(Long::longValue).sum();
  }
}
