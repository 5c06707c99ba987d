package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.server.policy.Timeouts;

/**
 * The clock of a driver's waits, which is paused while its host reaches no leader. Without one, no
 * worker can register, so a driver cannot tell a running worker from a lost one.
 *
 * <p>Workers register only after the leader's return, so the pause continues for as long as the
 * outage has lasted, up to {@link Timeouts#RESTART_MILLIS}.
 */
final class WaitClock {
  private long updateMillis;
  private long pausedMillis;
  private long remainingPauseMillis;
  private long outageMillis;

  /** Returns the time until {@code now} in which the clock was not paused. */
  long getTimeMillis(long now) {
    long elapsedMillis = now - updateMillis;
    return now
        - pausedMillis
        - (outageMillis > 0 ? elapsedMillis : Math.min(elapsedMillis, remainingPauseMillis));
  }

  /** Records the state that applies from {@code now} until the next call. */
  void recordLeaderState(long now, boolean leaderReachable) {
    long elapsedMillis = now - updateMillis;
    pausedMillis = now - getTimeMillis(now);
    updateMillis = now;
    remainingPauseMillis =
        Math.clamp(
            remainingPauseMillis + (outageMillis > 0 ? elapsedMillis : -elapsedMillis),
            0,
            Timeouts.RESTART_MILLIS);
    outageMillis = leaderReachable ? 0 : outageMillis + Math.max(1, elapsedMillis);
  }

  boolean isPaused() {
    return outageMillis > 0 || remainingPauseMillis > 0;
  }

  /** Returns for how long no leader has been reachable. */
  long getOutageMillis() {
    return outageMillis;
  }
}
