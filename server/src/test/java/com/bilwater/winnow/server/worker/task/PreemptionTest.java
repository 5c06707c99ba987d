package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.AttemptStatus.State;
import com.bilwater.winnow.protocol.message.AttemptUpdate;
import com.bilwater.winnow.protocol.message.AttemptWait;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReportRequest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Attempts that compute until the test ends them, on a worker with one core. */
@Timeout(60)
class PreemptionTest implements AttemptExecutor {
  private static final JobLease LEASE = new JobLease(1, 1);
  private static final long MEMORY_BYTES = 1 << 20;
  private static final long WAITING_ID = 100;
  private static final AttemptWait WAIT =
      new AttemptWait.ForRun(new Run(1, 0, OutputKind.ROUND_RECORDS, 0, 1, 0, 0), 0, List.of());

  private final Map<Long, Thread> threadsById = new ConcurrentHashMap<>();
  private final Set<Long> finishingIds = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Long> changedIds = new LinkedBlockingQueue<>();
  private final TaskService service =
      new TaskService(
          new MemoryBudget(1, 0, MEMORY_BYTES, 4096, false),
          this,
          _ -> {},
          (_, attemptId) -> changedIds.add(attemptId));

  @AfterEach
  void stopService() {
    service.close();
  }

  @Test
  void aLowerPriorityYieldsItsCoreAndContinuesAfterwards() throws InterruptedException {
    startAttempt(1, new ShareGroup(-1, 1), 64, true);
    waitUntil(() -> threadsById.containsKey(1L));

    startAttempt(2, new ShareGroup(1, 1), 64, true);

    waitUntil(() -> threadsById.containsKey(2L));
    waitUntil(() -> threadsById.get(1L).getState() == Thread.State.TIMED_WAITING);
    long progress = getStatus(1).progress();
    waitUntil(() -> getStatus(1).progress() > progress);
    assertThat(finishAttempt(2).state()).isEqualTo(State.SUCCEEDED);
    assertThat(finishAttempt(1).state()).isEqualTo(State.SUCCEEDED);
  }

  @Test
  void anotherGroupSharesTheCoreButTheSameGroupAndALowerPriorityWait() throws InterruptedException {
    startAttempt(1, new ShareGroup(0, 1), 64, true);
    startAttempt(2, new ShareGroup(0, 1), 64, true);
    startAttempt(3, new ShareGroup(-1, 3), 64, true);
    startAttempt(4, new ShareGroup(0, 2), 64, true);

    waitUntil(() -> threadsById.containsKey(4L));

    assertThat(threadsById).containsOnlyKeys(1L, 4L);
  }

  @Test
  void evictsTheLowerPriorityWhoseMemoryAnAttemptLacks() throws InterruptedException {
    startAttempt(1, new ShareGroup(-1, 1), MEMORY_BYTES, true);

    startAttempt(2, new ShareGroup(0, 2), 64, true);

    assertThat(finishAttempt(2).state()).isEqualTo(State.SUCCEEDED);
    waitUntil(() -> getStatus(1).hasEnded());
    assertThat(getStatus(1).failure()).isEqualTo(AttemptStatus.EVICTED);
  }

  @Test
  void evictsNeitherAnEqualPriorityNorASecondLongRunOfATask() throws InterruptedException {
    startAttempt(1, new ShareGroup(0, 1), MEMORY_BYTES, false);
    startAttempt(2, new ShareGroup(0, 2), 64, true);
    waitUntil(() -> getStatus(1).runMillis() > Attempt.MAX_REPEATED_EVICTION_MILLIS + 100);

    startAttempt(3, new ShareGroup(1, 3), 64, true);
    long runMillis = getStatus(1).runMillis();
    waitUntil(() -> getStatus(1).hasEnded() || getStatus(1).runMillis() > runMillis + 600);

    assertThat(finishAttempt(1).state()).isEqualTo(State.SUCCEEDED);
  }

