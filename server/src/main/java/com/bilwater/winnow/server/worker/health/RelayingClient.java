package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.DelegatingRpcClient;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests for a peer behind a broken path to the {@link FrameForwarder} of a third
 * worker. Callers see no difference. See journal/broken-paths.md.
 */
final class RelayingClient extends DelegatingRpcClient<Message> {
  private volatile Map<String, String> relaysByAddress = Map.of();

  RelayingClient(RpcClient<Message> client) {
    super(client);
  }

  /** Adopts the leader's relays. Direct calls that wait on a broken path are repeated at once. */
  void setRelays(Map<String, String> newRelaysByAddress) {
    Map<String, String> previous = relaysByAddress;
    relaysByAddress = newRelaysByAddress;
    newRelaysByAddress.keySet().stream()
        .filter(address -> !previous.containsKey(address))
        .forEach(client::cancelCalls);
  }

  boolean hasRelay(String address) {
    return relaysByAddress.containsKey(address);
  }

  @Override
  public Message call(String address, Message request, Duration timeout) throws TransportException {
    if (!hasRelay(address)) {
      try {
        return client.call(address, request, timeout);
      } catch (TransportException e) {
        if (!isRerouted(address, e)) {
          throw e;
        }
      }
    }
    String relay = relaysByAddress.get(address);
    if (relay == null) {
      return client.call(address, request, timeout);
    }
    Message reply = client.call(relay, createForward(address, request, timeout), timeout);
    if (reply instanceof Message.Unreachable failure) {
      throw createException(address, relay, failure);
    }
    return reply;
  }

  @Override
  public void sendMessage(String address, Message message) {
    String relay = relaysByAddress.get(address);
    if (relay == null) {
      client.sendMessage(address, message);
    } else {
      client.sendMessage(relay, createForward(address, message, Duration.ZERO));
    }
  }

  @Override
  public MessageStream<Message> openStream(
      String address,
      Message request,
      StreamPriority priority,
      long expectedBytes,
      StreamHandler<Message> handler) {
    String relay = relaysByAddress.get(address);
    return relay == null
        ? client.openStream(address, request, priority, expectedBytes, handler)
        : client.openStream(
            relay,
            createForward(address, request, Duration.ZERO),
            priority,
            expectedBytes,
            handler);
  }

  @Override
  public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    startCall(address, request, timeout, reply);
    return reply;
  }

  private void startCall(
      String address, Message request, Duration timeout, CompletableFuture<Message> reply) {
    String relay = relaysByAddress.get(address);
    CompletableFuture<Message> attempt =
        relay == null
            ? client.callAsync(address, request, timeout)
            : client.callAsync(relay, createForward(address, request, timeout), timeout);
    var _ = reply.whenComplete((_, _) -> cancelIfPending(attempt));
    var _ =
        attempt.whenComplete(
            (message, failure) -> {
              if (relay == null && !reply.isDone() && isRerouted(address, failure)) {
                startCall(address, request, timeout, reply);
              } else if (relay != null
                  && failure instanceof TransportException e
                  && e.isPortClosed()) {
                // The closed port is that of the relay.
                reply.completeExceptionally(
                    createException(address, relay, new Message.Unreachable(false)));
              } else if (failure != null) {
                reply.completeExceptionally(failure);
              } else if (relay != null && message instanceof Message.Unreachable unreachable) {
                reply.completeExceptionally(createException(address, relay, unreachable));
              } else {
                reply.complete(message);
              }
            });
  }

  private static void cancelIfPending(CompletableFuture<Message> attempt) {
    if (!attempt.isDone()) {
      attempt.cancel(true);
    }
  }

  private boolean isRerouted(String address, @Nullable Throwable failure) {
    return failure instanceof TransportException e
        && e.getKind() == TransportException.Kind.CANCELLED
        && hasRelay(address)
        && !Thread.currentThread().isInterrupted();
  }

  private static Message createForward(String address, Message request, Duration timeout) {
    return new Message.Forward(address, Message.encodeMessage(request), timeout.toMillis());
  }

  private static TransportException createException(
      String address, String relay, Message.Unreachable failure) {
    return new TransportException(
        failure.timedOut()
            ? TransportException.Kind.TIMEOUT
            : TransportException.Kind.CONNECTION_RESET,
        "The relay %s cannot reach %s".formatted(relay, address));
  }

  @Override
  public void openConnection(String address, long expectedBytes) {
    client.openConnection(relaysByAddress.getOrDefault(address, address), expectedBytes);
  }
}
