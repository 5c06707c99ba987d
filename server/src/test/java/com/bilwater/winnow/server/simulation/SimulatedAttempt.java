package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.storage.AttemptBuffers;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.replication.GrantCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The model of an attempt, with the real {@link GrantCursor}. It reads its inputs before and after
 * it writes its blocks, as a streaming task needs them throughout, and holds its whole record
 * buffer while it runs.
 */
final class SimulatedAttempt {
  static final int STORED_RECORD_BYTES = 8;
  private static final long MAX_BLOCK_RECORDS = (8 << 20) / STORED_RECORD_BYTES;
  private static final long WORK_BYTES_PER_MILLI = 100_000;
  private static final long DIGEST_BYTES_PER_MILLI = 1_000_000;
  private static final long CHECKSUM_BYTES_PER_MILLI = 2_000_000;
  private static final long MAX_DRIVER_OUTAGE_MILLIS = 20_000;
  private static final long MAX_ALLOCATION_RETRY_MILLIS = 32;

  private final SimulatedWorker worker;
  private AttemptOwner owner;
  private final long id;
  private final SimulatedJob job;
  private final WorkEvaluator evaluator;
  private final List<TaskOutput.Stream> finishedStreams = new ArrayList<>();
  private final List<BlockInfo> streamBlocks = new ArrayList<>();

  private AttemptStatus.State state = AttemptStatus.State.UNKNOWN;
  private Attempt attempt;
  private TaskResult result;
  private AttemptStatus finalStatus;
  private long startMillis;
  private long progress;
  private GrantCursor cursor;
  private long writeBufferRecords;
  private AttemptBuffers buffers;

  SimulatedAttempt(SimulatedWorker worker, JobLease lease, long id) {
    this.worker = worker;

    this.id = id;
    job = worker.cluster.getJob(lease.jobId());
    evaluator = new WorkEvaluator(worker, job);
  }

  AttemptStatus getStatus() {
    return finalStatus != null
        ? finalStatus
        : new AttemptStatus(id, state, getRunMillis(), progress, null, null, List.of());
  }

  void releaseOutput() {
    finalStatus = finalStatus == null ? null : finalStatus.withoutOutput();
  }

  @Nullable Attempt findUnfinishedAttempt() {
    return attempt;
  }

  private long getRunMillis() {
    return state == AttemptStatus.State.RUNNING ? worker.loop.getTimeMillis() - startMillis : -1;
  }

  /** Returns false if the attempt was already started or cancelled, or is refused. */
  boolean acceptWork(TaskMessage.RunStage request, Attempt started) {
    if (state != AttemptStatus.State.UNKNOWN) {
      return false;
    }
    attempt = started;
    owner = new AttemptOwner(request.lease(), request.driverAddress(), started);
    state = AttemptStatus.State.QUEUED;
    if (worker.executor.refusal != null) {
      finishAttempt(null, worker.executor.refusal);
      return false;
    }
    return true;
  }

  AdoptionMessage.@Nullable RunningAttempt transferAttempt(AttemptOwner.Driver successor) {
    return state == AttemptStatus.State.RUNNING ? owner.transferAttempt(attempt, successor) : null;
  }

  private JobLease getLease() {
    return owner.getDriver().lease();
  }

  void cancelAttempt() {
    if (finalStatus == null) {
      finishAttempt(null, new Reason(ErrorCode.CANCELLED, "The attempt was cancelled"));
    }
  }

  void dequeueAttempt() {
    if (state == AttemptStatus.State.QUEUED) {
      cancelAttempt();
    }
  }

  void runAttempt() {
    state = AttemptStatus.State.RUNNING;
    startMillis = worker.loop.getTimeMillis();
    cursor =
        new GrantCursor(owner, id, attempt.grant(), worker.disk.getFreeBytes(), worker.replicator);

    buffers =
        new AttemptBuffers(worker.disk.ledger, job.id, attempt, () -> writeBufferRecords, _ -> {});
    setWriteBufferRecords(cursor.getWriteBufferRecords());
    job.maxPrefetchRecords = Math.max(job.maxPrefetchRecords, buffers.getPrefetchRecords());
    worker.cluster.checker.addHeldRecords(
        job, worker.disk.machineId, attempt.bufferedRecords() + buffers.getPrefetchRecords());
    boolean loading = attempt.work() instanceof TaskWork.LoadInput;
    if ((loading || attempt.work() instanceof TaskWork.WriteObject)
        && worker.health.storeTimeoutMillis > 0) {
      Runnable failure =
          () -> {
            throw new WinnowException(
                loading ? ErrorCode.INPUT_UNREADABLE : ErrorCode.OUTPUT_UNWRITABLE,
                "Connect timed out");
          };
      worker.scheduleAction(worker.health.storeTimeoutMillis, () -> runStep(failure));
      return;
    }
    if (attempt.work() instanceof TaskWork.WriteObject && worker.health.outputDenied) {
      Runnable failure =
          () -> {
            throw new WinnowException(ErrorCode.OUTPUT_NOT_ALLOWED, "AccessDenied");
          };
      worker.scheduleAction(1, () -> runStep(failure));
      return;
    }
    long bytesPerMilli =
        switch (attempt.work()) {
          case TaskWork.DigestTable _ -> DIGEST_BYTES_PER_MILLI;
          case TaskWork.ChecksumSplits _ -> CHECKSUM_BYTES_PER_MILLI;
          default -> WORK_BYTES_PER_MILLI;
        };
    long workMillis =
        10
            + worker.loop.random.nextInt(30)
            + attempt.workBytes() / bytesPerMilli / attempt.maxThreadCount()
            + worker.cluster.attemptDelayMillis.applyAsLong(attempt);
    readInputs(() -> worker.scheduleWork(workMillis, () -> runStep(this::writeNextBlock)));
  }

