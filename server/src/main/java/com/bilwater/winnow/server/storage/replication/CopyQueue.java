package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one job that a worker is bringing to two machines.
 *
 * <p>Each block goes to the target with the fewest unanswered requests. A request that is much
 * slower than the others, including the fsync of the first replica, is also sent to another target.
 * A block that none of them admits or stores is reported as it is, and the driver replicates it.
 * {@link CopyDeferral} delays the copies of a long load.
 */
final class CopyQueue {
  private static final int REPLICA_COUNT = 2;
  private static final int MAX_REQUESTS_PER_PEER = 4;
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** A block whose requests are all slow is left to the driver after this many hedge timeouts. */
  private static final int MAX_HEDGE_TIMEOUTS = 3;

  /** A timeout closes the connection, so a short one adds handshakes to an overloaded driver. */
  private static final long REPORT_TIMEOUT_MILLIS = 10_000;

  private static final int MAX_REPORT_ATTEMPTS = 30;

  private static final class Peer {
    final List<Request> requests = new ArrayList<>();
    long slowUntilMillis = Long.MIN_VALUE;
    boolean slow;

    /** When it is asked for a copy that can wait, if it has declined the last one. */
    @Nullable Long retryMillis;
  }

  private record Request(Peer peer, String address, long sentMillis, long byteCount) {}

  private static final class GrantState {
    final WriteGrant grant;
    final List<DriverMessage.ReplicatedBlock> finishedBlocks = new ArrayList<>();
    final Set<String> unconfirmedAddresses = new TreeSet<>();
    final Set<String> slowAddresses = new TreeSet<>();

    int pendingBlockCount;
    boolean closed;

    GrantState(WriteGrant grant) {
      this.grant = grant;
    }
  }

  private static final class PendingBlock {
    final GrantState owner;
    final DriverMessage.WrittenBlock block;
    final WriteGrant.Target source;
    final List<WriteGrant.Target> untriedTargets;
    final List<String> confirmedAddresses = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();

    final long deferredUntilMillis;
    boolean syncRequired;

    PendingBlock(
        GrantState owner,
        WriteGrant.Range range,
        DriverMessage.WrittenBlock block,
        long nowMillis) {
      deferredUntilMillis =
          nowMillis + (owner.grant.deferrable() ? CopyDeferral.MAX_DELAY_MILLIS : 0);
      this.owner = owner;
      this.block = block;
      source = range.target();
      untriedTargets = new ArrayList<>(range.copyTargets());
      // Idle targets then take turns.
      Collections.rotate(untriedTargets, Long.hashCode(block.info().blockId()));
      syncRequired = owner.grant.durable();
      if (!syncRequired) {
        confirmedAddresses.add(source.getAddress());
      }
    }
  }

  private final JobLease lease;
  private final String driverAddress;
  private final ReplicationEnvironment environment;
  private final Runnable onIdle;
  private final StoreLatency latency = new StoreLatency();

  private final Map<Long, GrantState> grantsById = new HashMap<>();
  private final Map<String, Peer> peersByAddress = new HashMap<>();
  private final List<PendingBlock> pendingBlocks = new ArrayList<>();
  private volatile int backlogBlockCount;

  /** Whether this pass sends the copies that can wait. */
  private boolean sendsDeferrable;

  /** Creates a queue that calls {@code onIdle} once it has no grant or request left. */
  CopyQueue(
      JobLease lease, String driverAddress, ReplicationEnvironment environment, Runnable onIdle) {
    this.lease = lease;
    this.driverAddress = driverAddress;
    this.environment = environment;
    this.onIdle = onIdle;

    environment.scheduleAction(CHECK_INTERVAL_MILLIS, this::checkTimeouts);
  }

  void addBlock(WriteGrant grant, WriteGrant.Range range, DriverMessage.WrittenBlock block) {
    GrantState owner = grantsById.computeIfAbsent(grant.grantId(), _ -> new GrantState(grant));
    owner.pendingBlockCount++;
    pendingBlocks.add(new PendingBlock(owner, range, block, environment.getTimeMillis()));
    advanceBlocks();
  }

