package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ServiceError;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongSupplier;

/**
 * A bounded pool of platform threads that divides their time equally among jobs, so that the
 * backlog of a large job does not delay the many short actions of a small one.
 */
public final class FairExecutor implements AutoCloseable {
  private final Map<Long, JobQueue> queuesByJobId = new LinkedHashMap<>();
  private final ThreadPoolExecutor threads;
  private final LongSupplier nanoClock;

  /** The service time of the last queue that was served, at which a new queue starts. */
  private long minServiceNanos;

  private static final class JobQueue {
    final long jobId;
    final Deque<Runnable> actions = new ArrayDeque<>();
    long serviceNanos;

    JobQueue(long jobId, long serviceNanos) {
      this.jobId = jobId;
      this.serviceNanos = serviceNanos;
    }
  }

  public FairExecutor(String threadName, int threadCount) {
    this(
        NodeRuntime.getCurrent().createThreadFactory(threadName),
        threadCount,
        NodeRuntime.getCurrent()::getTimeNanos);
  }

  FairExecutor(ThreadFactory threadFactory, int threadCount, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    threads =
        NodeRuntime.getCurrent()
            .createFixedPool(threadFactory, threadCount, Duration.ofSeconds(30));
  }

  /** Returns the queue of one job. */
  public Executor getExecutor(long jobId) {
    return action -> {
      synchronized (this) {
        queuesByJobId
            .computeIfAbsent(jobId, _ -> new JobQueue(jobId, minServiceNanos))
            .actions
            .addLast(action);
      }
      try {
        threads.execute(this::runNextAction);
      } catch (RejectedExecutionException e) {
        throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The worker is shutting down", e);
      } catch (OutOfMemoryError e) {
        // The queue would have more actions than runners for ever.
        ServiceError.reportFailure("Cannot start a storage thread", e);
        throw e;
      }
    };
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void runNextAction() {
    JobQueue queue;
    Runnable action;
    synchronized (this) {
      queue =
          Collections.min(
              queuesByJobId.values(), Comparator.comparingLong(job -> job.serviceNanos));
      minServiceNanos = queue.serviceNanos;
      action = queue.actions.removeFirst();
      if (queue.actions.isEmpty()) {
        queuesByJobId.remove(queue.jobId);
      }
    }
    long startNanos = nanoClock.getAsLong();
    action.run();
    synchronized (this) {
      queue.serviceNanos += nanoClock.getAsLong() - startNanos;
    }
  }
}
