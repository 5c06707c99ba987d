package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.UnresolvedAddressException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts authenticated connections and passes their requests to a {@link RequestHandler}.
 *
 * <p>An idle connection is parked on a virtual thread and holds no buffer. An active one moves to a
 * platform thread, if one is free, and stays there briefly after each reply, so the next request
 * costs one kernel wake-up. Bulk requests may use more platform threads than others, because disk
 * access on a virtual thread blocks its carrier.
 *
 * @param <M> the type of requests and replies, encoded with {@code RecordCodec}
 */
public final class RpcServer<M> implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);
  private static final int MAX_LINGERING_THREADS = 32;
  private static final int MAX_PLATFORM_THREADS = 64;
  private static final int LINGER_MILLIS = 2000;
  private static final int IDLE_TIMEOUT_MILLIS = 600_000;

  private static final long ACCEPT_RETRY_NANOS = 5_000_000;
  private static final long MIN_WARNING_INTERVAL_NANOS = 10_000_000_000L;
  private static final long NOT_EVICTABLE = Long.MAX_VALUE;

  /** How long a connection may take to authenticate before a newer one may replace it. */
  private static final long HANDSHAKE_GRACE_NANOS = 5_000_000_000L;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final StreamListener listener;
  private final int port;
  private final TransportOptions options;
  private final Class<M> messageType;
  private final Handshake handshake;
  private final ElasticExecutor executor = new ElasticExecutor("rpc-server");
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
  private volatile long nextWarningNanos;
  private volatile @Nullable Thread acceptorThread;

  private RpcServer(
      StreamListener listener,
      Class<M> messageType,
      Handshake handshake,
      TransportOptions options) {
    this.listener = listener;
    this.port = listener.getPort();
    this.messageType = messageType;
    this.handshake = handshake;
    this.options = options;
  }

  /** Listens on "host:port", where port 0 selects a free one. Requests wait for {@link #start}. */
  public static <M> RpcServer<M> bind(
      String address,
      Class<M> messageType,
      ClusterCredentials credentials,
      TransportOptions options)
      throws IOException {
    Handshake handshake = new Handshake(credentials, options.tlsEnabled());
    InetSocketAddress socketAddress = Addresses.parseUnresolvedAddress(address);
    StreamListener listener;
    try {
      listener = NodeRuntime.getCurrent().openListener(socketAddress);
    } catch (IOException | UnresolvedAddressException e) {
      throw new IOException("Cannot listen on " + address + ": " + e, e);
    }
    return new RpcServer<>(listener, messageType, handshake, options);
  }

  /** Starts serving requests with {@code handler}. */
  public void start(RequestHandler<M> handler) {
    RequestProcessor<M> processor = new RequestProcessor<>(messageType, handler, options);
    acceptorThread = runtime.startThread("rpc-acceptor", () -> acceptConnections(processor));
  }

  public int getPort() {
    return port;
  }

  /** Returns the number of open connections. */
  public int getConnectionCount() {
    return sessions.size();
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
    sessions.forEach(Session::close);
  }

  private void acceptConnections(RequestProcessor<M> processor) {
    while (listener.isOpen()) {
      try {
        StreamSocket channel = listener.acceptSocket();
        NodeCounter.TRANSPORT_ACCEPTED_CONNECTIONS.addCount(1);
        while (sessions.size() >= options.maxServerConnections() && listener.isOpen()) {
          evictIdleSession();
        }
        Session session = new Session(channel, processor);
        sessions.add(session);
        if (!listener.isOpen()) {
          session.close();
        } else {
          executor.executeAction(session, MAX_LINGERING_THREADS);
        }
      } catch (IOException e) {
        if (listener.isOpen()) {
          logWarning("Cannot accept a connection on port " + port + ": " + e);
          runtime.parkNanos(ACCEPT_RETRY_NANOS);
        }
      }
    }
  }

  /** Closes the longest-idle connection or, if all are active, waits briefly. */
  private void evictIdleSession() {
    Session oldestSession = null;
    long oldestNanos = runtime.getTimeNanos();
    for (Session session : sessions) {
      long evictableSinceNanos = session.evictableSinceNanos;
      if (evictableSinceNanos < oldestNanos) {
        oldestNanos = evictableSinceNanos;
        oldestSession = session;
      }
    }
    if (oldestSession == null) {
      runtime.parkNanos(ACCEPT_RETRY_NANOS);
    } else {
      oldestSession.close();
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

  /** One accepted connection. It runs on one thread at a time, and moves between threads. */
  private final class Session implements Runnable {
    private final StreamSocket channel;
    private final SocketStream socket;
    private final RequestProcessor<M> processor;
    private @Nullable Connection connection;
    private boolean headerRead;
    private volatile long evictableSinceNanos = runtime.getTimeNanos() + HANDSHAKE_GRACE_NANOS;

    Session(StreamSocket channel, RequestProcessor<M> processor) {
      this.channel = channel;
      this.socket = new SocketStream(channel);
      this.processor = processor;
    }

    @Override
    public void run() {
      boolean movedToOtherThread = false;
      try {
        if (connection == null) {

          socket.setDeadline(runtime.getTimeNanos() + options.stallTimeout().toNanos());
          connection = handshake.authenticateClient(socket);
          connection.setStallTimeout(options.stallTimeout().toNanos());
        }
        serveRequests(connection);
        movedToOtherThread = true;
      } catch (TransportException e) {
        logWarning(
            "Rejected a connection from %s: %s".formatted(channel.describePeer(), e.getMessage()));
      } catch (IOException e) {
        LOGGER.debug("Connection on port {} ended", port, e);
      } finally {
        if (!movedToOtherThread) {
          close();
        }
      }
    }

    /** Returns normally only after another thread has taken over the session. */
    private void serveRequests(Connection connection) throws IOException {
      boolean virtualThread = runtime.isVirtualThread();
      while (true) {
        if (!headerRead) {
          socket.clearDeadline();
          if (virtualThread) {
            if (!connection.awaitFrame(IDLE_TIMEOUT_MILLIS)) {
              throw new IOException("Idle for " + IDLE_TIMEOUT_MILLIS + " ms");
            }
          } else if (executor.getActiveThreadCount() > MAX_LINGERING_THREADS
              || !connection.awaitFrame(LINGER_MILLIS)) {
            runtime.startVirtualThread(this);
            return;
          }
          connection.checkKey();
          evictableSinceNanos = NOT_EVICTABLE;
          connection.readHeader(options.maxMessageBytes());
          headerRead = true;
          boolean bulk = connection.getFrameType() == Connection.BULK_FRAME;
          if (virtualThread
              && executor.tryExecute(this, bulk ? MAX_PLATFORM_THREADS : MAX_LINGERING_THREADS)) {
            return;
          }
        }
        headerRead = false;
        processor.processRequest(connection);
        evictableSinceNanos = runtime.getTimeNanos();
        if (virtualThread) {
          // A parked virtual thread retains its deepest stack, so a new one does the waiting.
          runtime.startVirtualThread(this);
          return;
        }
      }
    }

    void close() {
      sessions.remove(this);
      socket.abort(Kind.CANCELLED);
    }
  }
}
