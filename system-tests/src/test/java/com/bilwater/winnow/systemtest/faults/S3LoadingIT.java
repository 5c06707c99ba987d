package com.bilwater.winnow.systemtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.GraphSpec.Ids;
import com.bilwater.winnow.generator.GraphSpec.Topology;
import com.bilwater.winnow.generator.GraphSpec.Weights;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Loads from S3 while the server drops connections and the workers that read from it fail. */
@EnabledOnOs(OS.LINUX)
class S3LoadingIT {
  private static final Pattern WORKER_START =
      Pattern.compile("Worker (worker-\\d+) listens on \\S+ and (\\S+),");
  private static final int PART_COUNT = 4;
  private static final int HEADER_BYTES = 16 << 10;

  private final List<NodeProcess> failedWorkers = new ArrayList<>();
  private int requestCount;
  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void resultEqualsThatOfLocalCsv(ResultFormat format) throws Exception {
    Path input = directory.resolve("edges");
    GraphSpec graph =
        new GraphSpec(1, 200_000, 5_000, Topology.CITIES, Weights.LATENCY, Ids.SPARSE, 0.05);
    new DatasetWriter(PartSelection.ALL).writeDataset(new GraphDataset(graph), input, PART_COUNT);
    ClusterSettings settings =
        new ClusterSettings(
            5,
            1,
            256L << 20,
            1,
            1,
            0,
            false,
            List.of("warm-up=false"),
            List.of("worker-timeout=3s"));
    try (MockS3Server server = new MockS3Server();
        FaultCluster cluster = new FaultCluster(directory.resolve("cluster"), settings, Set.of())) {
      uploadParts(input, format, server);
      for (NodeProcess worker : cluster.getWorkers()) {
        worker.setVariables(server.getEnvironment());
        // The access key identifies the sender of a request.
        worker.setVariables(Map.of("AWS_ACCESS_KEY_ID", worker.getId()));
      }
      cluster.startNodes();
      WinnowClient client = cluster.getAccess().createClient(Polling.TIMEOUT);
      String expectedDigest = computeForestDigest(client, "local", input.toString());

      Map<String, Long> earlierLoadCounts = new HashMap<>();
      Map<String, HttpRequest> metricsRequests = new HashMap<>();
      Matcher start =
          WORKER_START.matcher(Files.readString(directory.resolve("cluster/cluster.log")));
      while (start.find()) {
        HttpRequest request = createMetricsRequest(start.group(2), cluster);
        metricsRequests.put(start.group(1), request);
        earlierLoadCounts.put(start.group(1), countStartedLoads(request));
      }
      assertThat(metricsRequests).hasSameSizeAs(cluster.getWorkers());
      Predicate<String> loading =
          id -> countStartedLoads(metricsRequests.get(id)) > earlierLoadCounts.get(id);
      server.setFaultSelector(exchange -> injectFault(exchange, cluster, loading));
      assertThat(computeForestDigest(client, "s3", "s3://bucket/edges")).isEqualTo(expectedDigest);
      synchronized (this) {
        assertThat(failedWorkers).hasSize(2);
      }
    }
  }

  @Test
  void retriesThrottledTasksUntilTheWaitTimeout() throws Exception {
    ClusterSettings settings =
        new ClusterSettings(
            2,
            1,
            256L << 20,
            1,
            1,
            0,
            false,
            List.of("warm-up=false", "wait-timeout=8s"),
            List.of());
    try (MockS3Server server = new MockS3Server();
        FaultCluster cluster = new FaultCluster(directory.resolve("cluster"), settings, Set.of())) {
      server.putObject("edges", "1,2,3\n".getBytes(StandardCharsets.UTF_8));
      for (NodeProcess worker : cluster.getWorkers()) {
        worker.setVariables(server.getEnvironment());
        worker.setVariables(Map.of("AWS_MAX_ATTEMPTS", "1"));
      }
      cluster.startNodes();
      WinnowClient client = cluster.getAccess().createClient(Polling.TIMEOUT);
      // Another transient error ends a task at its fourth failure.
      AtomicInteger remainingFaultCount = new AtomicInteger(6);
      server.setFaultSelector(
          _ ->
              remainingFaultCount.getAndDecrement() > 0
                  ? MockS3Server.Fault.SLOW_DOWN
                  : MockS3Server.Fault.NONE);
      assertThat(computeForestDigest(client, "throttled", "s3://bucket/edges")).isNotEmpty();

      remainingFaultCount.set(Integer.MAX_VALUE);
      assertThat(runForest(client, "refused", "s3://bucket/edges").reason().code())
          .isEqualTo(ErrorCode.INPUT_THROTTLED);
    }
  }

