package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.VerifyBlock;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Failure;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.CorruptBlockException;
import com.bilwater.winnow.server.storage.store.MissingBlockException;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a request to the first replica that answers, and records those that do not. One thread-safe
 * instance serves an attempt, a download or a copy.
 *
 * <p>Replicas are tried in passes with growing timeouts, healthy ones first. A paused worker thus
 * costs one short timeout, while an overloaded one still gets a long one before the call fails.
 */
public final class ReplicaClient {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaClient.class);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(500);
  private static final Duration NORMAL_TIMEOUT = Duration.ofSeconds(2);

  /** In a large cluster, a peer that stops during a call is suspect only after the third pass. */
  private static final List<Duration> TIMEOUTS =
      List.of(FAILOVER_TIMEOUT, NORMAL_TIMEOUT, NORMAL_TIMEOUT, Duration.ofSeconds(8));

  /** The passes in which a suspect peer is tried. */
  private static final int SUSPECT_PASS_COUNT = 2;

  private final RpcClient<Message> rpcClient;
  private final PeerHealth peerHealth;
  private final Map<Replica, ReplicaFailure> failures = new LinkedHashMap<>();

  /** Peers that timed out in every pass. Requests that were queued behind that call skip them. */
  private final Set<String> unreachableAddresses = ConcurrentHashMap.newKeySet();

  private record Replica(long blockId, String address) {}

  /** Consumes a reply that is not a failure. */
  @FunctionalInterface
  public interface ResponseReader<T> {
    T readResponse(Response<Message> response) throws IOException;
  }

  public ReplicaClient(RpcClient<Message> rpcClient, PeerHealth peerHealth) {
    this.rpcClient = rpcClient;
    this.peerHealth = peerHealth;
  }

  /**
   * Returns what {@code reader} makes of the first usable reply.
   *
   * @param request called for each try, so that a transfer can resume
   * @throws WinnowException with {@code BLOCK_UNAVAILABLE} if no replica serves the request
   */
  public <T> T callReplicas(
      BlockKey key,
      List<String> addresses,
      Supplier<Message> request,
      Body body,
      ResponseReader<T> reader) {
    List<String> candidates = new ArrayList<>(addresses);
    IOException lastFailure = null;
    for (String address : unreachableAddresses) {
      if (candidates.remove(address)) {
        lastFailure = new IOException(address + " did not answer an earlier request");
        recordFailure(key, address, lastFailure);
      }
    }
    for (int pass = 0; pass < TIMEOUTS.size(); pass++) {
      Duration timeout = TIMEOUTS.get(pass);
      for (String address : peerHealth.sortByPenalty(candidates)) {
        if ((pass == 0 && candidates.size() == 1)
            || (pass >= SUSPECT_PASS_COUNT && peerHealth.isSuspect(address))) {
          continue;
        }
        try {
          T result = callReplica(key, address, request.get(), body, timeout, reader);
          recordSuccess(key, address);
          return result;
        } catch (IOException e) {
          Waits.checkInterrupt(e);
          LOG.debug("Cannot access {} at {}: {}", key, address, e.getMessage());
          lastFailure = e;
          recordFailure(key, address, e);
          if (!(e instanceof TransportException failure
              && failure.getKind() != TransportException.Kind.CONNECTION_REFUSED)) {
            candidates.remove(address);
          }
        }
      }
    }
    unreachableAddresses.addAll(candidates);
    if (lastFailure == null) {
      lastFailure = new MissingBlockException(key);
    }
    throw new WinnowException(
        ErrorCode.BLOCK_UNAVAILABLE,
        "No replica of %s is available at %s: %s"
            .formatted(key, addresses, lastFailure.getMessage()),
        lastFailure);
  }

  public boolean isConnected(String address) {
    return rpcClient.hasIdleConnection(address);
  }

  /** Sends a request without effect, which leaves a pooled connection or a penalty for the peer. */
  public void probePeer(String address, Message request) {
    try {
      rpcClient.exchange(address, request, Body.EMPTY, FAILOVER_TIMEOUT).close();
    } catch (TransportException e) {
      LOG.debug("Cannot connect ahead to {}: {}", address, e.getMessage());
      peerHealth.recordFailure(address);
    }
  }

  public synchronized void recordFailure(BlockKey key, String address, IOException cause) {
    if (cause instanceof TransportException) {
      peerHealth.recordFailure(address);
    }
    failures.put(
        new Replica(key.blockId(), address),
        new ReplicaFailure(key.blockId(), address, cause instanceof MissingBlockException));
  }

  /** Returns the replicas whose last request failed. */
  public synchronized List<ReplicaFailure> getFailures() {
    return List.copyOf(failures.values());
  }

  private synchronized void recordSuccess(BlockKey key, String address) {
    peerHealth.recordSuccess(address);
    if (!failures.isEmpty()) {
      failures.remove(new Replica(key.blockId(), address));
    }
  }

  private <T> T callReplica(
      BlockKey key,
      String address,
      Message request,
      Body body,
      Duration timeout,
      ResponseReader<T> reader)
      throws IOException {
    try (Response<Message> response = rpcClient.exchange(address, request, body, timeout)) {
      checkReply(key, address, response.getMessage());
      return reader.readResponse(response);
    } catch (CorruptBlockException e) {
      // The holder sends files without reading them, so it has to be told.
      LOG.warn("{}, as received from {}", e.getMessage(), address);
      VerifyBlock verification =
          new VerifyBlock(key.jobId(), key.blockId(), BlockInfo.UNKNOWN_CHECKSUM);
      checkReply(key, address, rpcClient.call(address, verification, NORMAL_TIMEOUT));
      throw e;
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
