package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.server.worker.health.PeerProber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The real {@link PeerProber} of a simulated worker, and a model of its disk probe and its link.
 */
final class SimulatedHealth implements PeerProber.Environment {
  static final long HEALTHY_LINK_BYTES_PER_MILLI = 400_000;
  private static final long HEALTHY_PROBE_MILLIS = 5;
  private static final long MAX_READ_STALL_MILLIS = 8_000;
  private static final long MAX_READ_DELAY_MILLIS = 60_000;
  private static final int SEGMENTS_PER_PEER = 40;
  private static final long PAGE_BYTES = 256 << 10;

  final PeerProber prober = new PeerProber(this);
  long linkBytesPerMilli = HEALTHY_LINK_BYTES_PER_MILLI;
  HealthReport.Load load = HealthReport.EMPTY.load();

  /** The duration of a disk operation. */
  long diskDelayMillis = HEALTHY_PROBE_MILLIS;

  int probeCallCount = 1;

  /** If positive, loads and object operations fail after this time. */
  long storeTimeoutMillis;

  /** Whether the object store rejects the credentials of each write. */
  boolean outputDenied;

  long diskBytesPerSecond;
  boolean diskFailing;
  double inboundLossShare;
  double outboundLossShare;

  private final SimulatedWorker worker;
  private final Runnable heartbeatRequest;
  private long diskFaultMillis;
  private List<String> peerAddresses = List.of();
  private List<String> avoidedAddresses = List.of();

  /** What the reads since the last piece of work have lost to slow peers. */
  private long readDelayMillis;

  SimulatedHealth(SimulatedWorker worker, Runnable heartbeatRequest) {
    this.worker = worker;
    this.heartbeatRequest = heartbeatRequest;
    prober.start();
  }

  void delayDisk(long delayMillis) {
    diskDelayMillis = delayMillis;
    diskFaultMillis = getTimeMillis();
  }

  boolean hasFault() {
    return diskFailing
        || diskDelayMillis != HEALTHY_PROBE_MILLIS
        || linkBytesPerMilli != HEALTHY_LINK_BYTES_PER_MILLI;
  }

  /** Returns false if the disk fails or hangs, or the link delivers no page in time. */
  boolean canStoreBlocks() {
    return !diskFailing
        && diskDelayMillis <= MAX_READ_STALL_MILLIS
        && PAGE_BYTES / linkBytesPerMilli <= MAX_READ_STALL_MILLIS;
  }

  void removeFaults() {
    linkBytesPerMilli = HEALTHY_LINK_BYTES_PER_MILLI;
    load = HealthReport.EMPTY.load();
    diskDelayMillis = HEALTHY_PROBE_MILLIS;
    diskFailing = false;
    inboundLossShare = 0;
    outboundLossShare = 0;
  }

  void applyReply(MembershipMessage.HeartbeatReply reply) {
    peerAddresses = reply.probePlan().peerAddresses();
    worker.cluster.network.setRelays(worker.address, reply.relaysByAddress());
    prober.applyPlan(reply.probePlan(), reply.suspectAddresses());
    avoidedAddresses =
        Stream.concat(reply.degradedAddresses().stream(), reply.unreachableAddresses().stream())
            .toList();
  }

  boolean isAvoided(String address) {
    return avoidedAddresses.contains(address);
  }

  /**
   * Returns whether a read from {@code source} ends in time, and charges its delay to the next
   * work.
   */
  boolean readBytes(SimulatedHealth source, long byteCount) {
    long bytesPerMilli =
        source.equals(this)
            ? HEALTHY_LINK_BYTES_PER_MILLI
            : Math.min(linkBytesPerMilli, source.linkBytesPerMilli);
    if (source.diskDelayMillis > MAX_READ_STALL_MILLIS && !source.equals(this)
        || PAGE_BYTES / bytesPerMilli > MAX_READ_STALL_MILLIS) {
      return false;
    }
    long transferMillis = byteCount / bytesPerMilli - byteCount / HEALTHY_LINK_BYTES_PER_MILLI;
    readDelayMillis =
        Math.max(
            readDelayMillis,
            transferMillis
                + (source.equals(this) ? 0 : source.diskDelayMillis - HEALTHY_PROBE_MILLIS));
    return true;
  }

  /** Runs {@code action} after the delays of the faults, or when the disk's fault ends. */
  void runAfterDelays(Runnable action) {
    long delayMillis = readDelayMillis;
    readDelayMillis = 0;
    if (delayMillis == 0 && diskDelayMillis == HEALTHY_PROBE_MILLIS) {
      action.run();
    } else {
      long startMillis = getTimeMillis() + Math.min(delayMillis, MAX_READ_DELAY_MILLIS);
      scheduleAction(startMillis - getTimeMillis(), () -> waitForDisk(startMillis, action));
    }
  }

  private void waitForDisk(long startMillis, Runnable action) {
    if (getTimeMillis() - startMillis >= diskDelayMillis) {
      action.run();
    } else {
      scheduleAction(100, () -> waitForDisk(startMillis, action));
    }
  }

  HealthReport createReport() {
    long probeMillis =
        Math.min(
            Math.min(diskDelayMillis, Integer.MAX_VALUE) * probeCallCount,
            Math.max(HEALTHY_PROBE_MILLIS, getTimeMillis() - diskFaultMillis));
    return new HealthReport(
        new HealthReport.Disk(
            probeMillis,
            diskBytesPerSecond,
            Math.min(diskDelayMillis, probeMillis),
            diskFailing ? "Input/output error" : null),
        load,
        measureLoss(),
        prober.takeTransfers(),
        List.copyOf(prober.getUnreachableAddresses()));
  }

  private HealthReport.Loss measureLoss() {
    Map<String, Integer> lostCountsByHost = new HashMap<>();
    for (String address : peerAddresses) {
      double share = outboundLossShare + worker.cluster.getWorker(address).health.inboundLossShare;
      if (share > 0) {
        lostCountsByHost.put(address, (int) (share * SEGMENTS_PER_PEER));
      }
    }
    long segmentCount = (long) SEGMENTS_PER_PEER * peerAddresses.size();
    return new HealthReport.Loss(
        Set.of(worker.address), segmentCount, segmentCount, lostCountsByHost);
  }

  @Override
  public long getTimeMillis() {
    return worker.loop.getTimeMillis();
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    worker.scheduleAction(delayMillis, action);
  }

  @Override
  public void fetchBytes(
      String address, int byteCount, long timeoutMillis, Consumer<Boolean> onOutcome) {
    long millis =
        2
            + byteCount
                / Math.min(
                    linkBytesPerMilli, worker.cluster.getWorker(address).health.linkBytesPerMilli);
    boolean arriving =
        millis < timeoutMillis
            && worker.cluster.network.canTransferDirectly(worker.address, address);
    scheduleAction(arriving ? millis : timeoutMillis, () -> onOutcome.accept(arriving));
  }

  @Override
  public void requestHeartbeat() {
    heartbeatRequest.run();
  }
}
