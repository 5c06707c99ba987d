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
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.bilwater.winnow.server.node.ResourceStack;
import com.bilwater.winnow.server.worker.CoordinatorClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Workers that speak only the coordinator protocol, each on connections of its own. Their drivers
 * commit six rounds and publish a result of 300 blocks without computing anything.
 */
final class SimulatedFleet implements AutoCloseable {
  private static final int ROUND_COUNT = 6;
  private static final int RESULT_BLOCK_COUNT = 300;
  private static final int MANIFEST_BYTES = 8 << 10;

  private record Worker(
      MembershipMessage.RegisterWorker registration,
      CoordinatorClient coordinators,
      Set<JobLease> leases) {}

  private final ResourceStack resources = new ResourceStack();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Worker> workers = new ArrayList<>();
  private final Set<Long> incarnationsWithView = ConcurrentHashMap.newKeySet();
  private final AtomicInteger declaredDownCount = new AtomicInteger();

  SimulatedFleet(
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
              "worker-" + index,
              index,
              address,
              "http://" + address,
              "machine-" + index,
              "rack-" + index / 32,
              1,
              128L << 20,
              1L << 40,
              WorkerInfo.State.UP);
      workers.add(
          new Worker(
              new MembershipMessage.RegisterWorker(
                  info, ProcessInfo.getVersion(), 256L << 20, 0, "/var/lib/winnow"),
              new CoordinatorClient(
                  resources.add(RpcClient.create(Message.class, credentials, options)),
                  coordinatorAddresses),
              ConcurrentHashMap.newKeySet()));
    }
    server.start((request, _) -> Reply.of(handleRequest(request)));
    workers.forEach(worker -> executor.execute(() -> sendHeartbeats(worker)));
  }

  /** Returns a request that is logged and then rejected. */
  Message createRejectedWrite() {
    return new CatalogMessage.FailJob(
        new JobLease(0, 1), new Reason(ErrorCode.CANCELLED, ""), JobCounters.ZERO);
  }

  int getDeclaredDownCount() {
    return declaredDownCount.get();
  }

  /** Waits until every worker has a view and has had a heartbeat answered since this call. */
  void waitForHeartbeats() throws InterruptedException {
    incarnationsWithView.clear();
    for (int pollCount = 0; incarnationsWithView.size() < workers.size(); pollCount++) {
      if (pollCount > 9_000) {
        throw new IllegalStateException(
            "Only " + incarnationsWithView.size() + " workers reached the leader");
      }
      Thread.sleep(10);
    }
  }

  private void sendHeartbeats(Worker worker) {
    WorkerInfo info = worker.registration().worker();
    var usage = new MembershipMessage.WorkerUsage(0, 0, 200L << 20, 1L << 30, 1L << 39);
    long version = -1;
    boolean registered = false;
    try {
      while (true) {
        List<DriverProgress> drivers =
            worker.leases().stream()
                .map(
                    lease ->
                        new DriverProgress(
                            lease, "simulated", 0, 0, null, false, 0, JobCounters.ZERO))
                .toList();
        Message reply =
            worker
                .coordinators()
                .callLeader(
                    registered
                        ? new MembershipMessage.Heartbeat(
                            info.id(),
                            info.incarnation(),
                            version,
                            true,
                            false,
                            usage,
                            drivers,
                            List.of())
                        : worker.registration());
        long delayMillis = 50;
        if (reply instanceof MembershipMessage.HeartbeatReply heartbeatReply) {
          version = heartbeatReply.membershipVersion();
          delayMillis = heartbeatReply.intervalMillis();
          if (version >= workers.size()) {
            incarnationsWithView.add(info.incarnation());
          }
        } else if (!(reply instanceof Message.Unreachable)) {
          declaredDownCount.addAndGet(registered ? 1 : 0);
          registered = reply instanceof Message.Ack;
        }
        Thread.sleep(delayMillis);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Message handleRequest(Message request) {
    if (request instanceof DriverMessage.StartDriver(JobAssignment assignment, long incarnation)) {
      Worker worker = workers.get((int) incarnation);
      if (worker.leases().add(assignment.lease())) {
        executor.execute(() -> runDriver(worker, assignment));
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
            new InputReport(List.of("source", "target"), 1, 1, 1),
            new JobPlan(
                Collections.nCopies(ROUND_COUNT, new RoundBound("round", 1, 1, 1, 1)), 1, 1),
            1,
            JobCounters.ZERO));
    for (int index = 0; index < ROUND_COUNT; index++) {
      requests.add(
          new CatalogMessage.CommitRound(
              lease,
              index,
              manifest,
              new RoundReport("round", 1, 1, 1, 1, 1, 1, 1, 1, 1),
              JobCounters.ZERO));
    }
    requests.add(new CatalogMessage.PublishResult(lease, createResult(random), JobCounters.ZERO));
    int index = assignment.result() == null ? assignment.manifests().size() : requests.size() - 1;
    while (index < requests.size()
        && worker.coordinators().callLeader(requests.get(index)) instanceof Message.Ack) {
      index++;
    }
    worker.leases().remove(lease);
  }

  private ResultManifest createResult(Random random) {
    List<ResultManifest.Replicas> blocks =
        IntStream.range(0, RESULT_BLOCK_COUNT)
            .mapToObj(
                index ->
                    new ResultManifest.Replicas(
                        new BlockInfo(
                            index, random.nextInt(1 << 19), random.nextInt(1 << 23), true),
                        random
                            .ints(3, 0, workers.size())
                            .mapToObj(holder -> "worker-" + holder)
                            .toList()))
            .toList();
    var table = new ResultManifest.Table("result", List.of(), List.of(), 0, "0".repeat(64), 0);
    return new ResultManifest(
        List.of(table), blocks, new ResultMetrics(Map.of(), Map.of(), Map.of()), 0);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    resources.close();
  }
}
