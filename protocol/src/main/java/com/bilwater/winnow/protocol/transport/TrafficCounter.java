package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.runtime.NodeLocal;
import java.util.concurrent.atomic.AtomicLong;

/** Totals over all node connections of this process. Byte counts exclude TLS and TCP framing. */
@SuppressWarnings("ImmutableEnumChecker")
public enum TrafficCounter {
  SENT_BYTES,
  SENT_MESSAGES,
  RECEIVED_BYTES,
  RECEIVED_MESSAGES,
  HANDSHAKES;

  private final NodeLocal<AtomicLong> total = new NodeLocal<>(AtomicLong::new);

  public long getTotal() {
    return total.getValue().get();
  }

  void addCount(long count) {
    total.getValue().addAndGet(count);
  }
}
