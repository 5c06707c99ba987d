package com.bilwater.winnow.bench.coordinator;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.server.node.ResourceStack;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures three real coordinator processes under a {@link SimulatedFleet}: processor use, job
 * throughput, failover time and peak memory.
 *
 * <p>The script {@code bench/coordinators} lists the arguments.
 */
public final class CoordinatorBenchmark {
  private static final int CONCURRENT_JOB_COUNT = 40;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final WinnowClient client;

  private CoordinatorBenchmark(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    client = cluster.createClient(TIMEOUT);
  }

  public static void main(String[] arguments) throws Exception {
    int workerCount = Integer.parseInt(arguments[1]);
    boolean tlsEnabled = arguments[4].equals("tls");
    long memoryBytes = (arguments.length > 6 ? Long.parseLong(arguments[6]) : 256) << 20;
    LocalCluster cluster =
        LocalCluster.configure(
            Path.of(arguments[0]),
            new ClusterSettings(0, 3, memoryBytes, 1, 1, 0, tlsEnabled, List.of(), List.of()));
    var benchmark = new CoordinatorBenchmark(cluster);
    cluster.startNodes(true);
    try (var resources = new ResourceStack()) {
      cluster.awaitReadiness();
      long startNanos = System.nanoTime();
      SimulatedFleet fleet = benchmark.startFleet(workerCount, tlsEnabled, resources);
      System.out.printf("fleet start: %.1f s%n", getSecondsSince(startNanos));
      long firstVersion = fleet.fetchMembershipVersion();
      Duration steadyDuration =
          Duration.ofSeconds(arguments.length > 5 ? Long.parseLong(arguments[5]) : 10);
      benchmark.measureHeartbeats(steadyDuration);
      benchmark.measureJobs(Integer.parseInt(arguments[2]), steadyDuration);
      for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
        benchmark.measureHeartbeats(steadyDuration);
        benchmark.measureFailover(index % 2 == 0 ? "KILL" : "STOP", fleet);
      }
      // A worker that is declared down registers again, which makes two changes.
      long downCount = (fleet.fetchMembershipVersion() - firstVersion) / 2;
      System.out.println("live workers declared down: " + downCount);
    } finally {
      cluster.stopNodes(Duration.ZERO);
    }
  }

  /** Returns the workers of this process, once those of all processes have registered. */
  private SimulatedFleet startFleet(int workerCount, boolean tlsEnabled, ResourceStack resources)
      throws IOException, InterruptedException {
    List<String> addresses = listCoordinators().stream().map(ClusterStatus.Node::address).toList();
    IntFunction<FleetProcess> processFactory =
        firstIndex ->
            new FleetProcess(
                firstIndex,
                Math.min(FleetProcess.MAX_WORKER_COUNT, workerCount - firstIndex),
                addresses,
                cluster.getCredentialsDirectory(),
                tlsEnabled);
    for (int index = FleetProcess.MAX_WORKER_COUNT;
        index < workerCount;
        index += FleetProcess.MAX_WORKER_COUNT) {
      resources.add(processFactory.apply(index).startChildProcess().getOutputStream());
    }
    SimulatedFleet fleet = resources.add(processFactory.apply(0).startInThisProcess());
    fleet.waitForHeartbeats();
    while (client.getClusterStatus().nodes().size() < addresses.size() + workerCount) {
      Thread.sleep(200);
    }
    return fleet;
  }

  private void measureHeartbeats(Duration duration) throws InterruptedException {
    long leaderPid = findLeader().pid();
    long startCpuMillis = readCpuMillis(leaderPid);
    Thread.sleep(duration);
    System.out.printf(
        "heartbeats: %.2f cores on the leader; %s%n",
        (double) (readCpuMillis(leaderPid) - startCpuMillis) / duration.toMillis(),
        describeMemory());
  }

  private void measureJobs(int jobCount, Duration minDuration)
      throws InterruptedException, ExecutionException {
    long leaderPid = findLeader().pid();
    long startCpuMillis = readCpuMillis(leaderPid);
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_JOB_COUNT)) {
      for (Future<JobStatus> job :
          IntStream.range(0, jobCount)
              .mapToObj(index -> executor.submit(() -> runJob(index)))
              .toList()) {
        if (job.get().state() != JobState.SUCCEEDED) {
          throw new IllegalStateException(
              "Job " + job.get().id() + " failed: " + job.get().reason());
        }
      }
    }
    double jobSeconds = getSecondsSince(startNanos);
    Thread.sleep(minDuration.minusNanos(System.nanoTime() - startNanos));
    System.out.printf(
        "jobs: %.0f per second; %.2f cores on the leader over %.0f s; %s%n",
        jobCount / jobSeconds,
        (readCpuMillis(leaderPid) - startCpuMillis) / 1e3 / getSecondsSince(startNanos),
        getSecondsSince(startNanos),
        describeMemory());
  }

  private JobStatus runJob(int index) throws InterruptedException {
    JobSpec spec =
        ApiJson.GSON.fromJson(
            "{\"name\": \"job-%d\", \"type\": \"msf\", \"input\": \"worker:///input\"}"
                .formatted(index),
            JobSpec.class);
    return client.waitForJob(
        client.submitJob(spec.name(), spec, false, _ -> {}).id(), TIMEOUT, _ -> {});
  }

  /**
   * Measures the time from a signal to the leader until 40 workers have each committed an entry,
   * and restarts that process.
   */
  private void measureFailover(String signal, SimulatedFleet fleet)
      throws IOException, InterruptedException, ExecutionException {
    ClusterStatus.Node leader = findLeader();
    long startNanos = System.nanoTime();
    new ProcessBuilder("kill", "-" + signal, Long.toString(leader.pid())).start().waitFor();
    fleet.commitEntries(CONCURRENT_JOB_COUNT, TIMEOUT);
    double commitSeconds = getSecondsSince(startNanos);
    fleet.waitForHeartbeats();
    System.out.printf(
        "SIG%s: 40 commits after %.3f s, all workers after %.1f s; %s%n",
        signal, commitSeconds, getSecondsSince(startNanos), describeMemory());
    ProcessHandle.of(leader.pid())
        .ifPresent(
            process -> {
              process.destroyForcibly();
              process.onExit().join();
            });
    // LocalCluster learns of the exit asynchronously.
    Thread.sleep(200);
    cluster.startNodes(true);
    cluster.awaitReadiness();
    fleet.waitForHeartbeats();
  }

  private List<ClusterStatus.Node> listCoordinators() throws InterruptedException {
    return client.getClusterStatus().nodes().stream()
        .filter(node -> node.role().equals("coordinator"))
        .toList();
  }

  private ClusterStatus.Node findLeader() throws InterruptedException {
    return listCoordinators().stream().filter(ClusterStatus.Node::leader).findFirst().orElseThrow();
  }

  private String describeMemory() throws InterruptedException {
    return "peak MiB "
        + listCoordinators().stream().map(node -> node.peakResidentBytes() >> 20).toList();
  }

  private static long readCpuMillis(long pid) {
    return ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
