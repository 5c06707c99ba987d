package com.bilwater.winnow.server.coordinator.raft;

import java.io.IOException;
import java.time.Duration;

/** Authenticated delivery of requests to {@link RatisLog#handleMessage} of another member. */
@FunctionalInterface
public interface RaftNetwork {
  /** Returns the reply of the member with index {@code memberIndex}. */
  byte[] callMember(int memberIndex, byte[] request, Duration timeout) throws IOException;

  /**
   * Returns a value that changes whenever another process replaces {@code memberIndex}, or {@link
   * #confirmLocalReplacement} returns true.
   */
  default long getReplacementVersion(int memberIndex) {
    return 0;
  }

  /**
   * Retires this member's predecessors, and returns whether there were any left. A peer stores that
   * before it answers a later request.
   */
  default boolean confirmLocalReplacement() {
    return false;
  }
}
