package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Placement;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The wait of a job whose workers refuse its attempts for lack of heap. */
final class HeapWait {
  /** The wait continues while the next attempt is sent and refused. */
  private static final long REFUSAL_LIFETIME_MILLIS = 5000;

  private final DriverContext context;
  private final Placement placement;
  private final WaitingReaders readers;
  private @Nullable String subject;
  private long refusalMillis;

  HeapWait(DriverContext context, Placement placement, WaitingReaders readers) {
    this.context = context;
    this.placement = placement;
    this.readers = readers;
  }

  /** Returns whether {@code status}, a final one, is a refusal for lack of heap. */
  boolean applyStatus(WorkerState worker, AttemptStatus status) {
    refusalMillis = context.getTimeMillis();
    if (AttemptStatus.BLOCKED_BY_DOWNLOADS.equals(status.failure())) {
      subject = DriverHeap.DOWNLOAD_WAIT_FORMAT.formatted(worker.getInfo().id());
      if (placement.isAccepted()) {
        // A download must not fail an accepted job. The worker admits no further reserved ones.
        context.restartWaitTimeout();
      }
    } else if (AttemptStatus.WORKER_BUSY.equals(status.failure())) {
      subject = "other tasks with many columns on %s to finish".formatted(worker.getInfo().id());
      // The attempts ahead have their own timeouts.
      context.recordProgress();
    } else {
      subject = null;
    }
    return subject != null;
  }

  /** Reports the wait unless an attempt of {@code startedTasks} can proceed. */
  void reportWait(Set<Task> startedTasks) {
    if (subject != null
        && context.getTimeMillis() - refusalMillis < REFUSAL_LIFETIME_MILLIS
        && startedTasks.stream()
            .flatMap(task -> task.attempts.stream())
            .allMatch(
                attempt ->
                    attempt.state == AttemptStatus.State.UNKNOWN || readers.isWaiting(attempt))) {
      context.reportWait(ErrorCode.MEMORY_LIMIT_EXCEEDED, subject);
    }
  }
}
