package com.bilwater.winnow.core.round;

/** The durability and accounting of a task's output. A task has one stream of each kind. */
public enum OutputKind {
  /** Input records in a shuffle: one replica, retired when the round commits. */
  SHUFFLE_RECORDS,
  /** Vertex state, candidates or sums in a shuffle; exempt from the input-fraction cap. */
  SHUFFLE_STATE,
  /** Input records that a round commits: two replicas. */
  ROUND_RECORDS,
  /** Vertex state, candidates or centers that a round commits; exempt from the cap. */
  ROUND_STATE;

  public boolean isShuffle() {
    return this == SHUFFLE_RECORDS || this == SHUFFLE_STATE;
  }

  /** Returns whether the input-fraction cap applies. */
  public boolean isCapped() {
    return this == SHUFFLE_RECORDS || this == ROUND_RECORDS;
  }
}
