package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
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
 * <p>Each block goes to the successor with the fewest unanswered requests. A request that is much
 * slower than the others, including the fsync of the first replica, is also sent to another
 * successor. A block for which no successor remains is reported as it is, and the driver replicates
 * it.
 *
 * <p>{@link CopyDeferral} may hold back the copy of an input block.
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
  }

  private record Request(Peer peer, String address, long sentMillis, long byteCount) {}

  private static final class QuotaState {
    final BlockQuota quota;
    final List<DriverMessage.ReplicatedBlock> finishedBlocks = new ArrayList<>();
    final Set<String> unconfirmedAddresses = new TreeSet<>();
    final Set<String> slowAddresses = new TreeSet<>();
    int pendingBlockCount;
    boolean closed;

    QuotaState(BlockQuota quota) {
      this.quota = quota;
    }
  }

  private static final class PendingBlock {
    final QuotaState owner;
    final DriverMessage.WrittenBlock block;
    final List<Holder> untriedSuccessors;
    final List<String> confirmedAddresses = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();
    final CopyDeferral.@Nullable Ticket ticket;
    boolean syncRequired;

    PendingBlock(
        QuotaState owner, DriverMessage.WrittenBlock block, CopyDeferral.@Nullable Ticket ticket) {
      this.ticket = ticket;
      this.owner = owner;
      this.block = block;
      untriedSuccessors = new ArrayList<>(owner.quota.successors());
      // Idle successors then take turns.
      Collections.rotate(untriedSuccessors, Long.hashCode(block.info().blockId()));
      syncRequired = owner.quota.durable();
      if (!syncRequired) {
        confirmedAddresses.add(owner.quota.target().address());
      }
    }
  }

  private final JobLease lease;
  private final String driverAddress;
  private final ReplicationEnvironment environment;
  private final Runnable onIdle;
  private final StoreLatency latency = new StoreLatency();
  private final CopyDeferral deferral;
  private final Map<Long, QuotaState> quotasById = new HashMap<>();
  private final Map<String, Peer> peersByAddress = new HashMap<>();
  private final List<PendingBlock> pendingBlocks = new ArrayList<>();
  private volatile int backlogBlockCount;

  /** Creates a queue that calls {@code onIdle} once it has no quota or request left. */
  CopyQueue(
      JobLease lease, String driverAddress, ReplicationEnvironment environment, Runnable onIdle) {
    this.lease = lease;
    this.driverAddress = driverAddress;
    this.environment = environment;
    this.onIdle = onIdle;
    deferral = new CopyDeferral(lease, environment, this::advanceBlocks);
    environment.scheduleAction(CHECK_INTERVAL_MILLIS, this::checkTimeouts);
  }

  void addBlock(BlockQuota quota, DriverMessage.WrittenBlock block) {
    QuotaState owner = quotasById.computeIfAbsent(quota.firstBlockId(), _ -> new QuotaState(quota));
    owner.pendingBlockCount++;
    pendingBlocks.add(
        new PendingBlock(owner, block, quota.deferrable() ? deferral.addBlock() : null));
    advanceBlocks();
  }

  /** May be called from any thread. */
  int getBacklogBlockCount() {
    return backlogBlockCount;
  }

  void closeQuota(BlockQuota quota) {
    QuotaState owner = quotasById.get(quota.firstBlockId());
    if (owner != null) {
      owner.closed = true;
      reportIfFinished(owner);
    }
  }

  void cancelQuota(BlockQuota quota) {
    QuotaState owner = quotasById.remove(quota.firstBlockId());
    pendingBlocks.removeIf(pending -> pending.owner.equals(owner));
  }

  private void checkTimeouts() {
    advanceBlocks();
    if (quotasById.isEmpty()
        && peersByAddress.values().stream().allMatch(peer -> peer.requests.isEmpty())) {
      onIdle.run();
    } else {
      environment.scheduleAction(CHECK_INTERVAL_MILLIS, this::checkTimeouts);
    }
  }

  private void advanceBlocks() {
    deferral.startPass(pendingBlocks.size());
    peersByAddress.forEach(this::updatePeer);
    pendingBlocks.removeIf(pending -> !advanceBlock(pending));
    backlogBlockCount = pendingBlocks.size();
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

  private Peer getPeer(Holder holder) {
    return peersByAddress.computeIfAbsent(
        holder.address(),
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
    Holder target = pending.owner.quota.target();
    if (pending.syncRequired && expectedCount < REPLICA_COUNT && !getPeer(target).slow) {
      pending.syncRequired = !trySendRequest(pending, target);
      expectedCount++;
    }
    for (; expectedCount < REPLICA_COUNT; expectedCount++) {
      if (pending.untriedSuccessors.stream().allMatch(holder -> getPeer(holder).slow)) {
        break;
      }
      Holder successor = chooseSuccessor(pending);
      if (successor != null && trySendRequest(pending, successor)) {
        pending.untriedSuccessors.remove(successor);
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

  /** Returns null if the copy is deferred. */
  private @Nullable Holder chooseSuccessor(PendingBlock pending) {
    List<Holder> healthy =
        pending.untriedSuccessors.stream().filter(holder -> !getPeer(holder).slow).toList();
    return (pending.ticket == null ? healthy : deferral.selectSuccessors(pending.ticket, healthy))
        .stream()
            .min(Comparator.comparingInt(holder -> getPeer(holder).requests.size()))
            .orElse(null);
  }

  /** Returns false if {@code holder} has too many unanswered requests. */
  private boolean trySendRequest(PendingBlock pending, Holder holder) {
    Peer peer = getPeer(holder);
    if (peer.requests.size() >= MAX_REQUESTS_PER_PEER) {
      return false;
    }
    BlockQuota quota = pending.owner.quota;
    BlockInfo info = pending.block.info();
    Request request =
        new Request(peer, holder.address(), environment.getTimeMillis(), info.byteCount());
    peer.requests.add(request);
    pending.requests.add(request);
    // The quota's id is below the sequence number of every deletion of its blocks.
    BlockMessage.StoreBlock store =
        new BlockMessage.StoreBlock(
            lease,
            info.blockId(),
            List.of(quota.target().address()),
            quota.durable(),
            quota.firstBlockId(),
            info.checksum());
    environment.callNode(
        holder.address(),
        new TaskMessage.StoreOutput(holder.incarnation(), store),
        StoreLatency.REQUEST_TIMEOUT_MILLIS,
        reply -> handleReply(pending, request, reply));
    return true;
  }

  private void handleReply(PendingBlock pending, Request request, Message reply) {
    request.peer().requests.remove(request);
    if (pending.requests.remove(request)) {
      if (reply instanceof BlockMessage.StoreOutcome outcome && outcome.stored()) {
        latency.recordLatency(environment.getTimeMillis() - request.sentMillis());
        pending.confirmedAddresses.add(request.address());
      } else {
        pending.owner.unconfirmedAddresses.add(request.address());
      }
    }
    advanceBlocks();
  }

  private void finishBlock(PendingBlock pending) {
    QuotaState owner = pending.owner;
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

  private void reportIfFinished(QuotaState owner) {
    if (owner.closed && owner.pendingBlockCount == 0) {
      long quotaId = owner.quota.firstBlockId();
      quotasById.remove(quotaId);
      sendReport(
          new DriverMessage.QuotaReplicated(
              lease,
              quotaId,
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
