package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.error.Reason;
import java.lang.foreign.MemorySegment;

/**
 * Receives what the other end of a {@link MessageStream} sends. The methods run one at a time on an
 * event loop, and must not block or access a file. An exception resets the stream.
 *
 * @param <M> the message type
 */
public interface StreamHandler<M> {
  /**
   * Runs first, on the opener's thread within {@link RpcClient#openStream}. Credits that it grants
   * travel with the request. It is not called for an accepted stream.
   */
  default void handleOpen(MessageStream<M> stream) {}

  default void handleHeader(M header) {}

  /** Announces one credit, which permits one {@link MessageStream#trySendPages}. */
  default void handleCredit(long byteCount, long recordCount) {}

  /** Returns the oldest granted buffer, of which {@code pages} is the filled prefix. */
  default void handlePages(MemorySegment pages, long recordCount) {}

  void handleEnd(M trailer);

  /**
   * Reports that the stream is closed, and that the transport has released its buffers. A failure
   * of the network has the code {@code CLUSTER_UNAVAILABLE}.
   */
  void handleReset(Reason reason);
}
