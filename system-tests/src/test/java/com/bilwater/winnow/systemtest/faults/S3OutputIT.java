package com.bilwater.winnow.systemtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.result.DigestSink;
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
import com.bilwater.winnow.mocks3.MockS3Server.Fault;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs whose workers write to S3 while the server and the nodes fail. */
@EnabledOnOs(OS.LINUX)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class S3OutputIT {
  /** The forest has three parts, and its components have two. */
  private static final int VERTEX_COUNT = 1_800_000;

  private static final String SMALL_FOREST = "source,target,weight\n1,2,3\n";
  private static final byte[] OTHER_CONTENT = "other".getBytes(StandardCharsets.UTF_8);
  private static final byte[] STALE_MANIFEST =
      "{\"jobs\": [{\"file\": \"forest.csv\", \"digest\": \"0a\"}]}"
          .getBytes(StandardCharsets.UTF_8);

  @TempDir private static Path directory;

  private final List<String> observations = new CopyOnWriteArrayList<>();
  private MockS3Server server;
  private FaultCluster cluster;
  private WinnowClient client;

  /** Runs on a request's thread before the server handles it. */
  private interface Hook {
    Fault injectFault(HttpExchange exchange) throws Exception;
  }

  @BeforeAll
  void startCluster() throws Exception {
    GraphSpec graph =
        new GraphSpec(
            1, VERTEX_COUNT - 1, VERTEX_COUNT, Topology.PATH, Weights.LATENCY, Ids.DENSE, 0);
    new DatasetWriter(PartSelection.ALL)
        .writeDataset(new GraphDataset(graph), directory.resolve("large"), 2);
    Files.writeString(directory.resolve("small"), SMALL_FOREST);
    server = new MockS3Server();
    ClusterSettings settings =
        new ClusterSettings(
            5,
            3,
            256L << 20,
            1,
            1,
            0,
            false,
            List.of("warm-up=false", "output-roots=s3://bucket/results"),
            List.of("worker-timeout=3s"));
    cluster = new FaultCluster(directory.resolve("cluster"), settings, Set.of());
    for (NodeProcess worker : cluster.getWorkers()) {
      worker.setVariables(server.getEnvironment());
      // The access key identifies the sender of a request.
      worker.setVariables(Map.of("AWS_ACCESS_KEY_ID", worker.getId()));
    }
    cluster.startNodes();
    client = cluster.getAccess().createClient(Polling.TIMEOUT);
  }

  @BeforeEach
  void resetFaults() throws Exception {
    server.setFaultSelector(_ -> Fault.NONE);
    observations.clear();
    for (NodeProcess node : cluster.getNodes()) {
      if (!node.isRunning()) {
        node.startProcess();
      }
    }
    cluster.awaitReadiness();
  }

  @AfterAll
  void stopCluster() throws IOException {
    server.close();
    cluster.close();
  }

  @Test
  void resumesOneUploadAfterAWorkerTheDriverAndTheLeaderAreKilled() throws Exception {
    int uploadCount = server.getCreatedUploadCount();
    AtomicInteger partRequestCount = new AtomicInteger();
    AtomicInteger completionCount = new AtomicInteger();
    setHook(
        exchange -> {
          if (!exchange.getRequestURI().getPath().endsWith("/forest.csv")) {
            return Fault.NONE;
          }
          if (exchange.getRequestMethod().equals("PUT")) {
            observations.add("part after " + completionCount + " completions");
            int requestIndex = partRequestCount.getAndIncrement();
            if (requestIndex == 0) {
              findSender(exchange).killProcess();
            }
            return requestIndex == 1 ? Fault.INTERNAL_ERROR : Fault.NONE;
          }
          if (!isCompletion(exchange)) {
            return Fault.NONE;
          }
          int completionIndex = completionCount.getAndIncrement();
          if (completionIndex == 0) {
            JobStatus job = client.cancelJob(client.listJobs("forest").getFirst().id());
            observations.add(
                "%s with %d tables; object exists: %b"
                    .formatted(
                        job.state(),
                        job.result().tables().size(),
                        server.findObject("results/forest.csv").isPresent()));
            FaultCluster.killNodes(
                List.of(
                    cluster.findWorker(job.progress().driverWorkerId()).orElseThrow(),
                    cluster.findLeader().orElseThrow()));
            // The request stays in flight until the end of the job.
            client.waitForJob(job.id(), Polling.TIMEOUT, _ -> {});
            return Fault.CLOSED_CONNECTION;
          }
          return completionIndex == 1 ? Fault.ERROR_WITH_STATUS_OK : Fault.LOST_RESPONSE;
        });

    JobStatus job =
        runJob("forest", createJob("large", "forest.csv").parameter("list_components", true));

    assertThat(job.state()).as("%s", job.reason()).isEqualTo(JobState.SUCCEEDED);
    assertThat(observations)
        .containsOnly("part after 0 completions", "EXPORTING with 2 tables; object exists: false");
    assertThat(completionCount).hasValueGreaterThanOrEqualTo(3);
    assertThat(job.result().tables())
        .extracting(JobStatus.Table::location)
        .containsExactly(
            "s3://bucket/results/forest.csv", "s3://bucket/results/forest.components.csv");
    for (JobStatus.Table table : job.result().tables()) {
      assertThat(saveObject(table.location())).hasDigest("SHA-256", table.digest());
    }
    JobStatus.Table components = job.result().tables().getLast();
    assertThat(saveObject(components.immutableLocation()))
        .hasDigest("SHA-256", components.digest());
    // Each of the three objects has one more upload, which checks the access before loading.
    assertThat(server.getCreatedUploadCount() - uploadCount).isEqualTo(6);
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @Test
  void pythonNightWaitsForAnExportAndWritesEveryTable() throws Exception {
    Path manifest =
        Files.writeString(
            directory.resolve("night.json"),
            """
            {"jobs": [{"name": "caches", "type": "kmeans", "input": "s3://bucket/viewers", "k": 1,
              "wait_for_input": "10m", "list_assignments": true, "id_column": "viewer"}]}
            """);
    Path python = Path.of("../python").toAbsolutePath();
    Path logFile = directory.resolve("nightly.log");
    ProcessBuilder nightly =
        new ProcessBuilder(
                "python3",
                "-B",
                python + "/examples/nightly.py",
                manifest.toString(),
                "s3://bucket/results",
                "1")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    nightly
        .environment()
        .putAll(
            Map.of(
                "PYTHONPATH", python.toString(),
                "WINNOW_CLUSTER",
                    cluster.getAccess().coordinatorUrls().stream()
                        .map(URI::toString)
                        .collect(Collectors.joining(",")),
                "WINNOW_CREDENTIALS", directory.resolve("cluster/credentials").toString()));
    server.putObject("viewers/0.csv", "viewer,x,y\nann,0,0\n".getBytes(StandardCharsets.UTF_8));
    // The first export's marker vanishes before the listing, and a second export adds a part.
    AtomicInteger probeCount = new AtomicInteger();
    server.putObject("viewers/_SUCCESS", new byte[0]);
    setHook(
        exchange -> {
          if (MockS3Server.getParameter(exchange, "prefix").equals("viewers/_SUCCESS")
              && probeCount.incrementAndGet() > 1) {
            server.deleteObject("viewers/_SUCCESS");
            if (client.listEvents(client.listJobs("night-1").getFirst().id()).stream()
                .anyMatch(event -> event.type().equals("INPUT_NOT_READY"))) {
              server.putObject(
                  "viewers/1.csv", "viewer,x,y\nbob,6,8\n".getBytes(StandardCharsets.UTF_8));
              server.putObject("viewers/_SUCCESS", new byte[0]);
            }
          }
          return Fault.NONE;
        });

    int exitStatus = nightly.start().waitFor();

    assertThat(exitStatus).as(Files.readString(logFile)).isZero();
    assertThat(saveObject("s3://bucket/results/1/caches.assignments.csv"))
        .hasContent("viewer,center,distance\nann,0,5\nbob,0,5\n");
  }

  @Test
  void writesParquetAgainAfterItsUploadIsAborted() throws Exception {
    server.putObject("results/forest.parquet", OTHER_CONTENT);
    setHook(
        exchange -> {
          if (MockS3Server.getParameter(exchange, "partNumber").equals("3")
              && observations.isEmpty()) {
            observations.add("aborted");
            server.getOpenUploadIds().clear();
          }
          return exchange.getRequestHeaders().containsKey("If-Match")
              ? Fault.NOT_IMPLEMENTED
              : Fault.NONE;
        });
    JobStatus job = runJob("parquet", createJob("large", "forest.parquet"));

    assertThat(job.state()).as("%s", job.reason()).isEqualTo(JobState.SUCCEEDED);
    assertThat(observations).containsExactly("aborted");
    InputStore store = InputStores.createUnrestricted(Map.of());
    InputReader reader = new InputReader(store);
    List<InputFile> files =
        store.listFiles(saveObject(job.result().tables().getFirst().location()).toString());
    InputLayout layout = reader.inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS);
    DigestSink digest = new DigestSink();
    ResultWriter writer = ResultFormat.CSV.openWriter(layout.schema().columns(), digest);
    reader.readFiles(layout, files, writer);
    writer.finish();
    assertThat(digest.finishDigest()).isEqualTo(job.result().digest());
  }

  @Test
  void delayedCompletionDoesNotReplaceANewerObject() throws Exception {
    setHook(
        exchange -> {
          if (isCompletion(exchange)) {
            server.putObject("results/newer.csv", OTHER_CONTENT);
          }
          return Fault.NONE;
        });
    JobStatus job = runJob("overtaken", createJob("small", "newer.csv"));

    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.reason().code()).isEqualTo(ErrorCode.OUTPUT_CHANGED);
    assertThat(server.findObject("results/newer.csv")).contains(OTHER_CONTENT);
    assertThat(server.getOpenUploadIds()).isEmpty();
    client.downloadResult(job, directory.resolve("downloaded.csv"));
    assertThat(directory.resolve("downloaded.csv")).hasContent(SMALL_FOREST);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void delayedCompletionKeepsANewerObjectWithoutConditionalWrites() throws Exception {
    setHook(
        exchange -> {
          if (exchange.getRequestHeaders().containsKey("If-None-Match")) {
            return Fault.NOT_IMPLEMENTED;
          }
          if (isCompletion(exchange)) {
            server.putObject("results/unconditional.csv", OTHER_CONTENT);
          }
          return Fault.NONE;
        });

    runJob("unconditional", createJob("small", "unconditional.csv"));

    assertThat(saveObject("s3://bucket/results/unconditional.csv")).hasBinaryContent(OTHER_CONTENT);
  }

  /** The second job is published while one of the first job's completions is in flight. */
  @ParameterizedTest
  @CsvSource({"before, true, .csv", "after, true, .components.csv", "obsolete, false, .csv"})
  void secondJobOnAKeyWaitsForTheLease(
      String name, boolean secondHasExtraTable, String delayedSuffix) throws Exception {
    Files.writeString(directory.resolve("other"), "source,target,weight\n7,8,9\n");
    JobSpec second =
        createJob("other", name + ".csv").parameter("list_components", secondHasExtraTable).build();
    CompletableFuture<String> firstUploadId = new CompletableFuture<>();
    CompletableFuture<String> waitingJobId = new CompletableFuture<>();
    setHook(
        exchange -> {
          String uploadId = MockS3Server.getParameter(exchange, "uploadId");
          if (isCompletion(exchange)
              && exchange.getRequestURI().getPath().endsWith(name + delayedSuffix)) {
            if (firstUploadId.complete(uploadId)) {
              String jobId = client.submitJob(name + "-second", second, false, _ -> {}).id();
              Polling.waitUntil(
                  "the second job waits for the lease",
                  () -> isWaitingFor(client.getJob(jobId), "lease"));
              waitingJobId.complete(jobId);
            }
            waitingJobId.get(2, TimeUnit.MINUTES);
          }
          return Fault.NONE;
        });

    JobStatus first =
        runJob(
            name + "-first", createJob("small", name + ".csv").parameter("list_components", true));
    JobStatus secondStatus =
        client.waitForJob(waitingJobId.get(2, TimeUnit.MINUTES), Polling.TIMEOUT, _ -> {});

    assertThat(first.state()).isEqualTo(JobState.SUCCEEDED);
    assertExported(secondHasExtraTable ? secondStatus : first);
    if (!secondHasExtraTable) {
      assertThat(secondStatus.reason().message()).contains(name + ".components.csv of an earlier");
    }
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @Test
  void waitingJobNamesTheRemedyForAFailingCleanup() throws Exception {
    String manifestKey = "results/blocked/_MANIFEST.json";
    setHook(
        exchange -> {
          if (isCompletion(exchange) && observations.isEmpty()) {
            observations.add("manifest written");
            server.putObject(manifestKey, STALE_MANIFEST);
          }
          return exchange.getRequestMethod().equals("DELETE")
                  && exchange.getRequestURI().getPath().endsWith(manifestKey)
              ? Fault.ACCESS_DENIED
              : Fault.NONE;
        });
    var spec = createJob("small", "blocked/forest.csv");
    JobStatus holder = runJob("blocking", spec);
    assertThat(holder.state()).isEqualTo(JobState.FAILED);
    client.deleteJob(holder.id());

    String jobId = client.submitJob("blocked", spec.build(), false, _ -> {}).id();
    Polling.waitUntil(
        "the status names the remedy",
        () -> isWaitingFor(client.getJob(jobId), manifestKey + " would stay"));
    server.deleteObject(manifestKey);

    assertExported(client.waitForJob(jobId, Polling.TIMEOUT, _ -> {}));
  }

  private static boolean isWaitingFor(JobStatus job, String expectedText) {
    return job.progress() != null
        && String.valueOf(job.progress().waitingFor()).contains(expectedText);
  }

  @Test
  void deletesAManifestThatAppearsDuringItsCompletion() throws Exception {
    setHook(
        exchange -> {
          if (isCompletion(exchange) && observations.isEmpty()) {
            observations.add("manifest written");
            server.putObject("results/batch/_MANIFEST.json", STALE_MANIFEST);
          }
          return Fault.NONE;
        });

    assertExported(runJob("manifest", createJob("small", "batch/forest.csv")));
    assertThat(observations).containsOnly("manifest written");
    assertThat(server.findObject("results/batch/_MANIFEST.json")).isEmpty();
  }

  private void assertExported(JobStatus job) throws IOException {
    assertThat(job.state()).as("%s", job.reason()).isEqualTo(JobState.SUCCEEDED);
    for (JobStatus.Table table : job.result().tables()) {
      assertThat(saveObject(table.location())).hasDigest("SHA-256", table.digest());
    }
  }

  @Test
  void writesTheHeaderOfAnEmptyTable() throws Exception {
    JobStatus job = runJob("empty", createJob("small", "empty").parameter("max_weight", 1));
    assertThat(saveObject(job.result().tables().getFirst().location()))
        .hasContent("source,target,weight\n");
  }

  @Test
  void refusesAnOutputThatCannotBeWritten() throws Exception {
    assertRefused("s3://bucket/results-2/a.csv", ErrorCode.OUTPUT_NOT_ALLOWED, "output-roots");
    assertRefused("s3://bucket/results/../a.csv", ErrorCode.INVALID_PARAMETER, "s3://BUCKET/KEY");
    server.setFaultSelector(_ -> Fault.ACCESS_DENIED);
    assertRefused("s3://bucket/results/a.csv", ErrorCode.OUTPUT_NOT_ALLOWED, "AccessDenied");
  }

  private void assertRefused(String output, ErrorCode expectedCode, String expectedText)
      throws InterruptedException {
    JobStatus job = runJob(output, createJob("small", "").output(output));
    assertThat(job.state()).isEqualTo(JobState.REFUSED);
    assertThat(job.reason().code()).isEqualTo(expectedCode);
    assertThat(job.reason().message()).contains(expectedText);
  }

  private void setHook(Hook hook) {
    server.setFaultSelector(
        exchange -> {
          try {
            return hook.injectFault(exchange);
          } catch (Exception e) {
            observations.add(e.toString());
            return Fault.NONE;
          }
        });
  }

  private static boolean isCompletion(HttpExchange exchange) {
    return exchange.getRequestMethod().equals("POST")
        && !MockS3Server.getParameter(exchange, "uploadId").isEmpty();
  }

  private NodeProcess findSender(HttpExchange exchange) {
    return cluster.findWorker(MockS3Server.getAccessKey(exchange)).orElseThrow();
  }

  private static JobSpecBuilder createJob(String inputName, String key) {
    return JobSpec.builder("msf", directory.resolve(inputName).toString())
        .output("s3://bucket/results/" + key);
  }

  private JobStatus runJob(String requestId, JobSpecBuilder job) throws InterruptedException {
    return client.waitForJob(
        client.submitJob(requestId, job.build(), false, _ -> {}).id(), Polling.TIMEOUT, _ -> {});
  }

  private Path saveObject(String location) throws IOException {
    return Files.write(
        directory.resolve("object"),
        server.findObject(location.substring("s3://bucket/".length())).orElseThrow());
  }
}
