package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves the payload of a large message, call or reply as a stream. It then delays no small frame,
 * and waits at its sender until the receiver has heap for it.
 */
final class LargeFrames {
  private static final long COPY_COUNT = 2;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final HeapAccount heap = HeapAccount.getInstance();
  private final int maxMessageBytes;

  LargeFrames(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  /** Opens {@code stream}, and runs {@code onEnd} once it no longer needs {@code payload}. */
  static void sendFrame(
      WireStream stream, FrameType type, int id, byte[] payload, @Nullable Runnable onEnd) {
    byte[] header = new byte[FrameType.HEADER_BYTES];
    type.putHeader(ByteBuffer.wrap(header), id, payload.length);
    stream.open(
        StreamKind.LARGE_FRAME,
        header,
        new StreamHandler<>() {
          @Override
          public void handleCredit(long byteCount, long recordCount) {
            var _ = stream.trySendPages(MemorySegment.ofArray(payload), 0, () -> {});
          }

          @Override
          public void handleEnd(byte[] trailer) {
            finishTransfer();
          }

          @Override
          public void handleReset(Reason reason) {
            finishTransfer();
          }

          private void finishTransfer() {
            if (onEnd != null) {
              onEnd.run();
            }
          }
        });
  }

  void acceptStream(Connection connection, WireStream stream, byte[] header)
      throws TransportException {
    ByteBuffer fields = ByteBuffer.wrap(header);
    Receiver receiver =
        new Receiver(
            connection,
            stream,
            FrameType.parseCode(fields.get()),
            fields.getInt(),
            fields.getInt());
    TransportOptions.checkMessageLength(receiver.byteCount, maxMessageBytes);
    var request = heap.requestBytes(HeapUse.LARGE_FRAMES, COPY_COUNT * receiver.byteCount);
    receiver.request = request;
    stream.accept(() -> receiver);
    // A later grant comes from a thread that may hold the monitor of another connection.
    var _ =
        request.thenRunAsync(
            receiver::grantCredit, request.isDone() ? Runnable::run : runtime::startVirtualThread);
  }

  private final class Receiver implements StreamHandler<byte[]> {
    private final Connection connection;
    private final WireStream stream;
    private final FrameType type;
    private final int id;
    private final int byteCount;
    private volatile byte[] payload = FrameType.NO_PAYLOAD;
    private volatile @Nullable CompletableFuture<HeapAccount.Reservation> request;

    Receiver(Connection connection, WireStream stream, FrameType type, int id, int byteCount) {
      this.connection = connection;
      this.stream = stream;
      this.type = type;
      this.id = id;
      this.byteCount = byteCount;
    }

    void grantCredit() {
      payload = new byte[byteCount];
      stream.grantCredit(MemorySegment.ofArray(payload), 0);
    }

    @Override
    public void handlePages(MemorySegment pages, long recordCount) {
      stream.endStream(FrameType.NO_PAYLOAD);
      try {
        connection.receiveFrame(type, id, payload);
      } catch (TransportException e) {
        connection.failConnection(e);
      } finally {
        releaseHeap();
      }
    }

    @Override
    public void handleEnd(byte[] trailer) {}

    @Override
    public void handleReset(Reason reason) {
      releaseHeap();
    }

    private void releaseHeap() {
      heap.withdrawRequest(Objects.requireNonNull(request));
    }
  }
}
