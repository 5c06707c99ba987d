package com.bilwater.winnow.server.coordinator;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.DelegatingRpcClient;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's calls through a follower to the workers that only followers can reach. A call
 * that is late or loses its connection starts a search for a route, and is repeated on a new one.
 */
final class RoutingWorkerClient extends DelegatingRpcClient<Message> {
  private static final Logger LOG = LoggerFactory.getLogger(RoutingWorkerClient.class);
  private static final long SEARCH_DELAY_MILLIS = 500;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RELAY_LIFETIME = Duration.ofSeconds(10);

  /** Keeps a leader that is only slow from opening ever more connections. */
  private static final int MAX_CONCURRENT_SEARCHES = 64;

  private record Relay(String address, long foundNanos) {}

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private volatile Supplier<List<String>> followerAddresses = List::of;
  private final Map<String, Relay> relaysByAddress = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Boolean>> searchesByAddress =
      new ConcurrentHashMap<>();

  RoutingWorkerClient(RpcClient<Message> client) {
    super(client);
  }

  void setFollowerSource(Supplier<List<String>> followerAddresses) {
    this.followerAddresses = followerAddresses;
  }

  @Override
  public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
    Relay relay = relaysByAddress.get(address);
    if (relay != null && runtime.getTimeNanos() - relay.foundNanos() > RELAY_LIFETIME.toNanos()) {
      var _ = searchRoute(address);
    }
    String nextHop = getNextHop(address);
    CompletableFuture<Message> reply = new CompletableFuture<>();
    CompletableFuture<Message> attempt = sendRequest(nextHop, address, request, timeout);
    var _ =
        runtime
            .failAfterTimeout(
                attempt.handle((_, failure) -> failure == null),
                Duration.ofMillis(SEARCH_DELAY_MILLIS))
            .exceptionally(_ -> false)
            .thenCompose(
                answered ->
                    answered
                        ? attempt
                        : searchRoute(address)
                            .thenCompose(
                                _ ->
                                    reply.isDone() || getNextHop(address).equals(nextHop)
                                        ? attempt
                                        : sendRequest(
                                            getNextHop(address), address, request, timeout)))
            .whenComplete((message, failure) -> completeReply(reply, message, failure));
    // The search delays neither a late reply nor the timeout of a direct call.
    var _ =
        attempt.whenComplete(
            (message, failure) -> {
              if (failure == null
                  || (nextHop.equals(address)
                      && failure instanceof TransportException e
                      && !e.isConnectionFailure())) {
                completeReply(reply, message, failure);
              }
            });
    return reply;
  }

  /** The follower forwards the message as a call, and ignores the reply. */
  @Override
  public void sendMessage(String address, Message message) {
    String nextHop = getNextHop(address);
    client.sendMessage(
        nextHop,
        nextHop.equals(address)
            ? message
            : new Message.Forward(
                address, Message.encodeMessage(message), PROBE_TIMEOUT.toMillis()));
  }

  private static void completeReply(
      CompletableFuture<Message> reply, Message message, @Nullable Throwable failure) {
    if (failure == null) {
      reply.complete(message);
    } else {
      reply.completeExceptionally(
          failure instanceof CompletionException ? failure.getCause() : failure);
    }
  }

  /** Returns the address of a follower, or {@code address} for the direct route. */
  private String getNextHop(String address) {
    Relay relay = relaysByAddress.get(address);
    return relay == null ? address : relay.address();
  }

  private CompletableFuture<Message> sendRequest(
      String nextHop, String address, Message request, Duration timeout) {
    if (nextHop.equals(address)) {
      return client.callAsync(address, request, timeout);
    }
    Message forward =
        new Message.Forward(address, Message.encodeMessage(request), timeout.toMillis());
    // The connection to a follower says nothing about the worker's process.
    return client
        .callAsync(nextHop, forward, timeout)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new TransportException(
                        TransportException.Kind.TIMEOUT,
                        "The relay %s to %s failed: %s".formatted(nextHop, address, failure))));
  }

  /** Returns a future that completes once the route to {@code address} is up to date. */
  private CompletableFuture<Boolean> searchRoute(String address) {
    CompletableFuture<Boolean> search = new CompletableFuture<>();
    List<String> followers = followerAddresses.get();
    if (searchesByAddress.size() >= MAX_CONCURRENT_SEARCHES
        || (followers.isEmpty() && !relaysByAddress.containsKey(address))) {
      return searchesByAddress.getOrDefault(address, CompletableFuture.completedFuture(false));
    }
    CompletableFuture<Boolean> running = searchesByAddress.putIfAbsent(address, search);
    if (running != null) {
      return running;
    }
    runtime.startVirtualThread(
        () -> {
          try {
            updateRoute(address, followers);
          } finally {
            searchesByAddress.remove(address);
            search.complete(true);
          }
        });
    return search;
  }

  private void updateRoute(String address, List<String> followers) {
    String nextHop =
        Stream.concat(Stream.of(address), followers.stream())
            .filter(candidate -> isAnswering(candidate, address))
            .findFirst()
            .orElse(address);
    if (!nextHop.equals(getNextHop(address))) {
      LOG.warn("Calls to the worker at {} now go to {}", address, nextHop);
    }
    if (nextHop.equals(address)) {
      relaysByAddress.remove(address);
    } else {
      relaysByAddress.put(address, new Relay(nextHop, runtime.getTimeNanos()));
    }
  }

  private boolean isAnswering(String nextHop, String address) {
    return sendRequest(nextHop, address, new Message.Ack(), PROBE_TIMEOUT)
        .handle((reply, failure) -> failure == null && !(reply instanceof Message.Unreachable))
        .join();
  }

  @Override
  public Message call(String address, Message request, Duration timeout) throws TransportException {
    try {
      Message reply = callAsync(address, request, timeout).join();
      if (reply instanceof Message.Unreachable) {
        throw new TransportException(
            TransportException.Kind.TIMEOUT, "No coordinator can reach " + address);
      }
      return reply;
    } catch (CompletionException e) {
      if (e.getCause() instanceof TransportException failure) {
        throw failure;
      }
      throw e;
    }
  }
}
