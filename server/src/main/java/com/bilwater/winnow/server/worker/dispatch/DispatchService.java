package com.bilwater.winnow.server.worker.dispatch;

import com.bilwater.winnow.protocol.message.DispatchMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.policy.ClusterView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A worker's three roles in the calls between drivers and workers: host, dispatcher and group
 * member. With n workers, a host has connections to about the square root of n dispatchers, instead
 * of to every worker. See journal/dispatchers.md. Thread-safe.
 */
public final class DispatchService implements AutoCloseable {
  /**
   * Each direct call takes a handshake and heap, and an overloaded host suspects all dispatchers.
   */
  private static final int DIRECT_CALLS_PER_INTERVAL = 32;

  private static final long DIRECT_CALL_INTERVAL_MILLIS = 250;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final String address;
  private final RpcClient<Message> client;
  private final CallBatcher batcher;
  private final DriverClient driverClient;
  private final DispatcherSelector selector;
  private final Map<Long, CompletableFuture<Message>> repliesByCallId = new ConcurrentHashMap<>();

  /** The calls of hosts that this dispatcher has yet to report. */
  private final Set<Long> forwardedCallIds = ConcurrentHashMap.newKeySet();

  /** Starts at random, so that a reply for an earlier process matches no call. */
  private final AtomicLong nextCallId =
      new AtomicLong(runtime.getSecureRandom().nextLong(1L << 62));

  private final ScheduledExecutorService timer = runtime.startEventLoop("dispatch-timer");
  private long intervalEndMillis = Long.MIN_VALUE;
  private int directCallCount;

  /** Creates the service of the worker at {@code address}. */
  public DispatchService(
      String address, RpcClient<Message> client, Predicate<String> suspectFilter) {
    this.address = address;
    this.client = client;
    batcher = new CallBatcher(client);
    driverClient = new DriverClient(client, batcher, timer, suspectFilter);
    selector = new DispatcherSelector(address);
  }

  /** Returns the client for all direct calls, and for requests to drivers. */
  public RpcClient<Message> getClient() {
    return driverClient;
  }

  /** Sends a driver's request through the dispatcher of {@code worker}. */
  public CompletableFuture<Message> dispatchCall(
      ClusterView view, WorkerInfo worker, Message request, Duration timeout) {
    String dispatcher = selector.selectDispatcher(view, worker);
    byte[] bytes = Message.encodeMessage(request);
    if (dispatcher == null || bytes.length > CallBatcher.MAX_DISPATCHED_BYTES) {
      return client.callAsync(worker.address(), request, timeout);
    }
    long callId = nextCallId.incrementAndGet();
    CompletableFuture<Message> dispatchedCall = new CompletableFuture<>();
    repliesByCallId.put(callId, dispatchedCall);
    Message start =
        new DispatchMessage.StartCall(
            callId,
            worker.address(),
            timeout.toMillis(),
            new DispatchMessage.DispatchedCall(
                new DispatchMessage.Route(address, dispatcher), bytes));
    CompletableFuture<Message> acknowledgement =
        batcher.sendRequest(dispatcher, Message.encodeMessage(start));
    var _ = acknowledgement.exceptionally(failure -> failCall(dispatchedCall, failure));
    CompletableFuture<Message> reply =
        new FallbackCall(
                new WorkerPaths(callId, dispatcher, worker.address(), bytes), timer, timeout)
            .awaitReply(dispatchedCall);
    var _ =
        reply.whenComplete(
            (_, _) -> {
              repliesByCallId.remove(callId);
              // Drops the request if it still waits for a batch.
              acknowledgement.complete(new Message.Ack());
            });
    return reply;
  }

  private static Message failCall(CompletableFuture<Message> call, Throwable failure) {
    call.completeExceptionally(failure);
    return new Message.Ack();
  }

  private final class WorkerPaths implements FallbackCall.Paths {
    private final long callId;
    private final String dispatcherAddress;
    private final String workerAddress;
    private final byte[] request;

    WorkerPaths(long callId, String dispatcherAddress, String workerAddress, byte[] request) {
      this.callId = callId;
      this.dispatcherAddress = dispatcherAddress;
      this.workerAddress = workerAddress;
      this.request = request;
    }

