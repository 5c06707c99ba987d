package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * The probes that the leader asks of a worker. In each interval it probes its disk, pings each
 * peer, and fetches {@code byteCount} bytes from one of them.
 */
public record ProbePlan(List<String> peerAddresses, int byteCount, int intervalMillis) {
  public static final int MIN_INTERVAL_MILLIS = 1_000;
  public static final int MAX_INTERVAL_MILLIS = 10_000;
  public static final int MAX_BYTE_COUNT = 2 << 20;
  public static final ProbePlan WITHOUT_PEERS = new ProbePlan(List.of(), 0, MIN_INTERVAL_MILLIS);

  /** A transfer or a disk probe that takes this long is repeated at once. */
  public static final int SLOW_PROBE_MILLIS = 500;

  public int getTimeoutMillis() {
    return intervalMillis + MIN_INTERVAL_MILLIS;
  }
}