  private void runStep(Runnable step) {
    if (finalStatus == null) {
      progress++;
      try {
        step.run();
      } catch (WinnowException failure) {
        finishAttempt(null, failure.getReason());
      }
    }
  }

  private void readInputs(Runnable nextStep) {
    Runnable read =
        () -> {
          result = evaluator.evaluateWork(attempt.work());
          nextStep.run();
        };
    try {
      read.run();
    } catch (WinnowException failure) {
      worker.scheduleAction(
          worker.storage.getReadDelayMillis(evaluator.failures), () -> runStep(read));
    }
  }

  private void writeNextBlock() {
    if (finishedStreams.size() == result.streams().size()) {
      readInputs(
          () ->
              finishAttempt(
                  new TaskOutput(finishedStreams, result.summary(), result.getDigest()), null));
      return;
    }
    TaskResult.OutputStream stream = result.streams().get(finishedStreams.size());
    long writtenCount = streamBlocks.stream().mapToLong(BlockInfo::recordCount).sum();
    long end = stream.records().recordCount();
    if (attempt.work() instanceof TaskWork.LoadInput load) {
      for (TaskWork.StreamRange skipped : load.skippedRanges()) {
        if (skipped.start() <= writtenCount) {
          writtenCount += skipped.end() - skipped.start();
        } else {
          end = Math.min(end, skipped.start());
        }
      }
    }
    long remainingCount = end - writtenCount;
    if (remainingCount > 0) {
      RecordRange remaining = stream.records().sliceRange(writtenCount, remainingCount);
      GrantCursor.Allocation allocation = cursor.findAllocation(stream.kind());
      if (allocation == null) {
        requestGrant(stream.kind(), worker.loop.getTimeMillis(), 1);
      } else {
        openBlock(remaining, allocation);
      }
      return;
    }
    long[] runRecordCounts = stream.getRunRecordCounts();
    finishedStreams.add(
        new TaskOutput.Stream(
            stream.kind(),
            List.copyOf(streamBlocks),
            IntStream.range(0, runRecordCounts.length).toArray(),
            runRecordCounts));
    streamBlocks.clear();

    writeNextBlock();
  }

  private void requestGrant(OutputKind kind, long lastReplyMillis, long retryMillis) {
    job.grantRequestCount++;
    AttemptOwner.Driver driver = owner.getDriver();
    worker.callNode(
        driver.address(),
        cursor.createRequest(driver, kind),
        1000,
        reply ->
            runStep(
                () -> {
                  if (reply instanceof Message.Failure(Reason reason)
                      && reason.code() != ErrorCode.STALE_EPOCH) {
                    throw new WinnowException(reason);
                  }
                  if (reply instanceof DriverMessage.GrantIssued(WriteGrant granted)) {
                    cursor.addGrant(driver, granted);
                    setWriteBufferRecords(cursor.getWriteBufferRecords());
                    writeNextBlock();
                    return;
                  }
                  long nowMillis = worker.loop.getTimeMillis();
                  long replyMillis =
                      reply instanceof DriverMessage.GrantDeferred
                              || !driver.equals(owner.getDriver())
                          ? nowMillis
                          : lastReplyMillis;
                  if (nowMillis - replyMillis > MAX_DRIVER_OUTAGE_MILLIS) {
                    throw new WinnowException(
                        ErrorCode.CLUSTER_UNAVAILABLE, "The driver is unreachable");
                  }
                  long nextRetryMillis = Math.min(2 * retryMillis, MAX_ALLOCATION_RETRY_MILLIS);
                  worker.scheduleAction(
                      retryMillis,
                      () -> runStep(() -> requestGrant(kind, replyMillis, nextRetryMillis)));
                }));
  }

