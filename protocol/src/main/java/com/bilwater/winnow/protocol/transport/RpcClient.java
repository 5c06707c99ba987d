package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Calls the {@link RpcServer} at a "host:port" address. One thread-safe instance serves a process.
 *
 * <p>All requests to an address share a control and a bulk connection, but never wait for each
 * other's handlers, and are not ordered. A call whose established connection is reset is sent once
 * more on a new one; requests must therefore be idempotent.
 *
 * @param <M> the type of requests and replies, encoded with {@code RecordCodec}
 */
public interface RpcClient<M> extends AutoCloseable {
  /** Creates a client that uses TCP. */
  static <M> RpcClient<M> create(
      Class<M> messageType, ClusterCredentials credentials, TransportOptions options) {
    return new MultiplexedClient<>(messageType, new ConnectionTable(credentials, options), options);
  }

  /**
   * Blocks until the reply arrives. {@code timeout} includes the connection setup. Interrupting the
   * thread cancels the call.
   */
  M call(String address, M request, Duration timeout) throws TransportException;

  /**
   * Makes a call without blocking. The future completes on an event loop, so its callbacks must not
   * block. It fails with a {@link TransportException}, and cancelling it ends the call.
   */
  CompletableFuture<M> callAsync(String address, M request, Duration timeout);

  /** Sends a one-way message without blocking. It may be lost without notice, or overtaken. */
  default void sendMessage(String address, M message) {
    var _ = callAsync(address, message, Duration.ofSeconds(20));
  }

  /**
   * Opens a stream without blocking. A failure to connect arrives as a reset.
   *
   * @param expectedBytes an estimate of the most bytes that will be in transit at once; a large
   *     stream uses a bulk connection
   */
  default MessageStream<M> openStream(
      String address,
      M request,
      StreamPriority priority,
      long expectedBytes,
      StreamHandler<M> handler) {
    throw new UnsupportedOperationException("This client cannot open a stream to " + address);
  }

  /**
   * Passes to {@code listener}, on an event loop, each address whose control connection breaks or
   * cannot be opened. That does not prove that the peer has ended.
   */
  default void addDisconnectListener(Consumer<String> listener) {}

  /** Starts to open the connection that a stream of {@code expectedBytes} would use. */
  default void openConnection(String address, long expectedBytes) {}

  /** Fails the current calls to {@code address} with {@code CANCELLED}, and resets its streams. */
  void cancelCalls(String address);

  /** Cancels all calls and closes all connections. */
  @Override
  void close();
}
