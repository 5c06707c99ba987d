package com.bilwater.winnow.client;

import com.bilwater.winnow.core.result.DigestSink;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Hashes a download, writes it to a file and flushes the file, in three background threads, so that
 * these steps overlap each other and the transfer. A download of one buffer starts no thread.
 */
final class DownloadSink extends OutputStream {
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final int MAX_PENDING_BUFFERS = 8;
  private static final long FLUSH_INTERVAL_BYTES = 4 << 20;
  static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("winnow-download").factory());

  private final AtomicFile file;
  private final DigestSink digest = new DigestSink();
  private final Deque<CompletableFuture<byte[]>> pendingBuffers = new ArrayDeque<>();
  private CompletableFuture<?> lastHash = CompletableFuture.allOf();
  private CompletableFuture<?> lastWrite = lastHash;
  private CompletableFuture<?> lastFlush = lastHash;
  private byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private long unflushedBytes;

  /** Discards the contents of {@code file}. */
  DownloadSink(AtomicFile file) throws IOException {
    file.truncate();
    this.file = file;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      if (position == BUFFER_BYTES) {
        submitBuffer(buffer);
      }
      int byteCount = Math.min(length - copiedBytes, BUFFER_BYTES - position);
      System.arraycopy(bytes, offset + copiedBytes, buffer, position, byteCount);
      position += byteCount;
      copiedBytes += byteCount;
    }
  }

  private void submitBuffer(byte[] bytes) {
    lastHash = lastHash.thenRunAsync(() -> digest.write(bytes, 0, BUFFER_BYTES), THREADS);
    lastWrite = lastWrite.thenRunAsync(() -> file.writeBytes(ByteBuffer.wrap(bytes)), THREADS);
    pendingBuffers.addLast(lastHash.thenCombine(lastWrite, (_, _) -> bytes));
    unflushedBytes += BUFFER_BYTES;
    if (unflushedBytes >= FLUSH_INTERVAL_BYTES && lastFlush.isDone()) {
      unflushedBytes = 0;
      // The chain keeps a failure, which a later flush of the same file would not report again.
      lastFlush = lastFlush.runAfterBothAsync(lastWrite, file::flushBytes, THREADS);
    }
    buffer =
        pendingBuffers.size() < MAX_PENDING_BUFFERS && !pendingBuffers.getFirst().isDone()
            ? new byte[BUFFER_BYTES]
            : awaitResult(pendingBuffers.removeFirst());
    position = 0;
  }

  /** Writes the remaining bytes, and returns the sink that has hashed all of them. */
  DigestSink finishDownload() {
    awaitResult(CompletableFuture.allOf(lastHash, lastWrite));
    digest.write(buffer, 0, position);
    file.writeBytes(ByteBuffer.wrap(buffer, 0, position));
    awaitResult(lastFlush);
    return digest;
  }

  /** Waits until no thread uses the file, so that a retry can truncate it. */
  @Override
  public void close() {
    CompletableFuture.allOf(lastWrite, lastFlush).handle((_, _) -> true).join();
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
