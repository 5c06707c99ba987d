package com.bilwater.winnow.server.worker.task;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.AttemptUpdate;
import com.bilwater.winnow.protocol.message.ColumnHeap;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ServiceError;
import com.bilwater.winnow.server.node.WorkThreadName;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.stores.source.MetadataPermit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's side of {@link TaskMessage.RunStage}: it tracks each attempt from its start request
 * until its status has been kept for some minutes or its epoch is fenced.
 */
public final class TaskService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskService.class);
  private static final long MAX_POPULATED_BYTES = 1 << 30;

  /** Room for the compiler memory that the warm-up has not yet returned to the kernel. */
  private static final long UNPOPULATED_BYTES = 16 << 20;

  private static final Duration ORPHAN_TIMEOUT =
      Duration.ofMillis(Timeouts.ORPHANED_ATTEMPT_MILLIS);
  private static final Duration STATUS_RETENTION =
      Duration.ofMillis(Timeouts.ATTEMPT_STATUS_MILLIS);
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(5);

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final AttemptExecutor executor;
  private final Consumer<JobLease> leaseChecker;
  private final ObjLongConsumer<JobLease> changeListener;
  private final int coreCount;
  private final HeapAccount heap;

  private final MemoryPool pool;
  private final TaskScheduler scheduler;
  private final OutputRecordTable outputRecords;
  private final Map<JobLease, Map<Long, TrackedAttempt>> attemptsByLease = new HashMap<>();

  /**
   * A driver's attempt ids ascend, so a start up to this id is minutes late, as after a pause of
   * its relay, and may repeat a finished attempt.
   */
  private final Map<JobLease, Long> maxForgottenIdsByLease = new HashMap<>();

  private final Map<String, Long> outcomeCounts = new ConcurrentSkipListMap<>();
  private final Thread expiryThread;

  /**
   * Creates the service.
   *
   * @param leaseChecker throws if a lease is stale
   * @param changeListener receives each attempt whose driver must see its status at once; must not
   *     block
   */
  public TaskService(
      MemoryBudget budget,
      AttemptExecutor executor,
      Consumer<JobLease> leaseChecker,
      ObjLongConsumer<JobLease> changeListener) {
    this(budget, HeapAccount.getInstance(), executor, leaseChecker, changeListener);
  }

  TaskService(
      MemoryBudget budget,
      HeapAccount heap,
      AttemptExecutor executor,
      Consumer<JobLease> leaseChecker,
      ObjLongConsumer<JobLease> changeListener) {
    this.executor = executor;
    this.leaseChecker = leaseChecker;
    this.changeListener = changeListener;
    coreCount = budget.coreCount();
    this.heap = heap;
    outputRecords = new OutputRecordTable(heap.getCacheBytes());
    pool = new MemoryPool(budget.taskMemoryBytes() + budget.shortLaneBytes());
    scheduler = new TaskScheduler(pool, budget.taskMemoryBytes(), budget.coreCount());
    expiryThread = runtime.startServiceThread("task-expiry", this::runExpiryLoop);
  }

  /** Takes the page faults of task memory now. Call it before the first attempt. */
  public void populateMemory() {
    pool.populatePages(
        Math.clamp(pool.getCapacityBytes() - UNPOPULATED_BYTES, 0, MAX_POPULATED_BYTES));
  }

  /** Applies {@code request}, and keeps the attempts that it names from expiring. */
  public void updateAttempts(TaskMessage.RunStage request) {
    synchronized (this) {
      // Checked under the lock, so a fence that is raised later also finds these attempts.
      leaseChecker.accept(request.lease());
      Map<Long, TrackedAttempt> attempts =
          attemptsByLease.computeIfAbsent(request.lease(), _ -> new HashMap<>());
      for (long attemptId : request.cancelledIds()) {
        // An unknown attempt is recorded too, because its start request may arrive later.
        attempts.computeIfAbsent(attemptId, TrackedAttempt::new).cancelAttempt();
      }
      for (long attemptId : request.dequeuedIds()) {
        attempts.computeIfAbsent(attemptId, TrackedAttempt::new).dequeueAttempt();
      }
      for (Attempt attempt : request.started()) {
        TrackedAttempt tracked = attempts.computeIfAbsent(attempt.attemptId(), TrackedAttempt::new);
        if (attempt.attemptId() <= maxForgottenIdsByLease.getOrDefault(request.lease(), -1L)) {
          tracked.rejectUnlessKnown();
        }
        outputRecords.recordStart(request.lease().jobId(), attempt);
        tracked.enqueueOnce(
            new AttemptContext(
                request.lease(),
                request.driverAddress(),
                attempt,
                () -> isOtherJobQueued(request.lease().jobId()),
                () -> changeListener.accept(request.lease(), attempt.attemptId())));
      }
      for (AttemptUpdate update : request.updates()) {
        TrackedAttempt tracked = attempts.get(update.attemptId());
        if (tracked != null) {
          tracked.applyUpdate(update);
        }
      }
      findAttempts(request.lease(), request.listAttemptIds())
          .forEach(TrackedAttempt::recordRequest);
    }
    scheduler.startTasks();
  }

  /** Returns the status of each of {@code attemptIds}, which is UNKNOWN without its start. */
  public List<AttemptStatus> getStatuses(JobLease lease, Collection<Long> attemptIds) {
    return findAttempts(lease, attemptIds).stream().map(TrackedAttempt::getStatus).toList();
  }

  /** Drops the outputs of attempts whose end their driver has seen. */
  public void releaseOutputs(JobLease lease, Collection<Long> attemptIds) {
    findAttempts(lease, attemptIds).forEach(TrackedAttempt::releaseOutput);
  }

  private synchronized List<TrackedAttempt> findAttempts(
      JobLease lease, Collection<Long> attemptIds) {
    Map<Long, TrackedAttempt> attempts = attemptsByLease.getOrDefault(lease, Map.of());
    return attemptIds.stream()
        .map(id -> Objects.requireNonNullElseGet(attempts.get(id), () -> new TrackedAttempt(id)))
        .toList();
  }

  /**
   * Makes the running attempts whose output any driver may adopt work for the sender of {@code
   * request}, and returns them. It must precede the fence of that lease, which cancels all other
   * attempts of earlier drivers.
   */
  public synchronized List<AdoptionMessage.RunningAttempt> transferAttempts(
      AdoptionMessage.TakeOver request) {
    JobLease lease = request.lease();
    var successor = new AttemptOwner.Driver(lease, request.driverAddress());
    List<AdoptionMessage.RunningAttempt> transferred = new ArrayList<>();
    Map<Long, TrackedAttempt> moved = new HashMap<>();
    attemptsByLease.forEach(
        (earlier, attempts) -> {
          if (earlier.jobId() != lease.jobId() || earlier.epoch() > lease.epoch()) {
            return;
          }
          for (TrackedAttempt tracked : List.copyOf(attempts.values())) {
            AdoptionMessage.RunningAttempt running = tracked.transferAttempt(successor);
            if (running != null) {
              attempts.remove(tracked.attemptId);
              moved.put(tracked.attemptId, tracked);
              transferred.add(running);
            }
          }
        });
    attemptsByLease.computeIfAbsent(lease, _ -> new HashMap<>()).putAll(moved);
    return transferred;
  }

  /** Cancels and forgets the job's attempts with an epoch below {@code minEpoch}. */
  public synchronized void cancelStaleAttempts(long jobId, int minEpoch) {
    discardAttempts(lease -> lease.jobId() == jobId && lease.epoch() < minEpoch);
  }

  public OutputRecordTable getOutputRecords() {
    return outputRecords;
  }

  public TaskLoad getLoad() {
    return scheduler.getLoad();
  }

  /**
   * Counts the running attempts without the cancelled ones, which a hung disk can block forever.
   */
  public int countUncancelledAttempts() {
    return scheduler.countUncancelledTasks();
  }

  /** Returns what this worker is doing for the job of {@code lease}. */
  public synchronized JobActivity getActivity(JobLease lease) {
    return JobActivity.classifyAttempts(
        attemptsByLease.getOrDefault(lease, Map.of()).values().stream()
            .flatMap(tracked -> Stream.ofNullable(tracked.findUnfinishedAttempt())));
  }

  /** Returns the number of finished attempts by "SUCCEEDED" or reason code. */
  public Map<String, Long> getOutcomeCounts() {
    return Collections.unmodifiableMap(outcomeCounts);
  }

  @Override
  public void close() {
    expiryThread.interrupt();
    discardAttempts(_ -> true);
    scheduler.close();
  }

  /** Cancels the attempts that their driver has stopped asking about, and later forgets them. */
  synchronized void expireAttempts(long nowNanos) {
    attemptsByLease.forEach(
        (lease, attempts) -> {
          for (TrackedAttempt tracked : List.copyOf(attempts.values())) {
            if (tracked.expireAttempt(nowNanos)) {
              attempts.remove(tracked.attemptId);
              maxForgottenIdsByLease.merge(lease, tracked.attemptId, Math::max);
            }
          }
        });
    attemptsByLease.values().removeIf(Map::isEmpty);
  }

  private synchronized boolean isOtherJobQueued(long jobId) {
    return attemptsByLease.entrySet().stream()
        .filter(entry -> entry.getKey().jobId() != jobId)
        .flatMap(entry -> entry.getValue().values().stream())
        .anyMatch(attempt -> scheduler.isQueued(attempt) || attempt.isQueuedForPermit());
  }

  private synchronized void discardAttempts(Predicate<JobLease> selector) {
    attemptsByLease.forEach(
        (lease, attempts) -> {
          if (selector.test(lease)) {
            attempts.values().forEach(TrackedAttempt::cancelAttempt);
          }
        });
    attemptsByLease.keySet().removeIf(selector);
    maxForgottenIdsByLease.keySet().removeIf(selector);
  }

  private void runExpiryLoop() {
    while (!Thread.currentThread().isInterrupted()) {
      runtime.parkNanos(EXPIRY_INTERVAL.toNanos());
      expireAttempts(runtime.getTimeNanos());
    }
  }

  /** The lifecycle of one attempt. */
  private final class TrackedAttempt implements TaskScheduler.Task {
    private final long attemptId;
    private AttemptStatus.State state = AttemptStatus.State.UNKNOWN;
    private long lastRequestNanos;
    private long enqueueNanos;
    private long startNanos;
    private volatile int threadCount;
    private volatile boolean usesS3;
    private volatile @Nullable Thread thread;
    private HeapAccount.@Nullable Reservation workHeap;

    /** Dropped at the end, because it refers to the attempt's inputs, which can be large. */
    private volatile @Nullable AttemptContext context;

    private @Nullable AttemptStatus finalStatus;
    private @Nullable AsyncInterrupter interrupter;

    TrackedAttempt(long attemptId) {
      this.attemptId = attemptId;
      lastRequestNanos = runtime.getTimeNanos();
    }

    synchronized void enqueueOnce(AttemptContext newContext) {
      if (state != AttemptStatus.State.UNKNOWN) {
        return;
      }
      Attempt attempt = newContext.getAttempt();
      long heapBytes = ColumnHeap.estimateBytes(attempt.work());
      workHeap = heap.tryReserve(HeapUse.ATTEMPTS, heapBytes);
      if (workHeap == null) {
        Reason refusal = AttemptStatus.WORKER_BUSY;
        if (heap.isBlockedByDownloads(HeapUse.ATTEMPTS, heapBytes)) {
          heap.suspendDownloads();
          refusal = AttemptStatus.BLOCKED_BY_DOWNLOADS;
        }
        finalStatus = createStatus(AttemptStatus.State.FAILED, null, refusal);
        state = AttemptStatus.State.FAILED;
        return;
      }

      try {
        long memoryBytes = executor.getMemoryBytes(attempt);
        threadCount =
            Math.clamp(attempt.maxThreadCount(), 1, WorkerInfo.getMaxSplitCount(coreCount));
        usesS3 = S3Access.isRequired(attempt.work());
        context = newContext;
        enqueueNanos = runtime.getTimeNanos();
        scheduler.enqueueTask(
            this,
            new TaskDemand(
                ShareGroup.findGroup(attempt),
                attempt.urgency(),
                memoryBytes,
                attempt.expectedShort()));
        state = AttemptStatus.State.QUEUED;
      } catch (RuntimeException e) {
        context = null;
        recordOutcome(null, describeFailure(newContext, e));
      }
    }

    synchronized @Nullable Attempt findUnfinishedAttempt() {
      return context == null || finalStatus != null ? null : context.getAttempt();
    }

    boolean isQueuedForPermit() {
      Thread current = thread;
      return current != null && MetadataPermit.isWaiting(current);
    }

    synchronized void cancelAttempt() {
      stopThreads(AttemptContext.CANCELLATION);
      dequeueAttempt();
    }

    @Override
    public void evictTask() {
      LOG.info("{} Evicting the attempt, because a queued one needs its memory", context);
      stopThreads(AttemptStatus.EVICTED);
    }

    private synchronized void stopThreads(Reason reason) {
      if (context != null && !context.isCancelled()) {
        context.cancelAttempt(reason);
        if (interrupter != null) {
          interrupter.requestInterrupt();
        }
      }
    }

    synchronized void applyUpdate(AttemptUpdate update) {
      if (context != null) {
        context.applyUpdate(update);
      }
    }

    @Override
    public void setYielding(boolean yielding) {
      requireNonNull(context).setYielding(yielding);
    }

    @Override
    public long getWaitNanos(long nowNanos) {
      return requireNonNull(context).getWaitNanos(nowNanos);
    }

    @Override
    public boolean isCancelled() {
      return requireNonNull(context).isCancelled();
    }

    @Override
    public boolean isEvictable() {
      return requireNonNull(context).getAttempt().evictable();
    }

    synchronized AdoptionMessage.@Nullable RunningAttempt transferAttempt(
        AttemptOwner.Driver successor) {
      AttemptContext running = context;
      if (state != AttemptStatus.State.RUNNING || running == null || running.isCancelled()) {
        return null;
      }
      recordRequest();
      return running.getOwner().transferAttempt(running.getAttempt(), successor);
    }

    synchronized void rejectUnlessKnown() {
      if (state == AttemptStatus.State.UNKNOWN) {
        recordOutcome(null, AttemptContext.CANCELLATION);
      }
    }

    /** Ends the attempt unless it has started. */
    synchronized void dequeueAttempt() {
      if (state == AttemptStatus.State.UNKNOWN || scheduler.dequeueTask(this)) {
        recordOutcome(null, AttemptContext.CANCELLATION);
        context = null;
      }
    }

    synchronized void recordRequest() {
      lastRequestNanos = runtime.getTimeNanos();
    }

    synchronized AttemptStatus getStatus() {
      boolean admitted = state == AttemptStatus.State.QUEUED && !scheduler.isQueued(this);
      return finalStatus != null
          ? finalStatus
          : createStatus(admitted ? AttemptStatus.State.RUNNING : state, null, null);
    }

    /** Returns whether the attempt can be forgotten. */
    synchronized boolean expireAttempt(long nowNanos) {
      if (finalStatus == null && nowNanos - lastRequestNanos > ORPHAN_TIMEOUT.toNanos()) {
        LOG.warn("{} Cancelling the attempt, because its driver is silent", context);
        cancelAttempt();
      }
      return finalStatus != null && nowNanos - lastRequestNanos > STATUS_RETENTION.toNanos();
    }

    @Override
    public int getThreadCount() {
      return threadCount;
    }

    @Override
    public boolean usesS3() {
      return usesS3;
    }

    @Override
    public void runTask(MemoryReservation memory) {
      AsyncInterrupter threadInterrupter = new AsyncInterrupter();
      AttemptContext running = markRunning(threadInterrupter);
      LOG.debug("{} Started, with {} input bytes", running, running.getAttempt().workBytes());
      try (threadInterrupter;
          var _ = new WorkThreadName(running.getLease().jobId(), running.getAttempt().label())) {
        running.checkCancellation();
        TaskOutput output = executor.executeAttempt(running, memory);
        running.checkCancellation();
        outputRecords.recordOutput(
            running.getLease().jobId(), running.getAttempt(), getStatus().runMillis(), output);
        recordOutcome(output, null);
      } catch (RuntimeException | Error e) {
        ServiceError.reportIfPermanent(e);
        recordOutcome(null, describeFailure(running, e));
      }
      if (LOG.isDebugEnabled()) {
        AttemptStatus status = getStatus();
        LOG.debug(
            "{} Ended as {}: queued {} ms, ran {} ms, used {} bytes",
            running,
            status.state(),
            (startNanos - enqueueNanos) / 1_000_000,
            status.runMillis(),
            memory.getPeakAllocatedBytes());
      }
    }

    @Override
    public synchronized void finishTask() {
      AttemptContext finished = requireNonNull(context);
      context = null;
      thread = null;
      changeListener.accept(finished.getLease(), attemptId);
    }

    synchronized void releaseOutput() {
      finalStatus = finalStatus == null ? null : finalStatus.withoutOutput();
    }

    private synchronized AttemptContext markRunning(AsyncInterrupter threadInterrupter) {
      state = AttemptStatus.State.RUNNING;
      interrupter = threadInterrupter;
      thread = Thread.currentThread();
      startNanos = runtime.getTimeNanos();
      return requireNonNull(context);
    }

    private synchronized void recordOutcome(@Nullable TaskOutput output, @Nullable Reason failure) {
      var finalState = failure == null ? AttemptStatus.State.SUCCEEDED : AttemptStatus.State.FAILED;
      finalStatus = createStatus(finalState, output, failure);
      state = finalState;
      if (workHeap != null) {
        workHeap.close();
        workHeap = null;
      }
      interrupter = null;
      outcomeCounts.merge(failure == null ? state.name() : failure.code().name(), 1L, Long::sum);
    }

    private AttemptStatus createStatus(
        AttemptStatus.State reportedState, @Nullable TaskOutput output, @Nullable Reason failure) {
      return new AttemptStatus(
          attemptId,
          reportedState,
          state == AttemptStatus.State.RUNNING
              ? (runtime.getTimeNanos() - startNanos) / 1_000_000
              : -1,
          context == null ? 0 : context.getProgress(),
          output,
          failure,
          context == null ? List.of() : context.getReplicaFailures(),
          context == null ? AttemptStatus.UNKNOWN_BLOCK_ID : context.getOwner().getLastBlockId(),
          context == null ? List.of() : context.listWaits());
    }
  }

  private static Reason describeFailure(AttemptContext context, Throwable failure) {
    Reason cancellation = context.getCancellation();
    if (cancellation != null) {
      return cancellation;
    }
    if (failure instanceof WinnowException exception) {
      // The message may quote input values, which are personal data; only the job's owner gets it.
      LOG.info("{} Failed with {}", context, exception.getCode());
      LOG.debug("{} Cause of the failure", context, exception);
      return exception.getReason();
    }
    LOG.error("{} Failed", context, failure);
    return new Reason(ErrorCode.TASK_FAILED, context.getAttempt().label() + " failed: " + failure);
  }
}
