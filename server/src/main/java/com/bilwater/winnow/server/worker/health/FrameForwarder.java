package com.bilwater.winnow.server.worker.health;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.server.node.CallFailures;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the messages, calls and streams of a peer whose own path is broken, on the event loop
 * and always over the direct path.
 */
public final class FrameForwarder implements FrameHandler<Message> {

  private static final int MAX_BUFFERS_PER_DIRECTION = 2;

  private final RpcClient<Message> client;
  private final HeapAccount heap = HeapAccount.getInstance();

  /** Creates a handler whose requests must all be a {@link Message.Forward}. */
  public FrameForwarder(RpcClient<Message> client) {
    this.client = client;
  }

  @Override
  public boolean handleMessage(Message message, int encodedBytes) {
    Message.Forward forward = (Message.Forward) message;
    client.sendMessage(forward.address(), Message.decodeMessage(forward.request()));
    return true;
  }

  @Override
  public CompletableFuture<Message> startCall(Message request) {
    Message.Forward forward = (Message.Forward) request;
    return client
        .callAsync(
            forward.address(),
            Message.decodeMessage(forward.request()),
            Duration.ofMillis(forward.timeoutMillis()))
        .exceptionallyCompose(
            failure ->
                CallFailures.convertFailure(failure) instanceof Message.Unreachable unreachable
                    ? CompletableFuture.completedFuture(unreachable)
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public StreamHandler<Message> acceptStream(Message request, MessageStream<Message> stream) {
    Message.Forward forward = (Message.Forward) request;
    ForwardedStream forwarded = new ForwardedStream(stream);
    var _ =
        client.openStream(
            forward.address(),
            Message.decodeMessage(forward.request()),
            stream.getPriority(),
            Long.MAX_VALUE,
            forwarded.target);
    return forwarded.origin;
  }

  private record Credit(long byteCount, long recordCount) {}

  /** Two streams, whose events may come from two loops. */
  private final class ForwardedStream {
    final Side origin = new Side();
    final Side target = new Side();

    ForwardedStream(MessageStream<Message> originStream) {
      origin.handleOpen(originStream);
    }

    /** Passes what one peer sends to the other. */
    private final class Side implements StreamHandler<Message> {
      private volatile @Nullable MessageStream<Message> stream;

      // The forwarder's monitor guards these.
      private final Queue<Credit> waitingCredits = new ArrayDeque<>();
      private final Queue<HeapAccount.Reservation> grantedBuffers = new ArrayDeque<>();
      private int sendingCount;
      private boolean closed;

      private Side getOther() {
        return this == origin ? target : origin;
      }

      private MessageStream<Message> getStream() {
        return requireNonNull(stream);
      }

      @Override
      public void handleOpen(MessageStream<Message> opened) {
        stream = opened;
      }

      @Override
      public void handleHeader(Message header) {
        getOther().getStream().sendHeader(header);
      }

      @Override
      public void handleCredit(long byteCount, long recordCount) {
        synchronized (FrameForwarder.this) {
          getOther().waitingCredits.add(new Credit(byteCount, recordCount));
          getOther().grantCredits();
        }
      }

      /** Lets this side's peer send what the other one has asked for. */
      private void grantCredits() {
        while (!closed
            && !waitingCredits.isEmpty()
            && grantedBuffers.size() + sendingCount < MAX_BUFFERS_PER_DIRECTION) {
          Credit credit = waitingCredits.element();
          HeapAccount.Reservation reservation =
              heap.tryReserve(HeapUse.FORWARDED_PAGES, credit.byteCount());
          if (reservation != null) {
            waitingCredits.remove();
            grantedBuffers.add(reservation);
            byte[] buffer = new byte[(int) credit.byteCount()];
            getStream().grantCredit(MemorySegment.ofArray(buffer), credit.recordCount());
          } else if (grantedBuffers.size() + sendingCount == 0) {
            handleReset(
                new Reason(
                    ErrorCode.CLUSTER_UNAVAILABLE,
                    "The relay has no memory for a credit of " + credit.byteCount() + " bytes"));
          } else {
            return;
          }
        }
      }

      @Override
      public void handlePages(MemorySegment pages, long recordCount) {
        synchronized (FrameForwarder.this) {
          if (closed) {
            return;
          }
          HeapAccount.Reservation reservation = grantedBuffers.remove();
          sendingCount++;
          Runnable release = () -> finishSending(reservation);
          if (!getOther().getStream().trySendPages(pages, recordCount, release)) {
            release.run();
          }
        }
      }

      private void finishSending(HeapAccount.Reservation reservation) {
        synchronized (FrameForwarder.this) {
          reservation.close();
          sendingCount--;
          grantCredits();
        }
      }

      @Override
      public void handleEnd(Message trailer) {
        getOther().getStream().endStream(trailer);
        if (this == target) {
          releaseBuffers();
        }
      }

      @Override
      public void handleReset(Reason reason) {
        releaseBuffers();
        origin.getStream().resetStream(reason);
        target.getStream().resetStream(reason);
      }
    }

    private void releaseBuffers() {
      synchronized (FrameForwarder.this) {
        for (Side side : List.of(origin, target)) {
          side.closed = true;
          side.grantedBuffers.forEach(HeapAccount.Reservation::close);
          side.grantedBuffers.clear();
        }
      }
    }
  }
}
