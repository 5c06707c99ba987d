package com.bilwater.winnow.protocol.message;

import java.util.Comparator;
import java.util.stream.Stream;

/** What a worker is doing for one job, in ascending order of the harm that copies would do. */
public enum JobActivity {
  IDLE,
  COMPUTING,

  /** Loading or scanning the input, in which the job waits for its slowest worker. */
  READING_INPUT;

  /** Returns the activity of a worker whose queued and running attempts are {@code attempts}. */
  public static JobActivity classifyAttempts(Stream<Attempt> attempts) {
    return attempts
        .map(attempt -> readsInput(attempt.work()) ? READING_INPUT : COMPUTING)
        .max(Comparator.naturalOrder())
        .orElse(IDLE);
  }

  private static boolean readsInput(TaskWork work) {
    return work instanceof TaskWork.LoadInput
        || (work instanceof TaskWork.Compute compute
            && !compute.inputs().isEmpty()
            && compute.inputs().getFirst().run().stage() == 0);
  }
}
