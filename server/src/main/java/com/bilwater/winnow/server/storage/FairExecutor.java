package com.bilwater.winnow.server.storage;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A bounded pool of platform threads that serves jobs in round-robin order, so that the backlog of
 * a large job does not delay a small one.
 */
final class FairExecutor implements AutoCloseable {
  private final SequencedMap<Long, Deque<Runnable>> queuesByJobId = new LinkedHashMap<>();
  private final ThreadPoolExecutor threads;

  FairExecutor(String threadName, int threadCount) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(threadName).factory());
    threads.allowCoreThreadTimeOut(true);
  }

  /** Returns the queue of one job. */
  Executor getExecutor(long jobId) {
    return action -> {
      synchronized (this) {
        queuesByJobId.computeIfAbsent(jobId, _ -> new ArrayDeque<>()).addLast(action);
      }
      try {
        threads.execute(() -> takeAction().run());
      } catch (RejectedExecutionException e) {
        throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The worker is shutting down", e);
      }
    };
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private synchronized Runnable takeAction() {
    Map.Entry<Long, Deque<Runnable>> queue = requireNonNull(queuesByJobId.pollFirstEntry());
    Runnable action = queue.getValue().removeFirst();
    if (!queue.getValue().isEmpty()) {
      queuesByJobId.put(queue.getKey(), queue.getValue());
    }
    return action;
  }
}
