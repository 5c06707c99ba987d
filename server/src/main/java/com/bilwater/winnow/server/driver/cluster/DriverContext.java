package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.protocol.api.RerunCauses;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all parts of a driver share: the job, the environment, the counters and the timeouts. */
public final class DriverContext {
  /** The longest time from an event to the next pass without one. */
  public static final long TICK_MILLIS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(DriverContext.class);
  private static final long COORDINATOR_RETRY_MILLIS = 50;
  private static final int MAX_RERUN_WORKER_IDS = 8;

  public final JobAssignment assignment;
  public final JobLease lease;
  public final DriverEnvironment environment;
  public final DriverSettings settings;
  public final SplittableRandom random;
  public final TimelineRecorder timeline;

  /** The listings that this driver and its predecessors have logged, by location. */
  public final Map<String, ListingDigest> loggedListings;

  /** The receivers of the workers' listings, by query id. */
  public final Map<Long, Consumer<ListingMessage.WorkerListing>> listingConsumers = new HashMap<>();

  private long taskCount;
  private long adoptedTaskCount;
  private final Map<RerunCauses.Cause, Long> rerunCounts = new EnumMap<>(RerunCauses.Cause.class);

  /** The writes that full disks have failed since disk space was last reclaimed. */
  private int diskFailureCount;

  /** How long events accumulate before a pass. */
  private long advanceDelayMillis;

  private final Runnable advanceAction;
  private final long originMillis;
  private final WaitClock waitClock = new WaitClock();
  private final Set<String> rerunWorkerIds = new LinkedHashSet<>();
  private Function<WinnowException, Optional<Reason>> failureHandler =
      exception -> Optional.of(exception.getReason());
  private long peakHeldRecords;
  private long inputBytes;
  private long lastSequence;
  private boolean advanceScheduled;
  private boolean accepted;
  private boolean ending;
  private boolean inlineManifestsAllowed = true;
  private int algorithmVersion;
  private boolean replanRequested;
  private @Nullable Reason waitReason;
  private long waitReportedMillis;
  private long lastDiskFailureMillis = -1;

  /** On the wait clock. */
  private long waitStartMillis;

  /**
   * The wait clock's time before which no timeout of an accepted job starts. It never decreases,
   * because a new leader's view omits the workers' returns that its predecessor has seen.
   */
  private long minTimeoutStartMillis = Long.MIN_VALUE;

  /** The wait clock's time at the first disk failure since the last progress, or -1. */
  private long firstDiskFailureMillis = -1;

  private long diskStallMillis;

  public DriverContext(
      JobAssignment assignment,
      DriverEnvironment environment,
      DriverSettings settings,
      Runnable advanceAction) {
    this.assignment = assignment;
    this.environment = environment;
    this.settings = settings;
    this.advanceAction = advanceAction;
    lease = assignment.lease();
    accepted = !assignment.manifests().isEmpty() || assignment.export() != null;
    loggedListings = new HashMap<>(assignment.listingsByLocation());
    algorithmVersion = assignment.algorithmVersion();
    originMillis = environment.getTimeMillis();
    random = new SplittableRandom(Hashing.deriveKey(lease.jobId(), lease.epoch()));
    timeline = new TimelineRecorder(assignment.counters().timeline(), environment.getHost().id());
    taskCount = assignment.counters().taskCount();
    adoptedTaskCount = assignment.counters().adoptedTaskCount();
    peakHeldRecords = assignment.counters().peakHeldRecords();
  }

  public void markAccepted() {
    accepted = true;
  }

  public boolean isAccepted() {
    return accepted;
  }

  /** Returns the time since the driver was created. */
  public long getTimeMillis() {
    return environment.getTimeMillis() - originMillis;
  }

  /** Returns the time against which the wait timeout is measured; see {@link WaitClock}. */
  public long getWaitClockMillis() {
    return waitClock.getTimeMillis(getTimeMillis());
  }

  public void updateWaitClock() {
    waitClock.recordLeaderState(getTimeMillis(), environment.isLeaderReachable());
  }

  public boolean isWaitClockPaused() {
    return waitClock.isPaused();
  }

  public long getLeaderOutageMillis() {
    return waitClock.getOutageMillis();
  }

  /** Returns an id or sequence number above all that this or an earlier driver has created. */
  public long createId() {
    return reserveIds(1);
  }

  /** Returns the first of {@code count} consecutive new ids. */
  public long reserveIds(int count) {
    lastSequence += count;
    return ((long) lease.epoch() << Integer.SIZE) | (lastSequence - count + 1);
  }

  public RequestLimits getRequestLimits() {
    return settings.requestLimits().scaleToCluster(environment.getClusterView().workers().size());
  }

