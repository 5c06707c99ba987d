package com.bilwater.winnow.protocol.transport;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.ScopedLock;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a call with bodies, for a thread that blocks. The request and the reply are each
 * prefixed with the size of their body, whose bytes follow as pages.
 */
final class BodyStream implements StreamHandler<byte[]>, BodyReader, BodyWriter {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int WINDOW_CHUNK_COUNT = 4;

  private final TransportResources resources;
  private final WireStream stream;
  private final Duration timeout;
  private final ScopedLock lock = new ScopedLock();
  private final Condition changed = lock.newCondition();
  private final Semaphore sentChunks = new Semaphore(0);

  // The lock guards these.
  private final Queue<Long> creditSizes = new ArrayDeque<>();
  private final Queue<MemorySegment> receivedChunks = new ArrayDeque<>();
  private byte @Nullable [] reply;
  private @Nullable TransportException failure;

  /** While it is set, it bounds all waits together. Otherwise each has {@link #timeout}. */
  private long deadlineNanos = StreamSocket.NO_DEADLINE;

  private final Queue<ByteBuffer> grantedChunks = new ArrayDeque<>();
  private @Nullable ByteBuffer inputChunk;
  private @Nullable ByteBuffer outputChunk;
  private boolean windowGranted;
  private long unreadBytes;
  private long unreceivedBytes;
  private long unwrittenBytes;
  private long reservedBytes;

  BodyStream(TransportResources resources, WireStream stream, Duration timeout) {
    this.resources = resources;
    this.stream = stream;
    this.timeout = timeout;
  }

  static byte[] prefixMessage(byte[] message, Body body) throws TransportException {
    TransportOptions.checkMessageLength(
        Long.BYTES + message.length, MessageStream.MAX_MESSAGE_BYTES);
    return ByteBuffer.allocate(Long.BYTES + message.length)
        .putLong(body.getSizeBytes())
        .put(message)
        .array();
  }

  /** Prepares to read the body that {@code prefixed} announces, and returns its message. */
  byte[] startInput(byte[] prefixed) {
    unreadBytes = ByteBuffer.wrap(prefixed).getLong();
    unreceivedBytes = unreadBytes;
    return Arrays.copyOfRange(prefixed, Long.BYTES, prefixed.length);
  }

  /** Sends the body of the request, and returns the reply message, all before the deadline. */
  byte[] awaitReply(Body body, long callDeadlineNanos) throws IOException {
    deadlineNanos = callDeadlineNanos;
    writeBody(body);
    byte[] prefixedReply = awaitValue(() -> reply);
    deadlineNanos = StreamSocket.NO_DEADLINE;
    return startInput(prefixedReply);
  }

  void sendReply(byte[] message, Body body) throws IOException {
    byte[] prefixed = prefixMessage(message, body);
    if (body.getSizeBytes() == 0) {
      stream.endStream(prefixed);
    } else {
      stream.sendHeader(prefixed);
      writeBody(body);
      stream.endStream(FrameType.NO_PAYLOAD);
    }
  }

