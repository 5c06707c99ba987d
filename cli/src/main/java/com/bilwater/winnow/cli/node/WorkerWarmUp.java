package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.algorithms.msf.ParallelWarmUpAlgorithm;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.GraphSpec.Ids;
import com.bilwater.winnow.generator.GraphSpec.Topology;
import com.bilwater.winnow.generator.GraphSpec.Weights;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.generator.PointDataset;
import com.bilwater.winnow.generator.PointSpec;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.node.DataDirectory;
import com.bilwater.winnow.server.worker.EmbeddedCluster;
import com.bilwater.winnow.server.worker.WorkerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs small generated jobs on an {@link EmbeddedCluster} before a worker starts, so that the JIT
 * compiles the hot paths while the core is idle instead of during the first night.
 */
final class WorkerWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmUp.class);

  /** Together the passes call per-batch methods about as often as a night does. */
  private static final int PASS_COUNT = 4;

  private static final int CONCURRENT_JOB_COUNT = 2;

  /** The first jobs are small, and load and link the code of every job type. */
  private static final int REQUIRED_JOB_COUNT = 4;

  private static final int LARGE_WORKER_DOWNLOAD_COUNT = 4;

  /** The code of HTTPS downloads takes about 10 MiB, which a small worker cannot spare. */
  private static final long MIN_PAGE_DOWNLOAD_MEMORY_BYTES = 1L << 30;

  /**
   * A worker that shares its core starts no further job after this wall time, because its warm-up
   * delays the others. See journal/worker-start.md.
   */
  private static final Duration SHARED_CORE_DURATION = Duration.ofSeconds(30);

  /** The same limit for a worker whose CPU time is {@link #MIN_OWN_CORE_SHARE} of the wall time. */
  private static final Duration OWN_CORE_DURATION = Duration.ofSeconds(60);

  private static final double MIN_OWN_CORE_SHARE = 0.75;

  /** The required jobs are abandoned after this time. */
  private static final Duration TIME_LIMIT = Duration.ofMinutes(4);

  /** A job, whose input is generated when it first runs. */
  private record Job(JobSpec spec, Dataset dataset, Path input) {}

  private final Path directory;
  private final List<Job> jobs = new ArrayList<>();
  private final long startNanos = System.nanoTime();

  private WorkerWarmUp(Path directory) {
    this.directory = directory;
  }

  /** Warms up this process. A failure is logged, and does not keep the worker from starting. */
  static void compileHotPaths(WorkerConfiguration configuration, AlgorithmRegistry algorithms)
      throws IOException, InterruptedException {
    Path dataDirectory = configuration.dataDirectory();
    String clusterId = ClusterCredentials.load(configuration.credentialsDirectory()).getClusterId();
    try (var _ = DataDirectory.open(dataDirectory, clusterId, configuration.id())) {
      Path directory = dataDirectory.resolve("warm-up");
      Directories.deleteTree(directory);
      try (EmbeddedCluster cluster =
          EmbeddedCluster.start(
              Files.createDirectories(directory),
              configuration.credentialsDirectory(),
              configuration.tlsEnabled(),
              algorithms.withAlgorithm(new ParallelWarmUpAlgorithm()))) {
        WorkerWarmUp warmUp = new WorkerWarmUp(directory);
        if (configuration.tlsEnabled()) {
          HandshakeWarmUp.runHandshakes(configuration.credentialsDirectory(), NodeRole.WORKER);
        }
        warmUp.runJobs(cluster, getDownloadCount(configuration), configuration.coreCount() > 1);
      } catch (TimeoutException e) {
        LOG.info("The warm-up stopped at its time limit");
      } catch (IOException | ExecutionException | RuntimeException e) {
        LOG.warn("The warm-up failed", e);
      }
      Directories.deleteTree(directory);
    }
    // Frees superseded machine code, which would cause a full collection during the first jobs.
    System.gc();
  }

  /** Returns how often each result is downloaded: first as CSV, and then as pages. */
  private static int getDownloadCount(WorkerConfiguration configuration) {
    if (configuration.memoryBytes() >= MIN_PAGE_DOWNLOAD_MEMORY_BYTES) {
      return LARGE_WORKER_DOWNLOAD_COUNT;
    }
    return configuration.tlsEnabled() ? 0 : 1;
  }

  private void runJobs(EmbeddedCluster cluster, int downloadCount, boolean multithreaded)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    // Small varied jobs come first, so that C2 sees most branches before it compiles a kernel.
    addJob(
        "msf",
        createGraph(40_000, 30_000, Weights.LATENCY, Ids.SPARSE),
        Map.of("list_components", "true"),
        null);
    addGraph("matching", 20_000, 15_000, Weights.NONE, Ids.SPARSE);
    addPoints(20_000, 1, false, 16);
    addPoints(8_000, 8, false, 40);
    addGraph("matching", 60_000, 300, Weights.LATENCY, Ids.DENSE);
    addPoints(20_000, 3, false, 100);
    addGraph("msf", 100_000, 2_000, Weights.LATENCY, Ids.IPV4);
    addGraph("msf", 100_000, 20_000, Weights.LATENCY, Ids.HOSTS);
    addGraph("matching", 300_000, 5_000, Weights.LATENCY, Ids.SPARSE);
    addPoints(300_000, 2, false, 200);
    addPoints(100_000, 2, false, 2_000);
    // This little memory selects the prefix contraction of large forests.
    addJob("msf", createGraph(400_000, 10_000, Weights.LATENCY, Ids.SPARSE), Map.of(), 950L << 10);
    addJob("msf", createGraph(400_000, 20_000, Weights.LATENCY, Ids.DENSE), Map.of(), 790L << 10);
    addGraph("msf", 400_000, 20_000, Weights.LATENCY, Ids.DENSE);
    if (multithreaded) {
      // Uniform weights give the prefix a giant component.
      addGraph(ParallelWarmUpAlgorithm.TYPE, 800_000, 100_000, Weights.UNIFORM, Ids.DENSE);
    }
    // These take two rounds, and have enough pairs for C2 to compile the greedy task's kernels.
    addJob("matching", createGraph(700_000, 160_000, Weights.NONE, Ids.DENSE), Map.of(), 4L << 20);
    addJob("matching", createGraph(560_000, 120_000, Weights.NONE, Ids.SPARSE), Map.of(), 4L << 20);
    addJob(
        "matching",
        createGraph(200_000, 60_000, Weights.LATENCY, Ids.DENSE),
        Map.of("maximize_pairs", "true"),
        null);
    addPoints(200_000, 2, true, 200);
    addPoints(20_000, 32, false, 200);
    addPoints(100_000, 8, false, 40);
    long jobId = 0;
    long deadlineNanos = startNanos + TIME_LIMIT.toNanos();
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      for (int start = 0; start < jobs.size(); start += CONCURRENT_JOB_COUNT) {
        Duration wallTime = Duration.ofNanos(System.nanoTime() - startNanos);
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        if (jobId >= REQUIRED_JOB_COUNT && isTimeExhausted(wallTime, cpuTime)) {
          LOG.info("The warm-up ended after {} of {} jobs", jobId, PASS_COUNT * jobs.size());
          return;
        }
        List<Future<?>> results = new ArrayList<>();
        for (Job job : jobs.subList(start, Math.min(jobs.size(), start + CONCURRENT_JOB_COUNT))) {
          if (pass == 0) {
            new DatasetWriter(PartSelection.ALL).writeDataset(job.dataset(), job.input(), 1);
          }
          results.add(cluster.submitJob(job.spec(), null));
        }
        for (Future<?> result : results) {
          result.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
          for (int count = 0; count < downloadCount; count++) {
            cluster.downloadResult(jobId, count > 0);
          }
          jobId++;
        }
      }
      LOG.info(
          "Warm-up pass {} ended after {} ms",
          pass + 1,
          (System.nanoTime() - startNanos) / 1_000_000);
    }
  }

  static boolean isTimeExhausted(Duration wallTime, Duration cpuTime) {
    boolean ownCore = cpuTime.toMillis() >= MIN_OWN_CORE_SHARE * wallTime.toMillis();
    return wallTime.compareTo(ownCore ? OWN_CORE_DURATION : SHARED_CORE_DURATION) > 0;
  }

  private void addGraph(String type, int edgeCount, int vertexCount, Weights weights, Ids ids) {
    addJob(type, createGraph(edgeCount, vertexCount, weights, ids), Map.of(), null);
  }

  private Dataset createGraph(int edgeCount, int vertexCount, Weights weights, Ids ids) {
    GraphSpec graph =
        new GraphSpec(jobs.size(), edgeCount, vertexCount, Topology.CITIES, weights, ids, 0.05);
    return new GraphDataset(graph);
  }

  private void addPoints(int pointCount, int dimensionCount, boolean geographic, int centerCount) {
    PointSpec points =
        new PointSpec(
            jobs.size(),
            pointCount,
            dimensionCount,
            geographic,
            PointSpec.Distribution.CITIES,
            centerCount,
            0.05,
            100);
    addJob("kmeans", new PointDataset(points), Map.of("k", Integer.toString(centerCount)), null);
  }

  private void addJob(
      String type,
      Dataset dataset,
      Map<String, String> parameters,
      @Nullable Long taskMemoryBytes) {
    String name = "warm-up-" + jobs.size();
    Path input = directory.resolve(name + ".csv");
    JobSpec spec =
        JobSpec.builder(type, input.toString())
            .name(name)
            .taskMemoryBytes(taskMemoryBytes)
            .parameters(parameters)
            .build();
    jobs.add(new Job(spec, dataset, input));
  }
}
