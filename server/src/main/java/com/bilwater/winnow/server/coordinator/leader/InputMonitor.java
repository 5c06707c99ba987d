package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskMessage.WorkerMarker;
import com.bilwater.winnow.protocol.message.TaskMessage.WorkerMarker.Content;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has workers look for the markers of the jobs that wait for their input, and releases or refuses
 * those jobs. It keeps nothing that a new leader needs.
 *
 * <p>A release is only a hint: the driver's listing requires the marker again, and returns the job
 * to this state without it. See journal/wait-for-input.md.
 */
final class InputMonitor {
  private static final long PROBE_INTERVAL_MILLIS = 1_000;
  private static final long PROBE_TIMEOUT_MILLIS = 10_000;

  /** The next worker is probed after {@link #PROBE_TIMEOUT_MILLIS}, but a later reply counts. */
  private static final long REPLY_TIMEOUT_MILLIS = 60_000;

  /** Applies until a {@link WorkerMarker} reports the configured {@code wait-timeout}. */
  private static final long DEFAULT_WAIT_TIMEOUT_MILLIS = 300_000;

  private static final int MAX_CONCURRENT_PROBES = 32;
  private static final int MAX_REFUSED_PROBES = 5;

  /** A location that this many workers reject, or a marker that they miss, is itself at fault. */
  private static final int MAX_TRIED_WORKERS = 8;

  /** The time that a client has to offer side files that appeared just before the marker. */
  private static final long SIDE_OFFER_TIMEOUT_MILLIS = 5_000;

  /** What this leader has observed of one job's marker. */
  private static final class MarkerState {
    /** For parts on the workers' disks, the workers that need no further probe. */
    final Set<String> checkedWorkerIds = new HashSet<>();

    final Map<String, WorkerMarker> markersByWorkerId = new TreeMap<>();
    final Map<String, Integer> refusedProbeCountsByWorkerId = new HashMap<>();
    final Map<String, Long> replyDeadlinesByPendingWorkerId = new HashMap<>();

    /** How long the job waits beyond its deadline for workers that have not answered. */
    long waitTimeoutMillis = DEFAULT_WAIT_TIMEOUT_MILLIS;

    String subject;
    long nextProbeMillis = Long.MIN_VALUE;
    int probeCount;
    int pendingCount;
    int rejectionCount;

    /** When the pending probes stop delaying the next one. */
    long replyDeadlineMillis = Long.MAX_VALUE;

    /** Whether the last probes showed the marker to be absent. */
    boolean missing;

    /** The workers that were probed after the deadline. */
    int lateProbeCount;

    /** When the workers first found the marker. */
    long foundMillis = Long.MAX_VALUE;

    /** Who found it, while the release waits for the client's side files. */
    @Nullable String observer;

    final SideInputProbe sideInputProbe;

    MarkerState(String subject, SideInputProbe sideInputProbe) {
      this.sideInputProbe = sideInputProbe;
      this.subject = subject;
    }

    List<WorkerInfo> selectUncheckedWorkers(List<WorkerInfo> workers) {
      return workers.stream()
          .filter(worker -> !checkedWorkerIds.contains(worker.id()))
          .filter(worker -> !replyDeadlinesByPendingWorkerId.containsKey(worker.id()))
          .limit(missing ? 1 : MAX_CONCURRENT_PROBES)
          .toList();
    }

    boolean hasFoundData() {
      return markersByWorkerId.values().stream().anyMatch(marker -> hasData(marker.content()));
    }
  }

  private final Catalog catalog;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final Map<Long, MarkerState> statesByJobId = new HashMap<>();

  /** A driver with a higher epoch has started its listing after the job's deadline. */
  private final Map<Long, Integer> deadlineEpochsByJobId = new HashMap<>();

  InputMonitor(Catalog catalog, LeaderEnvironment environment, RecordAppender appender) {
    this.catalog = catalog;
    this.environment = environment;
    this.appender = appender;
  }

  void checkInputs() {
    statesByJobId.keySet().removeIf(jobId -> findWaitingJob(jobId) == null);
    for (JobEntry job : catalog.getJobs()) {
      LogTime inputTime = job.submission().inputTime();
      if (job.isWaitingForInput()) {
        checkInput(job);
      } else if (job.isFinished()) {
        deadlineEpochsByJobId.remove(job.id());
      } else if (inputTime != null && isExpired(job, inputTime.clusterMillis())) {
        // An earlier leader may have released the job.
        deadlineEpochsByJobId.putIfAbsent(job.id(), 0);
      }
    }
  }

  /** Returns what a waiting job waits for. */
  String describeWait(JobEntry job) {
    return getState(job).subject;
  }

