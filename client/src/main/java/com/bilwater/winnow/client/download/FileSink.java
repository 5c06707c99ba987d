package com.bilwater.winnow.client.download;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Writes a download, or one of its segments, to a file. Full buffers are written in background
 * threads, past the page cache, so that writing overlaps the transfer and leaves nothing for the
 * final fsync. A download of one buffer starts no thread.
 */
final class FileSink extends OutputStream {
  static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("winnow-download").factory());

  private static final int MAX_BUFFER_BYTES = 2 << 20;
  private static final int MAX_PENDING_BUFFERS = 6;

  private final AtomicFile file;
  private final Deque<CompletableFuture<ByteBuffer>> pendingWrites = new ArrayDeque<>();
  private final int bufferBytes;
  private ByteBuffer buffer;
  private long bufferOffset;

  /** Writes from {@code offset} on. {@code expectedBytes} only sizes the buffers. */
  FileSink(AtomicFile file, long offset, long expectedBytes) {
    this.file = file;
    bufferOffset = offset;
    long alignedBytes =
        (expectedBytes / AtomicFile.ALIGNMENT_BYTES + 1) * AtomicFile.ALIGNMENT_BYTES;
    bufferBytes = (int) Math.min(MAX_BUFFER_BYTES, alignedBytes);
    buffer = allocateBuffer();
  }

  /** Returns about the most memory that the buffers for {@code expectedBytes} take. */
  static long estimateMemoryBytes(long expectedBytes) {
    return Math.min(2 * expectedBytes, (long) MAX_PENDING_BUFFERS * MAX_BUFFER_BYTES);
  }

  private ByteBuffer allocateBuffer() {
    return ByteBuffer.allocateDirect(bufferBytes + AtomicFile.ALIGNMENT_BYTES - 1)
        .alignedSlice(AtomicFile.ALIGNMENT_BYTES);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    // Another sink may write the bytes before this one's first aligned offset.
    int unalignedBytes = Math.min(length, Math.floorMod(-bufferOffset, AtomicFile.ALIGNMENT_BYTES));
    file.writeBytes(ByteBuffer.wrap(bytes, offset, unalignedBytes), bufferOffset);
    bufferOffset += unalignedBytes;
    for (int copiedBytes = unalignedBytes; copiedBytes < length; ) {
      if (!buffer.hasRemaining()) {
        submitBuffer(buffer.flip(), bufferOffset);
      }
      int byteCount = Math.min(length - copiedBytes, buffer.remaining());
      buffer.put(bytes, offset + copiedBytes, byteCount);
      copiedBytes += byteCount;
    }
  }

  private void submitBuffer(ByteBuffer bytes, long fileOffset) {
    pendingWrites.addLast(
        CompletableFuture.supplyAsync(
            () -> {
              file.writeAlignedBytes(bytes, fileOffset);
              return bytes.clear();
            },
            THREADS));
    bufferOffset += bufferBytes;
    buffer =
        pendingWrites.size() < MAX_PENDING_BUFFERS && !pendingWrites.getFirst().isDone()
            ? allocateBuffer()
            : awaitWrite();
  }

  /** Writes the remaining bytes, and waits for all writes. */
  void finishWrites() {
    while (!pendingWrites.isEmpty()) {
      awaitWrite();
    }
    file.writeBytes(buffer.flip(), bufferOffset);
  }

  /** Waits until no thread uses the file, so that a retry can truncate it. */
  @Override
  public void close() {
    pendingWrites.forEach(write -> write.handle((_, _) -> true).join());
  }

  /** Returns the buffer of the oldest write. */
  private ByteBuffer awaitWrite() {
    return awaitResult(pendingWrites.removeFirst());
  }

  /** Waits for {@code future}, and rethrows its unchecked failure. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
