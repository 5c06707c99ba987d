package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.core.system.CpuPriority;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and writes a connection's {@link FrameQueue}, on one thread at a time. A sender does
 * that itself where it can, because waking the loop costs more than the write.
 */
final class FrameWriter {
  /** After this many writes a thread leaves the rest to the loop, or the loop to its next turn. */
  private static final int MAX_CONSECUTIVE_WRITES = 4;

  private static final int MIN_WRITE_BYTES =
      RecordCipher.MAX_PLAINTEXT_BYTES + RecordCipher.MAX_OVERHEAD_BYTES;

  private final Connection connection;
  private final TransportResources resources;
  private final StreamSocket socket;
  private final @Nullable RecordCipher encryptor;
  private final AtomicBoolean flushScheduled = new AtomicBoolean();

  // The connection's monitor guards these two.
  private boolean writing;
  private @Nullable RefusedOutput refusedOutput;

  private record RefusedOutput(ByteBuffer bytes, HeapAccount.@Nullable Reservation reservation) {}

  FrameWriter(
      Connection connection,
      TransportResources resources,
      StreamSocket socket,
      @Nullable RecordCipher encryptor) {
    this.connection = connection;
    this.resources = resources;
    this.socket = socket;
    this.encryptor = encryptor;
  }

  /** Has the queued frames written soon. The caller must not hold the connection's monitor. */
  void flushFrames() {
    // A loop batches its frames. A preempted low-priority writer would delay control messages.
    if (EventLoop.isAnyLoopThread()
        || (!connection.isBulk() && CpuPriority.isLowPriorityThread())
        || !resources.directWritePermits.tryAcquire()) {
      scheduleFlush();
      return;
    }
    try {
      writeFrames(false);
    } finally {
      resources.directWritePermits.release();
    }
  }

  /** Continues, on the loop, once a full socket has room. */
  void resumeWriting() {
    connection.setWriteInterest(false);
    writeFrames(true);
  }

  /** The caller of this and the next method holds the connection's monitor. */
  boolean isIdle() {
    return !writing && refusedOutput == null;
  }

  void discardOutput() {
    if (refusedOutput != null) {
      releaseHeap(refusedOutput.reservation(), 0);
      refusedOutput = null;
    }
  }

  private void scheduleFlush() {
    if (!flushScheduled.getAndSet(true)) {
      connection
          .getLoop()
          .executeTask(
              () -> {
                flushScheduled.set(false);
                writeFrames(false);
              });
    }
  }

  private void writeFrames(boolean resuming) {
    RefusedOutput earlierOutput;
    synchronized (connection) {
      earlierOutput = refusedOutput;
      if (writing || (earlierOutput == null ? connection.getQueue().isEmpty() : !resuming)) {
        return;
      }
      writing = true;
      refusedOutput = null;
    }
    try (IoBuffers buffers = IoBuffers.borrowBuffers()) {
      if (earlierOutput != null) {
        buffers.wire.clear().put(earlierOutput.bytes()).flip();
        if (!writeBuffer(buffers.wire, earlierOutput.reservation())) {
          return;
        }
      }
      writeBatches(buffers);
    } catch (IOException | RuntimeException e) {
      connection.failConnection(TransportException.wrapFailure(Kind.CONNECTION_RESET, e));
    }
  }

  private void writeBatches(IoBuffers buffers) throws IOException {
    for (int writeCount = 1; ; writeCount++) {
      HeapAccount.Reservation reservation =
          resources.heap.tryReserve(HeapUse.UNWRITTEN_OUTPUT, getCharge(IoBuffers.WIRE_BYTES));
      try {
        buffers.wire.clear().limit(reservation == null ? MIN_WRITE_BYTES : IoBuffers.WIRE_BYTES);
        encodeBatch(buffers);
      } catch (IOException | RuntimeException e) {
        releaseHeap(reservation, 0);
        throw e;
      }
      if (!writeBuffer(buffers.wire.flip(), reservation)) {
        return;
      }
      boolean drained;
      synchronized (connection) {
        drained = connection.getQueue().isEmpty();
        if (!drained && writeCount < MAX_CONSECUTIVE_WRITES) {
          continue;
        }
        writing = false;
      }
      if (drained) {
        connection.advanceRetirement();
      } else {
        scheduleFlush();
      }
      return;
    }
  }

  private void encodeBatch(IoBuffers buffers) throws IOException {
    List<Runnable> sentActions = new ArrayList<>();
    try {
      if (encryptor == null) {
        drainQueue(buffers.wire, sentActions);
        return;
      }
      boolean drained = false;
      while (!drained && buffers.wire.remaining() >= MIN_WRITE_BYTES) {
        ByteBuffer record = buffers.plaintextView.clear().limit(RecordCipher.MAX_PLAINTEXT_BYTES);
        drained = drainQueue(record, sentActions);
        if (record.position() > 0) {
          encryptor.encryptRecord(buffers, record.position());
        }
      }
    } finally {
      sentActions.forEach(Runnable::run);
    }
  }

  private boolean drainQueue(ByteBuffer destination, List<Runnable> sentActions) {
    int startPosition = destination.position();
    boolean drained;
    synchronized (connection) {
      connection.getQueue().drainOutput(destination, sentActions);
      drained = connection.getQueue().isEmpty();
    }
    NodeCounter.TRANSPORT_SENT_BYTES.addCount(destination.position() - startPosition);
    return drained;
  }

  /**
   * Returns whether the socket took all of {@code wire}. Otherwise it keeps the rest, and gives up
   * the writer's role.
   *
   * @param reservation is reduced to the output that is kept
   */
  private boolean writeBuffer(ByteBuffer wire, HeapAccount.@Nullable Reservation reservation)
      throws IOException {
    int keptBytes = 0;
    try {
      while (wire.hasRemaining()) {
        if (socket.write(wire) == 0) {
          keptBytes = keepOutput(wire, reservation);
          return false;
        }
      }
      return true;
    } finally {
      releaseHeap(reservation, keptBytes);
    }
  }

  private int keepOutput(ByteBuffer wire, HeapAccount.@Nullable Reservation reservation) {
    ByteBuffer rest = ByteBuffer.allocate(wire.remaining()).put(wire).flip();
    synchronized (connection) {
      if (connection.isClosed()) {
        return 0;
      }
      refusedOutput = new RefusedOutput(rest, reservation);
      writing = false;
    }
    connection.getLoop().executeTask(() -> connection.setWriteInterest(true));
    return rest.capacity();
  }

  private static void releaseHeap(HeapAccount.@Nullable Reservation reservation, int keptBytes) {
    if (reservation != null) {
      reservation.shrinkTo(getCharge(keptBytes));
    }
  }

  /** One record is free, so that every connection can always write. */
  private static int getCharge(int byteCount) {
    return Math.max(0, byteCount - MIN_WRITE_BYTES);
  }
}
