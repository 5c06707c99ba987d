package com.bilwater.winnow.protocol.transport;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A client's idle connections. Beyond its limits it closes the least recently used, but surplus
 * connections to an address first: a driver calls its workers cyclically, so it would need the only
 * connection to a worker again.
 */
final class ConnectionPool {
  private static final int MAX_CONNECTIONS_PER_ADDRESS = 8;

  /** One in this many connections of a full pool may be surplus, for concurrent calls. */
  private static final int SURPLUS_DIVISOR = 64;

  private final Map<String, Deque<Connection>> connectionsByAddress = new HashMap<>();
  private final SequencedMap<Connection, String> addressesByAge = new LinkedHashMap<>();

  /** All connections but the most recently used one of each address. */
  private final SequencedSet<Connection> surplusConnections = new LinkedHashSet<>();

  private int maxConnectionCount;

  ConnectionPool(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Takes the most recently used connection, on which a server thread may still be waiting. */
  synchronized @Nullable Connection takeConnection(String address) {
    Deque<Connection> connections = connectionsByAddress.get(address);
    return connections == null ? null : removeConnection(connections.getLast());
  }

  synchronized boolean hasConnection(String address) {
    return connectionsByAddress.containsKey(address);
  }

  synchronized void returnConnection(String address, Connection connection) {
    Deque<Connection> connections =
        connectionsByAddress.computeIfAbsent(address, _ -> new ArrayDeque<>(2));
    if (!connections.isEmpty()) {
      surplusConnections.add(connections.getLast());
    }
    connections.addLast(connection);
    addressesByAge.put(connection, address);
    if (connections.size() > MAX_CONNECTIONS_PER_ADDRESS) {
      removeConnection(connections.getFirst()).getSocket().close();
    }
    closeExcessConnections();
  }

  synchronized void close() {
    maxConnectionCount = 0;
    closeExcessConnections();
  }

  private void closeExcessConnections() {
    while (addressesByAge.size() > maxConnectionCount) {
      SequencedSet<Connection> candidates =
          surplusConnections.size() > maxConnectionCount / SURPLUS_DIVISOR
              ? surplusConnections
              : addressesByAge.sequencedKeySet();
      removeConnection(candidates.getFirst()).getSocket().close();
    }
  }

  private Connection removeConnection(Connection connection) {
    String address = requireNonNull(addressesByAge.remove(connection));
    Deque<Connection> connections = requireNonNull(connectionsByAddress.get(address));
    connections.removeLastOccurrence(connection);
    surplusConnections.remove(connection);
    if (connections.isEmpty()) {
      connectionsByAddress.remove(address);
    } else {
      surplusConnections.remove(connections.getLast());
    }
    return connection;
  }
}