  public void recordHeldRecords(MachineLedger machine) {
    peakHeldRecords = Math.max(peakHeldRecords, machine.getHeldRecords());
  }

  /** Returns the counters for a log entry. */
  public JobCounters getCounters() {
    return getProgressCounters().withTimeline(timeline.createTimeline(getTimeMillis()));
  }

  public JobCounters getProgressCounters() {
    JobCounters earlier = assignment.counters();
    return new JobCounters(
        taskCount,
        earlier.rerunTaskCount() + rerunCounts.values().stream().mapToLong(Long::longValue).sum(),
        earlier.speculativeTaskCount() + rerunCounts.getOrDefault(RerunCauses.Cause.STRAGGLER, 0L),
        peakHeldRecords,
        null,
        earlier.lostOutputTaskCount() + rerunCounts.getOrDefault(RerunCauses.Cause.LOST_OUTPUT, 0L),
        earlier.discardedTaskCount()
            + rerunCounts.getOrDefault(RerunCauses.Cause.DRIVER_CHANGE, 0L),
        adoptedTaskCount);
  }

  public void logEvent(String event) {
    LOG.info("job={} epoch={} {}", lease.jobId(), lease.epoch(), event);
  }

  /** Logs where a successful attempt spent its time, at debug level. */
  public void logAttempt(String label, WorkerState worker, long runMillis, long waitMillis) {
    LOG.debug(
        "job={} epoch={} {} ran {} ms on {} and waited {} ms",
        lease.jobId(),
        lease.epoch(),
        label,
        runMillis,
        worker.getInfo().id(),
        waitMillis);
  }

  public long getInputBytes() {
    return inputBytes;
  }

  public void setInputBytes(long byteCount) {
    inputBytes = byteCount;
  }

  public void countTasks(int count) {
    taskCount += count;
  }

  public void countReruns(RerunCauses.Cause cause, long count) {
    rerunCounts.merge(cause, count, Long::sum);
  }

  public void countAdoption() {
    adoptedTaskCount++;
  }

  /** Records that {@code worker} has lost, failed or delayed work that is repeated. */
  public void recordRerunCause(String stageName, WorkerState worker, String cause) {
    timeline.recordRerun(stageName, worker, cause);
    if (rerunWorkerIds.size() < MAX_RERUN_WORKER_IDS) {
      rerunWorkerIds.add(worker.getInfo().id());
    }
  }

  /** Returns the first causes of reruns since the last call. */
  public List<String> takeRerunWorkerIds() {
    List<String> ids = List.copyOf(rerunWorkerIds);
    rerunWorkerIds.clear();
    return ids;
  }

  public void setAdvanceDelayMillis(long delayMillis) {
    advanceDelayMillis = delayMillis;
  }

  public boolean isAdvanceScheduled() {
    return advanceScheduled;
  }

  /** Schedules one pass over the driver's state, after the events that are already queued. */
  public void requestAdvance() {
    if (!advanceScheduled) {
      advanceScheduled = true;
      scheduleAction(
          advanceDelayMillis,
          () -> {
            advanceScheduled = false;
            advanceAction.run();
          });
    }
  }

  public void scheduleAction(long delayMillis, Runnable action) {
    environment.scheduleAction(delayMillis, () -> runAction(action));
  }

  /**
   * Runs {@code action} unless the job is ending. A {@link WinnowException} fails the job. Any
   * other exception may depend on the order of messages, so a successor gets to try.
   */
  public void runAction(Runnable action) {
    if (ending) {
      return;
    }
    try {
      action.run();
    } catch (WinnowException exception) {
      failureHandler.apply(exception).ifPresent(this::failJob);
    } catch (RuntimeException exception) {
      LOG.error("job={} epoch={} driver failed", lease.jobId(), lease.epoch(), exception);
      Reason reason = new Reason(ErrorCode.INTERNAL_ERROR, "The driver failed: " + exception);
      endJob(
          new CatalogMessage.FailJob(lease, reason, getCounters(), /* retryable= */ true),
          () -> {});
    }
  }

  /**
   * Lets a phase clean up before the job fails. {@code handler} returns the reason with which the
   * job ends now, or nothing if the phase throws it again later.
   */
  public void setFailureHandler(Function<WinnowException, Optional<Reason>> handler) {
    failureHandler = handler;
  }

  private void failJob(Reason failure) {
    // INPUT_NOT_READY returns the job to its wait for input.
    Reason reason =
        failure.code() == ErrorCode.INPUT_NOT_READY && assignment.inputPolicy().lastListing()
            ? SuccessMarker.createRefusal(assignment.spec(), failure.message())
            : failure;
    logEvent("ends with " + reason.code());
    endJob(new CatalogMessage.FailJob(lease, reason, getCounters()), () -> {});
  }

