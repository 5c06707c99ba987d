package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.DelegatingRpcClient;
import com.bilwater.winnow.protocol.transport.DelegatingStreamHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on the address of every call and control connection that fails in the network. */
final class FailureObservingClient extends DelegatingRpcClient<Message> {
  private final Consumer<String> onFailure;

  FailureObservingClient(RpcClient<Message> client, Consumer<String> onFailure) {
    super(client);
    this.onFailure = onFailure;
    client.addDisconnectListener(onFailure);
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
  public MessageStream<Message> openStream(
      String address,
      Message request,
      StreamPriority priority,
      long expectedBytes,
      StreamHandler<Message> handler) {
    return client.openStream(
        address,
        request,
        priority,
        expectedBytes,
        new DelegatingStreamHandler<>(handler) {
          @Override
          public void handleReset(Reason reason) {
            if (reason.code() == ErrorCode.CLUSTER_UNAVAILABLE) {
              onFailure.accept(address);
            }
            super.handleReset(reason);
          }
        });
  }

  private void observeFailure(String address, @Nullable Throwable failure) {
    if (failure instanceof TransportException e
        && (e.isConnectionFailure() || e.getKind() == TransportException.Kind.TIMEOUT)) {
      onFailure.accept(address);
    }
  }
}
