package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.protocol.message.Attempt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class TaskSchedulerTest {
  private static final int CORE_COUNT = 8;
  private static final int MAX_NICE_VALUE = 19;
  private static final int NICE_FIELD_INDEX = 16;

  private record BlockedTask(int threadCount, Semaphore finishPermits, Runnable action)
      implements TaskScheduler.Task {
    BlockedTask(int threadCount, Semaphore finishPermits) {
      this(threadCount, finishPermits, () -> {});
    }

    @Override
    public void runTask(MemoryReservation memory) {
      action.run();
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
    public boolean isCancelled() {
      return false;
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

  @Test
  @EnabledOnOs(OS.LINUX)
  void demotesALongTaskOfANarrowStageBesideAnotherGroup() throws Exception {
    int normalValue = readNiceValue();
    assumeTrue(normalValue < MAX_NICE_VALUE);
    Semaphore finishPermits = new Semaphore(0);
    BlockingQueue<Integer> niceValues = new LinkedBlockingQueue<>();
    Runnable computation =
        () -> {
          while (readNiceValue() == normalValue && !Thread.currentThread().isInterrupted()) {
            Thread.onSpinWait();
          }
          niceValues.add(readNiceValue());
        };
    var narrow = new TaskDemand(new ShareGroup(0, 1), Attempt.NARROW_STAGE_URGENCY, 0, false);
    try (TaskScheduler scheduler = new TaskScheduler(new MemoryPool(4096), 4096, 1)) {
      scheduler.enqueueTask(new BlockedTask(1, new Semaphore(1), computation), narrow);
      scheduler.enqueueTask(
          new BlockedTask(1, finishPermits), new TaskDemand(new ShareGroup(0, 2), 0, 0, false));
      scheduler.startTasks();
      assertThat(niceValues.take()).isGreaterThan(normalValue);

      finishPermits.release();
      scheduler.enqueueTask(
          new BlockedTask(1, new Semaphore(1), () -> niceValues.add(readNiceValue())), narrow);
      scheduler.startTasks();
      assertThat(niceValues.take()).as("the next task's nice value").isEqualTo(normalValue);
    }
  }

  private static int readNiceValue() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(status.replaceFirst(".*\\) ", "").split(" ", -1)[NICE_FIELD_INDEX]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