  /** Commits the job's last log entry. No task starts and no block is deleted from here on. */
  public void endJob(CatalogMessage entry, Runnable onCommit) {
    ending = true;
    commitEntry(
        entry,
        () -> {
          onCommit.run();
          environment.stopDriver();
        });
  }

  /**
   * Returns whether the log pins the job to {@code version} of its algorithm, and otherwise
   * requests that.
   *
   * @param planner returns the job's new plan, or null before acceptance
   */
  public boolean ensureVersionPinned(int version, Supplier<@Nullable JobPlan> planner) {
    if (algorithmVersion != version && !replanRequested) {
      replanRequested = true;
      commitEntry(
          new CatalogMessage.ReplanJob(lease, version, planner.get()),
          () -> {
            algorithmVersion = version;
            requestAdvance();
          });
    }
    return algorithmVersion == version;
  }

  public int getAlgorithmVersion() {
    return algorithmVersion;
  }

  public boolean areInlineManifestsAllowed() {
    return inlineManifestsAllowed;
  }

  /**
   * Appends {@code entry} to the log, retrying until its outcome is known. The job ends if the
   * entry is too large for the log or the catalog.
   */
  public void commitEntry(CatalogMessage entry, Runnable onCommit) {
    sendEntry(entry, onCommit, getTimeMillis() + Timeouts.NO_COORDINATOR_MILLIS);
  }

  private void sendEntry(CatalogMessage entry, Runnable onCommit, long deadlineMillis) {
    environment.callCoordinator(
        entry,
        reply -> {
          if (reply instanceof Message.Ack) {
            onCommit.run();
          } else if (reply instanceof CatalogMessage.InlineManifestsFull) {
            inlineManifestsAllowed = false;
            onCommit.run();
          } else if (reply instanceof Message.Failure(Reason reason)
              && (reason.code() == ErrorCode.INPUT_LIMIT_EXCEEDED
                  || reason.code() == ErrorCode.INPUT_NOT_READY)
              && !(entry instanceof CatalogMessage.FailJob)) {
            failJob(reason);
          } else if (hasCode(reply, ErrorCode.STALE_EPOCH)
              || hasCode(reply, ErrorCode.JOB_NOT_FOUND)
              || getTimeMillis() > deadlineMillis) {
            stopDriver("the reply " + reply);
          } else {
            environment.scheduleAction(
                COORDINATOR_RETRY_MILLIS, () -> sendEntry(entry, onCommit, deadlineMillis));
          }
        });
  }

  /** Calls {@code worker} and records whether it answered. */
  public void callWorker(
      WorkerState worker, Message request, long timeoutMillis, Consumer<Message> onReply) {
    long incarnation = worker.getInfo().incarnation();
    environment.callWorker(
        worker.getInfo(),
        request,
        timeoutMillis,
        reply ->
            runAction(
                () -> {
                  if (hasCode(reply, ErrorCode.STALE_EPOCH)) {
                    stopDriver("the reply " + reply);
                    return;
                  }
                  // What an earlier incarnation confirmed says nothing about the worker's present
                  // disk.
                  Message currentReply =
                      incarnation == worker.getInfo().incarnation()
                          ? reply
                          : new Message.Unreachable(false);
                  worker.recordReachability(!(currentReply instanceof Message.Unreachable));
                  if (hasCode(currentReply, ErrorCode.INSUFFICIENT_DISK)) {
                    recordDiskFailure(worker);
                  }
                  onReply.accept(currentReply);
                  requestAdvance();
                }));
  }

  /** Stops without ending the job; the leader assigns a successor unless it already has. */
  public void stopDriver(String cause) {
    logEvent("driver stops after " + cause);
    ending = true;
    environment.stopDriver();
  }

  /** Returns whether the driver has stopped, or is committing the job's last log entry. */
  public boolean isEnding() {
    return ending;
  }

  public static boolean hasCode(Message reply, ErrorCode code) {
    return reply instanceof Message.Failure failure && failure.reason().code() == code;
  }

  /**
   * Records that the job cannot proceed, and ends it with {@code code} once such reports have
   * continued without progress for the wait timeout. An accepted job also waits that long after
   * workers were last returning from a restart of the cluster.
   */
  public void reportWait(ErrorCode code, String subject) {
    long now = getWaitClockMillis();
    if (getWaitSubject() == null) {
      waitStartMillis = now;
    } else if (waitReason != null
        && waitReason.code() == ErrorCode.INPUT_LOST
        && code != ErrorCode.INPUT_LOST) {
      return;
    }
    waitReason = new Reason(code, subject);
    waitReportedMillis = getTimeMillis();
    minTimeoutStartMillis =
        Math.max(minTimeoutStartMillis, now - environment.getClusterView().restartAgeMillis());
    long startMillis =
        accepted ? Math.max(waitStartMillis, minTimeoutStartMillis) : waitStartMillis;
    if (now - startMillis > settings.waitTimeoutMillis()) {
      throw new WinnowException(
          code, "Waited %d s for %s".formatted(settings.waitTimeoutMillis() / 1000, subject));
    }
  }

