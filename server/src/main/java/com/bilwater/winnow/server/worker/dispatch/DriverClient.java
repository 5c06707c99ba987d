package com.bilwater.winnow.server.worker.dispatch;

import com.bilwater.winnow.protocol.message.DispatchMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.DelegatingRpcClient;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * A worker's client. It sends requests for a driver through the dispatcher that the driver's host
 * last used, or else in batches to the host. Other requests pass through.
 */
final class DriverClient extends DelegatingRpcClient<Message> {
  private final CallBatcher batcher;
  private final ScheduledExecutorService timer;
  private final Predicate<String> suspectFilter;
  private final Map<String, DispatchMessage.Route> routesByHost = new ConcurrentHashMap<>();

  DriverClient(
      RpcClient<Message> client,
      CallBatcher batcher,
      ScheduledExecutorService timer,
      Predicate<String> suspectFilter) {
    super(client);
    this.batcher = batcher;
    this.timer = timer;
    this.suspectFilter = suspectFilter;
  }

  void addRoute(DispatchMessage.Route route) {
    routesByHost.put(route.hostAddress(), route);
  }

  @Override
  public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
    if (!(request instanceof DriverMessage.Request)) {
      return client.callAsync(address, request, timeout);
    }
    byte[] bytes = Message.encodeMessage(request);
    DispatchMessage.Route route = routesByHost.get(address);
    if (route == null
        || bytes.length > CallBatcher.MAX_DISPATCHED_BYTES
        || suspectFilter.test(route.dispatcherAddress())) {
      return callHost(address, bytes, timeout);
    }
    return new FallbackCall(new HostPaths(route, bytes), timer, timeout)
        .awaitReply(
            client.callAsync(
                route.dispatcherAddress(),
                new DispatchMessage.CallDriver(address, bytes),
                timeout));
  }

  private final class HostPaths implements FallbackCall.Paths {
    private final DispatchMessage.Route route;
    private final byte[] request;

    HostPaths(DispatchMessage.Route route, byte[] request) {
      this.route = route;
      this.request = request;
    }

    @Override
    public CompletableFuture<Message> probeDispatcher() {
      return client.callAsync(route.dispatcherAddress(), new Message.Probe(0), CallBatcher.TIMEOUT);
    }

    @Override
    public long tryStartDirectCall() {
      return 0;
    }

    @Override
    public CompletableFuture<Message> callDirectly(Duration timeout) {
      return callHost(route.hostAddress(), request, timeout);
    }

    @Override
    public void recordDispatcherFault() {
      routesByHost.remove(route.hostAddress(), route);
    }
  }

  private CompletableFuture<Message> callHost(String address, byte[] request, Duration timeout) {
    CompletableFuture<Message> reply = batcher.sendRequest(address, request);
    Future<?> expiry =
        timer.schedule(
            () ->
                reply.completeExceptionally(
                    new TransportException(
                        TransportException.Kind.TIMEOUT,
                        "The driver on %s did not reply within %d ms"
                            .formatted(address, timeout.toMillis()))),
            timeout.toNanos(),
            TimeUnit.NANOSECONDS);
    var _ = reply.whenComplete((_, _) -> expiry.cancel(false));
    return reply;
  }

  @Override
  public Message call(String address, Message request, Duration timeout) throws TransportException {
    if (!(request instanceof DriverMessage.Request)) {
      return client.call(address, request, timeout);
    }
    CompletableFuture<Message> reply = callAsync(address, request, timeout);
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof TransportException failure
          ? failure
          : new TransportException(TransportException.Kind.PROTOCOL_ERROR, e.toString());
    } catch (InterruptedException e) {
      reply.cancel(false);
      Thread.currentThread().interrupt();
      throw new TransportException(
          TransportException.Kind.CANCELLED, "The call to " + address + " was interrupted");
    }
  }

  @Override
  public Response<Message> exchange(String address, Message request, Body body, Duration timeout)
      throws TransportException {
    return client.exchange(address, request, body, timeout);
  }
}
