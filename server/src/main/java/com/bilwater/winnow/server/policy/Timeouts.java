package com.bilwater.winnow.server.policy;

/**
 * The times after which one node takes another for failed, or a job for stalled, in milliseconds.
 * They depend on each other across nodes, so they are all defined here, and {@code TimeoutsTest}
 * checks their order.
 *
 * <p>A silent worker is first late, then loses its drivers, and then is down. An instance has the
 * leader's timeouts for one state of the fleet.
 *
 * @param workerTimeoutMillis the cluster's {@code worker-timeout}
 * @param workerCount the workers that are not down
 * @param maxWorkersPerHost the most of those that share a computer
 * @param fleetDelayMillis by how much the heartbeats of most workers, or the leader itself, were
 *     recently delayed. A delay that most workers share is overload, and replacing their drivers
 *     would add to it.
 */
public record Timeouts(
    long workerTimeoutMillis, int workerCount, int maxWorkersPerHost, long fleetDelayMillis) {
  /** The leader's wait for the answer of a worker that is late, or whose id another one claims. */
  public static final long PROBE_MILLIS = 1_000;

  /** A host of drivers is unreachable after this many unanswered probes in a row. */
  public static final int MAX_FAILED_HOST_PROBES = 2;

  /** A reader's wait for a holder of a block, before it tries the next one. */
  public static final long READ_FAILOVER_MILLIS = 500;

  /**
   * A reader's wait for the only holder of a block, before it asks for another location. Its driver
   * then avoids that holder for as long.
   */
  public static final long READ_MILLIS = 2_000;

  /** A reader's last wait for a holder that is not suspect. */
  public static final long LAST_READ_MILLIS = 8_000;

  /** A worker that has not listed its blocks by then is unreachable. */
  public static final long INVENTORY_MILLIS = 5_000;

  /** A worker that has not answered a driver's call about its attempts by then is unreachable. */
  public static final long ATTEMPT_UPDATE_MILLIS = 10_000;

  /** A disk hangs if one call of a probe takes this long. */
  public static final long HUNG_DISK_MILLIS = 8_000;

  /** A copy or an fsync has failed after this time. */
  public static final long STORE_MILLIS = 60_000;

  /** A driver takes over the copies of a closed grant after this time without a report. */
  public static final long COPY_REPORT_MILLIS = 120_000;

  /** A job that has lacked capacity for this long logs the counts of its stopped workers. */
  public static final long LOGGED_COUNT_MILLIS = 2_000;

  /** Then it uses draining workers, and keeps recomputable blocks in one zone. */
  public static final long RELAXED_PLACEMENT_MILLIS = 3_000;

  /** Then it uses degraded workers, and discards its later stages. */
  public static final long STALL_MILLIS = 5_000;

  /** Then it does without third replicas, having had the time to make room for them. */
  public static final long THIRD_REPLICA_MILLIS = 10_000;

  /** Then an accepted job keeps durable blocks in one zone, unless another one has room. */
  public static final long SINGLE_ZONE_MILLIS = 12_000;

  /** A waiting driver that reaches only a minority of the healthy workers stops after this time. */
  public static final long ISOLATED_DRIVER_MILLIS = 15_000;

  /**
   * A block that has lacked its second replica for this long may evict a third replica of another.
   * That precedes a new plan, whose driver would start to wait again.
   */
  public static final long EVICTION_MILLIS = 20_000;

  /** A worker that restarts within this time causes neither a new plan nor a lost result. */
  public static final long RESTART_MILLIS = 30_000;

  /** A driver that reaches no coordinator for this long stops; the next leader replaces it. */
  public static final long NO_COORDINATOR_MILLIS = 120_000;

  /** The time in which workers find a new leader. */
  public static final long FAILOVER_GRACE_MILLIS = 1_000;

  /** An idle worker sends only keepalives for this long, and then asks the leader for news. */
  public static final long IDLE_REPORT_MILLIS = 1_000;

  /** The delay before a rejected worker registers again. */
  public static final long REJECTION_RETRY_MILLIS = 2_000;

  /** After a possible rollback, how long submissions wait for the workers beyond the quorum. */
  public static final long REGISTRATION_GRACE_MILLIS = 3_000;

  /** How long the leader remembers a loss that a rejected worker has shown. */
  public static final long LOSS_EVIDENCE_MILLIS = 10_000;

  /** A worker reports on its running attempts at least this often. */
  public static final long MAX_REPORT_INTERVAL_MILLIS = 10_000;

  /** A driver sends a message at least this often to each worker that has its attempts. */
  public static final long ATTEMPT_KEEPALIVE_MILLIS = 15_000;

  /** A worker cancels an attempt about which no driver has asked for this long. */
  public static final long ORPHANED_ATTEMPT_MILLIS = 60_000;

  /** A driver takes an attempt on a worker that is down for ended after this long. */
  public static final long LOST_ATTEMPT_MILLIS = 70_000;

  /** How long a worker keeps the status of an attempt about which no driver has asked. */
  public static final long ATTEMPT_STATUS_MILLIS = 180_000;

  private static final long MIN_OVERDUE_MILLIS = 400;
  private static final long MAX_OVERDUE_MILLIS = 4_000;
  private static final int OVERDUE_LATENCY_FACTOR = 6;
  private static final int MIN_INTERVAL_MILLIS = 100;
  private static final int MAX_HEARTBEATS_PER_SECOND = 1_000;

  /** Keeps the heartbeats of the workers that share a computer to about a fifth of a core. */
  private static final int MAX_HEARTBEATS_PER_HOST_SECOND = 200;

  /** Beyond this base interval the heartbeat rate falls, to half at twice as many workers. */
  private static final int FULL_RATE_INTERVAL_MILLIS = 1_000;

  private static final long LATENESS_MARGIN_MILLIS = 300;
  private static final long SILENCE_PER_DRIVER_MILLIS = 1_000;
  private static final long DRIVER_START_MILLIS = 5_000;
  private static final int JOIN_TIMEOUT_FACTOR = 6;
  private static final long MIN_MISSED_HEARTBEATS = 8;

  /** The slowest worker of an overloaded fleet is delayed several times as long as the median. */
  private static final int FLEET_DELAY_FACTOR = 8;

  /** Returns whether an idle worker may omit every second heartbeat without becoming late. */
  public static boolean canSkipHeartbeat(int intervalMillis) {
    return intervalMillis <= FULL_RATE_INTERVAL_MILLIS;
  }

  /**
   * Returns the age at which a driver's call is overdue. It follows the workers' latency, so
   * overload is not taken for failure.
   */
  public static long getOverdueMillis(double meanLatencyMillis) {
    return Math.min(
        MAX_OVERDUE_MILLIS,
        MIN_OVERDUE_MILLIS + (long) (OVERDUE_LATENCY_FACTOR * meanLatencyMillis));
  }

  /**
   * Returns the time between two heartbeats. The hosts of drivers are few, so theirs does not grow
   * with a very large fleet, and neither does the time to replace a driver.
   */
  public int getHeartbeatIntervalMillis(boolean driverHost) {
    int baseMillis = getBaseIntervalMillis();
    return driverHost
        ? Math.min(baseMillis, FULL_RATE_INTERVAL_MILLIS)
        : baseMillis + Math.clamp(2L * (baseMillis - FULL_RATE_INTERVAL_MILLIS), 0, baseMillis);
  }

  /** Returns the interval at which the whole fleet would send the full rate of heartbeats. */
  public int getBaseIntervalMillis() {
    return Math.max(
        workerCount * 1_000 / MAX_HEARTBEATS_PER_SECOND,
        Math.clamp(
            maxWorkersPerHost * 1_000L / MAX_HEARTBEATS_PER_HOST_SECOND,
            MIN_INTERVAL_MILLIS,
            FULL_RATE_INTERVAL_MILLIS));
  }

  /** Returns the longest time between two heartbeats of a worker that nothing delays. */
  public long getMaxHeartbeatGapMillis(boolean driverHost) {
    long skippedMillis = getHeartbeatIntervalMillis(true);
    return getHeartbeatIntervalMillis(driverHost) + skippedMillis;
  }

  /**
   * Returns the time between two heartbeats beyond which the second counts as delayed. A worker
   * with work omits none, and its delay must not hide in the interval that an idle one omits.
   */
  public long getPunctualGapMillis(boolean driverHost, boolean hasWork) {
    return hasWork
        ? getHeartbeatIntervalMillis(driverHost) + MIN_INTERVAL_MILLIS
        : getMaxHeartbeatGapMillis(driverHost);
  }

  /** Returns the silence after which a worker is suspect, and is probed. */
  public long getLatenessMillis(boolean driverHost) {
    return getMaxHeartbeatGapMillis(driverHost)
        + Math.max(LATENESS_MARGIN_MILLIS, extendForOverload(0) / 2);
  }

  /** Returns the silence after which a host of drivers is probed, even in an overloaded fleet. */
  public long getHostLatenessMillis() {
    return getMaxHeartbeatGapMillis(true) + LATENESS_MARGIN_MILLIS;
  }

  /**
   * Returns the silence after which a worker's process counts as paused, which excuses its probes.
   */
  public long getStallMillis(boolean driverHost) {
    return Math.max(
        getHeartbeatIntervalMillis(driverHost) + PROBE_MILLIS,
        getMaxHeartbeatGapMillis(driverHost) + LATENESS_MARGIN_MILLIS);
  }

  public long getProbeMillis() {
    return extendForOverload(PROBE_MILLIS);
  }

  /** Returns the timeout of a probe of a driver's host whose heartbeats are punctual. */
  public long getHostProbeMillis() {
    return extendForOverload(Math.max(PROBE_MILLIS, workerTimeoutMillis / MAX_FAILED_HOST_PROBES));
  }

  /**
   * Returns the silence after which a host that answers no probe loses a job's driver. It grows
   * with {@code driverCount}, the job's drivers since its last commit.
   */
  public long getDriverSilenceMillis(int driverCount) {
    return extendForOverload(driverCount * SILENCE_PER_DRIVER_MILLIS);
  }

  public long getDriverStartMillis() {
    return extendForOverload(DRIVER_START_MILLIS);
  }

  /**
   * Returns the silence after which a worker is down. It grows with the fleet, because a worker may
   * reconnect behind all the others, as it must after a failover.
   *
   * @param heard whether this leader has had a heartbeat from the worker
   * @param fleetJoining whether workers are joining, so that the backlog of connections is unknown
   */
  public long getDownMillis(boolean heard, boolean fleetJoining) {
    return extendForOverload(
        Math.max(
            (fleetJoining ? JOIN_TIMEOUT_FACTOR : 1) * workerTimeoutMillis,
            (heard ? 15L : 30L) * getBaseIntervalMillis()));
  }

  /**
   * Replaces {@link #getDownMillis} for one of a few workers that a new leader has not heard from,
   * and that answer no probe. No backlog explains those.
   */
  public long getLostWorkerMillis() {
    return extendForOverload(
        Math.max(workerTimeoutMillis, MIN_MISSED_HEARTBEATS * getHeartbeatIntervalMillis(false)));
  }

  /** Overload extends no timeout beyond the one that applies while workers are joining. */
  private long extendForOverload(long timeoutMillis) {
    return Math.max(
        timeoutMillis,
        Math.min(FLEET_DELAY_FACTOR * fleetDelayMillis, JOIN_TIMEOUT_FACTOR * workerTimeoutMillis));
  }
}