  /** May be called from any thread. */
  int getBacklogBlockCount() {
    return backlogBlockCount;
  }

  void closeGrant(WriteGrant grant) {
    GrantState owner = grantsById.get(grant.grantId());
    if (owner != null) {
      owner.closed = true;
      reportIfFinished(owner);
    }
  }

  void cancelGrant(WriteGrant grant) {
    GrantState owner = grantsById.remove(grant.grantId());
    pendingBlocks.removeIf(pending -> pending.owner.equals(owner));
  }

  private void checkTimeouts() {
    advanceBlocks();
    if (grantsById.isEmpty()
        && peersByAddress.values().stream().allMatch(peer -> peer.requests.isEmpty())) {
      onIdle.run();
    } else {
      environment.scheduleAction(CHECK_INTERVAL_MILLIS, this::checkTimeouts);
    }
  }

  private void advanceBlocks() {
    sendsDeferrable =
        pendingBlocks.stream().anyMatch(this::isDeferrable)
            && CopyDeferral.maySend(environment.getActivity(lease));
    peersByAddress.forEach(this::updatePeer);
    pendingBlocks.removeIf(pending -> !advanceBlock(pending));
    backlogBlockCount = pendingBlocks.size();
  }

  private boolean isDeferrable(PendingBlock pending) {
    return environment.getTimeMillis() < pending.deferredUntilMillis;
  }

  private void updatePeer(String address, Peer peer) {
    peer.slow =
        environment.isSuspect(address)
            || environment.getTimeMillis() < peer.slowUntilMillis
            || peer.requests.stream().anyMatch(request -> isOverdue(request, 1));
  }

  private boolean isOverdue(Request request, int timeoutCount) {
    return environment.getTimeMillis() - request.sentMillis()
        > timeoutCount * latency.getHedgeMillis(request.byteCount());
  }

  private Peer getPeer(WriteGrant.Target target) {
    return peersByAddress.computeIfAbsent(
        target.getAddress(),
        address -> {
          Peer peer = new Peer();
          updatePeer(address, peer);
          return peer;
        });
  }

  /** Sends the requests that {@code pending} lacks, and returns false once it is finished. */
  private boolean advanceBlock(PendingBlock pending) {
    int expectedCount = pending.confirmedAddresses.size();
    for (Request request : pending.requests) {
      expectedCount += request.peer().slow ? 0 : 1;
    }
    if (pending.syncRequired && expectedCount < REPLICA_COUNT) {
      // A slow source is asked too, because a replica in its stead would cross its link.
      pending.syncRequired = !trySendRequest(pending, pending.source);
      expectedCount += getPeer(pending.source).slow ? 0 : 1;
    }
    for (; expectedCount < REPLICA_COUNT; expectedCount++) {
      if (pending.untriedTargets.stream().allMatch(target -> getPeer(target).slow)) {
        break;
      }
      WriteGrant.Target copyTarget = chooseTarget(pending);
      if (copyTarget != null && trySendRequest(pending, copyTarget)) {
        pending.untriedTargets.remove(copyTarget);
      }
    }
    boolean finished =
        pending.confirmedAddresses.size() >= REPLICA_COUNT
            || (expectedCount < REPLICA_COUNT
                && pending.requests.stream()
                    .allMatch(
                        request ->
                            environment.isSuspect(request.address())
                                || isOverdue(request, MAX_HEDGE_TIMEOUTS)));
    if (finished) {
      finishBlock(pending);
    }
    return !finished;
  }

  /** Returns null if the copy has to wait. */
  private WriteGrant.@Nullable Target chooseTarget(PendingBlock pending) {
    boolean deferrable = isDeferrable(pending);
    if (deferrable && !sendsDeferrable) {
      return null;
    }
    return pending.untriedTargets.stream()
        .filter(target -> !getPeer(target).slow && !(deferrable && isDeclining(getPeer(target))))
        .min(Comparator.comparingInt(target -> getPeer(target).requests.size()))
        .orElse(null);
  }

