package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.round.Run;
import java.util.List;

/** What a running attempt needs from its driver before it can continue. */
public sealed interface AttemptWait {
  /**
   * No replica of a block of {@code run} is readable.
   *
   * @param sequence distinguishes the attempt's waits, since each status repeats them
   * @param failures what the reader found at the holders of that block
   */
  record ForRun(Run run, int sequence, List<ReplicaFailure> failures) implements AttemptWait {}
}
