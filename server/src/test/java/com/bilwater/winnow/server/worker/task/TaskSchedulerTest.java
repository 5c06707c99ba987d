package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskSchedulerTest {
  private static final int CORE_COUNT = 8;

  private record BlockedTask(int threadCount, Semaphore finishPermits)
      implements TaskScheduler.Task {
    @Override
    public void runTask(MemoryReservation memory) {
      finishPermits.acquireUninterruptibly();
    }

    @Override
    public void finishTask() {}

    @Override
    public int getThreadCount() {
      return threadCount;
    }

    @Override
    public void setYielding(boolean yielding) {}

    @Override
    public long getWaitNanos(long nowNanos) {
      return -1;
    }

    @Override
    public boolean isEvictable() {
      return false;
    }

    @Override
    public void evictTask() {
      throw new AssertionError("All tasks have one priority, and none waits");
    }

    @Override
    public boolean usesS3() {
      return false;
    }
  }

  @Test
  void queuesATaskWhoseSplitsExceedTheFreeHeap() {
    List<BlockedTask> tasks =
        Stream.generate(() -> new BlockedTask(2 * CORE_COUNT, new Semaphore(0))).limit(2).toList();
    try (TaskScheduler scheduler = new TaskScheduler(new MemoryPool(4096), 4096, CORE_COUNT)) {
      tasks.forEach(
          task -> scheduler.enqueueTask(task, new TaskDemand(new ShareGroup(0, 0), 0, 0, false)));
      scheduler.startTasks();
      TaskLoad load = scheduler.getLoad();
      tasks.forEach(task -> task.finishPermits().release());

      assertThat(load).isEqualTo(new TaskLoad(1, 1, 0));
    }
  }

  @Test
  void limitsTheThreadsOfRunningTasks() {
    List<BlockedTask> tasks =
        Stream.generate(() -> new BlockedTask(CORE_COUNT, new Semaphore(0)))
            .limit(CORE_COUNT)
            .toList();
    try (TaskScheduler scheduler = new TaskScheduler(new MemoryPool(4096), 4096, CORE_COUNT)) {
      tasks.forEach(
          task -> scheduler.enqueueTask(task, new TaskDemand(new ShareGroup(0, 0), 0, 0, false)));
      scheduler.startTasks();
      TaskLoad load = scheduler.getLoad();
      tasks.forEach(task -> task.finishPermits().release());

      assertThat(load).isEqualTo(new TaskLoad(3, CORE_COUNT - 3, 0));
    }
  }
}
