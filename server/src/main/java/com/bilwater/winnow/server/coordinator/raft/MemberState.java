package com.bilwater.winnow.server.coordinator.raft;

/** The state of one member of a replicated log, as another member observes it. */
public enum MemberState {
  UNREACHABLE,
  /** Started, but its log may still lack committed entries. */
  CATCHING_UP,
  FOLLOWER,
  LEADER
}
