package com.bilwater.winnow.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;

/**
 * A TCP connection without Nagle's algorithm, which blocks unless a {@link StreamSelector} has it.
 * One thread may read while another writes. As with a {@code SocketChannel}, an interrupt during an
 * operation closes it.
 */
public interface StreamSocket extends ByteChannel {
  long NO_DEADLINE = Long.MAX_VALUE;

  /** Connects a socket that {@link NodeRuntime#openSocket} has returned. */
  void connect() throws IOException;

  /** Returns whether the connection has been established, even if it has ended since. */
  boolean isConnected();

  /**
   * Reads into a heap buffer that has space.
   *
   * @return the byte count, -1 at the end of the stream, or 0 after {@code timeoutMillis}, in which
   *     case the socket stays open
   */
  int read(ByteBuffer destination, int timeoutMillis) throws IOException;

  /**
   * Closes the socket when {@link NodeRuntime#getTimeNanos} reaches {@code deadlineNanos}, unless
   * another deadline or {@link #NO_DEADLINE} is set before.
   */
  void setDeadline(long deadlineNanos);

  /** Returns whether a deadline has closed the socket. */
  boolean isTimedOut();

  /** Returns the peer's address, for log messages. */
  String describePeer();

  /** Fails the current and all later operations. Any thread may call it, and it does not block. */
  @Override
  void close();
}