    @Override
    public CompletableFuture<Message> probeDispatcher() {
      return batcher.sendRequest(
          dispatcherAddress, Message.encodeMessage(new DispatchMessage.CheckCall(callId)));
    }

    @Override
    public long tryStartDirectCall() {
      return countDirectCall();
    }

    @Override
    public CompletableFuture<Message> callDirectly(Duration timeout) {
      return client.callAsync(workerAddress, Message.decodeMessage(request), timeout);
    }

    @Override
    public void recordDispatcherFault() {
      selector.recordFault(dispatcherAddress);
    }
  }

  /** Returns 0 if the current interval allows another direct call, and otherwise its rest. */
  private synchronized long countDirectCall() {
    long nowMillis = MonotonicClock.getTimeMillis();
    if (nowMillis >= intervalEndMillis) {
      intervalEndMillis = nowMillis + DIRECT_CALL_INTERVAL_MILLIS;
      directCallCount = 0;
    }
    return directCallCount++ < DIRECT_CALLS_PER_INTERVAL ? 0 : intervalEndMillis - nowMillis;
  }

  /**
   * Serves {@code request}.
   *
   * @param localHandler starts any other request to this worker, and returns its reply
   */
  public Message handleRequest(Message request, Function<Message, Future<Message>> localHandler)
      throws InterruptedException, ExecutionException, TimeoutException {
    return switch (request) {
      case DispatchMessage.Batch(List<byte[]> messages) -> {
        List<Future<Message>> replies =
            messages.stream()
                .map(bytes -> startRequest(Message.decodeMessage(bytes), localHandler))
                .toList();
        List<byte[]> encodedReplies = new ArrayList<>();
        for (Future<Message> reply : replies) {
          encodedReplies.add(Message.encodeMessage(awaitReply(reply)));
        }
        yield new DispatchMessage.Batch(encodedReplies);
      }
      case DispatchMessage.CallDriver call ->
          awaitReply(
              batcher
                  .sendRequest(call.hostAddress(), call.request())
                  .exceptionally(_ -> new Message.Unreachable(false)));
      case DispatchMessage.DispatchedCall call -> {
        driverClient.addRoute(call.route());
        yield awaitReply(localHandler.apply(Message.decodeMessage(call.request())));
      }
      default -> awaitReply(startRequest(request, localHandler));
    };
  }

  private static Message awaitReply(Future<Message> reply)
      throws InterruptedException, ExecutionException, TimeoutException {
    return NodeRuntime.getCurrent().awaitResult(reply, CallBatcher.TIMEOUT.multipliedBy(2));
  }

  private Future<Message> startRequest(
      Message request, Function<Message, Future<Message>> localHandler) {
    switch (request) {
      case DispatchMessage.StartCall start -> forwardCall(start);
      case DispatchMessage.CheckCall(long callId) -> {
        if (!forwardedCallIds.contains(callId)) {
          return CompletableFuture.completedFuture(new Message.Unreachable(false));
        }
      }
      case DispatchMessage.EndCall end -> {
        CompletableFuture<Message> reply = repliesByCallId.get(end.callId());
        if (reply != null) {
          reply.complete(Message.decodeMessage(end.reply()));
        }
      }
      default -> {
        return localHandler.apply(request);
      }
    }
    return CompletableFuture.completedFuture(new Message.Ack());
  }

  private void forwardCall(DispatchMessage.StartCall start) {
    String hostAddress = start.call().route().hostAddress();
    forwardedCallIds.add(start.callId());
    var _ =
        client
            .callAsync(start.address(), start.call(), Duration.ofMillis(start.timeoutMillis()))
            .exceptionally(_ -> new Message.Unreachable(false))
            .thenApply(
                reply -> new DispatchMessage.EndCall(start.callId(), Message.encodeMessage(reply)))
            .thenCompose(end -> batcher.sendRequest(hostAddress, Message.encodeMessage(end)))
            .whenComplete((_, _) -> forwardedCallIds.remove(start.callId()));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
