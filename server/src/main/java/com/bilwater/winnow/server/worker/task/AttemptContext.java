package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** One attempt while it is queued or running: its request, its progress and its cancellation. */
public final class AttemptContext {
  static final Reason CANCELLATION = new Reason(ErrorCode.CANCELLED, "The attempt was cancelled");

  private final JobLease lease;
  private final String driverAddress;
  private final Attempt attempt;
  private final BooleanSupplier otherJobQueued;
  private final AtomicLong progress = new AtomicLong();
  private volatile boolean cancelled;
  private volatile List<ReplicaFailure> replicaFailures = List.of();

  AttemptContext(
      JobLease lease, String driverAddress, Attempt attempt, BooleanSupplier otherJobQueued) {
    this.otherJobQueued = otherJobQueued;
    this.lease = lease;
    this.driverAddress = driverAddress;
    this.attempt = attempt;
  }

  JobLease getLease() {
    return lease;
  }

  String getDriverAddress() {
    return driverAddress;
  }

  Attempt getAttempt() {
    return attempt;
  }

  /** Counts progress, and throws if the attempt was cancelled. */
  void checkCancellation() {
    countProgress();
    if (cancelled) {
      throw new WinnowException(CANCELLATION);
    }
  }

  void countProgress() {
    // Not an atomic increment: this is on hot paths, and only growth matters.
    progress.setOpaque(progress.getOpaque() + 1);
  }

  void cancelAttempt() {
    cancelled = true;
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Returns whether an attempt of another job waits for a core or for memory. */
  boolean isOtherJobQueued() {
    return otherJobQueued.getAsBoolean();
  }

  long getProgress() {
    return progress.get();
  }

  List<ReplicaFailure> getReplicaFailures() {
    return replicaFailures;
  }

  void setReplicaFailures(List<ReplicaFailure> replicaFailures) {
    this.replicaFailures = replicaFailures;
  }

  @Override
  public String toString() {
    return "job=%d epoch=%d attempt=%d task='%s'"
        .formatted(lease.jobId(), lease.epoch(), attempt.attemptId(), attempt.label());
  }
}
