package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A worker's connections to the coordinators. Each coordinator has an {@link RpcClient} of its own,
 * so traffic between workers neither evicts these connections nor delays their handshakes.
 */
final class CoordinatorConnections implements AutoCloseable {
  private final Supplier<RpcClient<Message>> clientFactory;
  private final Map<String, RpcClient<Message>> clientsByAddress = new HashMap<>();
  private boolean closed;

  CoordinatorConnections(Supplier<RpcClient<Message>> clientFactory) {
    this.clientFactory = clientFactory;
  }

  Message callCoordinator(String address, Message request, Duration timeout)
      throws TransportException {
    return getClient(address).call(address, request, timeout);
  }

  void sendMessage(String address, Message message) throws TransportException {
    getClient(address).sendMessage(address, message);
  }

  /** Fails the calls to {@code address} with {@code CANCELLED}. Later calls connect again. */
  synchronized void cancelCalls(String address) {
    RpcClient<Message> client = clientsByAddress.remove(address);
    if (client != null) {
      client.close();
    }
  }

  synchronized boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized void close() {
    closed = true;
    clientsByAddress.values().forEach(RpcClient::close);
  }

  private synchronized RpcClient<Message> getClient(String address) throws TransportException {
    if (closed) {
      throw new TransportException(TransportException.Kind.CANCELLED, "The worker is closed");
    }
    return clientsByAddress.computeIfAbsent(address, _ -> clientFactory.get());
  }
}