  /**
   * Records a wait that an operator's command ends. A third of the wait timeout always remains, and
   * all of it for an accepted job, which keeps its input until then and has time to resume
   * afterwards.
   */
  public void reportOperatorWait(ErrorCode code, String subject) {
    reportWait(code, subject);
    if (subject.equals(getWaitSubject())) {
      waitStartMillis =
          Math.max(waitStartMillis, getWaitClockMillis() - settings.waitTimeoutMillis() * 2 / 3);
      postponeWaitTimeout();
    }
  }

  /** Gives an accepted job the whole wait timeout from now, and keeps {@link #getWaitMillis}. */
  public void postponeWaitTimeout() {
    minTimeoutStartMillis = getWaitClockMillis();
  }

  /** Returns for how long the job has been waiting without progress. */
  public long getWaitMillis() {
    return getWaitSubject() == null ? 0 : getWaitClockMillis() - waitStartMillis;
  }

  /**
   * Returns whether the job has waited with {@code code} for {@code maxMillis}, or for half of the
   * wait timeout if that is shorter.
   */
  public boolean hasWaitedFor(ErrorCode code, long maxMillis) {
    return waitReason != null
        && waitReason.code() == code
        && getWaitMillis() > Math.min(maxMillis, settings.waitTimeoutMillis() / 2);
  }

  /** Like {@link #hasWaitedFor}, for a lack of workers or of disk space. */
  public boolean hasWaitedForCapacity(long maxMillis) {
    return hasWaitedFor(ErrorCode.INSUFFICIENT_WORKERS, maxMillis)
        || hasWaitedFor(ErrorCode.INSUFFICIENT_DISK, maxMillis);
  }

  /** Like {@link #hasWaitedFor}, for a block that the job cannot recompute. */
  public boolean hasWaitedForLostBlock(long maxMillis) {
    return hasWaitedFor(ErrorCode.INPUT_LOST, maxMillis)
        || hasWaitedFor(ErrorCode.RESULT_LOST, maxMillis);
  }

  /** Records progress other than a copy, which may belong to an attempt that fails later. */
  public void recordProgress() {
    restartWaitTimeout();
    firstDiskFailureMillis = -1;
  }

  public void restartWaitTimeout() {
    waitStartMillis = getWaitClockMillis();
  }

  /** Records a write that failed because the disk of {@code worker} is full. */
  public void recordDiskFailure(WorkerState worker) {
    worker.disk.recordLackOfSpace(getTimeMillis());
    diskFailureCount++;
    lastDiskFailureMillis = getTimeMillis();
    if (firstDiskFailureMillis < 0) {
      firstDiskFailureMillis = getWaitClockMillis();
    }
    diskStallMillis = getWaitClockMillis() - firstDiskFailureMillis;
  }

  /**
   * Returns whether {@code minCount} writes have failed on full disks since the last true result.
   */
  public boolean pollDiskFailures(int minCount) {
    boolean reached = diskFailureCount >= minCount;
    diskFailureCount = reached ? 0 : diskFailureCount;
    return reached;
  }

  /** Returns whether a worker is still avoided because its disk was full. */
  public boolean hasRecentDiskFailure() {
    return lastDiskFailureMillis >= 0
        && getTimeMillis() < lastDiskFailureMillis + WorkerDisk.FAILURE_BACKOFF_MILLIS;
  }

  /** Returns for how long full disks have been failing writes without any progress of the job. */
  public long getDiskStallMillis() {
    return firstDiskFailureMillis < 0 ? 0 : diskStallMillis;
  }

  /**
   * Returns whether full disks are failing the writes of an accepted job that has no result yet.
   * Its source may be gone, so only the leader ends that wait, if it blocks all other jobs.
   */
  public boolean isDiskWaitUnlimited() {
    return accepted && assignment.export() == null && hasRecentDiskFailure();
  }

  /** Returns whether that wait has lasted for the wait timeout. */
  public boolean isDiskWaitExpired() {
    return isDiskWaitUnlimited() && getDiskStallMillis() > settings.waitTimeoutMillis();
  }

  /** Returns what the job was waiting for within the last second. */
  public @Nullable String getWaitSubject() {
    return waitReason == null || getTimeMillis() - waitReportedMillis > 1000
        ? null
        : waitReason.message();
  }
}
