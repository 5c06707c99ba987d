package com.bilwater.winnow.server.coordinator;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.coordinator.service.PeerDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * The settings of one coordinator. Raft has a port of its own, so that thousands of reconnecting
 * workers cannot delay it.
 *
 * @param memberIndex this coordinator's 0-based position in {@code raftAddresses}
 * @param raftAddresses the "host:port" of the Raft port of all 1, 3 or 5 coordinators, in the same
 *     order on each. This coordinator advertises its own entry's host for its other ports too.
 * @param bindHost the local address of all three ports
 * @param nodePort the port that workers call; 0 selects a free one
 * @param httpPort the port of the HTTP API; 0 selects a free one
 * @param maxInputFraction the cluster's input fraction; the first leader's value is permanent
 * @param memoryBytes the budget of the process, for reporting; the JVM options enforce it
 * @param retention how long a finished job and its result are kept
 * @param maxRetainedJobs beyond this count, finished jobs are deleted early, oldest first
 * @param workerTimeout how long a worker may be silent before it is declared down
 */
public record CoordinatorConfiguration(
    int memberIndex,
    List<String> raftAddresses,
    String bindHost,
    int nodePort,
    int httpPort,
    Path dataDirectory,
    ClusterCredentials credentials,
    boolean tlsEnabled,
    double maxInputFraction,
    long memoryBytes,
    Duration retention,
    int maxRetainedJobs,
    Duration workerTimeout) {

  public CoordinatorConfiguration {
    raftAddresses = List.copyOf(raftAddresses);
    requireValid(
        Set.of(1, 3, 5).contains(raftAddresses.size())
            && Set.copyOf(raftAddresses).size() == raftAddresses.size(),
        "raftAddresses",
        raftAddresses,
        "1, 3 or 5 distinct addresses");
    requireValid(
        memberIndex >= 0 && memberIndex < raftAddresses.size(),
        "memberIndex",
        memberIndex,
        "from 0 to " + (raftAddresses.size() - 1));
    requireValid(
        maxInputFraction > 0 && maxInputFraction <= 1,
        "maxInputFraction",
        maxInputFraction,
        "above 0 and at most 1");
    requireValid(retention.isPositive(), "retention", retention, "positive");
    requireValid(maxRetainedJobs > 0, "maxRetainedJobs", maxRetainedJobs, "positive");
    requireValid(workerTimeout.isPositive(), "workerTimeout", workerTimeout, "positive");
  }

  /** Returns the id under which the cluster status lists the coordinator at {@code memberIndex}. */
  public static String getNodeId(int memberIndex) {
    return PeerDirectory.getNodeId(memberIndex);
  }
}
