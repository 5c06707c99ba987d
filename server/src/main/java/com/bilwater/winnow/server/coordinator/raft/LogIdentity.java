package com.bilwater.winnow.server.coordinator.raft;

/**
 * Distinguishes logs whose terms and indexes are unrelated. A first start, a restore, a recovery
 * and {@code cluster resume} each begin such a log. Members with different ids exchange no votes or
 * entries.
 *
 * @param recoveryId identifies the latest accepted loss of entries; 0 if there was none
 * @param restoring whether the log is a backup that has not taken effect yet
 */
record LogIdentity(long id, long recoveryId, boolean restoring) {
  /** The identity of every log that a release before 3.0.0 began. */
  static final LogIdentity LEGACY = new LogIdentity(0, 0, false);

  /** Returns the identity of a log that continues after an accepted loss of entries. */
  static LogIdentity createRecovered(long id) {
    return new LogIdentity(id, id, false);
  }
}
