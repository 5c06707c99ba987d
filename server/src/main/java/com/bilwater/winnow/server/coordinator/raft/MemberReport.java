package com.bilwater.winnow.server.coordinator.raft;

import java.util.List;

/**
 * A member's reply to a probe.
 *
 * @param processId the random id of its process
 * @param term the larger of its Raft term and the term floor of its {@link VoteGate}
 * @param hasLeader whether it leads, or reaches a leader of at least its own term
 * @param loss what its {@link SupersededLog}s show
 * @param peers the latest reports of the peers that it reaches and admits
 */
record MemberReport(
    int memberIndex,
    long processId,
    long term,
    LogPosition lastEntry,
    GateStatus gate,
    boolean candidate,
    boolean leader,
    boolean hasLeader,
    SupersededLog.Loss loss,
    List<Summary> peers) {
  /** The part of a report that is relayed to members without a link to its author. */
  record Summary(
      int memberIndex,
      long term,
      LogPosition lastEntry,
      boolean hasFloor,
      OmissionTracker.State omissions) {}

  /**
   * The state of a member's {@link VoteGate}.
   *
   * @param hasFloor whether it has reports from enough peers to accept any Raft message
   * @param entryFloor the least recent log for which it votes; empty once it has caught up
   * @param lossAcceptedProcessIds the processes that ran when an operator accepted a loss of writes
   */
  record GateStatus(
      boolean hasFloor,
      boolean caughtUp,
      LogPosition entryFloor,
      List<Long> lossAcceptedProcessIds,
      LogIdentity identity,
      OmissionTracker.State omissions) {
    /**
     * Returns whether the member keeps its identity instead of adopting a leader's. Entry 0 holds
     * no command, and a leader appends commands only after a majority has adopted its identity.
     */
    boolean isIdentityFixed(LogPosition lastEntry) {
      return lastEntry.index() > 0 || !lossAcceptedProcessIds.isEmpty();
    }
  }

  Summary toSummary() {
    return new Summary(memberIndex, term, lastEntry, gate.hasFloor(), gate.omissions());
  }

  boolean isIdentityFixed() {
    return gate.isIdentityFixed(lastEntry);
  }

  MemberState getState() {
    if (leader) {
      return MemberState.LEADER;
    }
    return gate.caughtUp() ? MemberState.FOLLOWER : MemberState.CATCHING_UP;
  }
}
