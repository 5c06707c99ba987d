package com.bilwater.winnow.bench.coordinator;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.RoundReport;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.bilwater.winnow.server.node.ResourceStack;
import com.bilwater.winnow.server.worker.membership.CoordinatorClient;
import com.bilwater.winnow.server.worker.membership.HeldJobSelector;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Workers that speak only the coordinator protocol, each on connections of its own. Their drivers
 * commit six rounds and publish a result of 300 blocks without computing anything. Every worker
 * holds blocks of every job.
 */
final class SimulatedFleet implements AutoCloseable {
  private static final int ROUND_COUNT = 6;
  private static final int RESULT_BLOCK_COUNT = 300;
  private static final int MANIFEST_BYTES = 8 << 10;

  /** A real {@link MembershipAgent} without a block store or tasks. */
  private final class Worker implements MembershipAgent.Participant {
    final WorkerInfo info;
    final CoordinatorClient coordinators;
    final MembershipAgent membership;
    final Set<JobLease> leases = ConcurrentHashMap.newKeySet();
    final Set<Long> activeJobIds = ConcurrentHashMap.newKeySet();
    final Set<Long> storedJobIds = new HashSet<>();
    final HeldJobSelector heldJobs =
        new HeldJobSelector(() -> activeJobIds, () -> storedJobIds, _ -> 0);

    long joinedCatalogId;

    Worker(WorkerInfo info, CoordinatorClient coordinators) {
      this.info = info;
      this.coordinators = resources.add(coordinators);
      membership = resources.add(new MembershipAgent(coordinators));
    }

    void startHeartbeats() {
      membership.start(
          () ->
              new MembershipMessage.RegisterWorker(
                  info,
                  ProcessInfo.getVersion(),
                  256L << 20,
                  0,
                  "/var/lib/winnow",
                  0,
                  joinedCatalogId,
                  0),
          this);
    }

    @Override
    public MembershipMessage.Heartbeat createHeartbeat(@Nullable Long membershipVersion) {
      List<DriverProgress> drivers =
          leases.stream()
              .map(
                  lease ->
                      new DriverProgress(
                          lease,
                          "simulated",
                          0,
                          0,
                          null,
                          false,
                          0,
                          JobCounters.ZERO,
                          0,
                          null,
                          null,
                          0,
                          0))
              .toList();
      var usage = new MembershipMessage.WorkerUsage(0, 0, 200L << 20, 1L << 30, 1L << 39, 0, "", 0);
      return new MembershipMessage.Heartbeat(
          info.id(),
          info.incarnation(),
          membershipVersion,
          true,
          false,
          usage,
          drivers,
          List.of(),
          heldJobs.selectJobs(),
          HealthReport.EMPTY);
    }

    @Override
    public void joinCatalog(long catalogId) {
      joinedCatalogId = catalogId;
    }

    @Override
    public void applyReply(
        MembershipMessage.Heartbeat heartbeat, MembershipMessage.HeartbeatReply reply) {
      connectedWorkerIds.add(info.id());
      for (MembershipMessage.RetiredJob job : reply.retiredJobs()) {
        activeJobIds.remove(job.jobId());
        storedJobIds.add(job.jobId());
        heldJobs.recordCollection(job);
      }
      if (reply.view() != null) {
        membershipVersion.accumulateAndGet(reply.view().membershipVersion(), Math::max);
      }
    }
  }

  private final ResourceStack resources = new ResourceStack();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Worker> workers = new ArrayList<>();
  private final Set<String> connectedWorkerIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong membershipVersion = new AtomicLong();

  SimulatedFleet(
      int firstIndex,
      int workerCount,
      List<String> coordinatorAddresses,
      ClusterCredentials credentials,
      TransportOptions options)
      throws IOException {
    RpcServer<Message> server =
        resources.add(RpcServer.bind("127.0.0.1:0", Message.class, credentials, options));
    String address = "127.0.0.1:" + server.getPort();
    for (int index = 0; index < workerCount; index++) {
      var info =
          new WorkerInfo(
              "worker-" + (firstIndex + index),
              index,
              address,
              "http://" + address,
              "machine-" + (firstIndex + index),
              "rack-" + index / 32,
              1,
              128L << 20,
              1L << 40,
              WorkerInfo.State.UP);
      workers.add(
          new Worker(
              info,
              new CoordinatorClient(
                  () -> RpcClient.create(Message.class, credentials, options),
                  coordinatorAddresses)));
    }
    server.start(request -> handleRequest(request));
    workers.forEach(Worker::startHeartbeats);
  }

