package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the {@link RpcServer} at a "host:port" address. One thread-safe instance serves a process.
 *
 * <p>Each call has a pooled connection to itself, so calls never wait for each other and are not
 * ordered. A call that finds its pooled connection closed is sent once more on a new one; requests
 * must therefore be idempotent.
 *
 * @param <M> the type of requests and replies, encoded with {@code RecordCodec}
 */
public interface RpcClient<M> extends AutoCloseable {
  /** Creates a client that uses TCP. */
  static <M> RpcClient<M> create(
      Class<M> messageType, ClusterCredentials credentials, TransportOptions options) {
    return new SocketRpcClient<>(messageType, credentials, options);
  }

  /**
   * Sends {@code request} followed by {@code body}, and blocks until the reply message arrives.
   * {@code timeout} bounds that, connection setup included, and then each read of the reply's body.
   * Interrupting the thread cancels the call.
   */
  Response<M> exchange(String address, M request, Body body, Duration timeout)
      throws TransportException;

  /** Makes a blocking call without bodies. */
  default M call(String address, M request, Duration timeout) throws TransportException {
    try (Response<M> response = exchange(address, request, Body.EMPTY, timeout)) {
      return response.getMessage();
    }
  }

  /**
   * Makes a call without blocking. The future completes on a transport thread, on failure with a
   * {@link TransportException}. Cancelling it closes the call's connection.
   */
  CompletableFuture<M> callAsync(String address, M request, Duration timeout);

  /** Returns whether a call to {@code address} would probably need no handshake. */
  boolean hasIdleConnection(String address);

  /** Fails the current calls to {@code address} with {@code CANCELLED}. */
  void cancelCalls(String address);

  /** Cancels all calls and closes all connections. */
  @Override
  void close();
}
