package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Polls the workers until they have a job's marker and no other batch has consumed it. That only
 * shows that a listing is worth scheduling.
 *
 * <p>For a shared input the workers take turns, because one may be dead, or lack the mount or the
 * S3 key. For a {@code worker://} input each worker is probed until it has the marker.
 */
final class MarkerPoll {
  static final long INTERVAL_MILLIS = 1_000;

  /** The next worker is probed after this time, but a later reply counts. */
  private static final long PROBE_TIMEOUT_MILLIS = 10_000;

  private static final long REPLY_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_CONCURRENT_PROBES = 32;

  /** A shared location that this many workers reject in sequence is itself at fault. */
  private static final int MAX_REJECTION_COUNT = 8;

  private final LeaderEnvironment environment;
  private final long jobId;
  private final long firstWorkerIndex;
  private final JobSpec spec;
  private final boolean onEveryWorker;

  /** Returns what the job waits for if a marker cannot end its wait, or else null. */
  private final Function<MarkerIdentity, @Nullable String> consumption;

  /** The workers that have the marker, or about which only the listing can decide. */
  private final Set<String> checkedWorkerIds = new HashSet<>();

  private final Set<String> pendingWorkerIds = new HashSet<>();
  private final Set<Long> fileFingerprints = new HashSet<>();
  private final Set<Integer> shardIndexes = new HashSet<>();
  private int shardCount = Integer.MAX_VALUE;
  private @Nullable String missingSubject;

  /** Whether one of the latest probes has missed the marker. */
  private boolean missed;

  private long nextProbeMillis;
  private long probeCount;
  private int rejectionCount;

  MarkerPoll(
      LeaderEnvironment environment,
      JobEntry job,
      Function<MarkerIdentity, @Nullable String> consumption,
      long startMillis) {
    this.environment = environment;
    this.consumption = consumption;
    jobId = job.id();
    firstWorkerIndex = Hashing.hashLong(jobId, startMillis) >>> 1;
    spec = job.submission().spec();
    onEveryWorker = spec.input().startsWith(WorkerPartMode.SCHEME);
    nextProbeMillis = startMillis;
  }

  /** Sends the probes that are due, and returns whether the poll has found the markers. */
  boolean pollWorkers(Collection<WorkerEntry> workers) {
    if (onEveryWorker ? shardIndexes.size() >= shardCount : !checkedWorkerIds.isEmpty()) {
      return true;
    }
    if (environment.getTimeMillis() < nextProbeMillis) {
      return false;
    }
    List<WorkerInfo> uncheckedWorkers =
        workers.stream()
            .filter(
                worker ->
                    worker.getState() == WorkerInfo.State.UP
                        || (onEveryWorker && worker.getState() == WorkerInfo.State.DRAINING))
            .filter(
                worker ->
                    !checkedWorkerIds.contains(worker.getId())
                        && !pendingWorkerIds.contains(worker.getId()))
            .map(WorkerEntry::getInfo)
            .toList();
    if (uncheckedWorkers.isEmpty()) {
      return pendingWorkerIds.isEmpty() && !awaitWorkers(workers);
    }
    // An unsealed export lacks no marker, so one worker a second suffices while some worker does.
    boolean parallel = onEveryWorker && (!missed || spec.inputVersion() != null);
    missed = false;
    nextProbeMillis = environment.getTimeMillis() + PROBE_TIMEOUT_MILLIS;
    int count = parallel ? Math.min(MAX_CONCURRENT_PROBES, uncheckedWorkers.size()) : 1;
    long lastProbeCount = probeCount + count;
    Set<String> batchWorkerIds = new HashSet<>();
    while (probeCount < lastProbeCount) {
      WorkerInfo worker =
          uncheckedWorkers.get(
              Math.floorMod(firstWorkerIndex + probeCount++, uncheckedWorkers.size()));
      pendingWorkerIds.add(worker.id());
      batchWorkerIds.add(worker.id());
      environment.callWorker(
          worker,
          new TaskMessage.CheckMarker(jobId, spec.input(), MarkerRequirement.fromSpec(spec)),
          REPLY_TIMEOUT_MILLIS,
          reply -> {
            pendingWorkerIds.remove(worker.id());
            batchWorkerIds.remove(worker.id());
            handleReply(worker, reply);
            if (batchWorkerIds.isEmpty() && probeCount == lastProbeCount) {
              nextProbeMillis = environment.getTimeMillis() + (missed ? INTERVAL_MILLIS : 0);
            }
          });
    }
    return false;
  }

  /** Returns whether a worker must return before the listing can succeed. */
  private boolean awaitWorkers(Collection<WorkerEntry> workers) {
    Optional<WorkerEntry> downWorker =
        workers.stream().filter(worker -> worker.getState() == WorkerInfo.State.DOWN).findFirst();
    if (checkedWorkerIds.isEmpty()) {
      recordMiss(describeMarker() + "; no worker is up, so start one");
    } else if (downWorker.isPresent() && requiresEveryWorker()) {
      recordMiss(
          describeMarker()
              + "; %s is down, so restart or remove it".formatted(downWorker.get().getId()));
    } else {
      return false;
    }
    nextProbeMillis = environment.getTimeMillis() + INTERVAL_MILLIS;
    return true;
  }

  /**
   * With {@code min_records} and a mode that compares no copies, the listing may do without a
   * worker.
   */
  private boolean requiresEveryWorker() {
    return spec.minRecords() == 0
        || WorkerPartMode.parseMode(spec.inputOptions()) == WorkerPartMode.VERIFY;
  }

  private void handleReply(WorkerInfo worker, Message reply) {
    Reason failure = reply instanceof Message.Failure(Reason reason) ? reason : null;
    boolean rejected =
        failure != null
            && (failure.code() == ErrorCode.INPUT_NOT_ALLOWED
                || failure.code() == ErrorCode.INVALID_PARAMETER);
    rejectionCount = rejected ? rejectionCount + 1 : 0;
    String subject;
    if (reply instanceof TaskMessage.MarkerReport(MarkerIdentity marker)) {
      subject = consumption.apply(marker);
      if (subject == null) {
        addMarker(marker);
      }
    } else if (failure != null && failure.code() == ErrorCode.INPUT_NOT_READY) {
      subject = failure.message();
    } else {
      // A dead worker refuses connections before the failure detector declares it down.
      boolean retried =
          onEveryWorker
              ? reply.equals(new Message.Unreachable(false)) && requiresEveryWorker()
              : rejectionCount < MAX_REJECTION_COUNT;
      subject =
          retried
              ? "%s (%s)"
                  .formatted(
                      describeMarker(),
                      failure == null ? worker.id() + " does not answer" : failure.message())
              : null;
    }
    if (subject == null) {
      checkedWorkerIds.add(worker.id());
    } else {
      recordMiss(onEveryWorker ? "%s on %s".formatted(subject, worker.id()) : subject);
    }
  }

  private void addMarker(MarkerIdentity marker) {
    fileFingerprints.add(marker.computeFileFingerprint());
    SealHeader seal = marker.seal();
    if (seal != null) {
      shardIndexes.add(seal.shardIndex());
      shardCount = seal.shardCount();
    }
  }

  private void recordMiss(String subject) {
    missed = true;
    missingSubject = subject;
  }

  private String describeMarker() {
    return "the %s of %s".formatted(SuccessMarker.NAME, spec.input());
  }

  /** Returns what the last unsuccessful probe missed, or null if there was none. */
  @Nullable String getMissingSubject() {
    return missingSubject;
  }

  /**
   * Returns a delay for the next poll that keeps the mean rate of probes within one batch a second.
   */
  long getRepetitionDelayMillis() {
    return INTERVAL_MILLIS * Math.ceilDiv(checkedWorkerIds.size(), MAX_CONCURRENT_PROBES);
  }

  /** Identifies the marker files that the poll has found. */
  Set<Long> getFileFingerprints() {
    return fileFingerprints;
  }
}
