package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.system.CpuPriority;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ScopedLock;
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
 * its slot back.
 *
 * <p>An S3 request can block for minutes, so the tasks that use S3 leave a thread per core to
 * others.
 */
final class TaskScheduler implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_NANOS = 25_000_000;
  private static final long CONFIRMATION_INTERVAL_NANOS = 1_000_000;
  private static final int MIN_BLOCKED_SAMPLES = 2;
  private static final long MAX_SHORT_TASK_NANOS = 200_000_000;
  private static final long STOP_TIMEOUT_SECONDS = 10;

  /** Work that needs a thread and a memory reservation. Neither method may throw. */
  interface Task {
    void runTask(MemoryReservation memory);

    /** Called after {@link #runTask}, once its memory and core are available to other tasks. */
    void finishTask();

    /** Returns the task's threads or splits, each with its own heap and buffers. */
    int getThreadCount();

    boolean usesS3();
  }

  private static final class RunningTask {
    private final long startNanos = NodeRuntime.getCurrent().getTimeNanos();
    private final boolean expectedShort;
    private final int threadCount;
    private final boolean usesS3;
    private volatile @Nullable ThreadStateProbe probe;
    private int blockedSampleCount;

    RunningTask(boolean expectedShort, Task task) {
      threadCount = task.getThreadCount();
      usesS3 = task.usesS3();
      this.expectedShort = expectedShort;
    }

    boolean isBlocked() {
      ThreadStateProbe currentProbe = probe;
      return currentProbe != null && !currentProbe.isRunnable();
    }
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final int coreCount;
  private final MemoryPool pool;
  private final TaskQueue<Task> queue;
  private final List<RunningTask> runningTasks = new ArrayList<>();
  private final ExecutorService longTaskThreads =
      runtime.createCachedPool(
          CpuPriority.createLowPriorityFactory("task-"), Duration.ofMinutes(1));
  private final ExecutorService shortTaskThreads =
      runtime.createCachedPool(runtime.createThreadFactory("task-short-"), Duration.ofMinutes(1));
  private final ScopedLock lock = new ScopedLock();
  private final Condition taskQueued = lock.newCondition();
  private final Thread samplerThread;

  TaskScheduler(MemoryPool pool, long sharedBytes, int coreCount) {
    this.coreCount = coreCount;
    this.pool = pool;
    this.queue = new TaskQueue<>(pool, sharedBytes, 2 * coreCount + 2, this::hasHeapFor);
    samplerThread = runtime.startThread("task-sampler", this::runSampler);
  }

  /** Queues {@code task}; call {@link #startTasks} after the last task of a batch. */
  void enqueueTask(Task task, TaskDemand demand) {
    try (var _ = lock.acquireLock()) {
      queue.addTask(task, demand);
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
      return queue.removeTask(task);
    }
  }

  /** Starts every queued task that has a core and its memory. */
  void startTasks() {
    try (var _ = lock.acquireLock()) {
      for (var admission = admitTask(); admission != null; admission = admitTask()) {
        RunningTask running = new RunningTask(admission.expectedShort(), admission.task());
        runningTasks.add(running);
        TaskQueue.Admission<Task> admitted = admission;
        Runnable action = () -> runTask(admitted, running);
        if (running.expectedShort) {
          CpuPriority.runAtNormalPriority(() -> shortTaskThreads.execute(action));
        } else {
          longTaskThreads.execute(action);
        }
      }
      if (queue.getSize() > 0) {
        taskQueued.signal();
      }
    }
  }

  TaskLoad getLoad() {
    try (var _ = lock.acquireLock()) {
      return new TaskLoad(runningTasks.size(), queue.getSize(), pool.getReservedBytes());
    }
  }

  /** Interrupts the running tasks and waits for them. */
  @Override
  public void close() {
    samplerThread.interrupt();
    try (var _ = lock.acquireLock()) {
      longTaskThreads.shutdownNow();
      shortTaskThreads.shutdownNow();
    }
    try {
      if (runtime.awaitTermination(longTaskThreads, Duration.ofSeconds(STOP_TIMEOUT_SECONDS))
          && runtime.awaitTermination(shortTaskThreads, Duration.ofSeconds(STOP_TIMEOUT_SECONDS))) {
        pool.close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private TaskQueue.@Nullable Admission<Task> admitTask() {
    int threadCount = 0;
    int shortCount = 0;
    int computingCount = 0;
    int s3Count = 0;
    int blockedS3Count = 0;
    long nowNanos = runtime.getTimeNanos();
    for (RunningTask task : runningTasks) {
      threadCount += task.threadCount;
      s3Count += task.usesS3 ? task.threadCount : 0;
      if (task.expectedShort && nowNanos - task.startNanos < MAX_SHORT_TASK_NANOS) {
        shortCount += task.threadCount;
      } else if (task.blockedSampleCount < MIN_BLOCKED_SAMPLES) {
        computingCount++;
      } else if (task.usesS3) {
        blockedS3Count += task.threadCount;
      }
    }
    // Each thread of a task also uses heap and storage buffers, which these limits bound.
    int maxLongCount = 2 * coreCount + 1;
    int maxShortCount = coreCount + 1;
    if (longTaskThreads.isShutdown() || threadCount >= maxLongCount + maxShortCount) {
      return null;
    }
    boolean s3Allowed = s3Count < maxLongCount;
    return queue.pollTask(
        computingCount < coreCount && threadCount - shortCount - blockedS3Count < maxLongCount,
        shortCount < maxShortCount,
        task -> s3Allowed || !task.usesS3());
  }

  /** The limits of {@link #admitTask} leave room only for a task with one split per core. */
  private boolean hasHeapFor(Task task) {
    return task.getThreadCount() <= coreCount
        || runningTasks.stream().mapToInt(running -> running.threadCount).sum()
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
        runningTasks.remove(running);
        startTasks();
      }
      admission.task().finishTask();
    }
  }

  private void runSampler() {
    try {
      while (true) {
        runtime.sleep(Duration.ofNanos(sampleTasks()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the delay before the next sample, in nanoseconds. */
  private long sampleTasks() throws InterruptedException {
    try (var _ = lock.acquireLock()) {
      while (queue.getSize() == 0) {
        runningTasks.forEach(task -> task.blockedSampleCount = 0);
        taskQueued.await();
      }
      long delayNanos = SAMPLE_INTERVAL_NANOS;
      for (RunningTask task : runningTasks) {
        boolean blocked = task.isBlocked();
        task.blockedSampleCount = blocked ? task.blockedSampleCount + 1 : 0;
        if (blocked && task.blockedSampleCount < MIN_BLOCKED_SAMPLES) {
          delayNanos = CONFIRMATION_INTERVAL_NANOS;
        }
      }
      startTasks();
      return delayNanos;
    }
  }
}
