package com.bilwater.winnow.server.driver.schedule;

/**
 * Limits the loads that read one holder's parts over the network. Sending text can take more of the
 * holder's cores than parsing it, so the limit grows only after a remote load that was as fast as a
 * local one. See journal/work-stealing.md.
 */
final class RemoteLoadWindow {
  private static final double MAX_SLOWDOWN = 1.1;
  private static final double MAX_PROBE_SLOWDOWN = 1.5;
  private static final int INCREMENT = 3;

  private int runningCount;
  private int maxCount = 1;

  boolean hasRoom() {
    return runningCount < maxCount;
  }

  /** Returns whether the holder has proven to send slowly. */
  boolean isClosed() {
    return maxCount == 0;
  }

  /** Returns whether a load is alone in the window, and already too slow to widen it. */
  boolean isProbeFailing(double slowdown) {
    return maxCount == 1 && slowdown > MAX_PROBE_SLOWDOWN;
  }

  void recordStart() {
    runningCount++;
  }

  /** Records the end of a load that took {@code slowdown} times the mean of its stage. */
  void recordEnd(double slowdown) {
    runningCount--;
    maxCount = slowdown <= MAX_SLOWDOWN ? maxCount + INCREMENT : maxCount / 2;
  }
}
