package com.bilwater.winnow.protocol.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Totals over all node connections of this process. Byte counts exclude TLS and TCP framing. */
@SuppressWarnings("ImmutableEnumChecker")
public enum TrafficCounter {
  SENT_BYTES,
  SENT_MESSAGES,
  RECEIVED_BYTES,
  RECEIVED_MESSAGES,
  HANDSHAKES;

  private final AtomicLong total = new AtomicLong();

  public long getTotal() {
    return total.get();
  }

  void addCount(long count) {
    total.addAndGet(count);
  }
}