  /** A target that has declined a copy gets one request at a time. */
  private boolean isDeclining(Peer peer) {
    return peer.retryMillis != null
        && (environment.getTimeMillis() < peer.retryMillis || !peer.requests.isEmpty());
  }

  /** Returns false if {@code target} has too many unanswered requests. */
  private boolean trySendRequest(PendingBlock pending, WriteGrant.Target target) {
    Peer peer = getPeer(target);
    if (peer.requests.size() >= MAX_REQUESTS_PER_PEER) {
      return false;
    }
    WriteGrant grant = pending.owner.grant;
    BlockInfo info = pending.block.info();
    Request request =
        new Request(peer, target.getAddress(), environment.getTimeMillis(), info.byteCount());
    peer.requests.add(request);
    pending.requests.add(request);
    // The grant's id is below the sequence number of every deletion of its blocks.
    BlockMessage.StoreBlock store =
        new BlockMessage.StoreBlock(
            lease,
            info.blockId(),
            List.of(pending.source.getAddress()),
            grant.durable(),
            grant.grantId(),
            info.checksum(),
            target.share(),
            info.capped() ? info.recordCount() : 0,
            BlockMessage.CopyPriority.COMMIT);
    environment.callNode(
        target.getAddress(),
        new TaskMessage.StoreOutput(
            target.holder().incarnation(),
            store,
            isDeferrable(pending) && !target.equals(pending.source) ? pendingBlocks.size() : 0),
        Timeouts.STORE_MILLIS,
        reply -> handleReply(pending, target, request, reply));
    return true;
  }

  private void handleReply(
      PendingBlock pending, WriteGrant.Target target, Request request, Message reply) {
    request.peer().requests.remove(request);
    boolean declined = reply instanceof TaskMessage.CopyDeclined;
    request.peer().retryMillis =
        declined ? environment.getTimeMillis() + CopyDeferral.RETRY_MILLIS : null;
    if (pending.requests.remove(request)) {
      if (declined) {
        pending.untriedTargets.add(target);
      } else if (reply instanceof BlockMessage.StoreOutcome outcome && outcome.stored()) {
        latency.recordLatency(environment.getTimeMillis() - request.sentMillis());
        pending.confirmedAddresses.add(request.address());
      } else if (!reply.equals(BlockMessage.StoreOutcome.REFUSED)) {
        pending.owner.unconfirmedAddresses.add(request.address());
      }
    }
    advanceBlocks();
  }

  private void finishBlock(PendingBlock pending) {
    GrantState owner = pending.owner;
    for (Request request : pending.requests) {
      owner.unconfirmedAddresses.add(request.address());
      if (isOverdue(request, 1)) {
        owner.slowAddresses.add(request.address());
        request.peer().slowUntilMillis =
            environment.getTimeMillis() + StoreLatency.SLOW_WORKER_BACKOFF_MILLIS;
      }
    }
    pending.requests.clear();
    owner.finishedBlocks.add(
        new DriverMessage.ReplicatedBlock(pending.block, List.copyOf(pending.confirmedAddresses)));
    owner.pendingBlockCount--;
    reportIfFinished(owner);
  }

  private void reportIfFinished(GrantState owner) {
    if (owner.closed && owner.pendingBlockCount == 0) {
      long grantId = owner.grant.grantId();
      grantsById.remove(grantId);
      sendReport(
          new DriverMessage.CopyReport(
              lease,
              grantId,
              owner.finishedBlocks,
              owner.unconfirmedAddresses,
              owner.slowAddresses),
          MAX_REPORT_ATTEMPTS);
    }
  }

  private void sendReport(Message report, int remainingAttemptCount) {
    environment.callNode(
        driverAddress,
        report,
        REPORT_TIMEOUT_MILLIS,
        reply -> {
          if (reply instanceof Message.Unreachable && remainingAttemptCount > 1) {
            environment.scheduleAction(
                CHECK_INTERVAL_MILLIS, () -> sendReport(report, remainingAttemptCount - 1));
          }
        });
  }
}
