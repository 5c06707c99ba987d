package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on the address of every call that fails in the network. */
record FailureObservingClient(RpcClient<Message> client, Consumer<String> onFailure)
    implements RpcClient<Message> {
  @Override
  public Response<Message> exchange(String address, Message request, Body body, Duration timeout)
      throws TransportException {
    try {
      return client.exchange(address, request, body, timeout);
    } catch (TransportException e) {
      observeFailure(address, e);
      throw e;
    }
  }

  @Override
  public Message call(String address, Message request, Duration timeout) throws TransportException {
    try {
      return client.call(address, request, timeout);
    } catch (TransportException e) {
      observeFailure(address, e);
      throw e;
    }
  }

  @Override
  public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
    CompletableFuture<Message> reply = client.callAsync(address, request, timeout);
    var _ = reply.whenComplete((_, failure) -> observeFailure(address, failure));
    return reply;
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

  private void observeFailure(String address, @Nullable Throwable failure) {
    if (failure instanceof TransportException e
        && (e.isConnectionFailure() || e.getKind() == TransportException.Kind.TIMEOUT)) {
      onFailure.accept(address);
    }
  }
}
