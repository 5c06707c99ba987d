package com.bilwater.winnow.server.worker.relay;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.protocol.message.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A call that a relay forwards, so that its two ends need no connection. It is repeated directly if
 * the relay fails or is suspect, or once half of its time has passed. So a faulty relay never makes
 * another worker look unreachable. Thread-safe.
 */
final class RelayedCall {
  private static final long CHECK_INTERVAL_MILLIS = 400;

  private final CompletableFuture<Message> reply = new CompletableFuture<>();
  private final RelayEnvironment environment;
  private final String relayAddress;
  private final Runnable faultListener;
  private final long startMillis;

  /** Null once the call has ended or is repeated, because a pending timer refers to this object. */
  private final AtomicReference<Message.@Nullable Forward> pendingForward;

  /** Creates a call; {@code faultListener} runs if only the direct call reaches the callee. */
  RelayedCall(
      RelayEnvironment environment,
      String relayAddress,
      Message.Forward forward,
      Runnable faultListener) {
    this.environment = environment;
    this.relayAddress = relayAddress;
    this.faultListener = faultListener;
    pendingForward = new AtomicReference<>(forward);
    startMillis = environment.getTimeMillis();
  }

  CompletableFuture<Message> startCall() {
    Message.Forward forward = requireNonNull(pendingForward.get());
    var _ =
        environment
            .startCall(relayAddress, forward, forward.timeoutMillis())
            .whenComplete(
                (message, _) -> {
                  if (isAnswer(message)) {
                    pendingForward.set(null);
                    reply.complete(message);
                  } else {
                    callDirectly();
                  }
                });
    environment.scheduleAction(CHECK_INTERVAL_MILLIS, this::checkRelay);
    return reply;
  }

  private void checkRelay() {
    Message.Forward forward = pendingForward.get();
    if (forward == null) {
      return;
    }
    if (environment.isSuspect(relayAddress)
        || environment.getTimeMillis() - startMillis >= forward.timeoutMillis() / 2) {
      callDirectly();
    } else {
      environment.scheduleAction(CHECK_INTERVAL_MILLIS, this::checkRelay);
    }
  }

  private void callDirectly() {
    Message.Forward forward = pendingForward.getAndSet(null);
    if (forward == null) {
      return;
    }
    long remainingMillis = startMillis + forward.timeoutMillis() - environment.getTimeMillis();
    var _ =
        environment
            .startCall(
                forward.address(),
                Message.decodeMessage(forward.request()),
                Math.max(remainingMillis, forward.timeoutMillis() / 2))
            .whenComplete(
                (message, failure) -> {
                  if (isAnswer(message) && !reply.isDone()) {
                    faultListener.run();
                  }
                  if (failure == null) {
                    reply.complete(message);
                  } else {
                    reply.completeExceptionally(failure);
                  }
                });
  }

  private static boolean isAnswer(@Nullable Message message) {
    return message != null && !(message instanceof Message.Unreachable);
  }
}
