package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.error.Reason;
import java.lang.foreign.MemorySegment;

/**
 * One end of a stream of headers and pages in both directions. The methods are thread-safe, never
 * wait, and have no effect once the stream is closed.
 *
 * <p>Headers, pages and the trailer of one direction arrive in order. An encoded request, header or
 * trailer has at most {@link #MAX_MESSAGE_BYTES}. The opener's trailer ends only its direction; the
 * acceptor's trailer or a reset closes the stream. A stream has no timeout of its own. Its segments
 * are native or backed by a byte array, and smaller than 2 GiB.
 *
 * @param <M> the message type
 */
public interface MessageStream<M> {
  int MAX_MESSAGE_BYTES = 64 << 10;

  StreamPriority getPriority();

  /** Returns a value that is equal for the streams of one connection. */
  Object getConnectionKey();

  void sendHeader(M header);

  /**
   * Lets the peer make one call of {@link #trySendPages}, of at most the size of {@code buffer} and
   * {@code recordCount} records. Credits are used in order. The transport owns {@code buffer} until
   * {@link StreamHandler#handlePages} returns it or the stream is closed.
   */
  void grantCredit(MemorySegment buffer, long recordCount);

  /**
   * Uses up the oldest credit for {@code pages}, which may be empty. Returns false, and sends
   * nothing, if there is no credit, the pages exceed it, or the stream is closed.
   *
   * @param onSent runs once the transport no longer reads {@code pages}, also after a reset. It may
   *     run on any thread that uses the connection, even within this call. It must not block, or
   *     take a lock whose holder may wait.
   */
  boolean trySendPages(MemorySegment pages, long recordCount, Runnable onSent);

  /**
   * Like {@link #trySendPages}, but for the leading bytes of pages that exceed the sender's buffer.
   * The rest of the credit remains, and the receiver sees all parts as one.
   */
  boolean trySendPart(MemorySegment bytes, Runnable onSent);

  void endStream(M trailer);

  /**
   * Closes the stream, and tells the peer but not this end's handler. Once this returns, the
   * transport touches no buffer of the stream, although a handler method that the loop has already
   * begun to call may still run.
   */
  void resetStream(Reason reason);

  /** Runs {@code action}, and then writes all that it has sent on this stream at once. */
  void batchFrames(Runnable action);
}
