package com.bilwater.winnow.server.coordinator.raft;

/**
 * A member's reply to a probe.
 *
 * @param term the larger of its Raft term and the term floor of its {@link VoteGate}
 * @param hasFloor whether its gate has reports from enough peers to accept any Raft message
 * @param hasLeader whether it leads, or reaches a leader of at least its own term
 */
record MemberReport(
    int memberIndex,
    long term,
    LogPosition lastEntry,
    boolean hasFloor,
    boolean caughtUp,
    boolean candidate,
    boolean leader,
    boolean hasLeader) {
  MemberState getState() {
    if (leader) {
      return MemberState.LEADER;
    }
    return caughtUp ? MemberState.FOLLOWER : MemberState.CATCHING_UP;
  }
}
