package com.bilwater.winnow.server.coordinator;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.coordinator.raft.RaftConfiguration;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
 * @param memoryBytes the budget of the process, for reporting; the JVM options enforce it
 * @param settings the values with which a new cluster is created, and which an existing one must
 *     have
 * @param backupFile a backup to restore into the empty {@code dataDirectory}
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
    long memoryBytes,
    SettingsOverrides settings,
    @Nullable Path backupFile) {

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
    settings.applyTo(ReplicatedSettings.DEFAULT);
  }

  /** Returns the id under which the cluster status lists the coordinator at {@code memberIndex}. */
  public static String getNodeId(int memberIndex) {
    return RaftConfiguration.getNodeId(memberIndex);
  }
}
