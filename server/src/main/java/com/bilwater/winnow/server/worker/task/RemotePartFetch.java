package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.Waits;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Fills one buffer from an input part on another worker, with one message each way. */
final class RemotePartFetch implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Reason ABANDONED =
      new Reason(ErrorCode.CANCELLED, "The reader has abandoned the part");

  final long position;
  final MemorySegment target;

  private final CompletableFuture<Optional<Reason>> failure = new CompletableFuture<>();
  private final MessageStream<Message> stream;

  /** Requests the bytes from {@code position} on, without waiting. */
  RemotePartFetch(
      RpcClient<Message> client,
      InputFile file,
      TaskWork.PartCopy copy,
      long position,
      MemorySegment target) {
    this.position = position;
    this.target = target;
    InputFile listed = new InputFile(file.location(), file.sizeBytes(), copy.version());
    stream =
        client.openStream(
            copy.address(),
            new TaskMessage.ReadPart(listed, position),
            StreamPriority.TASK,
            file.sizeBytes(),
            new Receiver());
  }

  long getEndByte() {
    return position + target.byteSize();
  }

  /** Returns the time at which a wait that starts now ends. */
  static long createDeadlineNanos() {
    return NodeRuntime.getCurrent().getTimeNanos() + TIMEOUT.toNanos();
  }

  /** Returns why {@link #target} is not filled by {@code deadlineNanos}, or nothing if it is. */
  Optional<Reason> awaitFailure(long deadlineNanos) {
    long remainingNanos = Math.max(0, deadlineNanos - NodeRuntime.getCurrent().getTimeNanos());
    if (failure.isDone() || Waits.awaitCompletion(failure, Duration.ofNanos(remainingNanos))) {
      return failure.resultNow();
    }
    close();
    return Optional.of(ABANDONED);
  }

  /** Afterwards no thread writes to {@link #target}. */
  @Override
  public void close() {
    stream.resetStream(ABANDONED);
  }

  private final class Receiver implements StreamHandler<Message> {
    private long receivedBytes;

    @Override
    public void handleOpen(MessageStream<Message> opened) {
      opened.grantCredit(target, 0);
    }

    @Override
    public void handlePages(MemorySegment bytes, long recordCount) {
      receivedBytes = bytes.byteSize();
    }

    @Override
    public void handleEnd(Message trailer) {
      failure.complete(
          receivedBytes == target.byteSize()
              ? Optional.empty()
              : Optional.of(
                  new Reason(
                      ErrorCode.INTERNAL_ERROR,
                      "Received %d of %d bytes".formatted(receivedBytes, target.byteSize()))));
    }

    @Override
    public void handleReset(Reason reason) {
      failure.complete(Optional.of(reason));
    }
  }
}
