package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.TaskOutput;

/** Does the work of attempts for a {@link TaskService}. */
public interface AttemptExecutor {
  /** Returns the reservation that {@link #executeAttempt} needs. */
  long getMemoryBytes(Attempt attempt);

  /** Runs the attempt. When it returns or throws, no thread uses {@code memory} any more. */
  TaskOutput executeAttempt(AttemptContext context, MemoryReservation memory);
}
