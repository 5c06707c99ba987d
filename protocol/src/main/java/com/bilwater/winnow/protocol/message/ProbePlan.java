package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * The probes that the leader asks of a worker. In each interval it probes its disk, pings each
 * peer, and fetches bytes from one of them.
 *
 * @param large whether the probes are large enough to show a low rate of an idle disk or link
 */
public record ProbePlan(List<String> peerAddresses, boolean large, int intervalMillis) {
  public static final int MIN_INTERVAL_MILLIS = 1_000;
  public static final int MAX_INTERVAL_MILLIS = 10_000;
  public static final int LARGE_TRANSFER_BYTES = 1536 << 10;
  public static final ProbePlan WITHOUT_PEERS =
      new ProbePlan(List.of(), false, MIN_INTERVAL_MILLIS);

  /** A transfer or a disk probe that takes this long is repeated at once. */
  public static final int SLOW_PROBE_MILLIS = 500;

  public int getTransferBytes() {
    return large ? LARGE_TRANSFER_BYTES : 64 << 10;
  }

  public int getDiskReadBytes() {
    return large ? 16 << 20 : 1 << 20;
  }

  /** Returns the timeout of a ping or transfer, which is longer where workers share cores. */
  public int getFetchTimeoutMillis() {
    return large ? intervalMillis : getTimeoutMillis();
  }

  public int getTimeoutMillis() {
    return intervalMillis + MIN_INTERVAL_MILLIS;
  }
}
