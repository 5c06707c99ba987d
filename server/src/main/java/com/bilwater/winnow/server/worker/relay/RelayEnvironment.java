package com.bilwater.winnow.server.worker.relay;

import com.bilwater.winnow.protocol.message.RelayMessage;

/** A worker's clock and one-way messages. Thread-safe, and no method blocks. */
public interface RelayEnvironment {
  /** Returns a monotonic time. */
  long getTimeMillis();

  /** Runs {@code action}, which must not block, later and on any thread. */
  void scheduleAction(long delayMillis, Runnable action);

  /** Sends a message, which is handled later also if {@code address} is the worker's own. */
  void sendMessage(String address, RelayMessage message);
}
