package com.bilwater.winnow.protocol.transport;

/** A client that makes its calls in its own way, over the connections of another one. */
public abstract class DelegatingRpcClient<M> implements RpcClient<M> {
  protected final RpcClient<M> client;

  protected DelegatingRpcClient(RpcClient<M> client) {
    this.client = client;
  }

  @Override
  public boolean hasIdleConnection(String address) {
    return client.hasIdleConnection(address);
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
