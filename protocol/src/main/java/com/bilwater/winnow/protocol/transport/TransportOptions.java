package com.bilwater.winnow.protocol.transport;

import java.time.Duration;

/**
 * Limits of one client or server.
 *
 * @param tlsEnabled whether connections use TLS; both ends must agree
 * @param maxMessageBytes the largest encoded message
 * @param maxIdleConnections a client retires its longest-idle connection above this count
 * @param maxServerConnections a server retires its longest-idle connection to stay within this
 *     count
 * @param stallTimeout how long a node waits for a handshake, or for the answer to a ping
 */
public record TransportOptions(
    boolean tlsEnabled,
    int maxMessageBytes,
    int maxIdleConnections,
    int maxServerConnections,
    Duration stallTimeout) {

  private static final long BASE_HEAP_BYTES = 40 << 20;

  /** Keeps the sockets of a worker within a limit of 65,536 file descriptors. */
  private static final int MAX_CONNECTION_FACTOR = 16;

  /** Returns limits that suit a worker with a 256 MiB budget. */
  public static TransportOptions createDefault(boolean tlsEnabled) {
    return new TransportOptions(
        tlsEnabled, 8 << 20, 1024, tlsEnabled ? 1024 : 2048, Duration.ofSeconds(20));
  }

  /**
   * Returns a copy whose connection limits grow with {@code heapBytes}, so that a large worker
   * keeps a connection to each peer.
   */
  public TransportOptions scaleToHeap(long heapBytes) {
    int factor = Math.clamp(heapBytes / BASE_HEAP_BYTES, 1, MAX_CONNECTION_FACTOR);
    return withConnectionLimits(factor * maxIdleConnections, factor * maxServerConnections);
  }

  static void checkMessageLength(int messageLength, long maxBytes) throws TransportException {
    if (messageLength < 0 || messageLength > maxBytes) {
      throw TransportException.createProtocolError(
          "Message of %s bytes exceeds maxMessageBytes of %d"
              .formatted(Integer.toUnsignedString(messageLength), maxBytes));
    }
  }

  /** Returns a copy with other connection limits. */
  public TransportOptions withConnectionLimits(int maxIdleConnections, int maxServerConnections) {
    return new TransportOptions(
        tlsEnabled, maxMessageBytes, maxIdleConnections, maxServerConnections, stallTimeout);
  }
}
