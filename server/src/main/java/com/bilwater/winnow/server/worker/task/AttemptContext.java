package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptUpdate;
import com.bilwater.winnow.protocol.message.AttemptWait;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.store.AttemptControl;
import com.bilwater.winnow.server.storage.store.Waits;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One attempt while it is queued or running: its request, its progress and its cancellation. */
public final class AttemptContext implements AttemptControl {
  static final Reason CANCELLATION = new Reason(ErrorCode.CANCELLED, "The attempt was cancelled");

  /**
   * A task that yields still runs for a part of each period, so that it releases any lock that
   * another task needs, and no stream or driver takes it for stalled.
   */
  private static final long YIELD_PERIOD_NANOS = 100_000_000;

  private static final long YIELD_RUN_NANOS = 5_000_000;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final AttemptOwner owner;
  private final Attempt attempt;
  private final BooleanSupplier otherJobQueued;
  private final Runnable waitListener;
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
  private final AtomicLong progress = new AtomicLong();
  private volatile @Nullable Reason cancellation;
  private volatile boolean yielding;
  private volatile List<ReplicaFailure> replicaFailures = List.of();

  private record Waiter(
      AttemptWait subject, long startNanos, CompletableFuture<AttemptUpdate> update) {}

  AttemptContext(
      JobLease lease,
      String driverAddress,
      Attempt attempt,
      BooleanSupplier otherJobQueued,
      Runnable waitListener) {
    this.waitListener = waitListener;
    this.otherJobQueued = otherJobQueued;
    owner = new AttemptOwner(lease, driverAddress, attempt);
    this.attempt = attempt;
  }

  JobLease getLease() {
    return owner.getDriver().lease();
  }

  AttemptOwner getOwner() {
    return owner;
  }

  Attempt getAttempt() {
    return attempt;
  }

  /** Counts progress, and throws if the attempt was cancelled. */
  @Override
  public void checkCancellation() {
    countProgress();
    if (yielding) {
      yieldCore();
    }
    requireNotCancelled();
  }

  /** The driver relocates the runs of an algorithm's task only. */
  @Override
  public boolean canAwaitUpdates() {
    return attempt.work() instanceof TaskWork.Compute;
  }

  @Override
  public AttemptUpdate awaitUpdate(AttemptWait wait) {
    Waiter waiter = new Waiter(wait, runtime.getTimeNanos(), new CompletableFuture<>());
    waiters.add(waiter);
    try {
      waitListener.run();
      return Waits.awaitResult(waiter.update(), this::requireNotCancelled);
    } finally {
      waiters.remove(waiter);
    }
  }

  /** Passes {@code update} to every thread that waits now. */
  void applyUpdate(AttemptUpdate update) {
    for (Waiter waiter : List.copyOf(waiters)) {
      waiters.remove(waiter);
      waiter.update().complete(update);
    }
  }

  List<AttemptWait> listWaits() {
    return waiters.stream().map(Waiter::subject).toList();
  }

  /** Returns the age of the oldest wait, or -1 without one. */
  long getWaitNanos(long nowNanos) {
    return waiters.stream()
        .mapToLong(waiter -> Math.max(0, nowNanos - waiter.startNanos()))
        .max()
        .orElse(-1);
  }

  void setYielding(boolean yielding) {
    this.yielding = yielding;
  }

  private void yieldCore() {
    long startNanos = runtime.getTimeNanos();
    long phaseNanos = Math.floorMod(startNanos, YIELD_PERIOD_NANOS);
    long endNanos =
        phaseNanos < YIELD_RUN_NANOS ? startNanos : startNanos - phaseNanos + YIELD_PERIOD_NANOS;
    for (long remainingNanos = endNanos - startNanos;
        remainingNanos > 0 && yielding && !isCancelled();
        remainingNanos = endNanos - runtime.getTimeNanos()) {
      runtime.parkNanos(Math.min(remainingNanos, YIELD_RUN_NANOS));
    }
  }

  private void requireNotCancelled() {
    Reason reason = cancellation;
    if (reason != null) {
      throw new WinnowException(reason);
    }
  }

  void countProgress() {
    // Not an atomic increment: this is on hot paths, and only growth matters.
    progress.setOpaque(progress.getOpaque() + 1);
  }

  void cancelAttempt(Reason reason) {
    cancellation = reason;
  }

  boolean isCancelled() {
    return cancellation != null;
  }

  @Nullable Reason getCancellation() {
    return cancellation;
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
        .formatted(getLease().jobId(), getLease().epoch(), attempt.attemptId(), attempt.label());
  }
}