  /** Has {@code workerCount} workers commit one log entry each, as their drivers would. */
  void commitEntries(int workerCount, Duration timeout)
      throws InterruptedException, ExecutionException {
    // The catalog logs this request and then rejects it.
    Message request =
        new CatalogMessage.FailJob(
            new JobLease(0, 1), new Reason(ErrorCode.CANCELLED, ""), JobCounters.ZERO);
    List<Callable<Message>> calls = new ArrayList<>();
    workers.stream()
        .limit(workerCount)
        .forEach(worker -> calls.add(() -> callUntilAnswered(worker, request)));
    for (Future<Message> reply :
        executor.invokeAll(calls, timeout.toMillis(), TimeUnit.MILLISECONDS)) {
      reply.get();
    }
  }

  private static Message callUntilAnswered(Worker worker, Message request) {
    Message reply;
    do {
      reply = worker.coordinators.callLeader(request);
    } while (reply instanceof Message.Unreachable && !Thread.currentThread().isInterrupted());
    return reply;
  }

  /** Returns the leader's membership version, which every join and every failure raises by 1. */
  long fetchMembershipVersion() throws InterruptedException {
    workers.getFirst().membership.getView();
    waitForHeartbeats();
    return membershipVersion.get();
  }

  /** Waits until every worker has had a heartbeat answered since this call. */
  void waitForHeartbeats() throws InterruptedException {
    connectedWorkerIds.clear();
    for (int pollCount = 0; connectedWorkerIds.size() < workers.size(); pollCount++) {
      if (pollCount > 9_000) {
        throw new IllegalStateException(
            "Only " + connectedWorkerIds.size() + " workers reached the leader");
      }
      Thread.sleep(10);
    }
  }

  private Message handleRequest(Message request) {
    if (request
        instanceof DriverMessage.StartDriver(JobAssignment assignment, long incarnation, long _)) {
      Worker worker = workers.get((int) incarnation);
      if (worker.leases.add(assignment.lease())) {
        workers.forEach(holder -> holder.activeJobIds.add(assignment.lease().jobId()));
        worker.membership.runWithFreshView(
            () -> executor.execute(() -> runDriver(worker, assignment)));
      }
    }
    return new Message.Ack();
  }

  private void runDriver(Worker worker, JobAssignment assignment) {
    JobLease lease = assignment.lease();
    Random random = new Random(lease.jobId());
    byte[] manifestBytes = new byte[MANIFEST_BYTES];
    random.nextBytes(manifestBytes);
    ManifestPointer manifest = new ManifestPointer.Inline(manifestBytes);
    List<Message> requests = new ArrayList<>();
    requests.add(
        new CatalogMessage.AcceptJob(
            lease,
            manifest,
            new InputReport(List.of("source", "target"), 1, 1, 1, null),
            new JobPlan(
                Collections.nCopies(ROUND_COUNT, new RoundBound("round", 1, 1, 1, 1)), 1, 1, 1),
            1,
            JobCounters.ZERO));
    for (int index = 0; index < ROUND_COUNT; index++) {
      requests.add(
          new CatalogMessage.CommitRound(
              lease,
              index,
              manifest,
              new RoundReport("round", 1, 1, 1, 1, 1, 1, 1, 1, 1, List.of()),
              JobCounters.ZERO));
    }
    requests.add(new CatalogMessage.PublishResult(lease, createResult(random), JobCounters.ZERO));
    int index = assignment.manifests().size();
    while (index < requests.size()
        && callUntilAnswered(worker, requests.get(index)) instanceof Message.Ack) {
      index++;
    }
    worker.leases.remove(lease);
  }

  private ResultManifest createResult(Random random) {
    List<ResultManifest.Replicas> blocks =
        IntStream.range(0, RESULT_BLOCK_COUNT)
            .mapToObj(
                index ->
                    new ResultManifest.Replicas(
                        new BlockInfo(
                            index,
                            random.nextInt(1 << 19),
                            random.nextInt(1 << 23),
                            true,
                            random.nextInt() | 1),
                        random
                            .ints(3, 0, workers.size())
                            .mapToObj(holder -> "worker-" + holder)
                            .toList()))
            .toList();
    var table =
        new ResultManifest.Table("result", List.of(), List.of(), 0, "0".repeat(64), 0, List.of());
    return new ResultManifest(
        List.of(table), blocks, new ResultMetrics(Map.of(), Map.of(), Map.of()), 0);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    resources.close();
  }
}
