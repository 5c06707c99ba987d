package com.bilwater.winnow.server.worker.dispatch;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.node.MonotonicClock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * A call through a dispatcher, which is repeated directly if that fails or is slow. So a faulty
 * dispatcher costs one hedge delay, and never makes another worker look unreachable.
 */
final class HedgedCall {
  private final CompletableFuture<Message> reply = new CompletableFuture<>();
  private final AtomicBoolean hedged = new AtomicBoolean();
  private final long hedgeMillis;
  private final Supplier<CompletableFuture<Message>> directCall;
  private final Runnable onDispatcherFault;

  /**
   * Prepares the call.
   *
   * @param onDispatcherFault runs if the direct call succeeds first, and quickly
   */
  HedgedCall(
      long hedgeMillis,
      Supplier<CompletableFuture<Message>> directCall,
      Runnable onDispatcherFault) {
    this.hedgeMillis = hedgeMillis;
    this.directCall = directCall;
    this.onDispatcherFault = onDispatcherFault;
  }

  /** Returns the reply of {@code dispatchedCall}, or else the outcome of the direct call. */
  CompletableFuture<Message> awaitReply(
      CompletableFuture<Message> dispatchedCall, ScheduledExecutorService timer) {
    Future<?> hedge = timer.schedule(this::callDirectly, hedgeMillis, TimeUnit.MILLISECONDS);
    var _ =
        dispatchedCall.whenComplete(
            (message, _) -> {
              hedge.cancel(false);
              if (message == null || message instanceof Message.Unreachable) {
                callDirectly();
              } else {
                reply.complete(message);
              }
            });
    return reply;
  }

  private void callDirectly() {
    if (reply.isDone() || hedged.getAndSet(true)) {
      return;
    }
    long startMillis = MonotonicClock.getTimeMillis();
    var _ =
        directCall
            .get()
            .whenComplete(
                (message, failure) -> {
                  if (failure != null) {
                    reply.completeExceptionally(failure);
                    return;
                  }
                  if (!reply.isDone()
                      && MonotonicClock.getTimeMillis() - startMillis < hedgeMillis / 2) {
                    onDispatcherFault.run();
                  }
                  reply.complete(message);
                });
  }
}
