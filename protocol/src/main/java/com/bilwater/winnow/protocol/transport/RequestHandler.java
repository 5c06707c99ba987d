package com.bilwater.winnow.protocol.transport;

/**
 * Serves the requests of an {@link RpcServer}.
 *
 * @param <M> the message type
 */
@FunctionalInterface
public interface RequestHandler<M> {
  /**
   * Handles one request on a thread of its own, so it may block for a bounded time without delaying
   * other requests. An exception reaches the caller as {@link
   * TransportException.Kind#REMOTE_ERROR}.
   */
  M handleRequest(M request) throws Exception;
}
