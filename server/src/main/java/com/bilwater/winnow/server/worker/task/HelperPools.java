package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.system.CpuPriority;
import com.bilwater.winnow.runtime.ScopedLock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * Gives each {@link ShareGroup} with running tasks its own helper threads, so that a task does not
 * wait for helpers that the task it preempts has taken. Groups that run in turn reuse one pool.
 */
final class HelperPools {
  /** A group's use of a pool. Close it once per {@link #acquirePool}. */
  final class Pool implements AutoCloseable {
    final ParallelLoops loops;
    private final ShareGroup group;
    private int taskCount;

    private Pool(ShareGroup group, ParallelLoops loops) {
      this.group = group;
      this.loops = loops;
    }

    @Override
    public void close() {
      try (var _ = lock.acquireLock()) {
        if (--taskCount == 0) {
          poolsByGroup.remove(group);
          freeLoops.push(loops);
        }
      }
    }
  }

  private final int coreCount;
  private final ScopedLock lock = new ScopedLock();
  private final ThreadFactory threadFactory = CpuPriority.createLowPriorityFactory("task-helper-");
  private final Map<ShareGroup, Pool> poolsByGroup = new HashMap<>();
  private final Deque<ParallelLoops> freeLoops = new ArrayDeque<>();

  HelperPools(int coreCount) {
    this.coreCount = coreCount;
  }

  Pool acquirePool(ShareGroup group) {
    try (var _ = lock.acquireLock()) {
      Pool pool =
          poolsByGroup.computeIfAbsent(
              group,
              _ ->
                  new Pool(
                      group,
                      freeLoops.isEmpty()
                          ? new ParallelLoops(coreCount, threadFactory)
                          : freeLoops.pop()));
      pool.taskCount++;
      return pool;
    }
  }
}
