package com.bilwater.winnow.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/**
 * Lets one thread serve many sockets. Readiness is level-triggered, and may be spurious. Only that
 * thread may use the selector and its sockets, except for {@link #wakeUp}, closing a socket, and
 * writing to a connected one. Closing a socket ends its registration without a call of its handler,
 * and so does a socket's deadline.
 */
public interface StreamSelector extends Closeable {
  /** Runs within {@link #selectSockets}. */
  @FunctionalInterface
  interface Handler {
    /** The end of the stream and a failure, also of connecting, count as readiness. */
    void handleReadiness(boolean readable, boolean writable);
  }

  /** The membership of a socket. */
  interface Registration {
    /** Selects the events of interest, at first only {@code readable}; no effect after a close. */
    void setInterest(boolean readable, boolean writable);
  }

  /**
   * Makes {@code socket} non-blocking, and starts to connect it unless it is connected. From now
   * on, a read or write that would wait returns 0, also while the socket is connecting.
   */
  Registration registerSocket(StreamSocket socket, Handler handler) throws IOException;

  /**
   * Waits for readiness, {@link #wakeUp}, an interrupt or {@code timeout}, and runs the handlers.
   * It does not wait if {@code timeout} is not positive, and rounds it up to milliseconds.
   */
  void selectSockets(Duration timeout) throws IOException;

  /** Ends the current or the next wait of {@link #selectSockets}. Any thread may call it. */
  void wakeUp();

  /** Leaves the sockets open. */
  @Override
  void close() throws IOException;
}
