package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The random ids of requests, submissions, runs and cancellations. */
public final class RandomIds {
  private RandomIds() {}

  public static String createId() {
    RandomGenerator random = NodeRuntime.getCurrent().getSecureRandom();
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }
}
