package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of an attempt on a worker.
 *
 * @param runMillis the time since the attempt left the queue, until it ended; -1 if it never did
 * @param progress a counter that grows whenever the attempt reads, writes or checks cancellation
 * @param output that of a SUCCEEDED attempt, until its driver has seen it
 * @param replicaFailures replicas that it could not read, even if another one served it
 * @param lastBlockId the highest id of a block that an ended attempt has tried to open, 0 without
 *     one, or {@link #UNKNOWN_BLOCK_ID}
 * @param waits what threads of a RUNNING attempt need an {@link AttemptUpdate} for
 */
public record AttemptStatus(
    long attemptId,
    State state,
    long runMillis,
    long progress,
    @Nullable TaskOutput output,
    @Nullable Reason failure,
    List<ReplicaFailure> replicaFailures,
    long lastBlockId,
    List<AttemptWait> waits) {

  /** Is above every block id. */
  public static final long UNKNOWN_BLOCK_ID = Long.MAX_VALUE;

  /** The failure of an attempt that its worker did not queue, and that the task does not count. */
  public static final Reason WORKER_BUSY =
      new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "The worker has no heap for the attempt's columns");

  /** Like {@link #WORKER_BUSY}, but the heap is not free before a download ends. */
  public static final Reason BLOCKED_BY_DOWNLOADS =
      new Reason(
          ErrorCode.CLUSTER_UNAVAILABLE, "Downloads hold the heap for the attempt's columns");

  /** The failure of an attempt whose memory another one needed. The task does not count it. */
  public static final Reason EVICTED =
      new Reason(ErrorCode.CANCELLED, "The worker evicted the attempt for one that lacked memory");

  /** A cancelled attempt is RUNNING until it has stopped writing, and then FAILED. */
  public enum State {
    UNKNOWN,
    QUEUED,
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  /** Creates the status of an attempt that waits for nothing, and may have opened any block. */
  public AttemptStatus(
      long attemptId,
      State state,
      long runMillis,
      long progress,
      @Nullable TaskOutput output,
      @Nullable Reason failure,
      List<ReplicaFailure> replicaFailures) {
    this(
        attemptId,
        state,
        runMillis,
        progress,
        output,
        failure,
        replicaFailures,
        UNKNOWN_BLOCK_ID,
        List.of());
  }

  public boolean hasEnded() {
    return state == State.SUCCEEDED || state == State.FAILED;
  }

  public AttemptStatus withoutOutput() {
    return new AttemptStatus(
        attemptId,
        state,
        runMillis,
        progress,
        null,
        failure,
        replicaFailures,
        lastBlockId,
        List.of());
  }
}
