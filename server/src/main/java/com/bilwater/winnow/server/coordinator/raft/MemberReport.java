package com.bilwater.winnow.server.coordinator.raft;

import java.util.List;

/**
 * A member's reply to a probe.
 *
 * @param processId the random id of its process
 * @param term the larger of its Raft term and its term floor
 * @param hasLeader whether it leads, or reaches a leader of at least its own term
 * @param peers the latest reports of the peers that it reaches, foreign or not
 */
record MemberReport(
    int memberIndex,
    long processId,
    long term,
    LogPosition lastEntry,
    GateState gate,
    boolean candidate,
    boolean leader,
    boolean hasLeader,
    List<MemberSummary> peers) {
  MemberSummary toSummary() {
    return new MemberSummary(memberIndex, processId, term, lastEntry, gate);
  }

  MemberState getState() {
    if (leader) {
      return MemberState.LEADER;
    }
    return gate.caughtUp() ? MemberState.FOLLOWER : MemberState.CATCHING_UP;
  }
}
