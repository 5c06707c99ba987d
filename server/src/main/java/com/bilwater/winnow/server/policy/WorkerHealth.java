package com.bilwater.winnow.server.policy;

/** How far a driver relies on a worker, from best to worst. */
public enum WorkerHealth {
  HEALTHY,

  /** Its heartbeat is late, or it has measured stalls of its own process. */
  LATE,

  /**
   * Its disk or link is faulty. It gets new tasks and blocks only as a last choice, and still
   * serves data.
   */
  DEGRADED,

  /**
   * A call is overdue, or other workers cannot read from it. Its replicas count, but are not read.
   */
  OVERDUE,

  /** The last call failed or timed out. Its replicas no longer count. */
  UNREACHABLE,

  /** The leader has declared it down. */
  DOWN;

  /** Returns whether its blocks can be read and its attempts can be expected to finish. */
  public boolean isResponsive() {
    return compareTo(OVERDUE) < 0;
  }

  public boolean isLost() {
    return compareTo(UNREACHABLE) >= 0;
  }
}
