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
   * Must precede this member's floors, which it may take only if the result is false. True means
   * that it has just replaced its predecessor, which a peer stores before it answers again.
   */
  default boolean confirmLocalReplacement() {
    return false;
  }
}
