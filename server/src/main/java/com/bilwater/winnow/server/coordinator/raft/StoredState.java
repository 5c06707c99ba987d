package com.bilwater.winnow.server.coordinator.raft;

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
 */
record StoredState(
    LogIdentity identity,
    @Nullable LogIdentity nextIdentity,
    boolean incomplete,
    long termFloor,
    @Nullable Integer omittedIndex,
    boolean firstStart) {
  static StoredState createComplete(LogIdentity identity) {
    return new StoredState(identity, null, false, 0, null, false);
  }

  /**
   * Returns the state of a process that starts on a log which ends with {@code lastEntry}. A log
   * without commands counts as an empty directory with {@code randomId}, except in a first start.
   */
  StoredState restart(LogPosition lastEntry, long randomId) {
    return lastEntry.hasCommands() || identity.restoring() || firstStart
        ? this
        : new StoredState(new LogIdentity(randomId, 0, false), null, true, termFloor, null, false);
  }

  StoredState withIdentity(LogIdentity newIdentity) {
    if (newIdentity.equals(identity) && !newIdentity.equals(nextIdentity)) {
      return this;
    }
    // A first start proves only that the directory lacks no entry of the log which it began.
    return firstStart && newIdentity.equals(nextIdentity)
        ? new StoredState(newIdentity, null, false, termFloor, null, true)
        : new StoredState(newIdentity, null, incomplete || firstStart, termFloor, null, false);
  }

  StoredState withNextIdentity(LogIdentity newIdentity) {
    return new StoredState(
        identity, newIdentity, incomplete, termFloor, omittedIndex, firstStart && !incomplete);
  }

  StoredState withFirstStart(boolean newFirstStart) {
    return new StoredState(
        identity, nextIdentity, incomplete, termFloor, omittedIndex, newFirstStart);
  }

  StoredState raiseTermFloor(long term) {
    return new StoredState(
        identity, nextIdentity, incomplete, Math.max(termFloor, term), omittedIndex, firstStart);
  }

  StoredState markComplete() {
    return new StoredState(identity, nextIdentity, false, termFloor, omittedIndex, firstStart);
  }
}