  private void setWriteBufferRecords(long recordCount) {
    worker.cluster.checker.addHeldRecords(
        job, worker.disk.machineId, recordCount - writeBufferRecords);
    writeBufferRecords = recordCount;
  }

  private void openBlock(RecordRange remaining, GrantCursor.Allocation allocation) {
    Consumer<Message> onReply =
        createReplyStep(
            reply -> {
              if (!(reply instanceof BlockMessage.WriteAccepted(long reservedRecords))) {
                throw new WinnowException(
                    ErrorCode.BLOCK_UNAVAILABLE, allocation.getAddress() + " is unreachable");
              } else if (reservedRecords == 0) {
                cursor.recordRefusal(allocation);
                writeNextBlock();
              } else {
                cursor.openBlock(allocation);
                writeBlock(remaining, allocation, reservedRecords);
              }
            });
    BlockMessage.OpenWrite request = allocation.createRequest(getLease());
    if (allocation.getAddress().equals(worker.address)) {
      onReply.accept(new BlockMessage.WriteAccepted(worker.storage.openBlock(request)));
    } else {
      callTarget(allocation, request, onReply);
    }
  }

  private void callTarget(
      GrantCursor.Allocation allocation, Message request, Consumer<Message> onReply) {
    worker.callNode(
        allocation.getAddress(),
        request,
        SimulatedStorage.READ_TIMEOUT_MILLIS,
        reply -> {
          if (reply instanceof Message.Unreachable || reply instanceof Message.Failure) {
            evaluator.failures.add(
                new ReplicaFailure(allocation.blockId(), allocation.getAddress(), false));
          }
          onReply.accept(reply);
        });
  }

  private void writeBlock(
      RecordRange remaining, GrantCursor.Allocation allocation, long reservedRecords) {
    OutputKind kind = allocation.kind();
    long recordCount =
        Math.min(remaining.recordCount(), Math.min(reservedRecords, MAX_BLOCK_RECORDS));
    BlockInfo info =
        new BlockInfo(
            allocation.blockId(),
            recordCount,
            recordCount * STORED_RECORD_BYTES,
            kind.isCapped(),
            worker.cluster.checksumsComputed
                ? Long.hashCode(allocation.blockId()) | 1
                : BlockInfo.UNKNOWN_CHECKSUM);
    job.defineBlock(info, remaining.sliceRange(0, recordCount), kind.isCapped() ? recordCount : 0);
    Consumer<Message> onReply =
        createReplyStep(
            reply -> {
              if (reply instanceof Message.Unreachable) {
                throw new WinnowException(
                    ErrorCode.BLOCK_UNAVAILABLE, allocation.getAddress() + " is unreachable");
              }
              streamBlocks.add(info);
              cursor.finishBlock(kind, info);
              writeNextBlock();
            });
    if (allocation.getAddress().equals(worker.address)) {
      worker.storage.writeBlock(getLease(), info.blockId(), onReply);
    } else {
      callTarget(
          allocation,
          new BlockMessage.EndWrite(getLease(), info.blockId(), BlockMessage.BlockKind.CAPPED),
          onReply);
    }
  }

  /**
   * Returns a callback that fails the attempt on a failure reply, and otherwise runs {@code step}.
   */
  private Consumer<Message> createReplyStep(Consumer<Message> step) {
    return reply ->
        runStep(
            () -> {
              if (reply instanceof Message.Failure(Reason reason)) {
                throw new WinnowException(reason);
              }
              step.accept(reply);
            });
  }

  private void finishAttempt(@Nullable TaskOutput output, @Nullable Reason failure) {
    boolean wasRunning = state == AttemptStatus.State.RUNNING;
    long runMillis = getRunMillis();
    state = failure == null ? AttemptStatus.State.SUCCEEDED : AttemptStatus.State.FAILED;
    finalStatus =
        new AttemptStatus(
            id,
            state,
            runMillis,
            progress,
            output,
            failure,
            List.copyOf(evaluator.failures),
            wasRunning ? owner.getLastBlockId() : 0,
            List.of());
    if (wasRunning) {
      job.executedAttemptCount++;
      if (failure == null) {
        cursor.finishOutput();
        worker.executor.recordSuccess(getLease(), attempt, runMillis, output);
      } else {
        cursor.abortOutput();
      }
      worker.cluster.checker.addHeldRecords(
          job, worker.disk.machineId, -attempt.bufferedRecords() - buffers.getPrefetchRecords());
      buffers.close();
      setWriteBufferRecords(0);
      worker.control.router.getStages().reportChange(getLease(), id);
    }
    attempt = null;
    worker.executor.releaseSlot(this);
  }
}
