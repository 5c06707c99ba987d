package com.bilwater.winnow.core.job;

/**
 * The estimated times of communication, in nanoseconds, for all planners and the driver. No bound
 * and no result depends on them.
 *
 * <p>A worker is expected to have open connections to {@link #CONNECTED_PEER_COUNT} nearby peers.
 * Each time grows with the share of the other machines, so no cluster size changes a plan abruptly.
 * See journal/network-model.md.
 */
public record NetworkModel(int machineCount) {
  /** Tests lower it, so that a small cluster runs the code of a large one. */
  public static final int CONNECTED_PEER_COUNT =
      Integer.getInteger("winnow.test.connectedPeerCount", 32);

  /** One connection between two machines carries 80 MB/s. */
  public static final long LINK_BYTES_PER_MILLI = 80_000;

  /** A small request on an open connection, while other requests overlap its round trip. */
  public static final double REQUEST_NANOS = 2e5;

  /** The round trips of a block that the input-fraction cap sends to another machine. */
  public static final double REMOTE_WRITE_NANOS = 1e7;

  private static final double NEAR_BYTE_NANOS = 3.75;
  private static final double DISTANT_BYTE_NANOS = 15;
  private static final double NEAR_ROUND_NANOS = 5e7;
  private static final double DISTANT_ROUND_NANOS = 2.5e8;
  private static final double NEAR_DISPATCH_NANOS = 2.5e5;
  private static final double DISTANT_DISPATCH_NANOS = 5e5;
  private static final double HANDSHAKE_NANOS = 2e6;

  /** Returns the share of the machines that a worker has no connection to. */
  public double getDistantShare() {
    return Math.max(0, 1 - (double) CONNECTED_PEER_COUNT / machineCount);
  }

  /** Returns the time that sending {@code byteCount} bytes takes, and receiving them too. */
  public double estimateTransferNanos(double byteCount) {
    return byteCount * interpolateNanos(NEAR_BYTE_NANOS, DISTANT_BYTE_NANOS);
  }

  /** Returns the latency of a round without work. */
  public double estimateRoundNanos() {
    return interpolateNanos(NEAR_ROUND_NANOS, DISTANT_ROUND_NANOS);
  }

  /** Returns the driver's time for {@code taskCount} tasks, which is sequential. */
  public double estimateDispatchNanos(double taskCount) {
    return taskCount * interpolateNanos(NEAR_DISPATCH_NANOS, DISTANT_DISPATCH_NANOS);
  }

  /** Returns the time of the handshakes for {@code peerCount} peers that are chosen at random. */
  public double estimateHandshakeNanos(double peerCount) {
    return peerCount * interpolateNanos(0, HANDSHAKE_NANOS);
  }

  private double interpolateNanos(double nearNanos, double distantNanos) {
    return nearNanos + getDistantShare() * (distantNanos - nearNanos);
  }
}
