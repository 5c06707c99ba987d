package com.bilwater.winnow.protocol.transport;

import java.util.function.Consumer;

/** A client that makes its calls in its own way, over the connections of another one. */
public abstract class DelegatingRpcClient<M> implements RpcClient<M> {
  protected final RpcClient<M> client;

  protected DelegatingRpcClient(RpcClient<M> client) {
    this.client = client;
  }

  @Override
  public void sendMessage(String address, M message) {
    client.sendMessage(address, message);
  }

  @Override
  public MessageStream<M> openStream(
      String address,
      M request,
      StreamPriority priority,
      long expectedBytes,
      StreamHandler<M> handler) {
    return client.openStream(address, request, priority, expectedBytes, handler);
  }

  @Override
  public void addDisconnectListener(Consumer<String> listener) {
    client.addDisconnectListener(listener);
  }

  @Override
  public void openConnection(String address, long expectedBytes) {
    client.openConnection(address, expectedBytes);
  }

  @Override
  public void cancelCalls(String address) {
    client.cancelCalls(address);
  }

  @Override
  public void close() {
    client.close();
  }
}
