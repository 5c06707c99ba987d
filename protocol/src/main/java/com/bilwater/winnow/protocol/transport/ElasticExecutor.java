package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.system.CpuPriority;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A bounded pool of platform threads whose users fall back to virtual threads. The kernel wakes a
 * platform thread directly, and it may block on the disk; a virtual thread costs only a few KiB.
 */
public final class ElasticExecutor {
  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final AtomicInteger activeThreadCount = new AtomicInteger();
  private final ThreadPoolExecutor platformThreads;

  /** Creates a pool whose threads start on demand and end when idle. */
  public ElasticExecutor(String threadName) {
    platformThreads =
        runtime.createCachedPool(runtime.createThreadFactory(threadName), Duration.ofSeconds(10));
  }

  /** Runs {@code action}, on a virtual thread if {@code maxThreadCount} are already active. */
  public void executeAction(Runnable action, int maxThreadCount) {
    if (!tryExecute(action, maxThreadCount)) {
      runtime.startVirtualThread(action);
    }
  }

  /** Runs {@code action} on a platform thread unless {@code maxThreadCount} are already active. */
  private boolean tryExecute(Runnable action, int maxThreadCount) {
    if (activeThreadCount.incrementAndGet() > maxThreadCount) {
      activeThreadCount.decrementAndGet();
      return false;
    }
    Runnable countedAction =
        () -> {
          try {
            action.run();
          } finally {
            activeThreadCount.decrementAndGet();
          }
        };
    if (!platformThreads.getQueue().offer(countedAction)) {
      CpuPriority.runAtNormalPriority(() -> platformThreads.execute(countedAction));
    }
    return true;
  }
}
