package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * Gives the writes to a socket's stream a timeout, which sockets have only for reads. Each write
 * runs in a virtual thread, whose interruption closes the socket.
 */
final class TimedOutputStream extends FilterOutputStream {
  /** Limits a write, so that the timeout does not demand a high rate. */
  private static final int MAX_WRITE_BYTES = 128 << 10;

  private final Duration timeout;

  TimedOutputStream(OutputStream output, Duration timeout) {
    super(output);
    this.timeout = timeout;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int start = 0; start < length; start += MAX_WRITE_BYTES) {
      writeSlice(bytes, offset + start, Math.min(MAX_WRITE_BYTES, length - start));
    }
  }

  /** Each write has already been flushed. */
  @Override
  public void flush() {}

  private void writeSlice(byte[] bytes, int offset, int length) throws IOException {
    FutureTask<Boolean> write =
        new FutureTask<>(
            () -> {
              out.write(bytes, offset, length);
              out.flush();
              return true;
            });
    NodeRuntime.getCurrent().startVirtualThread(write);
    try {
      NodeRuntime.getCurrent().awaitResult(write, timeout);
    } catch (ExecutionException e) {
      throw new IOException("a write failed: " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IOException("a write timed out after " + timeout.toSeconds() + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("a write was interrupted", e);
    } finally {
      write.cancel(true);
    }
  }
}
