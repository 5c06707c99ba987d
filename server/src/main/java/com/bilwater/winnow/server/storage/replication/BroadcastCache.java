package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.RelayBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.RelayPending;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caches broadcast blocks on the local disk until their job ends, and passes them down a tree of
 * relays, so that no replica serves more than a few workers.
 *
 * <p>A worker polls its parent until the parent has the block, and then copies it. Polling
 * distinguishes a relay that waits for its own parent from one that is paused. A parent gets a
 * shorter relay list than its child, so different trees cannot make workers wait for each other.
 */
public final class BroadcastCache {
  /** How long a relay holds a request before it answers {@link RelayPending}. */
  public static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final Logger LOG = LoggerFactory.getLogger(BroadcastCache.class);
  private static final Duration POLL_TIMEOUT = POLL_INTERVAL.plusMillis(500);
  private static final int MAX_POLL_COUNT = 50;

  private final BlockStore store;
  private final BlockCopier copier;
  private final RpcClient<Message> rpcClient;
  private final PeerHealth peerHealth;
  private final Map<RelayBlock, CompletableFuture<StoreOutcome>> transfers = new HashMap<>();

  public BroadcastCache(
      BlockStore store, BlockCopier copier, RpcClient<Message> rpcClient, PeerHealth peerHealth) {
    this.store = store;
    this.copier = copier;
    this.rpcClient = rpcClient;
    this.peerHealth = peerHealth;
  }

  /** Starts caching a block, unless the store has it or an equal request is in progress. */
  public synchronized CompletableFuture<StoreOutcome> cacheBlock(RelayBlock request) {
    if (store.findBlock(new BlockKey(request.lease().jobId(), request.blockId())) != null) {
      return CompletableFuture.completedFuture(new StoreOutcome(true, List.of()));
    }
    return transfers.computeIfAbsent(
        request,
        _ ->
            CompletableFuture.supplyAsync(
                () -> runTransfer(request), NodeRuntime.getCurrent()::startVirtualThread));
  }

  private StoreOutcome runTransfer(RelayBlock request) {
    try {
      List<String> sources = new ArrayList<>(request.sourceAddresses());
      List<String> relays = request.relays();
      for (int index = 0; index < relays.size(); index++) {
        if (awaitRelay(request, index)) {
          sources.remove(relays.get(index));
          sources.addFirst(relays.get(index));
          break;
        }
      }
      StoreOutcome outcome =
          Waits.awaitResult(
              copier.copyBlock(
                  request.lease(),
                  request.blockId(),
                  BlockInfo.UNKNOWN_CHECKSUM,
                  0,
                  sources,
                  StreamPriority.TASK,
                  false),
              () -> {});
      return new StoreOutcome(
          outcome.stored(),
          outcome.replicaFailures().stream()
              .filter(failure -> request.sourceAddresses().contains(failure.address()))
              .toList());
    } catch (WinnowException e) {
      LOG.debug("Cannot cache a broadcast block; readers will use its replicas", e);
      return new StoreOutcome(false, List.of());
    } finally {
      synchronized (this) {
        transfers.remove(request);
      }
    }
  }

  /** Returns whether the relay at {@code index} has the block within a bounded time. */
  private boolean awaitRelay(RelayBlock request, int index) {
    String address = request.relays().get(index);
    List<String> ancestors = request.relays().subList(index + 1, request.relays().size());
    RelayBlock poll =
        new RelayBlock(request.lease(), request.blockId(), ancestors, request.sourceAddresses());
    try {
      for (int count = 0; count < MAX_POLL_COUNT && peerHealth.getPenalty(address) == 0; count++) {
        Message reply = rpcClient.call(address, poll, POLL_TIMEOUT);
        if (!(reply instanceof RelayPending)) {
          return reply instanceof StoreOutcome outcome && outcome.stored();
        }
      }
    } catch (TransportException e) {
      peerHealth.recordFailure(address);
    }
    return false;
  }
}
