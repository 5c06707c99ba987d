package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's measurements of its process, disk and peers. No method waits for one of those. */
public final class HealthAgent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HealthAgent.class);
  private static final long FILE_SCAN_PAUSE_MILLIS = 10_000;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final RpcClient<Message> client;
  private final Runnable heartbeatRequest;
  private final StallDetector stallDetector;
  private final LoadMeter loadMeter = new LoadMeter();
  private final PeerProber peerProber = new PeerProber(new ProbeEnvironment());
  private final ScheduledExecutorService timer = runtime.startEventLoop("probe-timer");
  private final ScheduledExecutorService fileScanThread = runtime.startEventLoop("file-scan");
  private final RelayingClient relayingClient;
  private final LossMeter lossMeter = new LossMeter();
  private volatile int intervalMillis = ProbePlan.MIN_INTERVAL_MILLIS;
  private volatile @Nullable DiskProber diskProber;
  private volatile Set<String> degradedAddresses = Set.of();
  private volatile Set<String> unreachableAddresses = Set.of();

  /** Creates an agent that calls {@code heartbeatRequest} when it has measured a fault. */
  public HealthAgent(RpcClient<Message> client, Runnable heartbeatRequest) {
    this.client = client;
    this.heartbeatRequest = heartbeatRequest;
    stallDetector = new StallDetector(heartbeatRequest);
    relayingClient =
        new RelayingClient(new FailureObservingClient(client, peerProber::recordFailedCall));
  }

  /**
   * Starts the probes, and repeats {@code fileScan}. That can block on a faulty disk, so it has its
   * own thread, and its duration does not lengthen the pause after it.
   */
  public void start(Path dataDirectory, long memoryBytes, Runnable fileScan) {
    start(dataDirectory, memoryBytes, fileScan, FILE_SCAN_PAUSE_MILLIS);
  }

  void start(Path dataDirectory, long memoryBytes, Runnable fileScan, long scanPauseMillis) {
    var _ =
        fileScanThread.scheduleWithFixedDelay(
            () -> runFileScan(fileScan), scanPauseMillis, scanPauseMillis, TimeUnit.MILLISECONDS);
    diskProber =
        new DiskProber(
            dataDirectory.toAbsolutePath(),
            memoryBytes,
            stallDetector::getRunningMillis,
            heartbeatRequest);
    peerProber.start();
  }

  private static void runFileScan(Runnable fileScan) {
    try {
      fileScan.run();
    } catch (RuntimeException e) {
      LOG.warn("The scan of the block files failed and will be repeated: {}", e.toString());
    }
  }

  /** Starts to measure packet loss, which a worker on a loopback address does not need. */
  public void startLossMeter() {
    lossMeter.addSample(TcpCounters.readConnections());
    var _ = timer.schedule(this::startLossMeter, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns a client that avoids broken paths, and whose failed calls have their peer probed, and
   * so reported if it stays silent.
   */
  public RpcClient<Message> getClient() {
    return relayingClient;
  }

  /** Returns the report for the next heartbeat. Only the heartbeat thread calls it. */
  public HealthReport createReport(boolean runningTasks) {
    return new HealthReport(
        getDiskReport(),
        loadMeter.measureLoad(MonotonicClock.getTimeMillis(), runningTasks),
        lossMeter.getReport(),
        peerProber.takeTransfers(),
        List.copyOf(peerProber.getUnreachableAddresses()));
  }

  public void applyReply(MembershipMessage.HeartbeatReply reply) {
    degradedAddresses = Set.copyOf(reply.degradedAddresses());
    unreachableAddresses = Set.copyOf(reply.unreachableAddresses());
    relayingClient.setRelays(reply.relaysByAddress());
    intervalMillis = reply.probePlan().intervalMillis();
    peerProber.applyPlan(reply.probePlan(), reply.suspectAddresses());
    DiskProber prober = diskProber;
    if (prober != null) {
      prober.applyPlan(reply.probePlan());
    }
  }

  public HealthReport.Disk getDiskReport() {
    DiskProber prober = diskProber;
    return prober == null ? HealthReport.EMPTY.disk() : prober.getReport();
  }

  /** Returns whether no measurement of the process, its disk or its peers suggests a fault. */
  public boolean isNormal() {
    HealthReport.Disk disk = getDiskReport();
    return !isStalled()
        && disk.error() == null
        && disk.probeMillis() < ProbePlan.SLOW_PROBE_MILLIS
        && peerProber.getUnreachableAddresses().isEmpty();
  }

  /** Returns whether this process was stalled for most of the last second or so. */
  public boolean isStalled() {
    return stallDetector.isSlow();
  }

  /** Returns whether the leader has declared the worker at {@code address} degraded. */
  public boolean isDegraded(String address) {
    return degradedAddresses.contains(address);
  }

  /**
   * Returns whether the worker at {@code address} is on a broken path from here, or answers no
   * probe, and has no relay.
   */
  public boolean isUnreachable(String address) {
    return unreachableAddresses.contains(address)
        || (peerProber.getUnreachableAddresses().contains(address)
            && !relayingClient.hasRelay(address));
  }

  @Override
  public void close() {
    timer.shutdownNow();
    fileScanThread.shutdownNow();
    stallDetector.close();
    DiskProber prober = diskProber;
    if (prober != null) {
      prober.close();
    }
  }

  private final class ProbeEnvironment implements PeerProber.Environment {
    @Override
    public long getTimeMillis() {
      return MonotonicClock.getTimeMillis();
    }

    @Override
    public void scheduleAction(long delayMillis, Runnable action) {
      var _ = timer.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void fetchBytes(
        String address, int byteCount, long timeoutMillis, Consumer<Boolean> onOutcome) {
      if (byteCount == 0) {
        var _ =
            client
                .callAsync(address, new Message.Probe(0), Duration.ofMillis(timeoutMillis))
                .whenCompleteAsync((_, failure) -> onOutcome.accept(failure == null), timer);
        return;
      }
      CompletableFuture<Boolean> outcome = TransferProbe.fetchBytes(client, address, byteCount);
      scheduleAction(timeoutMillis, () -> outcome.complete(false));
      var _ = outcome.thenAcceptAsync(onOutcome, timer);
    }

    @Override
    public void requestHeartbeat() {
      heartbeatRequest.run();
    }
  }
}
