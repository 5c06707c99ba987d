package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.UnresolvedAddressException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts authenticated connections, and passes their requests to a {@link FrameHandler} on an
 * event loop, or to a {@link RequestHandler} on a thread.
 *
 * @param <M> the type of requests and replies, encoded with {@code RecordCodec}
 */
public final class RpcServer<M> implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);
  private static final long ACCEPT_RETRY_NANOS = 5_000_000;
  private static final long MIN_WARNING_INTERVAL_NANOS = 10_000_000_000L;

  /** How long a connection may take to authenticate before a newer one may replace it. */
  private static final long HANDSHAKE_GRACE_NANOS = 5_000_000_000L;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final StreamListener listener;
  private final int port;
  private final TransportOptions options;
  private final Class<M> messageType;
  private final ConnectionTable table;
  private final RpcClient<M> client;
  private final ElasticExecutor handshakeThreads =
      TransportResources.getInstance().handshakeThreads;

  /** The sockets whose handshake is running, the oldest first. Its monitor guards it. */
  private final SequencedMap<StreamSocket, Long> acceptNanosBySocket = new LinkedHashMap<>();

  private volatile long nextWarningNanos;
  private volatile @Nullable Thread acceptorThread;

  private RpcServer(
      StreamListener listener,
      Class<M> messageType,
      ConnectionTable table,
      TransportOptions options) {
    this.listener = listener;
    this.port = listener.getPort();
    this.messageType = messageType;
    this.table = table;
    this.options = options;
    client = new MultiplexedClient<>(messageType, table, options);
  }

  /** Listens on "host:port", where port 0 selects a free one. Requests wait for {@link #start}. */
  public static <M> RpcServer<M> bind(
      String address,
      Class<M> messageType,
      ClusterCredentials credentials,
      TransportOptions options)
      throws IOException {
    ConnectionTable table = new ConnectionTable(credentials, options);
    InetSocketAddress socketAddress = Addresses.parseUnresolvedAddress(address);
    StreamListener listener;
    try {
      listener = NodeRuntime.getCurrent().openListener(socketAddress);
    } catch (IOException | UnresolvedAddressException e) {
      throw new IOException("Cannot listen on " + address + ": " + e, e);
    }
    return new RpcServer<>(listener, messageType, table, options);
  }

  /** Starts serving all requests with {@code handler}. */
  public void start(RequestHandler<M> handler) {
    start(handler, new FrameHandler<>() {});
  }

  /** Starts serving. {@code requestHandler} gets what {@code frameHandler} declines. */
  public void start(RequestHandler<M> requestHandler, FrameHandler<M> frameHandler) {
    table.setProcessor(new RequestProcessor<>(messageType, requestHandler, frameHandler, options));
    acceptorThread = runtime.startServiceThread("rpc-acceptor", this::acceptConnections);
  }

  /**
   * Returns a client that shares its connections with this server, and ends with it. A peer that
   * does the same then needs no connection of its own to {@code advertisedAddress}.
   */
  public RpcClient<M> getClient(String advertisedAddress) {
    table.setOwnAddress(advertisedAddress);
    return client;
  }

  public int getPort() {
    return port;
  }

  /** Returns the number of accepted connections in use. */
  public int getConnectionCount() {
    return table.countInboundConnections();
  }

  /** Frees the port and closes all connections. Running handlers are not interrupted. */
  @Override
  public void close() {
    try {
      listener.close();
      Thread thread = acceptorThread;
      if (thread != null) {
        // The kernel frees the port only when the blocked accept call has returned.
        var _ = runtime.joinThread(thread, options.stallTimeout());
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot close port {}", port, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    synchronized (acceptNanosBySocket) {
      acceptNanosBySocket.keySet().forEach(StreamSocket::close);
    }
    table.close();
  }

  private void acceptConnections() {
    while (listener.isOpen()) {
      try {
        StreamSocket socket = listener.acceptSocket();
        NodeCounter.TRANSPORT_ACCEPTED_CONNECTIONS.addCount(1);
        while (!tryMakeRoom() && listener.isOpen()) {
          runtime.parkNanos(ACCEPT_RETRY_NANOS);
        }
        synchronized (acceptNanosBySocket) {
          acceptNanosBySocket.put(socket, runtime.getTimeNanos());
        }
        handshakeThreads.executeAction(
            () -> runHandshake(socket), ConnectionTable.MAX_HANDSHAKE_THREADS);
      } catch (IOException e) {
        if (listener.isOpen()) {
          logWarning("Cannot accept a connection on port " + port + ": " + e);
          runtime.parkNanos(ACCEPT_RETRY_NANOS);
        }
      }
    }
  }

  /** Makes room for one connection, by ending an overdue handshake or an idle connection. */
  private boolean tryMakeRoom() {
    int maxCount = options.maxServerConnections();
    int handshakeCount;
    synchronized (acceptNanosBySocket) {
      var oldest = acceptNanosBySocket.firstEntry();
      if (oldest != null
          && runtime.getTimeNanos() - oldest.getValue() > HANDSHAKE_GRACE_NANOS
          && (2 * acceptNanosBySocket.size() >= maxCount
              || acceptNanosBySocket.size() + getConnectionCount() >= maxCount)) {
        acceptNanosBySocket.remove(oldest.getKey());
        oldest.getKey().close();
      }
      handshakeCount = acceptNanosBySocket.size();
    }
    // Unauthenticated peers can displace only a part of the connections that are in use.
    return handshakeCount < Math.ceilDiv(maxCount, 2)
        && table.tryLimitInboundConnections(maxCount - handshakeCount - 1);
  }

  private void runHandshake(StreamSocket socket) {
    boolean accepted = false;
    try {
      table.acceptSocket(socket);
      accepted = true;
    } catch (TransportException e) {
      logWarning(
          "Rejected a connection from %s: %s".formatted(socket.describePeer(), e.getMessage()));
    } catch (IOException e) {
      LOGGER.debug("A handshake on port {} failed", port, e);
    } finally {
      synchronized (acceptNanosBySocket) {
        acceptNanosBySocket.remove(socket);
      }
      if (!accepted) {
        socket.close();
      }
    }
  }

  /** Logs at a limited rate, because unauthenticated peers can cause these warnings. */
  private void logWarning(String message) {
    long nowNanos = runtime.getTimeNanos();
    if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + MIN_WARNING_INTERVAL_NANOS;
      LOGGER.warn("{}", message);
    }
  }
}
