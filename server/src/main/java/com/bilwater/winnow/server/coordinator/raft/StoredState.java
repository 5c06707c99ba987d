package com.bilwater.winnow.server.coordinator.raft;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link GateState} that is on disk before any peer learns of it.
 *
 * @param nextIdentity that of the latest {@link IdentitySwitch}, until the member uses it
 * @param incomplete whether the directory started empty and has not caught up since. It may stand
 *     in for one that is not mounted, so it is no evidence of what the member has acknowledged.
 * @param termFloor the member follows no leader of an earlier term, and votes only in later ones
 * @param omittedIndex a member without which release 3.0.0 continued under this identity. Its log
 *     may have other entries with the same terms and indexes.
 * @param firstStart whether the directory takes part in the switch of a first start, or has
 *     completed it and stored no committed command since. Its log is then empty without a loss.
 * @param replacedIdentities the earlier values of {@code nextIdentity}, oldest first. A peer may
 *     have completed a switch to one of them.
 */
record StoredState(
    LogIdentity identity,
    @Nullable LogIdentity nextIdentity,
    boolean incomplete,
    long termFloor,
    @Nullable Integer omittedIndex,
    boolean firstStart,
    List<LogIdentity> replacedIdentities) {
  StoredState(
      LogIdentity identity,
      @Nullable LogIdentity nextIdentity,
      boolean incomplete,
      long termFloor,
      @Nullable Integer omittedIndex) {
    this(identity, nextIdentity, incomplete, termFloor, omittedIndex, false, List.of());
  }

  static StoredState createComplete(LogIdentity identity) {
    return new StoredState(identity, null, false, 0, null);
  }

  /**
   * Returns the state of a process that starts on a log which ends with {@code lastEntry}. A log
   * without commands counts as an empty directory with {@code randomId}, except in a first start.
   */
  StoredState restart(LogPosition lastEntry, long randomId) {
    return lastEntry.hasCommands() || identity.restoring() || firstStart
        ? this
        : new StoredState(new LogIdentity(randomId, 0, false), null, true, termFloor, null);
  }

  /** Returns the identities to which the member follows a peer, oldest first. */
  List<LogIdentity> listPendingIdentities() {
    return Stream.concat(
            replacedIdentities.stream().skip(replacedIdentities.indexOf(identity) + 1L),
            Stream.ofNullable(nextIdentity))
        .toList();
  }

  StoredState withIdentity(LogIdentity newIdentity) {
    if (newIdentity.equals(nextIdentity)) {
      // A first start proves only that the directory lacks no entry of the log which it began.
      return new StoredState(newIdentity, null, incomplete && !firstStart, termFloor, null)
          .withFirstStart(firstStart);
    }
    return newIdentity.equals(identity)
        ? this
        : new StoredState(newIdentity, null, incomplete || firstStart, termFloor, null);
  }

  /** Keeps {@link #nextIdentity}, because another peer may complete that switch. */
  StoredState withReplacedIdentity(LogIdentity newIdentity) {
    return new StoredState(
        newIdentity, nextIdentity, incomplete, termFloor, null, firstStart, replacedIdentities);
  }

  /**
   * Ends the later switches of a member that uses a replaced identity. They began on another log
   * than the one whose entries it is about to accept.
   */
  StoredState confirmIdentity() {
    return replacedIdentities.contains(identity)
        ? new StoredState(identity, null, incomplete, termFloor, omittedIndex)
        : this;
  }

  StoredState withNextIdentity(LogIdentity newIdentity) {
    return new StoredState(
        identity,
        newIdentity,
        incomplete,
        termFloor,
        omittedIndex,
        firstStart && !incomplete,
        Stream.concat(replacedIdentities.stream(), Stream.ofNullable(nextIdentity))
            .filter(replaced -> !replaced.equals(newIdentity))
            .toList());
  }

  /** A first start that is interrupted begins again, so it keeps no replaced identity. */
  StoredState withFirstStart(boolean newFirstStart) {
    return new StoredState(
        identity,
        nextIdentity,
        incomplete,
        termFloor,
        omittedIndex,
        newFirstStart,
        newFirstStart ? List.of() : replacedIdentities);
  }

  StoredState raiseTermFloor(long term) {
    return new StoredState(
        identity,
        nextIdentity,
        incomplete,
        Math.max(termFloor, term),
        omittedIndex,
        firstStart,
        replacedIdentities);
  }

  StoredState markComplete() {
    return new StoredState(
        identity, nextIdentity, false, termFloor, omittedIndex, firstStart, replacedIdentities);
  }
}