  @Test
  void waitsForRenewedCredentialsWhileLoadingAndExporting() throws Exception {
    ClusterSettings settings =
        new ClusterSettings(
            2,
            1,
            256L << 20,
            1,
            1,
            0,
            false,
            List.of("warm-up=false", "output-roots=s3://bucket"),
            List.of());
    Path file = directory.resolve("credentials");
    try (MockS3Server server = new MockS3Server();
        FaultCluster cluster = new FaultCluster(directory.resolve("cluster"), settings, Set.of())) {
      server.putObject("edges", "1,2,3\n".getBytes(StandardCharsets.UTF_8));
      writeCredentials(file, "first");
      for (NodeProcess worker : cluster.getWorkers()) {
        worker.setVariables(server.getEnvironment());
        worker.setVariables(
            Map.of(
                "AWS_MAX_ATTEMPTS",
                "1",
                "AWS_ACCESS_KEY_ID",
                "",
                "AWS_SHARED_CREDENTIALS_FILE",
                file.toString()));
      }
      cluster.startNodes();
      AtomicInteger rejectionCount = new AtomicInteger();
      // The first key has expired for reads of objects, and the second for the export's lookups.
      server.setFaultSelector(
          exchange -> {
            String key = MockS3Server.getAccessKey(exchange);
            boolean expired =
                exchange.getRequestHeaders().containsKey("Range")
                    ? key.equals("first")
                    : key.equals("second") && exchange.getRequestMethod().equals("HEAD");
            if (expired && rejectionCount.incrementAndGet() % 6 == 0) {
              writeCredentials(file, key.equals("first") ? "second" : "third");
            }
            return expired ? MockS3Server.Fault.EXPIRED_TOKEN : MockS3Server.Fault.NONE;
          });
      WinnowClient client = cluster.getAccess().createClient(Polling.TIMEOUT);
      JobSpec spec =
          JobSpec.builder("msf", "s3://bucket/edges")
              .name("renewed")
              .output("s3://bucket/forest.csv")
              .build();
      String jobId = client.submitJob("renewed", spec, false, _ -> {}).id();

      JobStatus status = client.waitForJob(jobId, Polling.TIMEOUT, _ -> {});

      assertThat(status.state()).as("%s", status).isEqualTo(JobState.SUCCEEDED);
      assertThat(server.findObject("forest.csv")).isPresent();
      assertThat(rejectionCount).hasValueGreaterThanOrEqualTo(12);
    }
  }

  private static synchronized void writeCredentials(Path file, String accessKey) {
    String text =
        "[default]\naws_access_key_id=%s\naws_secret_access_key=s\naws_session_token=t\n"
            .formatted(accessKey);
    try {
      Files.move(
          Files.writeString(file.resolveSibling("next"), text),
          file,
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Truncates every third response. Of the workers whose load reads beyond the start of the last
   * part, kills the first and pauses the second.
   */
  private synchronized MockS3Server.Fault injectFault(
      HttpExchange exchange, FaultCluster cluster, Predicate<String> loading) {
    String range = exchange.getRequestHeaders().getFirst("Range");
    NodeProcess worker = cluster.findWorker(MockS3Server.getAccessKey(exchange)).orElseThrow();
    if (exchange.getRequestURI().getPath().endsWith("/" + (PART_COUNT - 1))
        && Long.parseLong(range.substring(range.indexOf('-') + 1)) >= HEADER_BYTES
        && failedWorkers.size() < 2
        && !failedWorkers.contains(worker)
        && loading.test(worker.getId())) {
      try {
        if (failedWorkers.isEmpty()) {
          worker.killProcess();
        } else {
          worker.setPaused(true);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      failedWorkers.add(worker);
    }
    return requestCount++ % 3 == 0 ? MockS3Server.Fault.TRUNCATED_BODY : MockS3Server.Fault.NONE;
  }

  private static HttpRequest createMetricsRequest(String workerUrl, FaultCluster cluster) {
    return HttpRequest.newBuilder(URI.create(workerUrl + "/metrics"))
        .header("Authorization", "Bearer " + cluster.getAccess().credentials().getToken())
        .build();
  }

  private static long countStartedLoads(HttpRequest metricsRequest) {
    try (HttpClient httpClient = HttpClient.newHttpClient()) {
      return httpClient
          .sendAsync(metricsRequest, HttpResponse.BodyHandlers.ofString())
          .join()
          .body()
          .lines()
          .filter(line -> line.startsWith("winnow_started_attempts_total{work=\"LoadInput\"}"))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
          .sum();
    }
  }

  private static JobStatus runForest(WinnowClient client, String name, String input)
      throws InterruptedException {
    JobSpec spec = JobSpec.createWithDefaults(name, "msf", input, 0, Map.of());
    String jobId = client.submitJob(name, spec, false, _ -> {}).id();
    return client.waitForJob(jobId, Polling.TIMEOUT, _ -> {});
  }

  private static String computeForestDigest(WinnowClient client, String name, String input)
      throws InterruptedException {
    JobStatus status = runForest(client, name, input);
    assertThat(status.state()).as("%s", status).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.taskMemoryBytes())
        .as("task memory of workers that can read from S3")
        .isLessThan(MemoryBudget.create(256L << 20, 1, false).taskMemoryBytes());
    return status.result().digest();
  }

  private static void uploadParts(Path input, ResultFormat format, MockS3Server server) {
    InputStore store = InputStores.createUnrestricted(Map.of());
    InputReader reader = new InputReader(store);
    List<InputFile> parts = store.listFiles(input.toString());
    InputLayout layout = reader.inspectInput(parts, InputShape.EDGES, InputOptions.DEFAULTS);
    for (int index = 0; index < parts.size(); index++) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      ResultWriter writer = format.openWriter(layout.schema().columns(), content);
      reader.readFiles(layout, List.of(parts.get(index)), writer);
      writer.finish();
      server.putObject("edges/" + index, content.toByteArray());
    }
  }
}
