package com.bilwater.winnow.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.NodeKey;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of a client, or of a server and its client: at most one control and one bulk
 * connection per peer, apart from retired ones. A connection's monitor may be taken inside this
 * one's, but not the reverse.
 */
final class ConnectionTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionTable.class);
  static final int MAX_HANDSHAKE_THREADS = 16;

  /** Bounds {@link #peerAddresses}, which grows with every restart of a peer on another port. */
  private static final int MAX_PEER_ADDRESSES = 16_384;

  private record Route(String address, boolean bulk) {}

  private final TransportResources resources = TransportResources.getInstance();
  private final Handshake handshake;
  private final TransportOptions options;
  private final LargeFrames largeFrames;
  private final Map<Route, Connection> connectionsByRoute = new ConcurrentHashMap<>();
  private final Set<Connection> outboundConnections = new LinkedHashSet<>();
  private final Set<Connection> inboundConnections = new LinkedHashSet<>();
  private final Set<String> peerAddresses = ConcurrentHashMap.newKeySet();
  private final List<Consumer<String>> disconnectListeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable RequestProcessor<?> processor;
  private volatile @Nullable String ownAddress;
  private boolean checkScheduled;
  private boolean closed;

  ConnectionTable(ClusterCredentials credentials, TransportOptions options) {
    this.options = options;
    handshake = new Handshake(credentials, options.tlsEnabled());
    largeFrames = new LargeFrames(options.maxMessageBytes());
  }

  void setProcessor(RequestProcessor<?> processor) {
    this.processor = processor;
  }

  void setOwnAddress(String address) {
    ownAddress = address;
  }

  void addDisconnectListener(Consumer<String> listener) {
    disconnectListeners.add(listener);
  }

  /**
   * Returns the connection to {@code address}, and starts to open one if necessary. It may be
   * retired before the caller uses it, which then asks again.
   */
  Connection getConnection(String address, boolean bulk) {
    Route route = new Route(address, bulk);
    Connection existing = connectionsByRoute.get(route);
    if (existing != null && existing.checkUsable()) {
      return existing;
    }
    InetSocketAddress socketAddress = Addresses.parseUnresolvedAddress(address);
    Connection created = new Connection(this, resources, bulk, address);
    String own = ownAddress;
    if (own != null && processor != null) {
      created.getQueue().addFrame(FrameType.HELLO.encodeFrame(0, own.getBytes(UTF_8)), null);
    }
    boolean open;
    synchronized (this) {
      existing = connectionsByRoute.get(route);
      if (existing != null && !existing.isRetired()) {
        return existing;
      }
      open = !closed;
      if (open) {
        connectionsByRoute.put(route, created);
        outboundConnections.add(created);
      }
    }
    if (open) {
      resources.controlLoop.executeTask(() -> startConnecting(created, socketAddress));
    }
    return created;
  }

  /** Returns whether the only connection to {@code address} is a bulk one. */
  boolean hasOnlyBulkConnection(String address) {
    return !connectionsByRoute.containsKey(new Route(address, false))
        && connectionsByRoute.containsKey(new Route(address, true));
  }

  /**
   * Fails a connection that {@link #getConnection} has returned after {@link #close}. The caller
   * has put its request on it, which so fails in the usual way.
   */
  void failIfClosed(Connection connection) {
    boolean failing;
    synchronized (this) {
      failing = closed;
    }
    if (failing) {
      connection.failConnection(createCancellation());
    }
  }

  private void startConnecting(Connection connection, InetSocketAddress socketAddress) {
    var _ = tryMakeRoom(outboundConnections, options.maxIdleConnections(), connection);
    scheduleCheck();
    resources.handshakeThreads.executeAction(
        () -> openSocket(connection, socketAddress), MAX_HANDSHAKE_THREADS);
  }

  private void openSocket(Connection connection, InetSocketAddress socketAddress) {
    Kind failureKind = Kind.CONNECTION_REFUSED;
    try {
      StreamSocket socket = resources.runtime.openSocket(socketAddress);
      connection.attachSocket(socket);
      socket.connect();
      failureKind = Kind.CONNECTION_RESET;
      countConnection(connection.describePeer());
      Handshake.Session session = handshake.authenticateServer(socket, connection.isBulk());
      connection.startSession(session);
    } catch (IOException | RuntimeException e) {
      connection.failConnection(TransportException.wrapFailure(failureKind, e));
    }
  }

  private void countConnection(String address) {
    NodeCounter.TRANSPORT_OPENED_CONNECTIONS.addCount(1);
    if (peerAddresses.size() >= MAX_PEER_ADDRESSES) {
      peerAddresses.clear();
    }
    if (peerAddresses.add(address)) {
      NodeCounter.TRANSPORT_PEERS.addCount(1);
    }
  }

  /** Authenticates an accepted socket, on the calling thread, and starts to serve it. */
  void acceptSocket(StreamSocket socket) throws IOException {
    socket.setDeadline(resources.runtime.getTimeNanos() + options.stallTimeout().toNanos());
    Handshake.Session session = handshake.authenticateClient(socket);
    socket.setDeadline(StreamSocket.NO_DEADLINE);
    Connection connection = new Connection(this, resources, session.bulk(), null);
    connection.attachSocket(socket);
    synchronized (this) {
      inboundConnections.add(connection);
    }
    failIfClosed(connection);
    scheduleCheck();
    connection.startSession(session);
  }

  /**
   * Uses an accepted connection for requests to its opener. If both ends have opened one, both keep
   * that of the lower address.
   */
  void shareConnection(Connection accepted) {
    String address = requireNonNull(accepted.getAddress());
    String own = ownAddress;
    Route route = new Route(address, accepted.isBulk());
    Connection replaced;
    synchronized (this) {
      replaced = connectionsByRoute.get(route);
      if (own == null
          || accepted.isRetired()
          || (replaced != null
              && replaced.isOutbound()
              && !replaced.isRetired()
              && own.compareTo(address) <= 0)) {
        return;
      }
      connectionsByRoute.put(route, accepted);
    }
    if (replaced != null) {
      replaced.retireConnection();
    }
  }

  /** Returns whether at most {@code maxCount} accepted connections remain, after retiring some. */
  boolean tryLimitInboundConnections(int maxCount) {
    return tryMakeRoom(inboundConnections, maxCount, null);
  }

  /** Retires the longest-idle of {@code connections} until {@code maxCount} remain in use. */
  private boolean tryMakeRoom(
      Set<Connection> connections, int maxCount, @Nullable Connection kept) {
    while (true) {
      Connection oldest = null;
      synchronized (this) {
        if (connections.size() <= maxCount || countActive(connections) <= maxCount) {
          return true;
        }
        for (Connection connection : connections) {
          if (connection != kept
              && !connection.isRetired()
              && (oldest == null || connection.getLastUseNanos() < oldest.getLastUseNanos())
              && connection.isIdle()) {
            oldest = connection;
          }
        }
      }
      if (oldest == null) {
        return false;
      }
      oldest.retireConnection();
    }
  }

  synchronized int countInboundConnections() {
    return countActive(inboundConnections);
  }

  private static int countActive(Set<Connection> connections) {
    int count = 0;
    for (Connection connection : connections) {
      count += connection.isRetired() ? 0 : 1;
    }
    return count;
  }

  /** Forgets a closed connection, and tells the listeners unless its end was {@code expected}. */
  void removeConnection(Connection connection, TransportException failure, boolean expected) {
    String address = connection.getAddress();
    synchronized (this) {
      (connection.isOutbound() ? outboundConnections : inboundConnections).remove(connection);
      if (address != null) {
        connectionsByRoute.remove(new Route(address, connection.isBulk()), connection);
      }
    }
    if (failure.getKind() == Kind.PROTOCOL_ERROR && connection.isEstablished()) {
      LOGGER.warn("Closed the connection with {}", connection.describePeer(), failure);
    }
    if (!expected && address != null && !connection.isBulk()) {
      for (Consumer<String> listener : disconnectListeners) {
        resources.controlLoop.executeTask(() -> listener.accept(address));
      }
    }
  }

  private void scheduleCheck() {
    synchronized (this) {
      if (checkScheduled || (outboundConnections.isEmpty() && inboundConnections.isEmpty())) {
        return;
      }
      checkScheduled = true;
    }
    var _ =
        resources.controlLoop.scheduleTimer(
            resources.runtime.getTimeNanos() + options.stallTimeout().toNanos() / 4,
            this::checkConnections);
  }

  private void checkConnections() {
    synchronized (this) {
      checkScheduled = false;
    }
    scheduleCheck();
    listConnections().forEach(connection -> connection.checkProgress(options.stallTimeout()));
  }

  private synchronized List<Connection> listConnections() {
    List<Connection> connections = new ArrayList<>(outboundConnections);
    connections.addAll(inboundConnections);
    return connections;
  }

  void closeConnections(String address) {
    for (Connection connection : listConnections()) {
      if (address.equals(connection.getAddress())) {
        connection.failConnection(createCancellation());
      }
    }
  }

  void close() {
    synchronized (this) {
      closed = true;
    }
    listConnections().forEach(connection -> connection.failConnection(createCancellation()));
  }

  static TransportException createCancellation() {
    return new TransportException(Kind.CANCELLED, "cancelled");
  }

  /** Returns the processor for a request of {@code byteCount} bytes. */
  RequestProcessor<?> getProcessor(int byteCount) throws TransportException {
    TransportOptions.checkMessageLength(byteCount, options.maxMessageBytes());
    RequestProcessor<?> current = processor;
    if (current == null) {
      throw TransportException.createProtocolError("This end of the connection serves nothing");
    }
    return current;
  }

  List<NodeKey> listKeys() {
    return handshake.listKeys();
  }

  LargeFrames getLargeFrames() {
    return largeFrames;
  }
}
