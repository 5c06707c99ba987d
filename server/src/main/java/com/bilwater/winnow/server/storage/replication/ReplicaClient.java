package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.VerifyBlock;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Failure;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.CorruptBlockException;
import com.bilwater.winnow.server.storage.store.MissingBlockException;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the replica for each try of a stream, and records those that do not answer. One
 * thread-safe instance serves an attempt, a download or a copy.
 *
 * <p>Replicas are tried in passes with growing timeouts, healthy ones first. A paused worker thus
 * costs one short timeout, while an overloaded one still gets a long one before the call fails.
 */
public final class ReplicaClient {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaClient.class);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(Timeouts.READ_FAILOVER_MILLIS);
  private static final Duration NORMAL_TIMEOUT = Duration.ofMillis(Timeouts.READ_MILLIS);

  /** In a large cluster, a peer that stops during a call is suspect only after the third pass. */
  private static final List<Duration> TIMEOUTS =
      List.of(
          FAILOVER_TIMEOUT,
          NORMAL_TIMEOUT,
          NORMAL_TIMEOUT,
          Duration.ofMillis(Timeouts.LAST_READ_MILLIS));

  /** The passes in which a suspect peer is tried. */
  private static final int SUSPECT_PASS_COUNT = 2;

  private final RpcClient<Message> rpcClient;
  private final PeerHealth peerHealth;
  private final Map<Replica, ReplicaFailure> failures = new LinkedHashMap<>();

  /** Peers that timed out in every pass. Requests that were queued behind that call skip them. */
  private final Set<String> unreachableAddresses = ConcurrentHashMap.newKeySet();

  private final AtomicInteger timeoutCount = new AtomicInteger();

  private record Replica(long blockId, String address) {}

  public ReplicaClient(RpcClient<Message> rpcClient, PeerHealth peerHealth) {
    this.rpcClient = rpcClient;
    this.peerHealth = peerHealth;
  }

  Failover startFailover(BlockKey key, List<String> addresses) {
    return new Failover(key, addresses);
  }

  /** The tries of one access to a block. Not thread-safe. */
  final class Failover {
    private final BlockKey key;
    private final List<String> addresses;
    private final List<String> candidates;
    private final Deque<String> untriedAddresses = new ArrayDeque<>(2);
    private int pass = -1;
    private @Nullable IOException lastFailure;

    private Failover(BlockKey key, List<String> addresses) {
      this.key = key;
      this.addresses = addresses;
      candidates = new ArrayList<>(addresses);
    }

    /** Returns the next holder to try, or throws {@code BLOCK_UNAVAILABLE}. */
    String chooseAddress() {
      while (pass < TIMEOUTS.size()) {
        String address = untriedAddresses.poll();
        if (address == null) {
          pass += pass < 0 && candidates.size() == 1 ? 2 : 1;
          untriedAddresses.addAll(peerHealth.sortByPenalty(candidates));
        } else if (unreachableAddresses.contains(address)) {
          recordFailure(address, new IOException(address + " did not answer an earlier request"));
        } else if (pass < SUSPECT_PASS_COUNT || !peerHealth.isSuspect(address)) {
          return address;
        }
      }
      unreachableAddresses.addAll(candidates);
      IOException cause = lastFailure == null ? new MissingBlockException(key) : lastFailure;
      throw new WinnowException(
          ErrorCode.BLOCK_UNAVAILABLE,
          "No replica of %s is available at %s: %s".formatted(key, addresses, cause.getMessage()),
          cause);
    }

    /**
     * Returns whether {@code address}, which the first pass has chosen, has been found silent or
     * degraded since, while the next holder has not.
     */
    boolean hasHealthierHolder(String address) {
      String nextAddress = untriedAddresses.peek();
      return pass == 0 && nextAddress != null && hasPenalty(address) && !hasPenalty(nextAddress);
    }

    /** Returns the timeout for the holder that was chosen last. */
    Duration getTimeout() {
      return TIMEOUTS.get(pass);
    }

    void recordFailure(String address, IOException cause) {
      LOG.debug("Cannot access {} at {}: {}", key, address, cause.getMessage());
      lastFailure = cause;
      ReplicaClient.this.recordFailure(key, address, cause);
      if (!(cause instanceof TransportException failure
          && failure.getKind() != TransportException.Kind.CONNECTION_REFUSED)) {
        candidates.remove(address);
        untriedAddresses.remove(address);
      }
    }

    /** Gives the remaining holders all their tries again, after a transfer has made progress. */
    void restartPasses() {
      pass = -1;
      untriedAddresses.clear();
    }
  }

  public RpcClient<Message> getRpcClient() {
    return rpcClient;
  }

  boolean hasPenalty(String address) {
    return peerHealth.getPenalty(address) > 0;
  }

  /** Returns whether {@code minCount} requests have timed out since the last true result. */
  public boolean pollTimeouts(int minCount) {
    return timeoutCount.get() >= minCount && timeoutCount.getAndSet(0) >= minCount;
  }

  /** Tries the holders of {@code slices} again, because a driver has named them since. */
  public void forgetUnreachable(List<BlockSlice> slices) {
    slices.forEach(slice -> slice.addresses().forEach(unreachableAddresses::remove));
  }

  /** Removes and returns the failures of the replicas of {@code blockId}. */
  public synchronized List<ReplicaFailure> takeFailures(long blockId) {
    List<ReplicaFailure> taken =
        failures.values().stream().filter(failure -> failure.blockId() == blockId).toList();
    failures.values().removeAll(taken);
    return taken;
  }

  public synchronized void recordFailure(BlockKey key, String address, IOException cause) {
    if (cause instanceof TransportException failure) {
      peerHealth.recordFailure(address);
      timeoutCount.addAndGet(failure.getKind() == TransportException.Kind.TIMEOUT ? 1 : 0);
    }
    failures.put(
        new Replica(key.blockId(), address),
        new ReplicaFailure(key.blockId(), address, cause instanceof MissingBlockException));
  }

  /** Returns the replicas whose last request failed. */
  public synchronized List<ReplicaFailure> getFailures() {
    return List.copyOf(failures.values());
  }

  synchronized void recordSuccess(BlockKey key, String address) {
    peerHealth.recordSuccess(address);
    if (!failures.isEmpty()) {
      failures.remove(new Replica(key.blockId(), address));
    }
  }

  /**
   * Has the holder verify its file, which it has sent without checking it. Returns the failure to
   * record: {@code corruption}, or that the holder has now discarded the replica.
   */
  IOException reportCorruption(BlockKey key, String address, CorruptBlockException corruption) {
    LOG.warn("{}, as received from {}", corruption.getMessage(), address);
    VerifyBlock verification =
        new VerifyBlock(key.jobId(), key.blockId(), BlockInfo.UNKNOWN_CHECKSUM);
    try {
      checkReply(key, address, rpcClient.call(address, verification, NORMAL_TIMEOUT));
      return corruption;
    } catch (IOException e) {
      Waits.checkInterrupt(e);
      return e;
    }
  }

  private static void checkReply(BlockKey key, String address, Message reply)
      throws MissingBlockException {
    if (reply instanceof Failure(Reason reason)) {
      if (reason.code() == ErrorCode.BLOCK_UNAVAILABLE) {
        throw new MissingBlockException(key);
      }
      throw new WinnowException(reason.code(), "Worker " + address + ": " + reason.message());
    }
  }
}
