package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.DelegatingRpcClient;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Sends the calls for a driver through the relay that its host last used for this worker. */
final class DriverCallClient extends DelegatingRpcClient<Message> {
  private final Supplier<RelayTree> tree;

  DriverCallClient(RpcClient<Message> client, Supplier<RelayTree> tree) {
    super(client);
    this.tree = tree;
  }

  @Override
  public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
    return request instanceof DriverMessage.Request
        ? tree.get().callOrigin(address, request, timeout.toMillis())
        : client.callAsync(address, request, timeout);
  }

  @Override
  public Message call(String address, Message request, Duration timeout) throws TransportException {
    if (!(request instanceof DriverMessage.Request)) {
      return client.call(address, request, timeout);
    }
    try {
      return callAsync(address, request, timeout).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof TransportException failure
          ? failure
          : new TransportException(TransportException.Kind.PROTOCOL_ERROR, e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new TransportException(
          TransportException.Kind.CANCELLED, "The call to " + address + " was interrupted");
    }
  }
}
