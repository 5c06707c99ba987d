package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Limits the concurrent calls from this worker to the drivers of one host. Each concurrent call
 * needs a connection, and a small host accepts only about one per worker; beyond that it closes
 * idle connections and repeats their handshakes. See journal/fleet-regression.md.
 *
 * <p>A call's timeout applies once to its wait for a permit, and once to the call itself.
 */
final class DriverCallLimiter implements RpcClient<Message> {
  private final RpcClient<Message> delegate;
  private final int maxCallCount;
  private final Map<String, Semaphore> permitsByAddress = new ConcurrentHashMap<>();

  DriverCallLimiter(RpcClient<Message> delegate, int maxCallCount) {
    this.delegate = delegate;
    this.maxCallCount = maxCallCount;
  }

  @Override
  public Response<Message> exchange(String address, Message request, Body body, Duration timeout)
      throws TransportException {
    return delegate.exchange(address, request, body, timeout);
  }

  @Override
  public Message call(String address, Message request, Duration timeout) throws TransportException {
    if (!(request instanceof DriverMessage.Request)) {
      return delegate.call(address, request, timeout);
    }
    Semaphore permits = getPermits(address);
    try {
      if (!permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new TransportException(
            TransportException.Kind.TIMEOUT,
            "Earlier calls to %s got no reply within %d ms".formatted(address, timeout.toMillis()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TransportException(
          TransportException.Kind.CANCELLED, "The call to " + address + " was interrupted");
    }
    try {
      return delegate.call(address, request, timeout);
    } finally {
      permits.release();
    }
  }

  /** Cancelling the future of a call that had to wait for a permit does not end that call. */
  @Override
  public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
    if (!(request instanceof DriverMessage.Request)) {
      return delegate.callAsync(address, request, timeout);
    }
    Semaphore permits = getPermits(address);
    if (!permits.hasQueuedThreads() && permits.tryAcquire()) {
      CompletableFuture<Message> reply = delegate.callAsync(address, request, timeout);
      var _ = reply.whenComplete((_, _) -> permits.release());
      return reply;
    }
    CompletableFuture<Message> reply = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            reply.complete(call(address, request, timeout));
          } catch (TransportException | RuntimeException e) {
            reply.completeExceptionally(e);
          }
        });
    return reply;
  }

  private Semaphore getPermits(String address) {
    return permitsByAddress.computeIfAbsent(address, _ -> new Semaphore(maxCallCount, true));
  }

  @Override
  public boolean hasIdleConnection(String address) {
    return delegate.hasIdleConnection(address);
  }

  @Override
  public void cancelCalls(String address) {
    delegate.cancelCalls(address);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
