package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  private static final int SHARED_BYTES = 64 * 100;
  private static final int LANE_BYTES = 64 * 10;
  private static final int MAX_BYPASS_COUNT = 3;

  private final MemoryPool pool = new MemoryPool(SHARED_BYTES + LANE_BYTES);
  private final TaskQueue<String> queue =
      new TaskQueue<>(pool, SHARED_BYTES, MAX_BYPASS_COUNT, _ -> true, ShareGroup::id);

  @Test
  void servesTheGroupWithTheLeastServiceWithinAPriority() {
    queue.addTask("urgent", new TaskDemand(new ShareGroup(0, 2), 9, 0, false));
    queue.addTask("least service", new TaskDemand(new ShareGroup(0, 1), 0, 0, false));
    queue.addTask("priority", new TaskDemand(new ShareGroup(1, 3), 0, 0, false));

    assertThat(Stream.generate(() -> queue.pollTask(_ -> true, true, _ -> true).task()).limit(3))
        .containsExactly("priority", "least service", "urgent");
  }

  @Test
  void ranksByPriorityLengthUrgencyAndArrival() {
    queue.addTask("first", new TaskDemand(new ShareGroup(0, 0), 1, 0, false));
    queue.addTask("second", new TaskDemand(new ShareGroup(0, 0), 1, 0, false));
    queue.addTask("urgent", new TaskDemand(new ShareGroup(0, 0), 9, 0, false));
    queue.addTask("short", new TaskDemand(new ShareGroup(0, 0), 0, 0, true));
    queue.addTask("priority", new TaskDemand(new ShareGroup(1, 0), 0, 0, false));
    assertThat(Stream.generate(() -> queue.pollTask(_ -> true, true, _ -> true).task()).limit(5))
        .containsExactly("priority", "short", "urgent", "first", "second");
  }

  @Test
  void startsShortTaskBesideTaskThatHoldsTheCoreAndAllSharedMemory() {
    queue.addTask("running", new TaskDemand(new ShareGroup(1, 0), 0, SHARED_BYTES, false));
    queue.addTask("waiting", new TaskDemand(new ShareGroup(1, 0), 0, 0, false));
    assertThat(queue.pollTask(_ -> true, true, _ -> true).task()).isEqualTo("running");
    queue.addTask("short", new TaskDemand(new ShareGroup(0, 0), 0, LANE_BYTES, true));
    assertThat(queue.pollTask(_ -> false, false, _ -> true)).isNull();
    assertThat(queue.pollTask(_ -> false, true, _ -> true).task()).isEqualTo("short");
    assertThat(queue.pollTask(_ -> false, true, _ -> true)).isNull();
  }

  @Test
  void drainsMemoryForLargeTaskAfterBoundedBypasses() {
    queue.addTask("small", new TaskDemand(new ShareGroup(0, 0), 0, 64, false));
    MemoryReservation held = queue.pollTask(_ -> true, true, _ -> true).memory();
    queue.addTask("large", new TaskDemand(new ShareGroup(0, 0), 9, SHARED_BYTES, false));
    for (int index = 0; index < 10; index++) {
      queue.addTask("small " + index, new TaskDemand(new ShareGroup(0, 0), 0, 64, false));
    }
    for (int index = 0; index < MAX_BYPASS_COUNT; index++) {
      queue.pollTask(_ -> true, true, _ -> true).memory().close();
    }
    assertThat(queue.pollTask(_ -> true, true, _ -> true)).isNull();
    held.close();
    assertThat(queue.pollTask(_ -> true, true, _ -> true).task()).isEqualTo("large");
  }

  @Test
  void startsLargeTaskDespiteEndlessOverlappingShortTasks() {
    TaskDemand shortDemand = new TaskDemand(new ShareGroup(0, 0), 9, 2 * LANE_BYTES, true);
    queue.addTask("large", new TaskDemand(new ShareGroup(0, 0), 0, SHARED_BYTES, false));
    Deque<MemoryReservation> running = new ArrayDeque<>();
    List<String> started = new ArrayList<>();
    for (int step = 0; step < 2 * TaskQueue.MAX_STARTS_BEFORE_OLDEST; step++) {
      queue.addTask("short " + step, shortDemand);
      TaskQueue.Admission<String> admission = queue.pollTask(_ -> true, true, _ -> true);
      if (admission != null) {
        started.add(admission.task());
        running.add(admission.memory());
      }
      if (admission == null || running.size() > 1) {
        running.remove().close();
      }
    }
    assertThat(started).contains("large");
  }

  @Test
  void refusesTaskThatCanNeverFit() {
    assertThatThrownBy(
            () ->
                queue.addTask(
                    "huge", new TaskDemand(new ShareGroup(0, 0), 0, SHARED_BYTES + 1, true)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.MEMORY_LIMIT_EXCEEDED);
  }
}
