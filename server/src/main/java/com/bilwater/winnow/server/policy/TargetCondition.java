package com.bilwater.winnow.server.policy;

/** What a driver or the leader knows about a possible target of a replica, from best to worst. */
public enum TargetCondition {
  HEALTHY,
  /** It loads far more of the input than the others. Still better than a single rack. */
  OVERLOADED,
  /** It is late with a heartbeat or a store. */
  SLOW,
  FAILING_DISK,
  FULL_DISK,
  /** The path from the block's origin is broken. */
  UNREACHABLE,
  /** It may not get the replica, or has no room for it. */
  INELIGIBLE
}
