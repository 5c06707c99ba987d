package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.round.Run;

/** What a running attempt needs from its driver before it can continue. */
public sealed interface AttemptWait {
  /** No replica of {@code run} is reachable. The reader has consumed {@code offset} records. */
  record ForRun(Run run, long offset) implements AttemptWait {}

  /** A load task needs a larger input-fraction cap. */
  record ForCap() implements AttemptWait {}
}
