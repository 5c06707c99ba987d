package com.bilwater.winnow.server.coordinator.raft;

import java.util.List;

/**
 * A request or reply between two members.
 *
 * @param targetIndex the index of the member that handles the request
 * @param incarnations the sender's {@link IncarnationTracker#getRecentIncarnations}
 * @param identity that of the sender's log
 * @param payload a Ratis protocol buffer, or the {@link MemberReport} that answers a probe
 */
record RaftEnvelope(
    Kind kind,
    int senderIndex,
    int targetIndex,
    int memberCount,
    List<IncarnationTracker.Incarnation> incarnations,
    LogIdentity identity,
    byte[] payload) {
  enum Kind {
    PROBE,
    REQUEST_VOTE,
    APPEND_ENTRIES,
    INSTALL_SNAPSHOT
  }
}