  private @Nullable JobEntry findWaitingJob(long jobId) {
    JobEntry job = catalog.findJob(jobId);
    return job != null && job.isWaitingForInput() ? job : null;
  }

  private MarkerState getState(JobEntry job) {
    return statesByJobId.computeIfAbsent(
        job.id(),
        _ -> {
          MarkerState state =
              new MarkerState(
                  "the %s of %s%s"
                      .formatted(
                          SuccessMarker.NAME,
                          job.submission().spec().input(),
                          isUploadForced(job) ? " at the client" : describeLastListing(job)),
                  new SideInputProbe(environment, appender));
          if (job.driver().epoch() > 0) {
            // A driver has returned the job. The delay bounds the log entries if that repeats.
            state.nextProbeMillis = environment.getTimeMillis() + PROBE_INTERVAL_MILLIS;
          }
          return state;
        });
  }

  private static String describeLastListing(JobEntry job) {
    return job.events().reversed().stream()
        .filter(event -> event.type().equals(ErrorCode.INPUT_NOT_READY.name()))
        .map(event -> " (%s)".formatted(event.message()))
        .findFirst()
        .orElse("");
  }

  private static boolean isUploadForced(JobEntry job) {
    UploadOffer offer = job.execution().upload();
    return offer != null && offer.forced() && !job.submission().spec().input().contains("://");
  }

  private void checkInput(JobEntry job) {
    MarkerState state = getState(job);
    long limitSeconds = Objects.requireNonNull(job.submission().spec().waitForInputSeconds());
    boolean expired = isExpired(job);
    boolean probeDue =
        (state.pendingCount == 0 || environment.getTimeMillis() >= state.replyDeadlineMillis)
            && environment.getTimeMillis() >= state.nextProbeMillis;
    if (state.observer != null) {
      releaseJob(job, state, state.observer);
      return;
    }
    int epoch = job.driver().epoch();
    // A marker that exists is found even after the deadline, unless a listing has missed it since.
    if (expired
        && (state.missing || epoch > deadlineEpochsByJobId.computeIfAbsent(job.id(), _ -> epoch))) {
      appender.proposeRecord(
          new CatalogRecord.EndJob(
              job.id(),
              new Reason(
                  ErrorCode.INPUT_INCOMPLETE,
                  "The job waited %d s for %s; check the export, or increase --wait-for-input"
                      .formatted(limitSeconds, state.subject))));
    } else if (probeDue) {
      state.nextProbeMillis = environment.getTimeMillis() + (expired ? 0 : PROBE_INTERVAL_MILLIS);
      sendProbes(job, state, expired);
    }
  }

  private void sendProbes(JobEntry job, MarkerState state, boolean expired) {
    List<WorkerInfo> workers = listWorkers(WorkerInfo.State.UP);
    state.sideInputProbe.sendProbes(job, workers);
    if (workers.isEmpty()
        && !isUploadForced(job)
        && !listWorkers(WorkerInfo.State.DOWN).isEmpty()) {
      state.subject =
          "the %s of %s; no worker is up, so restart one"
              .formatted(SuccessMarker.NAME, job.submission().spec().input());
      awaitSilentWorkers(job, state);
    } else if (workers.isEmpty() || isUploadForced(job)) {
      state.missing = true;
    } else if (!isOnEveryWorker(job)) {
      // Workers take turns, because one may be dead, or lack the mount or the S3 key.
      state.lateProbeCount += expired ? 1 : 0;
      boolean exhausted = state.lateProbeCount > Math.min(workers.size(), MAX_TRIED_WORKERS);
      state.missing = exhausted && state.pendingCount == 0;
      if (!exhausted) {
        // The last probes overlap, unless every worker may still run an earlier check.
        boolean overlapping = expired && state.pendingCount < workers.size();
        state.replyDeadlineMillis =
            environment.getTimeMillis() + (overlapping ? 0 : PROBE_TIMEOUT_MILLIS);
        sendProbe(
            job, state, workers.get(Math.floorMod(job.id() + state.probeCount++, workers.size())));
      }
    } else {
      List<WorkerInfo> uncheckedWorkers = state.selectUncheckedWorkers(workers);
      if (uncheckedWorkers.isEmpty() && !state.hasFoundData()) {
        // Draining workers may hold all parts. Otherwise the listing checks their markers.
        uncheckedWorkers = state.selectUncheckedWorkers(listWorkers(WorkerInfo.State.DRAINING));
      }
      state.missing = false;
      uncheckedWorkers.forEach(worker -> sendProbe(job, state, worker));
      if (uncheckedWorkers.isEmpty()) {
        finishProbes(job, state);
      }
    }
  }

  private List<WorkerInfo> listWorkers(WorkerInfo.State workerState) {
    return catalog.getWorkers().getEntries().stream()
        .filter(worker -> worker.getState() == workerState)
        .map(WorkerEntry::getInfo)
        .toList();
  }

