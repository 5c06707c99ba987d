package com.bilwater.winnow.server.coordinator.raft;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Counts the votes that this member receives, independently of Ratis.
 *
 * <p>Ratis does not check the term when an election thread makes its member the leader. If that
 * thread stalls until the member is a candidate again, the member would lead a term that it has not
 * won.
 */
final class VoteTally {
  private final int majorityCount;
  private final Consumer<Throwable> failureHandler;
  private final Set<Integer> voterIndexes = new HashSet<>();
  private long latestTerm;

  VoteTally(int majorityCount, Consumer<Throwable> failureHandler) {
    this.majorityCount = majorityCount;
    this.failureHandler = failureHandler;
  }

  synchronized void recordVote(long term, int voterIndex) {
    if (term > latestTerm) {
      latestTerm = term;
      voterIndexes.clear();
    }
    if (term == latestTerm) {
      voterIndexes.add(voterIndex);
    }
  }

  /** Stops the member and throws unless it has won {@code term}. */
  void requireMajority(long term) {
    int voteCount = countVotes(term);
    if (voteCount < majorityCount) {
      var exception =
          new IllegalStateException(
              "Cannot lead term %d with %d of the %d required votes; restart this coordinator"
                  .formatted(term, voteCount, majorityCount));
      failureHandler.accept(exception);
      throw exception;
    }
  }

  /** Returns whether {@code term} is the latest in which this member got votes, and it won. */
  boolean hasWon(long term) {
    return countVotes(term) >= majorityCount;
  }

  private synchronized int countVotes(long term) {
    return 1 + (term == latestTerm ? voterIndexes.size() : 0);
  }
}
