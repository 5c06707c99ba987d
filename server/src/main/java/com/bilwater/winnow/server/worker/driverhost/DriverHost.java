package com.bilwater.winnow.server.worker.driverhost;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ServiceError;
import com.bilwater.winnow.server.driver.JobDriver;
import com.bilwater.winnow.server.driver.cluster.DriverEnvironment;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.cluster.ListingBudget;
import com.bilwater.winnow.server.node.CallFailures;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.node.WorkThreadName;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.worker.membership.CoordinatorClient;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import com.bilwater.winnow.stores.listing.InputPattern;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the job drivers that the coordinators assign to this worker, on one event loop thread. */
public final class DriverHost implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DriverHost.class);

  /** Longer than a failover, and shorter than the 10 s after which Docker sends SIGKILL. */
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 8000;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final WorkerInfo host;
  private final AlgorithmRegistry algorithms;
  private final DriverSettings settings;
  private final RpcClient<Message> client;
  private final RelayTree relays;
  private final CoordinatorClient coordinators;
  private final MembershipAgent membership;
  private final EpochFences fences;
  private final Map<JobLease, HostedDriver> drivers = new ConcurrentHashMap<>();
  private final ListingBudget listingBudget =
      new ListingBudget(InputPattern.getMaxListingBytes(Runtime.getRuntime().maxMemory()));
  private final DriverHeap driverHeap = new DriverHeap(HeapAccount.getInstance());
  private final ScheduledExecutorService eventLoop = runtime.startEventLoop("driver");
  private final ReportQueue reports = new ReportQueue(eventLoop, HeapAccount.getInstance());

  public DriverHost(
      WorkerInfo host,
      AlgorithmRegistry algorithms,
      DriverSettings settings,
      RpcClient<Message> client,
      RelayTree relays,
      CoordinatorClient coordinators,
      MembershipAgent membership,
      EpochFences fences) {
    this.host = host;
    this.algorithms = algorithms;
    this.settings = settings;
    this.client = client;
    this.relays = relays;
    this.coordinators = coordinators;
    this.membership = membership;
    this.fences = fences;
  }

  /** Starts a driver unless its lease has already started one. */
  public Message startDriver(DriverMessage.StartDriver request) {
    JobLease lease = request.assignment().lease();
    if (request.workerIncarnation() != host.incarnation()) {
      throw new WinnowException(
          ErrorCode.STALE_EPOCH, lease + " was given to another incarnation of " + host.id());
    }
    fences.checkLease(lease);
    if (fences.claimDriverEpoch(lease)) {
      HostedDriver driver =
          new HostedDriver(request.assignment().withoutUpload(), request.catalogId());
      drivers.put(lease, driver);
      NodeCounter.DRIVER_STARTS.addCount(1);
      membership.runWithFreshView(
          () -> driver.postEvent(() -> driver.createDriver(request.assignment())));
    }
    return new Message.Ack();
  }

  /** Passes {@code request} to its driver, and returns the reply. */
  public CompletableFuture<Message> submitRequest(DriverMessage.Request request) {
    HostedDriver hosted = drivers.get(request.lease());
    CompletableFuture<Message> reply =
        CompletableFuture.supplyAsync(() -> dispatchRequest(request), eventLoop);
    return hosted != null && request instanceof DriverMessage.CopyReport
        ? CompletableFuture.completedFuture(new Message.Ack())
        : reply;
  }

  /** Passes {@code report} to its driver, as far as the {@link ReportQueue} has room. */
  public void postReport(DriverMessage.Report report, int encodedBytes) {
    HostedDriver hosted = drivers.get(report.lease());
    if (hosted != null) {
      reports.postReport(
          report,
          encodedBytes,
          queued ->
              hosted.runEvent(() -> hosted.runOnDriver(driver -> driver.handleReport(queued))));
    }
  }

  /** See {@link JobDriver#defersHostCopies}. Returns false unless that driver runs here. */
  public boolean defersCopies(JobLease lease) {
    HostedDriver hosted = drivers.get(lease);
    JobDriver driver = hosted == null ? null : hosted.driver;
    return driver != null && driver.defersHostCopies();
  }

  /** Tells the drivers that the connection to {@code address} has broken. */
  public void postDisconnect(String address) {
    for (HostedDriver hosted : drivers.values()) {
      hosted.postEvent(() -> hosted.runOnDriver(driver -> driver.handleDisconnect(address)));
    }
  }

  /** Stops the job's drivers with an epoch below {@code minEpoch}. */
  public void stopStaleDrivers(long jobId, int minEpoch) {
    drivers.forEach(
        (lease, driver) -> {
          if (lease.jobId() == jobId && lease.epoch() < minEpoch) {
            driver.postEvent(driver::stopDriver);
          }
        });
  }

  public List<DriverProgress> getProgress() {
    List<DriverProgress> progress = new ArrayList<>();
    for (HostedDriver driver : drivers.values()) {
      progress.add(driver.progress);
    }
    return progress;
  }

  /**
   * Tells the leader that this worker and its drivers are about to be stopped on purpose, if it
   * answers in time.
   */
  public void announceShutdown() {
    List<Message> requests = new ArrayList<>();
    requests.add(new MembershipMessage.AnnounceShutdown(host.id(), host.incarnation()));
    drivers.keySet().forEach(lease -> requests.add(new CatalogMessage.ResetAttempts(lease)));
    CountDownLatch replies = new CountDownLatch(requests.size());
    List<Thread> threads =
        requests.stream()
            .map(
                request ->
                    runtime.startVirtualThread(
                        () -> {
                          try {
                            var _ = coordinators.callRunningLeader(request);
                          } finally {
                            replies.countDown();
                          }
                        }))
            .toList();
    try {
      var _ = runtime.awaitLatch(replies, Duration.ofMillis(SHUTDOWN_TIMEOUT_MILLIS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    threads.forEach(Thread::interrupt);
  }

  @Override
  public void close() {
    eventLoop.shutdownNow();
    // The account outlives the workers of the warm-up.
    drivers.keySet().forEach(driverHeap::releaseReservation);
  }

  private Message dispatchRequest(DriverMessage.Request request) {
    HostedDriver hosted = drivers.get(request.lease());
    if (hosted == null || hosted.driver == null) {
      return new Message.Failure(
          new Reason(ErrorCode.STALE_EPOCH, host.id() + " runs no driver with " + request.lease()));
    }
    try {
      return hosted.driver.handleRequest(request);
    } catch (WinnowException e) {
      return new Message.Failure(e.getReason());
    } catch (RuntimeException | Error e) {
      hosted.abortDriver(e);
      return new Message.Failure(new Reason(ErrorCode.DRIVER_FAILED, e.toString()));
    }
  }

  /** One driver's environment. Apart from {@code progress}, only the event loop uses its state. */
  private final class HostedDriver implements DriverEnvironment {
    private final JobAssignment assignment;
    private final long catalogId;
    private final Map<Object, Future<?>> timers = new HashMap<>();
    private volatile DriverProgress progress;
    private volatile @Nullable JobDriver driver;
    private boolean stopped;

    HostedDriver(JobAssignment assignment, long catalogId) {
      this.catalogId = catalogId;
      this.assignment = assignment;
      progress = DriverProgress.createInitial(assignment);
    }

    @Override
    public long getTimeMillis() {
      return MonotonicClock.getTimeMillis();
    }

    @Override
    public void scheduleAction(long delayMillis, Runnable action) {
      Object timerKey = new Object();
      Runnable event =
          () -> {
            timers.remove(timerKey);
            runEvent(action);
          };
      timers.put(timerKey, eventLoop.schedule(event, delayMillis, TimeUnit.MILLISECONDS));
    }

    @Override
    public WorkerInfo getHost() {
      return host;
    }

    @Override
    public ClusterView getClusterView() {
      return membership.getView();
    }

    @Override
    public boolean isLeaderReachable() {
      return membership.isConnected();
    }

    @Override
    public DriverHeap getDriverHeap() {
      return driverHeap;
    }

    @Override
    public ListingBudget getListingBudget() {
      return listingBudget;
    }

    @Override
    public void callWorker(
        WorkerInfo worker, Message request, long timeoutMillis, Consumer<Message> onReply) {
      Duration timeout = Duration.ofMillis(timeoutMillis);
      Message call = Message.ForProcess.wrapRequest(worker, request);
      var _ =
          (RelayTree.requiresDirectCall(request)
                  ? client.callAsync(worker.address(), call, timeout)
                  : relays.callWorker(getClusterView(), worker.address(), call, timeoutMillis))
              .whenComplete(
                  (reply, failure) -> {
                    Message message = failure == null ? reply : convertFailure(failure);
                    postEvent(() -> onReply.accept(message));
                  });
    }

    @Override
    public void sendToWorkers(List<RelayMessage.Envelope> envelopes) {
      relays.scatterMessages(getClusterView(), envelopes);
    }

    @Override
    public void avoidRelay(WorkerInfo worker) {
      relays.recordLoss(worker.address());
    }

    @Override
    public void callCoordinator(Message request, Consumer<Message> onReply) {
      runtime.startVirtualThread(
          () -> {
            Message reply =
                coordinators.callLeader(Message.ForCatalog.wrapRequest(catalogId, request));
            postEvent(() -> onReply.accept(reply));
          });
    }

    @Override
    public void reportProgress(DriverProgress newProgress) {
      boolean clientMustAct = newProgress.uploading() != progress.uploading();
      progress = newProgress;
      if (clientMustAct) {
        membership.requestHeartbeat();
      }
    }

    @Override
    public void stopDriver() {
      stopped = true;
      drivers.remove(assignment.lease());
      listingBudget.releaseReservation(assignment.lease());
      driverHeap.releaseReservation(assignment.lease());
      timers.values().forEach(timer -> timer.cancel(false));
      timers.clear();
    }

    void postEvent(Runnable event) {
      eventLoop.execute(() -> runEvent(event));
    }

    void runOnDriver(Consumer<JobDriver> action) {
      if (driver != null) {
        action.accept(driver);
      }
    }

    private void createDriver(JobAssignment assignmentWithUpload) {
      JobLease lease = assignment.lease();
      LOG.info("job={} epoch={} Starting the driver", lease.jobId(), lease.epoch());
      driver = new JobDriver(assignmentWithUpload, algorithms, this, settings);
      driver.start();
    }

    private void runEvent(Runnable event) {
      try (var _ = new WorkThreadName(assignment.lease().jobId(), "driver")) {
        if (!stopped) {
          event.run();
        }
      } catch (RuntimeException | Error e) {
        abortDriver(e);
      }
    }

    /** Discards a driver whose state is unknown; the coordinator then assigns a successor. */
    private void abortDriver(Throwable cause) {
      JobLease lease = assignment.lease();
      LOG.error("job={} epoch={} The driver failed", lease.jobId(), lease.epoch(), cause);
      ServiceError.reportIfPermanent(cause);
      stopDriver();
    }

    private Message convertFailure(Throwable failure) {
      Message reply = CallFailures.convertFailureStrictly(failure);
      if (reply instanceof Message.Failure) {
        LOG.warn("job={} {}", assignment.lease().jobId(), failure.toString());
      }
      return reply;
    }
  }
}
