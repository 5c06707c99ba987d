package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.BodyReader;
import com.bilwater.winnow.protocol.transport.ElasticExecutor;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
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
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_PROBE_THREADS = 8;
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(CHUNK_BYTES);
  private static final ByteBuffer DISCARDED_BYTES = ByteBuffer.allocateDirect(CHUNK_BYTES);

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final RpcClient<Message> client;
  private final Runnable heartbeatRequest;
  private final StallDetector stallDetector;
  private final LoadMeter loadMeter = new LoadMeter();
  private final PeerProber peerProber = new PeerProber(new ProbeEnvironment());
  private final ElasticExecutor probeThreads = new ElasticExecutor("peer-probe");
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

  /** Passes on the request of a peer whose own path is broken, and returns the reply. */
  public Reply<Message> forwardRequest(Message.Forward forward, BodyReader body)
      throws TransportException {
    return relayingClient.forwardRequest(forward, body);
  }

  /** Returns the reply to a peer's probe. */
  public static Reply<Message> answerProbe(Message.Probe probe) {
    int chunkCount = Math.clamp(probe.byteCount(), 0, ProbePlan.LARGE_TRANSFER_BYTES) / CHUNK_BYTES;
    return new Reply<>(
        new Message.Ack(),
        Body.of(Collections.nCopies(chunkCount, ZEROS).toArray(ByteBuffer[]::new)));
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
      probeThreads.executeAction(
          () -> onOutcome.accept(receiveBytes(address, byteCount, timeoutMillis)),
          MAX_PROBE_THREADS);
    }

    @Override
    public void requestHeartbeat() {
      heartbeatRequest.run();
    }

    private boolean receiveBytes(String address, int byteCount, long timeoutMillis) {
      long deadlineMillis = getTimeMillis() + timeoutMillis;
      try (Response<Message> response =
          client.exchange(
              address,
              new Message.Probe(byteCount),
              Body.EMPTY,
              Duration.ofMillis(timeoutMillis))) {
        while (response.getRemainingBytes() > 0 && getTimeMillis() < deadlineMillis) {
          response.readFully(DISCARDED_BYTES.duplicate());
        }
        return response.getRemainingBytes() == 0;
      } catch (IOException e) {
        return false;
      }
    }
  }
}
