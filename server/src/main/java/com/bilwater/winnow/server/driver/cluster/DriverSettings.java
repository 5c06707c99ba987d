package com.bilwater.winnow.server.driver.cluster;

/**
 * The timeouts and limits of a driver.
 *
 * @param waitTimeoutMillis how long a job waits without progress for an unreachable replica, a
 *     worker, capacity or an upload before it ends with a reason
 * @param thirdReplicaDelayMillis how long a loaded job runs before its input gets a third replica;
 *     a shorter job would end before the copies
 */
public record DriverSettings(
    long waitTimeoutMillis, long thirdReplicaDelayMillis, RequestLimits requestLimits) {
  public static final DriverSettings DEFAULTS =
      new DriverSettings(300_000, 1000, RequestLimits.create(0, 1));
}
