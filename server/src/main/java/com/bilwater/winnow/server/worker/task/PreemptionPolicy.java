package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.protocol.message.Attempt;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which running tasks give up their core or memory. See journal/preemption.md.
 *
 * <p>A task starts beside those that it preempts. Lower priorities then yield, and the operating
 * system divides a core among equal ones.
 */
final class PreemptionPolicy {
  /** How long a task has its core alone before another group of its priority shares it. */
  static final long TIME_SLICE_NANOS = 250_000_000;

  /** The time in which a driver moves a queued attempt to an idle worker. */
  static final long MAX_EVICTION_DELAY_NANOS = 200_000_000;

  /** How long a task that waits for its driver keeps its memory from a task of equal priority. */
  static final long MAX_PROTECTED_WAIT_NANOS = 5_000_000_000L;

  private static final long SHORT_RUN_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Attempt.MAX_REPEATED_EVICTION_MILLIS);

  private PreemptionPolicy() {}

  /** Returns whether the tasks that {@code group} does not preempt leave one of the cores. */
  static boolean hasCore(ShareGroup group, List<RunningTask> tasks, int coreCount, long nowNanos) {
    int usedCount = 0;
    for (RunningTask task : tasks) {
      boolean preempted =
          group.priority() == task.getPriority()
              ? group.id() != task.demand.group().id()
                  && nowNanos - task.startNanos >= TIME_SLICE_NANOS
              : group.priority() > task.getPriority();
      usedCount += preempted || task.isShort(nowNanos) || task.isBlocked() ? 0 : 1;
    }
    return usedCount < coreCount;
  }

  /**
   * Makes the tasks yield for which higher priorities leave no core, the latest first. Returns
   * whether {@code tasks}, which are in the order of their starts, have several priorities.
   */
  static boolean updateYields(List<RunningTask> tasks, int coreCount) {
    boolean mixed = false;
    for (RunningTask task : tasks) {
      mixed |= task.getPriority() != tasks.getFirst().getPriority();
    }
    for (RunningTask task : tasks) {
      boolean yielding = mixed && isDisplaced(task, tasks, coreCount);
      if (yielding != task.yielding) {
        task.yielding = yielding;
        task.task.setYielding(yielding);
      }
    }
    return mixed;
  }

  private static boolean isDisplaced(RunningTask task, List<RunningTask> tasks, int coreCount) {
    int higherCount = 0;
    int earlierCount = 0;
    boolean earlier = true;
    for (RunningTask other : tasks) {
      earlier &= !other.equals(task);
      int threadCount = other.isBlocked() ? 0 : other.task.getThreadCount();
      higherCount += other.getPriority() > task.getPriority() ? threadCount : 0;
      earlierCount += earlier && other.getPriority() == task.getPriority() ? threadCount : 0;
    }
    return higherCount > 0 && higherCount + earlierCount >= coreCount;
  }

  /**
   * What a queued task lacks although it has a core.
   *
   * @param sinceNanos when it first lacked that
   * @param threadsFree whether only memory is short
   */
  record Shortage(TaskDemand demand, long sinceNanos, boolean threadsFree) {}

  /**
   * Returns the task to evict for {@code shortage}, or null. Tasks that wait for their driver come
   * first, because the work that they wait for may need their memory. Then the lowest priority
   * follows, and within it the task that has run least.
   *
   * @param sharedBytes the memory for all {@code tasks}
   */
  static @Nullable RunningTask selectVictim(
      Shortage shortage, List<RunningTask> tasks, long sharedBytes, long nowNanos) {
    List<RunningTask> candidates =
        tasks.stream().filter(task -> isCandidate(task, shortage, nowNanos)).toList();
    long keptBytes =
        tasks.stream()
            .filter(task -> !task.demand.expectedShort() && !candidates.contains(task))
            .mapToLong(task -> task.demand.memoryBytes())
            .sum();
    if (keptBytes + shortage.demand().memoryBytes() > sharedBytes
        || candidates.stream().anyMatch(task -> task.evicted)) {
      return null;
    }
    return candidates.stream()
        .min(
            Comparator.<RunningTask, Boolean>comparing(task -> task.task.getWaitNanos(nowNanos) < 0)
                .thenComparingInt(RunningTask::getPriority)
                .thenComparingLong(task -> nowNanos - task.startNanos))
        .orElse(null);
  }

  /** A task keeps its memory about as long as it would take to repeat it, up to a limit. */
  private static boolean isCandidate(RunningTask task, Shortage shortage, long nowNanos) {
    int priority = shortage.demand().group().priority();
    if (task.getPriority() > priority
        || (shortage.threadsFree() && task.demand.memoryBytes() == 0)) {
      return false;
    }
    long runNanos = nowNanos - task.startNanos;
    long waitNanos = task.task.getWaitNanos(nowNanos);
    boolean waitedLong = waitNanos >= Math.clamp(runNanos - waitNanos, 0, MAX_PROTECTED_WAIT_NANOS);
    boolean outranked =
        task.getPriority() < priority && (task.task.isEvictable() || runNanos < SHORT_RUN_NANOS);
    long delayNanos =
        Math.clamp(shortage.sinceNanos() - task.startNanos, 0, MAX_EVICTION_DELAY_NANOS);
    return task.evicted
        || ((waitedLong || outranked) && nowNanos - shortage.sinceNanos() >= delayNanos);
  }
}
