package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * The part of a {@link ReplicaAudit} for one unfinished job. Its driver holds the lease and repairs
 * its blocks, so the leader only has a published result verified, and waits for the driver's
 * report.
 */
final class UnfinishedJobCheck {
  /** A job whose repair makes no progress for this long is reported as under-replicated. */
  static final long STALL_TIMEOUT_MILLIS = 60_000;

  private static final long VERIFICATION_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_CONCURRENT_VERIFICATIONS = 8;

  enum State {
    PENDING,
    REPLICATED,
    UNDER_REPLICATED
  }

  private record Replica(long blockId, String workerId) {}

  private final long jobId;
  private final LeaderEnvironment environment;
  private final ReplicaTargets targets;
  private final Consumer<Boolean> onVerified;
  private final Deque<Replica> unverifiedReplicas = new ArrayDeque<>();
  private int pendingRequestCount;
  private long verificationEndMillis;
  private long progressMillis;
  private int minBlockCount = Integer.MAX_VALUE;
  private boolean replicated;

  /** Starts the check. {@code onVerified} receives whether each replica that was read is intact. */
  UnfinishedJobCheck(
      JobEntry job,
      LeaderEnvironment environment,
      ReplicaTargets targets,
      Consumer<Boolean> onVerified) {
    this.environment = environment;
    this.targets = targets;
    this.onVerified = onVerified;
    jobId = job.id();
    StoredResult result = job.getPublishedResult();
    if (result != null) {
      for (ResultManifest.Replicas replicas : result.decodeManifest().blocks()) {
        replicas
            .workerIds()
            .forEach(
                workerId ->
                    unverifiedReplicas.add(new Replica(replicas.block().blockId(), workerId)));
      }
    }
    verifyReplicas();
  }

  private void verifyReplicas() {
    verificationEndMillis = environment.getTimeMillis();
    progressMillis = verificationEndMillis;
    while (pendingRequestCount < MAX_CONCURRENT_VERIFICATIONS && !unverifiedReplicas.isEmpty()) {
      Replica replica = unverifiedReplicas.remove();
      WorkerInfo worker = targets.findAnsweringWorker(replica.workerId());
      if (worker != null) {
        pendingRequestCount++;
        environment.callWorker(
            worker,
            new BlockMessage.VerifyBlock(jobId, replica.blockId()),
            VERIFICATION_TIMEOUT_MILLIS,
            reply -> applyReply(worker, reply));
      }
    }
  }

  private void applyReply(WorkerInfo worker, Message reply) {
    pendingRequestCount--;
    if (reply instanceof Message.Unreachable) {
      unverifiedReplicas.removeIf(replica -> replica.workerId().equals(worker.id()));
    } else {
      onVerified.accept(reply instanceof Message.Ack);
    }
    verifyReplicas();
  }

  /**
   * Returns the state after the driver's latest report.
   *
   * @param blockCount the under-replicated blocks, if they are known
   * @param oldestHeartbeatMillis the leader may not know of later damage or restarts
   */
  State updateState(OptionalInt blockCount, long oldestHeartbeatMillis) {
    if (pendingRequestCount > 0) {
      return State.PENDING;
    }
    if (blockCount.isPresent() && blockCount.getAsInt() < minBlockCount) {
      minBlockCount = blockCount.getAsInt();
      progressMillis = environment.getTimeMillis();
    }
    replicated |=
        blockCount.equals(OptionalInt.of(0)) && oldestHeartbeatMillis > verificationEndMillis;
    if (replicated) {
      return State.REPLICATED;
    }
    return environment.getTimeMillis() - progressMillis < STALL_TIMEOUT_MILLIS
        ? State.PENDING
        : State.UNDER_REPLICATED;
  }
}
