package com.bilwater.winnow.server.node;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.util.concurrent.TimeUnit;

/** The time of this process for timeouts and intervals. Its origin is arbitrary. */
public final class MonotonicClock {
  private MonotonicClock() {}

  public static long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(NodeRuntime.getCurrent().getTimeNanos());
  }
}
