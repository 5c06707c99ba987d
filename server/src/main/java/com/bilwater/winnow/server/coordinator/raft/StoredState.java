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
 */
record StoredState(
    LogIdentity identity,
    @Nullable LogIdentity nextIdentity,
    boolean incomplete,
    long termFloor,
    @Nullable Integer omittedIndex) {
  static StoredState createComplete(LogIdentity identity) {
    return new StoredState(identity, null, false, 0, null);
  }

  /**
   * Returns the state of a process that starts on a log which ends with {@code lastEntry}. A log
   * without commands counts as empty. It gets {@code randomId}, so that an image of a directory
   * cannot begin a second log under the identity of the first.
   */
  StoredState restart(LogPosition lastEntry, long randomId) {
    return lastEntry.hasCommands() || identity.restoring()
        ? this
        : new StoredState(new LogIdentity(randomId, 0, false), null, true, termFloor, null);
  }

  StoredState withIdentity(LogIdentity newIdentity) {
    return newIdentity.equals(identity)
        ? this
        : new StoredState(newIdentity, null, incomplete, termFloor, null);
  }

  StoredState withNextIdentity(LogIdentity newIdentity) {
    return new StoredState(identity, newIdentity, incomplete, termFloor, omittedIndex);
  }

  StoredState raiseTermFloor(long term) {
    return new StoredState(
        identity, nextIdentity, incomplete, Math.max(termFloor, term), omittedIndex);
  }

  StoredState markComplete() {
    return new StoredState(identity, nextIdentity, false, termFloor, omittedIndex);
  }
}
