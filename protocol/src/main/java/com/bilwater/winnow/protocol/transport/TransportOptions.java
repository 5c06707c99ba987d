package com.bilwater.winnow.protocol.transport;

import java.time.Duration;

/**
 * Limits of one client or server.
 *
 * @param tlsEnabled whether connections use mutual TLS; both ends must agree
 * @param maxMessageBytes the largest encoded message; bodies are streamed and have no limit
 * @param maxIdleConnections how many idle connections a client keeps, over all peers
 * @param maxServerConnections a server closes its longest-idle connection to stay within this count
 * @param stallTimeout how long a server waits for a handshake, a message or 1 MiB of a body
 */
public record TransportOptions(
    boolean tlsEnabled,
    int maxMessageBytes,
    int maxIdleConnections,
    int maxServerConnections,
    Duration stallTimeout) {

  /** Returns limits that suit a worker with a 256 MiB budget. */
  public static TransportOptions createDefault(boolean tlsEnabled) {
    return new TransportOptions(
        tlsEnabled, 8 << 20, 1024, tlsEnabled ? 1024 : 2048, Duration.ofSeconds(20));
  }

  /** Returns a copy with other connection limits. */
  public TransportOptions withConnectionLimits(int maxIdleConnections, int maxServerConnections) {
    return new TransportOptions(
        tlsEnabled, maxMessageBytes, maxIdleConnections, maxServerConnections, stallTimeout);
  }
}
