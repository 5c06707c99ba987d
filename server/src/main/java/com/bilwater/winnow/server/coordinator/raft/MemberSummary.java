package com.bilwater.winnow.server.coordinator.raft;

/**
 * The part of a {@link MemberReport} that the {@link RestartProtocol} reads. It is relayed to
 * members without a link to its author.
 */
record MemberSummary(
    int memberIndex, long processId, long term, LogPosition lastEntry, GateState gate) {
  long getLogId() {
    return gate.getIdentity().id();
  }

  boolean isIdentityFixed() {
    return gate.isIdentityFixed(lastEntry);
  }

  boolean isComplete() {
    return !gate.stored().incomplete();
  }

  /** Returns whether the two members exchange no votes or entries. */
  boolean isForeignTo(MemberSummary other) {
    return getLogId() != other.getLogId() && isIdentityFixed() && other.isIdentityFixed();
  }

  /** Returns whether this member has stored the first phase of a switch to {@code logId}. */
  boolean isSwitchingTo(long logId) {
    return gate.stored().listPendingIdentities().stream().anyMatch(next -> next.id() == logId);
  }

  MemberSummary withGate(GateState newGate) {
    return new MemberSummary(memberIndex, processId, term, lastEntry, newGate);
  }
}
