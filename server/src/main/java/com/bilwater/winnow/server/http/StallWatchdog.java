package com.bilwater.winnow.server.http;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Interrupts a request's thread, which closes its connection, if the request's headers or one read
 * or write take longer than 30 s. The JDK's own limits apply to whole requests and responses, so
 * they would also end a large upload or download that is making progress.
 */
final class StallWatchdog {
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long SCAN_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

  private final Map<Thread, Deadline> deadlines = new ConcurrentHashMap<>();
  private final Thread scannerThread =
      NodeRuntime.getCurrent().startServiceThread("http-watchdog", this::interruptStalledRequests);

  /** Runs {@code request} on a new thread, with its deadline armed for reading the headers. */
  Thread startRequestThread(Runnable request) {
    return NodeRuntime.getCurrent()
        .startVirtualThread(
            () -> {
              Deadline deadline = new Deadline();
              deadline.arm();
              deadlines.put(Thread.currentThread(), deadline);
              try {
                request.run();
              } finally {
                deadlines.remove(Thread.currentThread());
              }
            });
  }

  Deadline getCurrentDeadline() {
    return requireNonNull(deadlines.get(Thread.currentThread()));
  }

  /** Stops the watchdog and interrupts all requests. */
  void close() {
    scannerThread.interrupt();
    deadlines.keySet().forEach(Thread::interrupt);
  }

  private void interruptStalledRequests() {
    while (!Thread.currentThread().isInterrupted()) {
      NodeRuntime.getCurrent().parkNanos(SCAN_INTERVAL_NANOS);
      deadlines.forEach(
          (thread, deadline) -> {
            if (deadline.armed
                && NodeRuntime.getCurrent().getTimeNanos() - deadline.startNanos
                    > STALL_TIMEOUT_NANOS) {
              thread.interrupt();
            }
          });
    }
  }

  /** The timeout of one request. It is armed only while the request waits for its client. */
  static final class Deadline {
    private volatile long startNanos;
    private volatile boolean armed;

    void arm() {
      startNanos = NodeRuntime.getCurrent().getTimeNanos();
      armed = true;
    }

    void disarm() {
      armed = false;
    }

    InputStream guardInput(InputStream stream, HttpCall.AccessCheck accessCheck) {
      return new FilterInputStream(stream) {
        @Override
        public int read() throws IOException {
          byte[] value = new byte[1];
          return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          arm();
          int byteCount = in.read(bytes, offset, length);
          disarm();
          accessCheck.requireAccess();
          return byteCount;
        }

        @Override
        public void close() {}
      };
    }

    OutputStream guardOutput(OutputStream stream, HttpCall.AccessCheck accessCheck) {
      return new FilterOutputStream(stream) {
        // The JDK keeps a buffer of twice the largest write for the life of the connection.
        private static final int MAX_WRITE_BYTES = 32 << 10;

        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          for (int start = 0; start < length; start += MAX_WRITE_BYTES) {
            accessCheck.requireAccess();
            arm();
            out.write(bytes, offset + start, Math.min(MAX_WRITE_BYTES, length - start));
          }
          disarm();
        }

        @Override
        public void flush() throws IOException {
          arm();
          out.flush();
          disarm();
        }

        @Override
        public void close() {}
      };
    }
  }
}
