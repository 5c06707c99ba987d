package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.ProbePlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Measures the paths to the peers of a {@link ProbePlan}, and to others whose calls have failed. It
 * reaches clock and network only through its {@link Environment}, so the simulation can run it.
 * Thread-safe.
 */
public final class PeerProber {
  private static final int UNREACHABLE_FAILURE_COUNT = 2;
  private static final int MAX_EXTRA_PEERS = 8;
  private static final int MAX_REPEATED_TRANSFERS = 3;
  private static final int MAX_UNREPORTED_TRANSFERS = 8;

  /** Keeps the transfers from taking much of a slow link, which may have data to serve. */
  private static final int PAUSE_PER_TRANSFER_TIME = 8;

  /** No method blocks, or runs its callback before it returns. */
  public interface Environment {
    long getTimeMillis();

    void scheduleAction(long delayMillis, Runnable action);

    /** Asks a peer for {@code byteCount} bytes, and passes on whether they arrived in time. */
    void fetchBytes(String address, int byteCount, long timeoutMillis, Consumer<Boolean> onOutcome);

    /** Has the measurements reported without waiting for the next heartbeat. */
    void requestHeartbeat();
  }

  private static final class Peer {
    final String address;
    boolean planned;
    boolean probing;
    int failureCount;
    long nextTransferMillis = Long.MIN_VALUE;

    Peer(String address) {
      this.address = address;
    }
  }

  private final Environment environment;
  private final Map<String, Peer> peersByAddress = new LinkedHashMap<>();
  private final List<HealthReport.Transfer> transfers = new ArrayList<>();
  private volatile Set<String> unreachableAddresses = Set.of();
  private ProbePlan plan = ProbePlan.WITHOUT_PEERS;
  private long stepCount;
  private int transferPeerIndex;
  private int repeatedTransferCount;

  public PeerProber(Environment environment) {
    this.environment = environment;
  }

  public void start() {
    environment.scheduleAction(0, this::runStep);
  }

  /** Adopts {@code newPlan}, and forgets the other peers that the leader knows to be failing. */
  public synchronized void applyPlan(ProbePlan newPlan, Collection<String> suspectAddresses) {
    if (!newPlan.equals(plan)) {
      plan = newPlan;
      peersByAddress
          .values()
          .removeIf(peer -> peer.planned && !plan.peerAddresses().contains(peer.address));
      plan.peerAddresses()
          .forEach(address -> peersByAddress.computeIfAbsent(address, Peer::new).planned = true);
    }
    peersByAddress
        .values()
        .removeIf(peer -> !peer.planned && suspectAddresses.contains(peer.address));
    updateUnreachableAddresses();
  }

  /** Probes the peer at {@code address} until it answers. */
  public synchronized void recordFailedCall(String address) {
    if (!peersByAddress.containsKey(address)
        && peersByAddress.size() < plan.peerAddresses().size() + MAX_EXTRA_PEERS) {
      pingPeer(peersByAddress.computeIfAbsent(address, Peer::new), () -> {});
    }
  }

  public Set<String> getUnreachableAddresses() {
    return unreachableAddresses;
  }

  public synchronized List<HealthReport.Transfer> takeTransfers() {
    List<HealthReport.Transfer> taken = List.copyOf(transfers);
    transfers.clear();
    return taken;
  }

  /** Spreads the probes of an interval over it, so that they rarely need a second thread. */
  private synchronized void runStep() {
    List<Peer> peers = List.copyOf(peersByAddress.values());
    int index = (int) (stepCount++ % (peers.size() + 1));
    if (index < peers.size()) {
      pingPeer(peers.get(index), () -> {});
    } else {
      repeatedTransferCount = 0;
      startTransfer();
    }
    environment.scheduleAction(plan.intervalMillis() / (peers.size() + 1), this::runStep);
  }

  private void pingPeer(Peer peer, Runnable onAnswer) {
    if (!peer.probing) {
      peer.probing = true;
      environment.fetchBytes(
          peer.address,
          0,
          plan.getFetchTimeoutMillis(),
          answered -> finishPing(peer, answered, onAnswer));
    }
  }

  private synchronized void finishPing(Peer peer, boolean answered, Runnable onAnswer) {
    peer.probing = false;
    peer.failureCount = answered ? 0 : peer.failureCount + 1;
    if (answered) {
      onAnswer.run();
      if (!peer.planned) {
        peersByAddress.remove(peer.address, peer);
      }
    } else if (peer.failureCount < UNREACHABLE_FAILURE_COUNT) {
      pingPeer(peer, () -> {});
    } else if (peer.failureCount == UNREACHABLE_FAILURE_COUNT) {
      environment.requestHeartbeat();
    }
    updateUnreachableAddresses();
  }

  private void startTransfer() {
    long startMillis = environment.getTimeMillis();
    for (int count = plan.peerAddresses().size(); count > 0; count--) {
      transferPeerIndex = (transferPeerIndex + 1) % plan.peerAddresses().size();
      Peer peer =
          Objects.requireNonNull(peersByAddress.get(plan.peerAddresses().get(transferPeerIndex)));
      if (!peer.probing && peer.failureCount == 0 && startMillis >= peer.nextTransferMillis) {
        peer.probing = true;
        environment.fetchBytes(
            peer.address,
            plan.getTransferBytes(),
            plan.getFetchTimeoutMillis(),
            complete -> finishTransfer(peer, startMillis, complete));
        return;
      }
    }
  }

  private synchronized void finishTransfer(Peer peer, long startMillis, boolean complete) {
    long millis = environment.getTimeMillis() - startMillis;
    peer.probing = false;
    peer.nextTransferMillis =
        startMillis + PAUSE_PER_TRANSFER_TIME * Math.min(millis, ProbePlan.MIN_INTERVAL_MILLIS);
    if (complete) {
      recordTransfer(peer, millis);
    } else {
      // A peer that answers no ping either is unreachable, and not slow.
      peer.failureCount++;
      pingPeer(peer, () -> recordTransfer(peer, plan.getTimeoutMillis()));
    }
  }

  /** After a slow transfer, those from the next peers show which end is slow. */
  private void recordTransfer(Peer peer, long millis) {
    if (transfers.size() == MAX_UNREPORTED_TRANSFERS) {
      transfers.removeFirst();
    }
    transfers.add(new HealthReport.Transfer(peer.address, millis));
    if (millis >= ProbePlan.SLOW_PROBE_MILLIS) {
      environment.requestHeartbeat();
      if (repeatedTransferCount++ < MAX_REPEATED_TRANSFERS) {
        startTransfer();
      }
    }
  }

  private void updateUnreachableAddresses() {
    Set<String> addresses = new LinkedHashSet<>();
    for (Peer peer : peersByAddress.values()) {
      if (peer.failureCount >= UNREACHABLE_FAILURE_COUNT) {
        addresses.add(peer.address);
      }
    }
    unreachableAddresses = addresses;
  }
}