  private void finishProbes(JobEntry job, MarkerState state) {
    Map<String, WorkerMarker> markers = state.markersByWorkerId;
    Set<Content> contents =
        markers.values().stream().map(WorkerMarker::content).collect(Collectors.toSet());
    boolean singleFile = contents.contains(Content.FILE) || contents.contains(Content.EMPTY_FILE);
    boolean hasData = state.hasFoundData();
    boolean hasParts = singleFile || hasData || contents.contains(Content.EMPTY_PARTS);
    // If all parts are empty, only the time of the submission can show that all markers are old.
    long newestMillis =
        markers.values().stream()
            .mapToLong(WorkerMarker::markerMillis)
            .reduce(hasData ? 0 : job.submission().time().wallMillis(), Math::max);
    for (Map.Entry<String, WorkerMarker> entry : List.copyOf(markers.entrySet())) {
      Content content = entry.getValue().content();
      // The path may be a directory that this worker has not created yet.
      boolean lacksPath = content == Content.NO_PATH && !singleFile;
      boolean stale =
          !hasData(content)
              && (!hasParts
                  || entry.getValue().markerMillis()
                      < newestMillis - SuccessMarker.MAX_WORKER_SPREAD_MILLIS);
      if (lacksPath || stale) {
        state.subject =
            "the %s of %s on every worker; %s %s"
                .formatted(
                    SuccessMarker.NAME,
                    job.submission().spec().input(),
                    entry.getKey(),
                    lacksPath
                        ? "lacks that path"
                        : "has no parts with data, and its marker may be an earlier export's");
        state.missing = true;
        state.checkedWorkerIds.remove(entry.getKey());
      }
    }
    WorkerEntry silentWorker =
        catalog.getWorkers().getEntries().stream()
            .filter(worker -> worker.getState() != WorkerInfo.State.REMOVED)
            .filter(worker -> !markers.containsKey(worker.getId()))
            .findFirst()
            .orElse(null);
    markers.keySet().retainAll(state.checkedWorkerIds);
    if (state.missing && !hasData && silentWorker != null) {
      // A worker that did not answer may hold all parts, so it is probed again.
      state.checkedWorkerIds.retainAll(markers.keySet());
      state.subject +=
          "; %s %s"
              .formatted(
                  silentWorker.getId(),
                  silentWorker.getState() == WorkerInfo.State.DOWN
                      ? "is down and may hold the parts, so restart it"
                      : "has not reported its parts");
      awaitSilentWorkers(job, state);
    } else if (!state.missing) {
      List<WorkerInfo> downWorkers = listWorkers(WorkerInfo.State.DOWN);
      if (downWorkers.isEmpty() || !awaitsDownWorkers(job)) {
        releaseJob(job, state, "the workers");
      } else {
        state.subject =
            "the %s of %s on every worker; %s is down, so restart or remove it"
                .formatted(
                    SuccessMarker.NAME,
                    job.submission().spec().input(),
                    downWorkers.getFirst().id());
        if (hasParts && !hasData) {
          awaitSilentWorkers(job, state);
        } else {
          state.missing = job.driver().epoch() > 0 && isExpired(job);
        }
      }
    }
  }

  /** A missing reply counts as a missing marker only {@code wait-timeout} after the deadline. */
  private void awaitSilentWorkers(JobEntry job, MarkerState state) {
    state.missing = isExpired(job, appender.getClusterMillis() - state.waitTimeoutMillis);
    state.nextProbeMillis = environment.getTimeMillis() + PROBE_INTERVAL_MILLIS;
    state.lateProbeCount = 0;
  }

  private static boolean hasData(Content content) {
    return content == Content.FILE || content == Content.PARTS;
  }

  /** Otherwise the listing decides: it may skip such a worker, or waits for its own timeout. */
  private boolean awaitsDownWorkers(JobEntry job) {
    // A returned job may already have spent that timeout in a listing.
    return job.submission().spec().minRecords() == 0
        && (!isExpired(job) || job.driver().epoch() > 0);
  }

  private boolean isExpired(JobEntry job) {
    return isExpired(job, appender.getClusterMillis());
  }

  private static boolean isExpired(JobEntry job, long clusterMillis) {
    Long limitSeconds = job.submission().spec().waitForInputSeconds();
    return limitSeconds != null
        && Math.floorDiv(clusterMillis - job.submission().time().clusterMillis(), 1_000)
            >= limitSeconds;
  }

  private static boolean isOnEveryWorker(JobEntry job) {
    return job.submission().spec().input().startsWith(WorkerPartMode.SCHEME);
  }

