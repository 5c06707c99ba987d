package com.bilwater.winnow.server.worker.relay;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import java.util.concurrent.CompletableFuture;

/** A worker's clock and network. Thread-safe, and no method blocks. */
public interface RelayEnvironment {
  /** Returns a monotonic time. */
  long getTimeMillis();

  /** Runs {@code action}, which must not block, later and on any thread. */
  void scheduleAction(long delayMillis, Runnable action);

  /** Sends a message, which is handled later also if {@code address} is the worker's own. */
  void sendMessage(String address, RelayMessage message);

  /** Starts a direct call. Without a reply, it fails or gives {@link Message.Unreachable}. */
  CompletableFuture<Message> startCall(String address, Message request, long timeoutMillis);

  /** Returns whether the leader finds the worker at {@code address} late or down. */
  boolean isSuspect(String address);
}
