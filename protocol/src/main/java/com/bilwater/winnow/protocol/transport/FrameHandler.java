package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests on an event loop, which saves a thread's wake-up. The methods must not block,
 * access a file, or take a lock whose holder may do so. A message or call that they decline goes to
 * the server's {@link RequestHandler}.
 *
 * @param <M> the message type
 */
public interface FrameHandler<M> {
  /** Returns what both handlers get in place of {@code request}, such as an envelope's content. */
  default M unwrapRequest(M request) {
    return request;
  }

  /** Returns whether it has handled the one-way {@code message}. */
  default boolean handleMessage(M message, int encodedBytes) {
    return false;
  }

  /** Returns the reply to a call, which any thread may complete, or null. */
  default @Nullable CompletableFuture<M> startCall(M request) {
    return null;
  }

  /**
   * Returns the handler of a stream that a peer has opened. A {@link WinnowException} resets the
   * stream with its reason.
   */
  default StreamHandler<M> acceptStream(M request, MessageStream<M> stream) {
    throw new WinnowException(
        ErrorCode.INVALID_PARAMETER,
        "This node serves no stream of type " + request.getClass().getSimpleName());
  }
}
