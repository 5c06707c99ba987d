package com.bilwater.winnow.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes of a cluster. */
public record ClusterStatus(
    List<Node> nodes, double maxInputFraction, long underReplicatedBlockCount) {
  /**
   * A coordinator or a worker.
   *
   * @param role {@code coordinator} or {@code worker}
   * @param state UP, CATCHING_UP, DEGRADED, DRAINING, DRAINED or DOWN
   * @param reason why the node is DEGRADED, a fault of a worker that stays in use, or the workers
   *     for which the leader waits
   * @param credentialsId a fingerprint of the credentials that it has loaded; empty if unknown
   * @param zone empty if not configured
   */
  public record Node(
      String id,
      String role,
      String state,
      boolean leader,
      long pid,
      String dataDirectory,
      String address,
      String machineId,
      String rack,
      String version,
      long memoryBytes,
      long peakResidentBytes,
      long storedBytes,
      long freeDiskBytes,
      double heartbeatAgeSeconds,
      @Nullable String reason,
      String credentialsId,
      String zone) {
    public Node withReason(String newReason) {
      return new Node(
          id,
          role,
          state,
          leader,
          pid,
          dataDirectory,
          address,
          machineId,
          rack,
          version,
          memoryBytes,
          peakResidentBytes,
          storedBytes,
          freeDiskBytes,
          heartbeatAgeSeconds,
          newReason,
          credentialsId,
          zone);
    }
  }
}
