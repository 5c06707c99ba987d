package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * The identity and storage of one member. Members are identified by index, not by address or disk,
 * so a replacement is a process with the same index and an empty directory.
 *
 * @param snapshotIntervalEntries the number of log entries between two snapshots
 */
public record RaftConfiguration(
    int memberIndex, int memberCount, Path directory, int snapshotIntervalEntries) {
  public static final int DEFAULT_SNAPSHOT_INTERVAL_ENTRIES = 2_000;

  public RaftConfiguration {
    if (memberCount != 1 && memberCount != 3 && memberCount != 5) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "The coordinator count is %d but must be 1, 3 or 5".formatted(memberCount));
    }
    Objects.checkIndex(memberIndex, memberCount);
  }

  /** Returns the id of the coordinator at {@code memberIndex}. */
  public static String getNodeId(int memberIndex) {
    return "coordinator-" + memberIndex;
  }

  /** Returns the error of a member whose cluster has another number of members. */
  public WinnowException createCountMismatch(int clusterMemberCount) {
    return new ConfigurationRejectedException(
        ("--coordinators lists %d coordinators but this cluster has %d; list its %2$d coordinators,"
                + " in the same order on every node. To change their number, run 'winnow cluster"
                + " backup' and start the new coordinators with --restore")
            .formatted(memberCount, clusterMemberCount));
  }

  int getMajorityCount() {
    return memberCount / 2 + 1;
  }
}