  /** Releases the buffers, and resets the stream if {@code reason} is not null. */
  void closeStream(@Nullable Reason reason) {
    if (reason != null) {
      stream.resetStream(reason);
    }
    resources.bodyWindows.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  @Override
  public long getRemainingBytes() {
    return unreadBytes;
  }

  @Override
  public void readFully(ByteBuffer destination) throws TransportException {
    if (destination.remaining() > unreadBytes) {
      throw TransportException.createProtocolError(
          "Expected %d body bytes but only %d remain"
              .formatted(destination.remaining(), unreadBytes));
    }
    while (destination.hasRemaining()) {
      ByteBuffer chunk = inputChunk != null && inputChunk.hasRemaining() ? inputChunk : takeChunk();
      int startPosition = chunk.position();
      FrameQueue.copyAvailable(chunk, destination);
      unreadBytes -= chunk.position() - startPosition;
    }
  }

  private ByteBuffer takeChunk() throws TransportException {
    if (inputChunk != null) {
      if (unreceivedBytes > (long) grantedChunks.size() * inputChunk.capacity()
          || grantedChunks.isEmpty()) {
        grantChunk(inputChunk);
      }
      inputChunk = null;
    } else if (!windowGranted) {
      windowGranted = true;
      int chunkCount =
          (int) Math.min(WINDOW_CHUNK_COUNT, Math.ceilDiv(unreadBytes, CHUNK_BYTES))
              - grantedChunks.size();
      int chunkBytes = reserveChunks(unreadBytes, chunkCount);
      stream.batchFrames(
          () -> {
            for (int index = 0; index < chunkCount; index++) {
              grantChunk(ByteBuffer.allocate(chunkBytes));
            }
          });
    }
    int byteCount = (int) awaitValue(receivedChunks::poll).byteSize();
    unreceivedBytes -= byteCount;
    inputChunk = grantedChunks.remove().limit(byteCount);
    return inputChunk;
  }

  private void grantChunk(ByteBuffer chunk) {
    grantedChunks.add(chunk.clear());
    stream.grantCredit(MemorySegment.ofBuffer(chunk), 0);
  }

  /** Returns the size of each of {@code chunkCount} buffers for a body of {@code bodyBytes}. */
  private int reserveChunks(long bodyBytes, int chunkCount) {
    int chunkBytes = (int) Math.min(CHUNK_BYTES, bodyBytes);
    if (resources.bodyWindows.tryReserve((long) chunkCount * chunkBytes)) {
      reservedBytes += (long) chunkCount * chunkBytes;
      return chunkBytes;
    }
    return Math.min(chunkBytes, MIN_CHUNK_BYTES);
  }

  private void writeBody(Body body) throws IOException {
    unwrittenBytes = body.getSizeBytes();
    if (unwrittenBytes > 0) {
      outputChunk = ByteBuffer.allocate(reserveChunks(unwrittenBytes, 1));
    }
    body.writeTo(this);
    outputChunk = null;
    if (unwrittenBytes != 0) {
      throw TransportException.createProtocolError(
          "Body is " + unwrittenBytes + " bytes short of its size");
    }
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    checkOutputSize(source.remaining());
    while (source.hasRemaining()) {
      ByteBuffer chunk = requireNonNull(outputChunk);
      int startPosition = chunk.position();
      FrameQueue.copyAvailable(source, chunk);
      advanceOutput(chunk, chunk.position() - startPosition);
    }
  }

  private void checkOutputSize(long byteCount) throws TransportException {
    if (byteCount > unwrittenBytes) {
      throw TransportException.createProtocolError(
          "Body exceeds its size by " + (byteCount - unwrittenBytes) + " bytes");
    }
  }

  /** Sends {@code chunk} if it is full or the last. A peer that has replied gets no more bytes. */
  private void advanceOutput(ByteBuffer chunk, int addedBytes) throws TransportException {
    unwrittenBytes -= addedBytes;
    if (chunk.hasRemaining() && unwrittenBytes > 0) {
      return;
    }
    MemorySegment bytes = MemorySegment.ofBuffer(chunk.flip());
    while (bytes.byteSize() > 0) {
      long creditBytes = awaitValue(() -> reply == null ? creditSizes.poll() : Long.valueOf(-1));
      if (creditBytes < 0) {
        break;
      }
      long byteCount = Math.min(creditBytes, bytes.byteSize());
      if (stream.trySendPages(bytes.asSlice(0, byteCount), 0, sentChunks::release)) {
        try {
          if (!resources.runtime.tryAcquire(sentChunks, 1, getWaitLimit())) {
            throw TransportException.createTimeout(timeout);
          }
        } catch (InterruptedException e) {
          throw createInterruption();
        }
      }
      bytes = bytes.asSlice(byteCount);
    }
    chunk.clear();
  }

  private <T> T awaitValue(Supplier<@Nullable T> source) throws TransportException {
    try (var _ = lock.acquireLock()) {
      long endNanos = resources.runtime.getTimeNanos() + getWaitLimit().toNanos();
      while (true) {
        T value = source.get();
        long remainingNanos = endNanos - resources.runtime.getTimeNanos();
        if (value != null) {
          return value;
        } else if (failure != null) {
          throw failure;
        } else if (remainingNanos <= 0) {
          throw TransportException.createTimeout(timeout);
        }
        var _ = resources.runtime.awaitCondition(changed, Duration.ofNanos(remainingNanos));
      }
    } catch (InterruptedException e) {
      throw createInterruption();
    }
  }

  private Duration getWaitLimit() {
    return deadlineNanos == StreamSocket.NO_DEADLINE
        ? timeout
        : Duration.ofNanos(deadlineNanos - resources.runtime.getTimeNanos());
  }

  private static TransportException createInterruption() {
    Thread.currentThread().interrupt();
    return ConnectionTable.createCancellation();
  }

  /** Lets a small reply arrive with its message. */
  @Override
  public void handleOpen(MessageStream<byte[]> opened) {
    if (resources.bodyWindows.tryReserve(CHUNK_BYTES)) {
      reservedBytes += CHUNK_BYTES;
      grantChunk(ByteBuffer.allocate(CHUNK_BYTES));
    }
  }

  @Override
  public void handleHeader(byte[] header) {
    changeState(() -> reply = header);
  }

  @Override
  public void handleCredit(long byteCount, long recordCount) {
    changeState(() -> creditSizes.add(byteCount));
  }

  @Override
  public void handlePages(MemorySegment pages, long recordCount) {
    changeState(() -> receivedChunks.add(pages));
  }

  @Override
  public void handleEnd(byte[] trailer) {
    if (trailer.length > 0) {
      handleHeader(trailer);
    }
  }

  @Override
  public void handleReset(Reason reason) {
    TransportException connectionFailure = stream.getFailure();
    Kind kind =
        reason.code() == ErrorCode.INTERNAL_ERROR ? Kind.REMOTE_ERROR : Kind.CONNECTION_RESET;
    changeState(
        () ->
            failure =
                connectionFailure != null
                    ? connectionFailure
                    : new TransportException(kind, reason.message()));
  }

  private void changeState(Runnable change) {
    try (var _ = lock.acquireLock()) {
      change.run();
      changed.signal();
    }
  }
}
