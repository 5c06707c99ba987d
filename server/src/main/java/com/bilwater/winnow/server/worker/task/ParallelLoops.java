package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Parallel loops for tasks. The calling thread always works on its own loop, and helper threads,
 * which several tasks share, join when they are free. So a loop never waits for a helper to start.
 */
final class ParallelLoops {
  private final int coreCount;
  private final ThreadPoolExecutor helpers;

  ParallelLoops(int coreCount, ThreadFactory threadFactory) {
    this.coreCount = coreCount;
    int helperCount = Math.max(1, coreCount - 1);
    helpers =
        NodeRuntime.getCurrent()
            .createFixedPool(threadFactory, helperCount, Duration.ofSeconds(10));
  }

  int getThreadCount(int maxThreadCount) {
    return Math.clamp(maxThreadCount, 1, coreCount);
  }

  /** Returns, or throws the first failure, only when no thread is in {@code body} any more. */
  void runLoop(int count, int maxThreadCount, IntConsumer body) {
    Loop loop = new Loop(count, body);
    int helperCount = Math.min(count, getThreadCount(maxThreadCount)) - 1;
    try {
      for (int index = 0; index < helperCount; index++) {
        helpers.execute(loop);
      }
    } catch (OutOfMemoryError _) {
      // At a limit on threads, the helpers that have started are in the loop, and must be awaited.
    }
    loop.run();
    for (int index = 0; index < helperCount; index++) {
      helpers.remove(loop);
    }
    loop.awaitCompletion();
  }

  private static final class Loop implements Runnable {
    private final int count;
    private final IntConsumer body;
    private final AtomicLong nextIndex = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    private final Phaser participants = new Phaser(1);

    Loop(int count, IntConsumer body) {
      this.count = count;
      this.body = body;
    }

    @Override
    public void run() {
      participants.register();
      try {
        for (long index = nextIndex.getAndIncrement();
            index < count;
            index = nextIndex.getAndIncrement()) {
          body.accept((int) index);
        }
      } catch (RuntimeException | Error e) {
        firstFailure.compareAndSet(null, e);
        nextIndex.set(count);
      } finally {
        participants.arriveAndDeregister();
      }
    }

    void awaitCompletion() {
      participants.arriveAndAwaitAdvance();
      Throwable failure = firstFailure.get();
      if (failure instanceof RuntimeException exception) {
        throw exception;
      } else if (failure instanceof Error error) {
        throw error;
      }
    }
  }
}
