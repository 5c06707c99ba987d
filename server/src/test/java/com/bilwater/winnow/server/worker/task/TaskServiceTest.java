package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.AttemptStatus.State;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReportRequest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.stores.source.MetadataPermit;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class TaskServiceTest {
  private static final long PERMIT_ATTEMPT_ID = 1001;
  private static final JobLease LEASE = new JobLease(1, 1);
  private static final long MEMORY_BYTES = 1 << 20;
  private static final long CHANNEL_ATTEMPT_ID = 100;

  private final BlockingQueue<Long> startedIds = new LinkedBlockingQueue<>();
  private final BlockingQueue<AttemptStatus> notifications = new LinkedBlockingQueue<>();
  private final Semaphore finishPermits = new Semaphore(0);
  private final HeapAccount heap = new HeapAccount(1 << 20);
  private final HungChannel channel = new HungChannel();

  private final CompletableFuture<AttemptContext> firstContext = new CompletableFuture<>();
  private JobLease lease = LEASE;
  private byte[] summary = new byte[0];

  private TaskService service;

  @BeforeEach
  void startService() {
    service =
        new TaskService(
            new MemoryBudget(1, 0, MEMORY_BYTES, 4096, false),
            heap,
            new BlockingExecutor(),
            _ -> {},
            (changedLease, attemptId) ->
                NodeRuntime.getCurrent()
                    .startVirtualThread(
                        () ->
                            notifications.addAll(
                                service.getStatuses(changedLease, List.of(attemptId)))));
  }

  @AfterEach
  void stopService() {
    finishPermits.release(100);
    service.close();
  }

  @Test
  void runsRepeatedAttemptOnceAndNotifiesDriver() throws InterruptedException {
    finishPermits.release(2);
    startAttempt(1, 64);
    assertThat(notifications.take().state()).isEqualTo(State.SUCCEEDED);
    AttemptStatus status = startAttempt(1, 64);
    assertThat(status.output().digest()).isEqualTo(1);
    assertThat(status.runMillis()).isNotNegative();
    assertThat(startedIds).containsExactly(1L);
    assertThat(service.getLoad()).isEqualTo(new TaskLoad(0, 0, 0));
  }

  @Test
  void releasesOutputThatTheDriverHasAcknowledged() throws InterruptedException {

    finishPermits.release(2);
    startAttempt(1, 64);
    assertThat(notifications.take().output().digest()).isEqualTo(1);

    service.releaseOutputs(LEASE, List.of(1L));

    assertThat(queryAttempt(1).output()).isNull();

    assertThat(startAttempt(1, 64).state()).isEqualTo(State.SUCCEEDED);
    assertThat(startedIds).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 544: an attempt's reservation ends before its output is released",
      withExceptions = AssertionError.class)
  void reservesALargeOutputUntilTheDriverHasAcknowledgedIt() throws InterruptedException {
    summary = new byte[256 << 10];
    finishPermits.release();
    startAttempt(1, 64, createWideWork());
    while (queryAttempt(1).state() != State.SUCCEEDED) {
      Thread.sleep(5);
    }

    assertThat(heap.getReservedBytes(HeapUse.ATTEMPTS)).isGreaterThanOrEqualTo(summary.length);
  }

  @Test
  void rejectsAWideAttemptUntilAnotherHasReleasedTheHeap() throws InterruptedException {
    TaskWork wideWork = createWideWork();
    assertThat(startAttempt(1, 64, wideWork).failure()).isNull();

    assertThat(startAttempt(2, 64, wideWork).failure()).isEqualTo(AttemptStatus.WORKER_BUSY);
    assertThat(startAttempt(3, 64).failure()).isNull();

    finishPermits.release(4);
    while (queryAttempt(1).state() != State.SUCCEEDED) {
      Thread.sleep(5);
    }
    assertThat(startAttempt(4, 64, wideWork).failure()).isNull();
  }

  @Test
  void namesDownloadsAsTheCauseOfARefusalUntilTheyEnd() {
    var _ = heap.tryReserve(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE);
    try (var _ = heap.tryReserve(HeapUse.DOWNLOAD_BUFFERS, 1)) {
      assertThat(startAttempt(1, 64, createWideWork()).failure())
          .isEqualTo(AttemptStatus.BLOCKED_BY_DOWNLOADS);
    }

    assertThat(startAttempt(2, 64, createWideWork()).failure()).isNull();
  }

  private static TaskWork createWideWork() {
    InputSchema schema = new InputSchema(List.of(), false, false, 0);
    return new TaskWork.CountRecords(
        new TaskWork.Inspection(schema, List.of(), new byte[1 << 20], 0, 0), List.of(), 1);
  }

  @Test
  void startsAnAttemptWhileS3AttemptsAreBlocked() throws InterruptedException {
    for (long attemptId = 1; attemptId < 90; attemptId++) {
      startAttempt(attemptId, 0, new TaskWork.ListInput("s3://bucket/hung", 0));
    }
    assertThat(List.of(startedIds.take(), startedIds.take(), startedIds.take()))
        .containsExactlyInAnyOrder(1L, 2L, 3L);

    startAttempt(90, MEMORY_BYTES);

    assertThat(startedIds.take()).isEqualTo(90);
    assertThat(queryAttempt(4).state()).isEqualTo(State.QUEUED);
  }

  @Test
  void countsAnAttemptThatWaitsForAMetadataPermitAsQueued() throws Exception {
    try (var _ = HeapAccount.getInstance().reserveBytes(HeapUse.METADATA, Long.MAX_VALUE)) {
      startAttempt(1, 0);
      assertThat(startedIds.take()).isEqualTo(1);
      assertThat(firstContext.get().isOtherJobQueued()).isFalse();

      lease = new JobLease(2, 1);
      startAttempt(PERMIT_ATTEMPT_ID, 0);

      assertThat(startedIds.take()).isEqualTo(PERMIT_ATTEMPT_ID);
      while (!firstContext.get().isOtherJobQueued()) {
        Thread.sleep(5);
      }
    }
  }

  @Test
  void neverStartsAttemptWhoseCancellationArrivedFirst() {
    assertThat(queryAttempt(1).state()).isEqualTo(State.UNKNOWN);
    cancelAttempt(1);
    assertThat(startAttempt(1, 64).failure().code()).isEqualTo(ErrorCode.CANCELLED);
    assertThat(queryAttempt(1).runMillis()).isEqualTo(-1);
  }

  @Test
  void reportsCancelledAttemptAsRunningUntilItStops() throws InterruptedException {
    startAttempt(1, MEMORY_BYTES);
    startedIds.take();
    assertThat(startAttempt(2, 64).state()).isEqualTo(State.QUEUED);
    assertThat(cancelAttempt(2).state()).isEqualTo(State.FAILED);
    assertThat(cancelAttempt(1).state()).isEqualTo(State.RUNNING);
    finishPermits.release();
    assertThat(notifications.take().failure().code()).isEqualTo(ErrorCode.CANCELLED);
    assertThat(startedIds).isEmpty();
  }

  @Test
  void cancelsAnAttemptWhoseChannelBlocksTheInterrupt() throws InterruptedException {
    startAttempt(CHANNEL_ATTEMPT_ID, 64);
    startedIds.take();

    assertThat(cancelAttempt(CHANNEL_ATTEMPT_ID).state()).isEqualTo(State.RUNNING);
    channel.closeStarted.await();

    assertThat(queryAttempt(CHANNEL_ATTEMPT_ID).state()).isEqualTo(State.RUNNING);
    assertThat(channel.readEnd).isNotDone();
    finishPermits.release();
    assertThat(notifications.take().failure().code()).isEqualTo(ErrorCode.CANCELLED);
  }

  @Test
  void dequeuesOnlyAnAttemptThatHasNotStarted() throws InterruptedException {
    startAttempt(1, MEMORY_BYTES);
    startedIds.take();
    startAttempt(2, 64);

    service.updateAttempts(
        new TaskMessage.RunStage(
            LEASE,
            1,
            "",
            List.of(),
            List.of(),
            List.of(1L, 2L),
            List.of(),
            new ReportRequest(1, 1, 0, 1000)));

    List<AttemptStatus> statuses = service.getStatuses(LEASE, List.of(1L, 2L));
    assertThat(statuses)
        .extracting(AttemptStatus::state)
        .containsExactly(State.RUNNING, State.FAILED);
    assertThat(statuses.getLast().runMillis()).isEqualTo(-1);
    finishPermits.release();
    assertThat(notifications.take().state()).isEqualTo(State.SUCCEEDED);
    assertThat(startedIds).isEmpty();
  }

  @Test
  void givesCoreOfBlockedAttemptToNextOne() throws InterruptedException {
    startAttempt(1, 64);
    assertThat(startedIds.take()).isEqualTo(1);
    startAttempt(2, 64);
    assertThat(startedIds.take()).isEqualTo(2);
  }

  @Test
  void cancelsAndForgetsAttemptsOfFencedEpoch() throws InterruptedException {
    startAttempt(1, 64);
    service.cancelStaleAttempts(LEASE.jobId(), LEASE.epoch() + 1);
    finishPermits.release();
    assertThat(notifications.take().state()).isEqualTo(State.UNKNOWN);
    assertThat(service.getOutcomeCounts()).containsOnlyKeys("CANCELLED");
  }

  @Test
  void cancelsAndLaterForgetsAttemptOfSilentDriver() throws InterruptedException {
    startAttempt(1, 64);
    service.expireAttempts(System.nanoTime() + Duration.ofSeconds(90).toNanos());
    finishPermits.release();
    assertThat(notifications.take().failure().code()).isEqualTo(ErrorCode.CANCELLED);
    service.expireAttempts(System.nanoTime() + Duration.ofMinutes(10).toNanos());
    assertThat(queryAttempt(1).state()).isEqualTo(State.UNKNOWN);
  }

  @Test
  void rejectsALateStartOfAForgottenAttempt() throws InterruptedException {
    finishPermits.release(3);
    startAttempt(1, 64);
    notifications.take();
    service.expireAttempts(System.nanoTime() + Duration.ofMinutes(10).toNanos());
    assertThat(queryAttempt(1).state()).isEqualTo(State.UNKNOWN);

    assertThat(startAttempt(1, 64).failure()).isEqualTo(AttemptContext.CANCELLATION);

    startAttempt(2, 64);
    assertThat(notifications.take().attemptId()).isEqualTo(2);
    assertThat(startedIds).containsExactly(1L, 2L);
  }

  private AttemptStatus startAttempt(long attemptId, long memoryBytes) {
    return startAttempt(attemptId, memoryBytes, new TaskWork.ListInput("unused", 0));
  }

  private AttemptStatus startAttempt(long attemptId, long memoryBytes, TaskWork work) {
    Attempt attempt =
        new Attempt(attemptId, "test", 0, 0, memoryBytes, 1 << 30, false, 0, 0, 1, null, work);
    return sendUpdate(List.of(attempt), List.of(), List.of());
  }

  private AttemptStatus cancelAttempt(long attemptId) {
    return sendUpdate(List.of(), List.of(attemptId), List.of());
  }

  private AttemptStatus queryAttempt(long attemptId) {
    return sendUpdate(List.of(), List.of(), List.of(attemptId));
  }

  private AttemptStatus sendUpdate(
      List<Attempt> started, List<Long> cancelledIds, List<Long> queriedIds) {
    var request =
        new TaskMessage.RunStage(
            lease,
            1,
            "driver:1",
            started,
            cancelledIds,
            List.of(),
            queriedIds,
            new ReportRequest(1, 1, 0, 1000));
    service.updateAttempts(request);
    return service.getStatuses(lease, request.listAttemptIds()).getFirst();
  }

  /** Like a file channel, it closes on an interrupt, which waits until its read returns. */
  private final class HungChannel extends AbstractInterruptibleChannel {
    final CountDownLatch closeStarted = new CountDownLatch(1);
    final CompletableFuture<Boolean> readEnd = new CompletableFuture<>();

    void blockInRead() {
      begin();
      startedIds.add(CHANNEL_ATTEMPT_ID);
      finishPermits.acquireUninterruptibly();
      readEnd.complete(true);
      assertThatThrownBy(() -> end(true)).isInstanceOf(ClosedByInterruptException.class);
    }

    @Override
    protected void implCloseChannel() {
      closeStarted.countDown();
      readEnd.completeOnTimeout(false, 30, TimeUnit.SECONDS).join();
    }
  }

  private final class BlockingExecutor implements AttemptExecutor {
    @Override
    public long getMemoryBytes(Attempt attempt) {
      return attempt.memoryBytes();
    }

    @Override
    public TaskOutput executeAttempt(AttemptContext context, MemoryReservation memory) {
      firstContext.complete(context);
      if (context.getAttempt().attemptId() == PERMIT_ATTEMPT_ID) {
        try (MetadataPermit permit = new MetadataPermit()) {
          startedIds.add(PERMIT_ATTEMPT_ID);
          permit.ensureAcquired();
        }
      } else if (context.getAttempt().attemptId() == CHANNEL_ATTEMPT_ID) {
        channel.blockInRead();
      } else {
        startedIds.add(context.getAttempt().attemptId());
        finishPermits.acquireUninterruptibly();
      }
      return new TaskOutput(List.of(), summary, context.getAttempt().attemptId());
    }
  }
}