  @Test
  void reportsAWaitAndResumesTheAttemptWithItsUpdate() throws InterruptedException {
    startAttempt(WAITING_ID, new ShareGroup(0, 1), 64, true);
    assertThat(changedIds.take()).isEqualTo(WAITING_ID);
    assertThat(getStatus(WAITING_ID).waits()).containsExactly(WAIT);

    sendStage(List.of(), List.of(new AttemptUpdate(WAITING_ID, List.of())));

    assertThat(getStatus(WAITING_ID).waits()).isEmpty();
    assertThat(finishAttempt(WAITING_ID).state()).isEqualTo(State.SUCCEEDED);
  }

  @Test
  void evictsAWaitingAttemptOnlyForOneThatLacksItsMemory() throws InterruptedException {
    startAttempt(WAITING_ID, new ShareGroup(0, 1), MEMORY_BYTES / 2, false);
    startAttempt(1, new ShareGroup(0, 1), MEMORY_BYTES / 2, true);
    assertThat(finishAttempt(1).state()).isEqualTo(State.SUCCEEDED);
    assertThat(getStatus(WAITING_ID).state()).isEqualTo(State.RUNNING);

    startAttempt(2, new ShareGroup(0, 1), MEMORY_BYTES, true);

    assertThat(finishAttempt(2).state()).isEqualTo(State.SUCCEEDED);
    assertThat(getStatus(WAITING_ID).failure()).isEqualTo(AttemptStatus.EVICTED);
  }

  @Test
  void givesGroupsThatRunAtOnceSeparateHelpers() {
    HelperPools pools = new HelperPools(2);
    ParallelLoops firstLoops;
    try (var first = pools.acquirePool(new ShareGroup(0, 1));
        var sameGroup = pools.acquirePool(new ShareGroup(0, 1));
        var otherGroup = pools.acquirePool(new ShareGroup(1, 1))) {
      firstLoops = first.loops;
      assertThat(firstLoops).isSameAs(sameGroup.loops).isNotSameAs(otherGroup.loops);
    }
    try (var later = pools.acquirePool(new ShareGroup(0, 2))) {
      assertThat(later.loops).isSameAs(firstLoops);
    }
  }

  private void startAttempt(long attemptId, ShareGroup group, long memoryBytes, boolean evictable) {
    var work = new TaskWork.ListInput("unused", 0);
    sendStage(
        List.of(
            new Attempt(
                attemptId,
                "test",
                group.priority(),
                0,
                memoryBytes,
                1 << 30,
                false,
                0,
                0,
                1,
                null,
                work,
                null,
                group.id(),
                evictable)),
        List.of());
  }

  private void sendStage(List<Attempt> started, List<AttemptUpdate> updates) {
    service.updateAttempts(
        new TaskMessage.RunStage(
            LEASE,
            1,
            "driver:1",
            started,
            List.of(),
            List.of(),
            List.of(),
            new ReportRequest(1, 1, 0, 1000),
            updates));
  }

  private AttemptStatus finishAttempt(long attemptId) throws InterruptedException {
    finishingIds.add(attemptId);
    waitUntil(() -> getStatus(attemptId).hasEnded());
    return getStatus(attemptId);
  }

  private AttemptStatus getStatus(long attemptId) {
    return service.getStatuses(LEASE, List.of(attemptId)).getFirst();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  @Override
  public long getMemoryBytes(Attempt attempt) {
    return attempt.memoryBytes();
  }

  @Override
  public TaskOutput executeAttempt(AttemptContext context, MemoryReservation memory) {
    long attemptId = context.getAttempt().attemptId();
    threadsById.put(attemptId, Thread.currentThread());
    if (attemptId == WAITING_ID) {
      var _ = context.awaitUpdate(WAIT);
    }
    while (!finishingIds.contains(attemptId)) {
      context.checkCancellation();
    }
    return new TaskOutput(List.of(), new byte[0], attemptId);
  }
}
