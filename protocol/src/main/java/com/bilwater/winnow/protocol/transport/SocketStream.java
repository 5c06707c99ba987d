package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.io.DiskPermit;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** A blocking socket with a deadline, usable from platform and virtual threads. */
final class SocketStream implements ByteStream {
  /** Large enough that a small message takes one system call. */
  private static final int LOOKAHEAD_BYTES = 256;

  /** The JDK copies heap buffers through a per-thread direct buffer of the size of one call. */
  private static final int MAX_HEAP_TRANSFER_BYTES = 66 << 10;

  private final StreamSocket channel;
  private final ByteBuffer lookahead = ByteBuffer.allocate(LOOKAHEAD_BYTES).limit(0);

  private volatile @Nullable Kind abortReason;

  SocketStream(StreamSocket channel) {
    this.channel = channel;
  }

  void connect() throws IOException {
    channel.connect();
  }

  /** Aborts the socket at {@code deadlineNanos}, on the runtime's monotonic clock. */
  void setDeadline(long deadlineNanos) {
    channel.setDeadline(deadlineNanos);
  }

  void clearDeadline() {
    channel.setDeadline(StreamSocket.NO_DEADLINE);
  }

  @Nullable Kind getAbortReason() {
    Kind reason = abortReason;
    return reason == null && channel.isTimedOut() ? Kind.TIMEOUT : reason;
  }

  /** Waits for input, without a limit if {@code timeoutMillis} is 0; returns whether any came. */
  boolean awaitInput(int timeoutMillis) throws IOException {
    if (!lookahead.hasRemaining()) {
      lookahead.clear();
      try {
        requireNotEnded(
            timeoutMillis == 0 ? channel.read(lookahead) : channel.read(lookahead, timeoutMillis));
      } finally {
        lookahead.flip();
      }
    }
    return lookahead.hasRemaining();
  }

  /** Reads at least 1 byte. */
  void readAvailable(ByteBuffer destination) throws IOException {
    if (!lookahead.hasRemaining() && destination.remaining() >= LOOKAHEAD_BYTES) {
      int limit = limitTransferSize(destination);
      int byteCount = channel.read(destination);
      destination.limit(limit);
      requireNotEnded(byteCount);
    } else {
      awaitInput(0);
      copyAvailable(lookahead, destination);
    }
  }

  @Override
  public void readFully(ByteBuffer destination) throws IOException {
    while (destination.hasRemaining()) {
      readAvailable(destination);
    }
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int limit = limitTransferSize(source);
      channel.write(source);
      source.limit(limit);
    }
  }

  @Override
  public void transferFrom(FileChannel file, long position, long byteCount) throws IOException {
    long offset = position;
    long endOffset = position + byteCount;
    while (offset < endOffset) {
      long sentBytes;
      try (DiskPermit _ = DiskPermit.acquireTransferPermit()) {
        sentBytes = channel.transferFrom(file, offset, endOffset - offset);
      }
      if (sentBytes == 0) {
        // Unlike the transfer, an ordinary write waits for buffer space.
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(endOffset - offset, 512));
        readFileRange(file, offset, buffer);
        write(buffer.flip());
        sentBytes = buffer.limit();
      }
      offset += sentBytes;
    }
  }

  @Override
  public void flush() {}

  @Override
  public boolean releaseBuffers() {
    return lookahead.hasRemaining();
  }

  /** Fails the current and all later operations; callable from any thread. */
  synchronized void abort(Kind reason) {
    if (getAbortReason() == null) {
      abortReason = reason;
    }
    channel.close();
  }

  void close() {
    abort(Kind.CONNECTION_RESET);
  }

  static void copyAvailable(ByteBuffer source, ByteBuffer destination) {
    int limit = source.limit();
    source.limit(source.position() + Math.min(source.remaining(), destination.remaining()));
    destination.put(source);
    source.limit(limit);
  }

  static void readFileRange(FileChannel file, long position, ByteBuffer destination)
      throws IOException {
    long offset = position;
    while (destination.hasRemaining()) {
      int byteCount;
      try (DiskPermit _ = DiskPermit.acquirePermit()) {
        byteCount = file.read(destination, offset);
      }
      if (byteCount < 0) {
        throw new EOFException("The file of a body ends before offset " + offset);
      }
      offset += byteCount;
    }
  }

  private static int limitTransferSize(ByteBuffer buffer) {
    int limit = buffer.limit();
    if (!buffer.isDirect() && buffer.remaining() > MAX_HEAP_TRANSFER_BYTES) {
      buffer.limit(buffer.position() + MAX_HEAP_TRANSFER_BYTES);
    }
    return limit;
  }

  private static void requireNotEnded(int byteCount) throws EOFException {
    if (byteCount < 0) {
      throw new EOFException("Connection closed by the peer");
    }
  }
}
