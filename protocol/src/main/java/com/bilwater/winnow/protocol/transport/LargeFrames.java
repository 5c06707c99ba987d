package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.memory.MemoryAccount;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the payload of a large message, call or reply as a stream. It then delays no small frame,
 * and waits at its sender until the receiver has heap for it.
 */
final class LargeFrames {
  private final MemoryAccount account;
  private final List<Receiver> waitingReceivers = new ArrayList<>();

  LargeFrames(int maxMessageBytes) {
    account = new MemoryAccount("large frames", maxMessageBytes);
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
    TransportOptions.checkMessageLength(receiver.byteCount, account.getMaxBytes());
    stream.accept(() -> receiver);
    synchronized (this) {
      waitingReceivers.add(receiver);
    }
    admitReceivers();
  }

  private void admitReceivers() {
    List<Receiver> admitted = new ArrayList<>();
    synchronized (this) {
      for (Iterator<Receiver> waiting = waitingReceivers.iterator(); waiting.hasNext(); ) {
        Receiver receiver = waiting.next();
        if (account.tryReserve(receiver.byteCount)) {
          waiting.remove();
          admitted.add(receiver);
        }
      }
    }
    admitted.forEach(Receiver::grantCredit);
  }

  private final class Receiver implements StreamHandler<byte[]> {
    private final Connection connection;
    private final WireStream stream;
    private final FrameType type;
    private final int id;
    private final int byteCount;
    private volatile byte[] payload = FrameType.NO_PAYLOAD;
    private boolean released;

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
      synchronized (LargeFrames.this) {
        if (!released && !waitingReceivers.remove(this)) {
          account.releaseBytes(byteCount);
        }
        released = true;
      }
      admitReceivers();
    }
  }
}
