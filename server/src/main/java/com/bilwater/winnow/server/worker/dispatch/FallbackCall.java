package com.bilwater.winnow.server.worker.dispatch;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.node.MonotonicClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A call through a dispatcher, which is repeated directly if that fails. So a faulty dispatcher
 * costs about a second, and never makes another worker look unreachable.
 *
 * <p>A slow call is not repeated while the dispatcher answers probes. An overloaded host would
 * otherwise get a connection from every worker.
 */
final class FallbackCall {
  private static final long PROBE_INTERVAL_MILLIS = 400;
  private static final long PROBE_TIMEOUT_MILLIS = 700;
  private static final Duration MIN_DIRECT_TIMEOUT = Duration.ofSeconds(2);

  /** The dispatcher of one call, and the path without it. */
  interface Paths {
    /** Returns an acknowledgement if the dispatcher can still complete the call. */
    CompletableFuture<Message> probeDispatcher();

    /** Returns 0 if a direct call may start now, and otherwise the delay before asking again. */
    long tryStartDirectCall();

    CompletableFuture<Message> callDirectly(Duration timeout);

    /** Called if the direct call succeeds first. */
    void recordDispatcherFault();
  }

  private final CompletableFuture<Message> reply = new CompletableFuture<>();
  private final Paths paths;
  private final ScheduledExecutorService timer;
  private final long deadlineMillis;
  private @Nullable Future<?> nextAction;
  private boolean fallingBack;

  FallbackCall(Paths paths, ScheduledExecutorService timer, Duration timeout) {
    this.paths = paths;
    this.timer = timer;
    deadlineMillis = MonotonicClock.getTimeMillis() + timeout.toMillis();
  }

  /** Returns the reply of {@code dispatchedCall}, or else the outcome of the direct call. */
  CompletableFuture<Message> awaitReply(CompletableFuture<Message> dispatchedCall) {
    scheduleAction(this::probeDispatcher, PROBE_INTERVAL_MILLIS);
    var _ =
        dispatchedCall.whenComplete(
            (message, _) -> {
              if (message == null || message instanceof Message.Unreachable) {
                startFallback();
              } else {
                reply.complete(message);
                cancelAction();
              }
            });
    return reply;
  }

  private void probeDispatcher() {
    if (MonotonicClock.getTimeMillis() > deadlineMillis) {
      startFallback();
    } else if (scheduleAction(this::startFallback, PROBE_TIMEOUT_MILLIS)) {
      var _ =
          paths
              .probeDispatcher()
              .thenAccept(
                  answer -> {
                    if (answer instanceof Message.Ack) {
                      scheduleAction(this::probeDispatcher, PROBE_INTERVAL_MILLIS);
                    }
                  });
    }
  }

  /** Replaces the next action, unless the call has ended or is falling back. */
  private synchronized boolean scheduleAction(Runnable action, long delayMillis) {
    if (fallingBack || reply.isDone()) {
      return false;
    }
    cancelAction();
    nextAction = timer.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
    return true;
  }

  private synchronized void cancelAction() {
    if (nextAction != null) {
      nextAction.cancel(false);
    }
  }

  private synchronized void startFallback() {
    scheduleAction(this::callDirectly, 0);
    fallingBack = true;
  }

  private void callDirectly() {
    if (reply.isDone()) {
      return;
    }
    long delayMillis = paths.tryStartDirectCall();
    if (delayMillis > 0) {
      var _ = timer.schedule(this::callDirectly, delayMillis, TimeUnit.MILLISECONDS);
      return;
    }
    long timeoutMillis =
        Math.max(MIN_DIRECT_TIMEOUT.toMillis(), deadlineMillis - MonotonicClock.getTimeMillis());
    var _ =
        paths
            .callDirectly(Duration.ofMillis(timeoutMillis))
            .whenComplete(
                (message, failure) -> {
                  if (failure != null) {
                    reply.completeExceptionally(failure);
                    return;
                  }
                  if (!reply.isDone() && !(message instanceof Message.Unreachable)) {
                    paths.recordDispatcherFault();
                  }
                  reply.complete(message);
                });
  }
}
