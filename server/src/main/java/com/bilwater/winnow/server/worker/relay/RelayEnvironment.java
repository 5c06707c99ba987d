package com.bilwater.winnow.server.worker.relay;

import com.bilwater.winnow.protocol.message.Message;

/** A worker's clock and one-way messages. Thread-safe, and no method blocks. */
public interface RelayEnvironment {
  /** Returns a monotonic time. */
  long getTimeMillis();

  /** Runs {@code action}, which must not block, later and on any thread. */
  void scheduleAction(long delayMillis, Runnable action);

  void sendMessage(String address, Message message);
}
