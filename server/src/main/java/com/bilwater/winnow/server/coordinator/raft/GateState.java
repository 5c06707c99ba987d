package com.bilwater.winnow.server.coordinator.raft;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One process's state in the {@link RestartProtocol}.
 *
 * @param floor null until the process has enough reports to accept any Raft message
 * @param identityBound whether the process keeps its identity even while its log has no command
 * @param command the latest one that named this process
 * @param processIds the current process of each member, by index, as far as this process knows
 */
record GateState(
    StoredState stored,
    @Nullable Floor floor,
    boolean caughtUp,
    boolean identityBound,
    @Nullable IdentitySwitch command,
    Map<Integer, Long> processIds) {
  /**
   * The least recent log for which the member votes. It is empty once the member has caught up.
   *
   * @param holderIndex a member that reported {@code entry}
   */
  record Floor(LogPosition entry, int holderIndex) {}

  /** Returns the state of a process that has just started. */
  static GateState createInitial(StoredState stored) {
    return new GateState(stored, null, false, false, null, Map.of());
  }

  boolean hasFloor() {
    return floor != null;
  }

  LogPosition getEntryFloor() {
    return floor == null ? LogPosition.EMPTY : floor.entry();
  }

  LogIdentity getIdentity() {
    return stored.identity();
  }

  /** Returns {@link #command} unless it has been cancelled. */
  @Nullable IdentitySwitch getActiveCommand() {
    return command == null || command.cancelled() ? null : command;
  }

  /** Returns whether the member keeps its identity instead of adopting a leader's. */
  boolean isIdentityFixed(LogPosition lastEntry) {
    return identityBound || lastEntry.hasCommands();
  }

  /** Returns whether this member may support a candidate, which may be itself. */
  boolean allowsCandidate(long electionTerm, LogPosition candidateEntry) {
    return hasFloor()
        && electionTerm > stored.termFloor()
        && candidateEntry.compareTo(getEntryFloor()) >= 0;
  }

  /** Returns whether this member may accept entries from the leader of {@code leaderTerm}. */
  boolean allowsLeader(long leaderTerm) {
    return hasFloor() && leaderTerm >= stored.termFloor();
  }

  GateState withStored(StoredState newStored) {
    return new GateState(newStored, floor, caughtUp, identityBound, command, processIds);
  }

  GateState withFloor(Floor newFloor) {
    return new GateState(stored, newFloor, caughtUp, identityBound, command, processIds);
  }

  GateState withCommand(IdentitySwitch newCommand) {
    return new GateState(stored, floor, caughtUp, identityBound, newCommand, processIds);
  }

  GateState withProcessIds(Map<Integer, Long> newProcessIds) {
    return new GateState(stored, floor, caughtUp, identityBound, command, newProcessIds);
  }

  GateState bindIdentity(LogIdentity identity) {
    return new GateState(stored.withIdentity(identity), floor, caughtUp, true, command, processIds);
  }

  GateState markCaughtUp() {
    return new GateState(
        stored.markComplete(),
        new Floor(LogPosition.EMPTY, -1),
        true,
        identityBound,
        command,
        processIds);
  }
}
