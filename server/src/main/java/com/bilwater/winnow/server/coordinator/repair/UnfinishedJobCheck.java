package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * The part of a {@link ReplicaAudit} for one unfinished job. Its driver holds the lease and repairs
 * its blocks, so the leader only has every worker verify its durable replicas, and waits for the
 * driver's report.
 */
final class UnfinishedJobCheck {
  /** A job whose repair makes no progress for this long is reported as under-replicated. */
  static final long STALL_TIMEOUT_MILLIS = 60_000;

  private static final long VERIFICATION_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_CONCURRENT_VERIFICATIONS = 32;

  enum State {
    PENDING,
    REPLICATED,
    UNDER_REPLICATED
  }

  /** The verification of the job's replicas on one worker process. */
  private static final class Verification {
    final WorkerInfo worker;
    long blockIdLimit = Long.MAX_VALUE;
    long damageCount;

    /** Whether a request is queued or unanswered. */
    boolean requested;

    Verification(WorkerInfo worker) {
      this.worker = worker;
    }

    boolean isComplete() {
      return blockIdLimit == 0;
    }
  }

  private final long jobId;
  private final LeaderEnvironment environment;
  private final Consumer<BlockMessage.ReplicasVerified> onVerified;
  private final Map<WorkerProcess, Verification> verificationsByProcess = new HashMap<>();
  private final Deque<Verification> queuedVerifications = new ArrayDeque<>();
  private int pendingRequestCount;
  private long verificationEndMillis;
  private long progressMillis;
  private int minBlockCount = Integer.MAX_VALUE;
  private boolean replicated;
  private boolean cancelled;

  UnfinishedJobCheck(
      long jobId,
      LeaderEnvironment environment,
      Consumer<BlockMessage.ReplicasVerified> onVerified) {
    this.jobId = jobId;
    this.environment = environment;
    this.onVerified = onVerified;
    verificationEndMillis = environment.getTimeMillis();
    progressMillis = verificationEndMillis;
  }

  /** Sends no further request. */
  void cancelCheck() {
    cancelled = true;
  }

  /**
   * Requests the verifications that are missing or have failed, and returns the state after the
   * driver's latest report.
   *
   * @param blockCount the under-replicated blocks under {@code disks}, if they are known
   * @param workers the workers that are up
   * @param oldestHeartbeatMillis the leader may not know of later disk faults
   */
  State updateState(
      OptionalInt blockCount,
      List<WorkerInfo> workers,
      DiskView disks,
      long oldestHeartbeatMillis) {
    if (!replicated && updateVerifications(workers, disks)) {
      if (blockCount.isPresent() && blockCount.getAsInt() < minBlockCount) {
        minBlockCount = blockCount.getAsInt();
        progressMillis = environment.getTimeMillis();
      }
      replicated =
          blockCount.equals(OptionalInt.of(0)) && oldestHeartbeatMillis > verificationEndMillis;
    }
    if (replicated) {
      return State.REPLICATED;
    }
    return environment.getTimeMillis() - progressMillis < STALL_TIMEOUT_MILLIS
        ? State.PENDING
        : State.UNDER_REPLICATED;
  }

  /** Returns whether every replica that counts was read, and {@code disks} has the damage. */
  private boolean updateVerifications(List<WorkerInfo> workers, DiskView disks) {
    boolean verified = true;
    for (WorkerInfo worker : workers) {
      DiskView.Fault fault = disks.getFault(worker.id());
      if (fault.failing()) {
        continue;
      }
      Verification verification =
          verificationsByProcess.computeIfAbsent(
              new WorkerProcess(worker.id(), worker.incarnation()), _ -> new Verification(worker));
      verified &= verification.isComplete() && fault.damageCount() >= verification.damageCount;
      enqueueVerification(verification);
    }
    sendRequests();
    return verified;
  }

  private void enqueueVerification(Verification verification) {
    if (!verification.isComplete() && !verification.requested) {
      verification.requested = true;
      queuedVerifications.add(verification);
    }
  }

  private void sendRequests() {
    while (!cancelled
        && pendingRequestCount < MAX_CONCURRENT_VERIFICATIONS
        && !queuedVerifications.isEmpty()) {
      Verification verification = queuedVerifications.remove();
      pendingRequestCount++;
      environment.callWorker(
          verification.worker,
          new BlockMessage.VerifyReplicas(jobId, verification.blockIdLimit),
          VERIFICATION_TIMEOUT_MILLIS,
          reply -> applyReply(verification, reply));
    }
  }

  private void applyReply(Verification verification, Message reply) {
    pendingRequestCount--;
    verification.requested = false;
    if (reply instanceof BlockMessage.ReplicasVerified verified) {
      verification.blockIdLimit = verified.nextBlockIdLimit();
      verification.damageCount = verified.damageCount();
      verificationEndMillis = environment.getTimeMillis();
      progressMillis = verificationEndMillis;
      onVerified.accept(verified);
      enqueueVerification(verification);
    }
    sendRequests();
  }
}
