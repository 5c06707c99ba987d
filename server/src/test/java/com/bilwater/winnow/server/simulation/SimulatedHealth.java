package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.server.worker.health.PeerProber;
import java.util.List;
import java.util.function.Consumer;

/**
 * The real {@link PeerProber} of a simulated worker, and a model of its disk probe and its link.
 */
final class SimulatedHealth implements PeerProber.Environment {
  static final long HEALTHY_LINK_BYTES_PER_MILLI = 400_000;
  private static final long HEALTHY_PROBE_MILLIS = 5;

  final PeerProber prober = new PeerProber(this);
  long linkBytesPerMilli = HEALTHY_LINK_BYTES_PER_MILLI;
  HealthReport.Load load = HealthReport.EMPTY.load();

  /** The duration of a disk operation. */
  long diskDelayMillis = HEALTHY_PROBE_MILLIS;

  long diskBytesPerSecond;
  boolean diskFailing;

  private final SimulatedWorker worker;
  private final Runnable heartbeatRequest;
  private long diskFaultMillis;

  SimulatedHealth(SimulatedWorker worker, Runnable heartbeatRequest) {
    this.worker = worker;
    this.heartbeatRequest = heartbeatRequest;
    prober.start();
  }

  void delayDisk(long delayMillis) {
    diskDelayMillis = delayMillis;
    diskFaultMillis = getTimeMillis();
  }

  void removeFaults() {
    linkBytesPerMilli = HEALTHY_LINK_BYTES_PER_MILLI;
    load = HealthReport.EMPTY.load();
    diskDelayMillis = HEALTHY_PROBE_MILLIS;
    diskFailing = false;
  }

  HealthReport createReport() {
    long probeMillis =
        Math.min(
            diskDelayMillis, Math.max(HEALTHY_PROBE_MILLIS, getTimeMillis() - diskFaultMillis));
    return new HealthReport(
        new HealthReport.Disk(
            probeMillis, diskBytesPerSecond, diskFailing ? "Input/output error" : null),
        load,
        prober.takeTransfers(),
        List.copyOf(prober.getUnreachableAddresses()));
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
        millis < timeoutMillis && worker.cluster.network.canTransfer(worker.address, address);
    scheduleAction(arriving ? millis : timeoutMillis, () -> onOutcome.accept(arriving));
  }

  @Override
  public void requestHeartbeat() {
    heartbeatRequest.run();
  }
}
