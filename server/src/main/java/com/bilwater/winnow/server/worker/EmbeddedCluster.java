package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.ResourceStack;
import com.bilwater.winnow.server.worker.download.DownloadHandler;
import com.bilwater.winnow.server.worker.membership.CoordinatorClient;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * Two real workers on loopback ports of this process, under a minimal coordinator that keeps its
 * state in memory and handles no failure. It exercises all of a worker's code without Raft, in
 * order to warm up the JIT compiler.
 */
public final class EmbeddedCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int WORKER_COUNT = 2;
  private static final long WORKER_MEMORY_BYTES = 216L << 20;
  private static final int HEARTBEAT_INTERVAL_MILLIS = 50;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ResourceStack resources = new ResourceStack();
  private final Map<String, WorkerInfo> workers = new ConcurrentSkipListMap<>();
  private final Map<Long, CompletableFuture<ResultManifest>> results = new ConcurrentHashMap<>();
  private final CountDownLatch workersStarted = new CountDownLatch(1);
  private final RpcClient<Message> client;
  private final AlgorithmRegistry algorithms;
  private final ClusterCredentials credentials;

  private EmbeddedCluster(
      ClusterCredentials credentials, TransportOptions options, AlgorithmRegistry algorithms) {
    this.algorithms = algorithms;
    this.credentials = credentials;
    client = resources.add(RpcClient.create(Message.class, credentials, options));
  }

  /** Starts a cluster that stores its data, and may read inputs, under {@code directory}. */
  public static EmbeddedCluster start(
      Path directory, Path credentialsDirectory, boolean tlsEnabled, AlgorithmRegistry algorithms)
      throws IOException {
    ClusterCredentials credentials = ClusterCredentials.load(credentialsDirectory);
    TransportOptions options = TransportOptions.createDefault(tlsEnabled);
    EmbeddedCluster cluster = new EmbeddedCluster(credentials, options, algorithms);
    try {
      RpcServer<Message> server =
          cluster.resources.add(RpcServer.bind(HOST + ":0", Message.class, credentials, options));
      server.start(request -> cluster.handleRequest(Message.ForCatalog.unwrapRequest(request)));
      for (int index = 0; index < WORKER_COUNT; index++) {
        String id = "embedded-" + index;
        WorkerConfiguration configuration =
            new WorkerConfiguration(
                id,
                directory.resolve(id),
                credentialsDirectory,
                List.of(HOST + ":" + server.getPort()),
                HOST,
                HOST,
                0,
                0,
                tlsEnabled,
                id,
                "",
                "",
                WORKER_MEMORY_BYTES,
                1,
                Long.MAX_VALUE,
                List.of(directory.toString()),
                List.of(),
                Map.of(),
                false,
                TIMEOUT);
        // The drivers of every other worker use relays, as in a large cluster.

        WorkerNode worker =
            WorkerNode.start(
                configuration,
                algorithms,
                index % 2 == 0 ? RelayLimits.MINIMAL : RelayLimits.DEFAULTS);
        cluster.workers.put(id, cluster.resources.add(worker).getWorkerInfo());
      }
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    } finally {
      cluster.workersStarted.countDown();
    }
  }

  public List<WorkerInfo> getWorkers() {
    return List.copyOf(workers.values());
  }

  /** Starts a job with epoch 1. Job ids count from 0, and the workers take turns to drive them. */
  public synchronized CompletableFuture<ResultManifest> submitJob(
      JobSpec spec, @Nullable UploadOffer upload) throws IOException {
    JobLease lease = new JobLease(results.size(), 1);
    WorkerInfo host = getWorkers().get(results.size() % WORKER_COUNT);
    CompletableFuture<ResultManifest> result = new CompletableFuture<>();
    results.put(lease.jobId(), result);
    int algorithmVersion = algorithms.getAlgorithm(spec.type()).getVersion();
    JobAssignment assignment =
        new JobAssignment(
            lease,
            spec,
            algorithmVersion,
            1,
            upload,
            List.of(),
            JobCounters.ZERO,
            Map.of(),
            null,
            List.of(),
            NodeRuntime.getCurrent().getWallTimeMillis());
    Message request = new DriverMessage.StartDriver(assignment, host.incarnation(), 0);
    CoordinatorClient.requireReply(
        client.call(host.address(), request, TIMEOUT), Message.Ack.class);
    return result;
  }

  /** Downloads and discards the result of a finished job, as CSV or as a page stream. */
  public void downloadResult(long jobId, boolean asPages) throws IOException {
    String path = DownloadHandler.PATH.replace("{job}", Long.toString(jobId));
    URLConnection connection =
        URI.create(getWorkers().getFirst().httpUrl())
            .resolve(path + (asPages ? "?page_version=" + PageFormat.VERSION : ""))
            .toURL()
            .openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(credentials.getSslContext().getSocketFactory());
      // The server is this process, whose certificate need not name the loopback address.
      secureConnection.setHostnameVerifier((host, _) -> host.equals(HOST));
    }
    connection.setRequestProperty("Authorization", "Bearer " + credentials.getClientToken());
    connection.setConnectTimeout((int) TIMEOUT.toMillis());
    connection.setReadTimeout((int) TIMEOUT.toMillis());
    try (InputStream body = connection.getInputStream()) {
      body.transferTo(OutputStream.nullOutputStream());
    }
  }

  @Override
  public void close() {
    resources.close();
  }

  private Message handleRequest(Message request) throws InterruptedException {
    workersStarted.await();
    switch (request) {
      case MembershipMessage.RegisterWorker _ -> {
        return new MembershipMessage.Registered(List.of());
      }
      case MembershipMessage.Heartbeat heartbeat -> {
        List<WorkerInfo> changed =
            Objects.equals(heartbeat.membershipVersion(), 0L) ? getWorkers() : List.of();
        var view =
            new MembershipMessage.ViewUpdate(
                1,
                changed,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                DiskView.EMPTY,
                Long.MAX_VALUE);
        return new MembershipMessage.HeartbeatReply(
            view,
            List.of(),
            List.of(),
            Map.of(),
            List.of(),
            List.of(),
            List.of(),
            HEARTBEAT_INTERVAL_MILLIS,
            ProbePlan.WITHOUT_PEERS,
            0,
            0);
      }
      case CatalogMessage.GetResult(long jobId) -> {
        CompletableFuture<ResultManifest> result = getResult(jobId);
        return result.state() == Future.State.SUCCESS
            ? new CatalogMessage.PublishedResult(result.resultNow(), Long.MAX_VALUE, false)
            : new Message.Failure(
                new Reason(ErrorCode.JOB_NOT_FOUND, "Job " + jobId + " has no result"));
      }
      case CatalogMessage.CommitBatch batch
          when batch.requests().getLast() instanceof CatalogMessage.PublishResult publication ->
          getResult(publication.lease().jobId()).complete(publication.manifest());
      case CatalogMessage.FailJob failure ->
          getResult(failure.lease().jobId())
              .completeExceptionally(new WinnowException(failure.reason()));
      default -> {}
    }
    return new Message.Ack();
  }

  private CompletableFuture<ResultManifest> getResult(long jobId) {
    return results.getOrDefault(jobId, new CompletableFuture<>());
  }
}
