package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.system.CpuPriority;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ScopedLock;
import com.bilwater.winnow.runtime.ServiceError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;

/**
 * Runs queued tasks on platform threads, one per core.
 *
 * <p>While tasks are queued, a sampler checks which running tasks are blocked, as on the network or
 * the disk; those do not occupy a core. Short tasks have slots of their own, and long tasks have a
 * lower CPU priority than they and the worker's other threads. One that turns out to be long gives
 * its slot back. {@link PreemptionPolicy} decides when a task starts although all cores are in use.
 *
 * <p>An S3 request can block for minutes, so the tasks that use S3 leave a thread per core to
 * others.
 */
final class TaskScheduler implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NANOS = 25_000_000;
  private static final long CONFIRMATION_INTERVAL_NANOS = 1_000_000;
  private static final long STOP_TIMEOUT_SECONDS = 10;

  /**
   * Work that needs a thread and a memory reservation. No method may throw or take a lock that is
   * held during calls of the scheduler, except {@link #runTask}, {@link #finishTask} and {@link
   * #evictTask}.
   */
  interface Task {
    void runTask(MemoryReservation memory);

    /** Called after {@link #runTask}, once its memory and core are available to other tasks. */
    void finishTask();

    /** Returns the task's threads or splits, each with its own heap and buffers. */
    int getThreadCount();

    boolean usesS3();

    /** Sets whether the running task leaves its core to others. */
    void setYielding(boolean yielding);

    /** Returns how long the running task has been waiting for its driver, or -1. */
    long getWaitNanos(long nowNanos);

    /** Returns whether a higher priority may evict the task however long it has run. */
    boolean isEvictable();

    /** Returns whether the running task was told to end, so that nothing needs its output. */
    boolean isCancelled();

    /** Makes the running task end soon, because a queued one needs its memory or threads. */
    void evictTask();
  }

  /** Whether the limits on threads, each of which uses heap and storage buffers, admit a task. */
  private record FreeThreads(boolean forLongTask, boolean forShortTask, boolean forS3) {
    boolean isEligible(Task task) {
      return forS3 || !task.usesS3();
    }
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final int coreCount;
  private final MemoryPool pool;
  private final long sharedBytes;
  private final FairShareTable shares = new FairShareTable();
  private final TaskQueue<Task> queue;
  private final List<RunningTask> runningTasks = new ArrayList<>();
  private final ExecutorService longTaskThreads =
      runtime.createCachedPool(
          CpuPriority.createLowPriorityFactory("task-"), Duration.ofMinutes(1));

  /** The last pool takes new tasks. The others have a demoted thread, which cannot be reused. */
  private final List<ExecutorService> shortTaskPools =
      new ArrayList<>(List.of(createShortTaskPool()));

  private final ScopedLock lock = new ScopedLock();
  private final Condition samplingRequired = lock.newCondition();
  private final Thread samplerThread;
  private long chargeNanos = runtime.getTimeNanos();
  private boolean prioritiesMixed;

  /** The first queued task while it has a core and still cannot start, and since when. */
  private @Nullable Task blockedTask;

  private long blockedSinceNanos;

  TaskScheduler(MemoryPool pool, long sharedBytes, int coreCount) {
    this.coreCount = coreCount;
    this.pool = pool;
    this.queue =
        new TaskQueue<>(
            pool, sharedBytes, 2 * coreCount + 2, this::hasHeapFor, shares::getServiceNanos);
    this.sharedBytes = sharedBytes;
    samplerThread = runtime.startServiceThread("task-sampler", this::runSampler);
  }

  private ExecutorService createShortTaskPool() {
    return runtime.createCachedPool(
        runtime.createThreadFactory("task-short-"), Duration.ofMinutes(1));
  }

  /** Queues {@code task}; call {@link #startTasks} after the last task of a batch. */
  void enqueueTask(Task task, TaskDemand demand) {
    try (var _ = lock.acquireLock()) {
      queue.addTask(task, demand);
      chargeRunningTasks();
      shares.addTask(demand.group());
    }
  }

  boolean isQueued(Task task) {
    try (var _ = lock.acquireLock()) {
      return queue.containsTask(task);
    }
  }

  /** Returns whether {@code task} was still queued, and so will never run. */
  boolean dequeueTask(Task task) {
    try (var _ = lock.acquireLock()) {
      TaskDemand demand = queue.removeTask(task);
      if (demand != null) {
        shares.removeTask(demand.group());
      }
      return demand != null;
    }
  }

  /** Starts every queued task that has a core and its memory. */
  void startTasks() {
    try (var _ = lock.acquireLock()) {
      chargeRunningTasks();
      for (var admission = admitTask(); admission != null; admission = admitTask()) {
        RunningTask running =
            new RunningTask(admission.task(), admission.demand(), runtime.getTimeNanos());
        runningTasks.add(running);
        TaskQueue.Admission<Task> admitted = admission;
        Runnable action = () -> runTask(admitted, running);
        if (running.demand.isLatencyBound()) {
          ExecutorService threads = shortTaskPools.getLast();
          CpuPriority.runAtNormalPriority(
              () -> threads.execute(() -> running.demotion.runAction(action)));
        } else {
          longTaskThreads.execute(action);
        }
      }
      prioritiesMixed = PreemptionPolicy.updateYields(runningTasks, coreCount);
      if (isSamplingRequired()) {
        samplingRequired.signal();
      }
    } catch (OutOfMemoryError e) {
      // The admitted task would keep its core and memory for ever.
      ServiceError.reportFailure("Cannot start a task's thread", e);
      throw e;
    }
  }

  TaskLoad getLoad() {
    try (var _ = lock.acquireLock()) {
      return new TaskLoad(runningTasks.size(), queue.getSize(), pool.getReservedBytes());
    }
  }

  int countUncancelledTasks() {
    try (var _ = lock.acquireLock()) {
      return (int) runningTasks.stream().filter(running -> !running.task.isCancelled()).count();
    }
  }

  /** Interrupts the running tasks and waits for them. */
  @Override
  public void close() {
    samplerThread.interrupt();
    List<ExecutorService> threadPools = new ArrayList<>(List.of(longTaskThreads));
    try (var _ = lock.acquireLock()) {
      threadPools.addAll(shortTaskPools);
      threadPools.forEach(ExecutorService::shutdownNow);
    }
    try {
      for (ExecutorService threads : threadPools) {
        if (!runtime.awaitTermination(threads, Duration.ofSeconds(STOP_TIMEOUT_SECONDS))) {
          return;
        }
      }
      pool.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void chargeRunningTasks() {
    long nowNanos = runtime.getTimeNanos();
    for (RunningTask running : runningTasks) {
      int usedCoreCount =
          running.isBlocked() ? 0 : Math.min(running.task.getThreadCount(), coreCount);
      shares.addService(running.demand.group(), usedCoreCount * (nowNanos - chargeNanos));
    }
    chargeNanos = nowNanos;
  }

  private TaskQueue.@Nullable Admission<Task> admitTask() {
    long nowNanos = runtime.getTimeNanos();
    FreeThreads threads = findFreeThreads(nowNanos);
    if (longTaskThreads.isShutdown() || !(threads.forLongTask() || threads.forShortTask())) {
      return null;
    }
    return queue.pollTask(
        group ->
            threads.forLongTask()
                && PreemptionPolicy.hasCore(group, runningTasks, coreCount, nowNanos),
        threads.forShortTask(),
        threads::isEligible);
  }

  private FreeThreads findFreeThreads(long nowNanos) {
    int threadCount = 0;
    int shortCount = 0;
    int s3Count = 0;
    int blockedS3Count = 0;
    for (RunningTask running : runningTasks) {
      int taskThreadCount = running.task.getThreadCount();
      threadCount += taskThreadCount;
      s3Count += running.task.usesS3() ? taskThreadCount : 0;
      if (running.isShort(nowNanos)) {
        shortCount += taskThreadCount;
      } else if (running.isBlocked() && running.task.usesS3()) {
        blockedS3Count += taskThreadCount;
      }
    }
    int maxLongCount = 2 * coreCount + 1;
    int maxShortCount = coreCount + 1;
    boolean anyFree = threadCount < maxLongCount + maxShortCount;
    return new FreeThreads(
        anyFree && threadCount - shortCount - blockedS3Count < maxLongCount,
        anyFree && shortCount < maxShortCount,
        s3Count < maxLongCount);
  }

  /** The limits of {@link #findFreeThreads} leave room only for a task with one split per core. */
  private boolean hasHeapFor(Task task) {
    return task.getThreadCount() <= coreCount
        || runningTasks.stream().mapToInt(running -> running.task.getThreadCount()).sum()
                + task.getThreadCount()
            <= WorkerInfo.getMaxSplitCount(coreCount);
  }

  private void runTask(TaskQueue.Admission<Task> admission, RunningTask running) {
    try (MemoryReservation memory = admission.memory();
        ThreadStateProbe probe = new ThreadStateProbe()) {
      running.probe = probe;
      admission.task().runTask(memory);
    } finally {
      try (var _ = lock.acquireLock()) {
        chargeRunningTasks();
        runningTasks.remove(running);
        shares.removeTask(running.demand.group());
        startTasks();
      }
      admission.task().finishTask();
    }
  }

  private void runSampler() {
    try {
      while (true) {
        long delayNanos;
        RunningTask victim;
        try (var _ = lock.acquireLock()) {
          delayNanos = sampleTasks();
          victim = selectVictim();
        }
        if (victim != null) {
          victim.task.evictTask();
        }
        runtime.sleep(Duration.ofNanos(delayNanos));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the delay before the next sample, in nanoseconds. */
  private long sampleTasks() throws InterruptedException {
    while (!isSamplingRequired()) {
      runningTasks.forEach(task -> task.blockedSampleCount = 0);
      samplingRequired.await();
    }
    long delayNanos = SAMPLE_INTERVAL_NANOS;
    for (RunningTask task : runningTasks) {
      if (task.sampleThread()) {
        delayNanos = CONFIRMATION_INTERVAL_NANOS;
      }
      if (isFavored(task) && !longTaskThreads.isShutdown() && task.demoteAfterTimeSlice()) {
        shortTaskPools.getLast().shutdown();
        shortTaskPools.removeIf(ExecutorService::isTerminated);
        shortTaskPools.add(createShortTaskPool());
      }
    }
    startTasks();
    return delayNanos;
  }

  private boolean isSamplingRequired() {
    return queue.getSize() > 0
        || prioritiesMixed
        || runningTasks.stream().anyMatch(this::isFavored);
  }

  /** Returns whether {@code task} has the normal CPU priority on a core that groups must share. */
  private boolean isFavored(RunningTask task) {
    return runtime.hasNativeAccess()
        && task.demand.isLatencyBound()
        && runningTasks.stream().anyMatch(task::isFavoredOver)
        && runningTasks.stream().mapToInt(running -> running.task.getThreadCount()).sum()
            > coreCount;
  }

  /** Returns a task that must make room for the first queued one, and marks it as evicted. */
  private @Nullable RunningTask selectVictim() {
    long nowNanos = runtime.getTimeNanos();
    FreeThreads threads = findFreeThreads(nowNanos);
    TaskQueue.Entry<Task> first = queue.findFirstEntry(threads::isEligible);
    if (first == null
        || !PreemptionPolicy.hasCore(first.demand().group(), runningTasks, coreCount, nowNanos)) {
      blockedTask = null;
      return null;
    }
    if (!first.task().equals(blockedTask)) {
      blockedTask = first.task();
      blockedSinceNanos = nowNanos;
    }
    var shortage =
        new PreemptionPolicy.Shortage(
            first.demand(), blockedSinceNanos, threads.forLongTask() && hasHeapFor(first.task()));
    RunningTask victim =
        PreemptionPolicy.selectVictim(shortage, runningTasks, sharedBytes, nowNanos);
    if (victim != null) {
      victim.evicted = true;
    }
    return victim;
  }
}