  private void sendProbe(JobEntry job, MarkerState state, WorkerInfo worker) {
    UploadOffer offer = job.execution().upload();
    state.pendingCount++;
    int probeNumber = state.probeCount;
    if (isOnEveryWorker(job)) {
      state.replyDeadlineMillis = environment.getTimeMillis() + PROBE_TIMEOUT_MILLIS;
      state.replyDeadlinesByPendingWorkerId.put(worker.id(), state.replyDeadlineMillis);
    }
    environment.callWorker(
        worker,
        new TaskMessage.CheckMarker(
            job.id(),
            job.submission().spec().input(),
            offer == null ? null : offer.unfinishedExport()),
        REPLY_TIMEOUT_MILLIS,
        reply -> {
          state.pendingCount--;
          if (!isOnEveryWorker(job)) {
            if (probeNumber == state.probeCount) {
              state.replyDeadlineMillis = Long.MIN_VALUE;
            }
            JobEntry waitingJob = findWaitingJob(job.id());
            // Otherwise the wait that sent this probe has ended.
            if (waitingJob != null && state.equals(statesByJobId.get(job.id()))) {
              handleSharedReply(waitingJob, state, worker, reply);
            }
          } else {
            state.replyDeadlinesByPendingWorkerId.remove(worker.id());
            state.replyDeadlineMillis =
                state.replyDeadlinesByPendingWorkerId.values().stream()
                    .reduce(Long.MIN_VALUE, Math::max);
            if (!retryRefusedProbe(job, state, worker, reply)) {
              handlePartReply(state, worker, reply);
            }
          }
        });
  }

  /** A dead worker refuses connections before the failure detector declares it down. */
  private boolean retryRefusedProbe(
      JobEntry job, MarkerState state, WorkerInfo worker, Message reply) {
    if (!reply.equals(new Message.Unreachable(false))) {
      state.refusedProbeCountsByWorkerId.remove(worker.id());
      return false;
    }
    return awaitsDownWorkers(job)
        && state.refusedProbeCountsByWorkerId.merge(worker.id(), 1, Integer::sum)
            < MAX_REFUSED_PROBES;
  }

  /** The listing decides about a worker that does not answer or that rejects the location. */
  private static void handlePartReply(MarkerState state, WorkerInfo worker, Message reply) {
    if (reply instanceof Message.Failure(Reason reason)
        && reason.code() == ErrorCode.INPUT_NOT_READY) {
      state.subject = "%s on every worker; %s lacks it".formatted(reason.message(), worker.id());
      state.missing = true;
    } else {
      state.checkedWorkerIds.add(worker.id());
      if (reply instanceof WorkerMarker marker) {
        state.markersByWorkerId.put(worker.id(), marker);
        state.waitTimeoutMillis = marker.waitTimeoutMillis();
      }
      if (!state.missing) {
        state.nextProbeMillis = Long.MIN_VALUE;
      }
    }
  }

  private void handleSharedReply(
      JobEntry job, MarkerState state, WorkerInfo worker, Message reply) {
    if (reply instanceof Message.Ack) {
      state.lateProbeCount = 0;
      releaseJob(job, state, worker.id());
    }
    if (!(reply instanceof Message.Failure(Reason reason))) {
      return;
    }
    String input = job.submission().spec().input();
    boolean rejected =
        reason.code() == ErrorCode.INPUT_NOT_ALLOWED
            || reason.code() == ErrorCode.INVALID_PARAMETER;
    state.rejectionCount = rejected ? state.rejectionCount + 1 : 0;
    if (reason.code() == ErrorCode.INPUT_NOT_READY) {
      state.subject = reason.message();
    } else if (rejected && !input.contains("://")) {
      state.subject =
          "the %s of %s at the client, because the workers may not read it"
              .formatted(SuccessMarker.NAME, input);
    } else {
      state.subject = "the %s of %s (%s)".formatted(SuccessMarker.NAME, input, reason.message());
      if (state.rejectionCount >= MAX_TRIED_WORKERS) {
        appender.proposeRecord(new CatalogRecord.EndJob(job.id(), reason));
      }
    }
  }

  private void releaseJob(JobEntry job, MarkerState state, String observer) {
    UploadOffer offer = job.execution().upload();
    String sideInput = job.submission().spec().sideInput();
    state.foundMillis = Math.min(state.foundMillis, environment.getTimeMillis());
    // The sum of no files is 0, so the client has looked for them.
    if (sideInput != null
        && !sideInput.contains("://")
        && offer != null
        && Objects.equals(offer.sideChangeTimeSum(), 0L)
        && environment.getTimeMillis() - state.foundMillis < SIDE_OFFER_TIMEOUT_MILLIS) {
      state.observer = observer;
      return;
    }
    state.observer = null;
    appender.proposeRecord(new CatalogRecord.ReleaseJob(job.id(), observer));
  }
}
