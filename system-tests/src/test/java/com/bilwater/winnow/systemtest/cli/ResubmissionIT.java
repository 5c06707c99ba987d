package com.bilwater.winnow.systemtest.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats requests on a real cluster after their input or the cluster has changed. */
class ResubmissionIT {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  private static final Path TABLE = Path.of("../formats/src/test/resources/tables/delta");
  private static final String HEADER = "source,target,weight\n";
  private static final String POINTS = "x,y\n0.5,0.5\n1.5,0.5\n9.5,9.5\n10.5,9.5\n";

  @TempDir static Path directory;
  private static CommandRunner runner;
  private static MockS3Server server;
  private static LocalCluster cluster;
  private static WinnowClient client;

  private final String name = "test" + TEST_COUNT.incrementAndGet();

  @BeforeAll
  static void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    server = new MockS3Server();
    runner
        .startProgram(
            CommandRunner.WINNOW,
            "cluster up cluster --workers 3 --coordinators 1 --worker-option warm-up=false",
            server.getEnvironment())
        .expectExit(0);
    cluster = LocalCluster.open(directory.resolve("cluster"));
    client = cluster.createClient(null);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runner.runWinnow(0, "cluster down cluster");
    server.close();
  }

  private static Execution runOnCluster(int expectedStatus, String arguments) throws Exception {
    return runner.runWinnow(expectedStatus, arguments + " --cluster cluster --json");
  }

  private static String runJob(String arguments) throws Exception {
    return runOnCluster(0, arguments).readJson(JobStatus.class).id();
  }

  private static HttpResponse<String> sendRequest(String method, String path, String body)
      throws Exception {
    String token = Files.readString(cluster.getCredentialsDirectory().resolve("client.token"));
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(cluster.getCoordinatorUrls().getFirst() + path))
              .header("Authorization", "Bearer " + token.strip())
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private HttpResponse<String> submitOverHttp(String input, String submissionId) throws Exception {
    Map<String, Object> job = Map.of("type", "msf", "input", input);
    return sendRequest(
        "POST",
        "/v1/jobs",
        ApiJson.GSON.toJson(Map.of("request_id", name, "submission_id", submissionId, "job", job)));
  }

  private static String getJobId(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return ApiJson.GSON.fromJson(response.body(), JobStatus.class).id();
  }

  private String getLocation(String scheme) {
    return scheme.equals("s3://") ? "s3://bucket/" + name + "/" : scheme + directory.resolve(name);
  }

  /** Writes the part to the directory and to S3. A rewrite keeps the modification time. */
  private void writePart(int index, String row) throws Exception {
    Path file = Files.createDirectories(directory.resolve(name)).resolve(index + ".csv");
    Files.setLastModifiedTime(Files.writeString(file, HEADER + row + "\n"), FileTime.fromMillis(1));
    server.putObject(name + "/" + index + ".csv", Files.readAllBytes(file));
  }

  private void deletePart(int index) throws Exception {
    Files.delete(directory.resolve(name).resolve(index + ".csv"));
    server.deleteObject(name + "/" + index + ".csv");
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "'', ' --upload'", "worker://, ''", "s3://, ''"})
  void attachesOnlyIfTheInputIsUnchangedOrGone(String scheme, String options) throws Exception {
    writePart(0, "1,2,5");
    writePart(1, "2,3,5");
    String run =
        "run msf --input %s --output %s.csv --request-id %2$s%s"
            .formatted(getLocation(scheme), name, options);
    String firstId = runJob(run);
    assertThat(runJob(run + " --retry-failed")).isEqualTo(firstId);

    writePart(1, "2,3,7");
    assertThat(runOnCluster(1, run).readStdout())
        .contains("INPUT_CHANGED", "winnow result " + firstId, "--retry-failed");
    String secondId = runJob(run + " --retry-failed");
    assertThat(directory.resolve(name + ".csv")).content().contains("2,3,7");
    runOnCluster(0, "result %s --output %s-old.csv".formatted(firstId, name));
    assertThat(directory.resolve(name + "-old.csv")).content().contains("2,3,5");

    deletePart(0);
    assertThat(runOnCluster(1, run).readStdout()).contains("file count was 2 and is 1");
    deletePart(1);
    assertThat(runJob(run)).isEqualTo(secondId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --upload"})
  void comparesEachSideInputThatTheResultHasNotReplaced(String options) throws Exception {
    Files.writeString(
        directory.resolve(name + "-edges.csv"),
        "source,target,weight,ok\na,b,1,1\na,c,2,1\nb,d,3,1\nc,d,,0\n");
    Path sites =
        Files.writeString(
            directory.resolve(name + "-sites.csv"), "id,city\na,Oslo\nb,Oslo\nc,Rome\nd,Bern\n");
    Path pairs = Files.writeString(directory.resolve(name + ".csv"), HEADER + "a,b,1\n");
    String job =
        "matching --input %s-edges.csv --columns 1,2,3 --where ok=1 --vertex-table %1$s-sites.csv --different city"
            .formatted(name);
    String run =
        "run %s --previous %s.csv --output %2$s.csv --request-id %2$s%s"
            .formatted(job, name, options);

    String firstId = runJob(run);

    assertThat(Files.readAllLines(pairs))
        .map(line -> line.replaceAll(".*,", ""))
        .containsExactlyInAnyOrder("weight", "2", "3");
    runner.runWinnow(0, "verify %s --result %s.csv".formatted(job, name));
    assertThat(runJob(run)).isEqualTo(firstId);
    Files.writeString(sites, "id,city\na,Oslo\nb,Pisa\nc,Rome\nd,Bern\n");
    assertThat(runOnCluster(1, run).readStdout()).contains("INPUT_CHANGED", name + "-sites.csv");
  }

  @Test
  void attachesAfterAnUploadIsDeletedAndStillComparesItsSideInput() throws Exception {
    writePart(0, "1,2,5");
    Path previous =
        Files.writeString(directory.resolve(name + "-previous.csv"), HEADER + "1,2,5\n");
    runner.runWinnow(0, "seal %s --input-version 1".formatted(name));
    String run =
        "run msf --input %s --input-version 1 --previous %s --output %1$s.csv --request-id %1$s --upload --retry-failed"
            .formatted(name, previous);
    String jobId = runJob(run);

    deletePart(0);
    assertThat(runJob(run)).isEqualTo(jobId);

    Files.writeString(previous, HEADER + "1,3,5\n");
    runOnCluster(3, run);
    assertThat(client.findJob(name).id()).isEqualTo(jobId);

    Files.delete(previous);
    assertThat(runJob(run)).isEqualTo(jobId);
  }

  @Test
  void retryChangesTheOptionsOnlyTogetherWithTheInput() throws Exception {
    writePart(0, "1,2,5");
    String run =
        "run msf --input %s --output %1$s.csv --request-id %1$s --retry-failed ".formatted(name);
    String firstId = runJob(run + "--min-records 1");
    assertThat(runOnCluster(1, run + "--min-records 2").readStdout())
        .contains("REQUEST_ID_CONFLICT");

    writePart(1, "2,3,5");
    String secondId = runJob(run + "--min-records 2");
    runner.runWinnow(0, "seal %s --input-version 2".formatted(name));

    assertThat(List.of(firstId, secondId, runJob(run + "--input-version 2")))
        .doesNotHaveDuplicates();
  }

  @Test
  @ExpectedToFail(
      value = "A job records no digest of its input's content",
      withExceptions = AssertionError.class)
  void attachesAfterAChangeOfPermissions() throws Exception {
    writePart(0, "1,2,5");
    String jobId = getJobId(submitOverHttp(getLocation(""), "first"));
    client.waitForJob(jobId, null, _ -> {});

    Files.setPosixFilePermissions(
        directory.resolve(name).resolve("0.csv"), PosixFilePermissions.fromString("r--------"));

    assertThat(getJobId(submitOverHttp(getLocation(""), "second"))).isEqualTo(jobId);
  }

  @Test
  void retryStartsFromNoResultThatItDiscards() throws Exception {
    writePart(0, "1,2,5");
    Path result = Files.writeString(directory.resolve(name + ".csv"), HEADER + "1,3,5\n");
    String run =
        "run msf --input %s --previous %1$s.csv --output %1$s.csv --request-id %1$s --retry-failed"
            .formatted(name);
    runJob(run);
    writePart(0, "1,3,5");
    assertThat(runOnCluster(1, run).readStdout()).contains("has overwritten its side input");
    assertThat(runOnCluster(1, run.replace("--previous ", "--previous cluster/../")).readStdout())
        .contains("has overwritten its side input");

    Files.writeString(result, HEADER + "1,3,5\n");
    runJob(run);
    assertThat(Files.readAllLines(directory.resolve(name + ".changes.csv"))).hasSize(1);

    // A result without changes equals the previous one.
    writePart(0, "1,4,5");
    runJob(run);
  }

  @ParameterizedTest
  @CsvSource({"csv, false", "csv, true", "parquet, false", "parquet, true"})
  void retryRecognizesAnEarlierResultByItsContent(String format, boolean deleted) throws Exception {
    String run = "run msf --input %s --output %1$s-%%s.%s".formatted(name, format);
    String retry = run + " --request-id %s --retry-failed --previous %1$s-%%s".formatted(name);
    writePart(0, "1,3,5");
    runJob(run.formatted("original"));
    Files.copy(
        directory.resolve(name + "-original." + format),
        directory.resolve(name + "-restored." + format));
    writePart(0, "1,2,5");
    String firstId = runJob(retry.formatted("first", "original." + format));
    writePart(0, "1,4,5");
    runJob(retry.formatted("second", "original." + format));
    if (deleted) {
      client.deleteJob(firstId);
    }
    writePart(0, "1,5,5");

    assertThat(runOnCluster(1, retry.formatted("third", "first." + format)).readStdout())
        .contains("Job " + firstId + " has overwritten its side input");
    String correctFile = "restored." + format;
    if (deleted && format.equals("parquet")) {
      assertThat(runOnCluster(1, retry.formatted("third", correctFile)).readStdout())
          .contains("the copy must be CSV");
      correctFile = "copy.csv";
      Files.writeString(directory.resolve(name + "-copy.csv"), HEADER + "1,3,5\n");
    }
    runJob(retry.formatted("third", correctFile));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/*t.csv"})
  void retryRecognizesItsResultInADirectoryAndAfterAReplacement(String glob) throws Exception {
    writePart(0, "1,2,5");
    Path output = Files.createDirectory(directory.resolve(name + "-out")).resolve("night.csv");
    Path copy = Files.writeString(directory.resolve(name + "-copy.csv"), HEADER + "1,1,1\n");
    Files.copy(copy, output);
    String run =
        "run kmeans --k 1 --input %s --output %s --request-id %1$s --retry-failed --initial-centers "
            .formatted(name, output);
    String original = run + output.getParent() + glob;
    assertThat(runJob(original)).isEqualTo(runJob(original));

    runJob(run + copy);

    assertThat(runOnCluster(1, original).readStdout()).contains("has overwritten its side input");
  }

  @Test
  @ExpectedToFail(
      value = "A copy of unchanged initial centers has the bytes of the discarded result",
      withExceptions = AssertionError.class)
  void retryAcceptsACopyOfInitialCentersThatTheJobReproduced() throws Exception {
    Path points = Files.writeString(directory.resolve(name + "-points.csv"), POINTS);
    Path centers = directory.resolve(name + ".csv");
    String run = "run kmeans --k 2 --input %s --output %s".formatted(points, centers);
    runJob(run);
    Path copy = Files.copy(centers, directory.resolve(name + "-copy.csv"));
    String retry = run + " --request-id %s --retry-failed --initial-centers ".formatted(name);
    String firstId = runJob(retry + centers);
    assertThat(centers).hasSameBinaryContentAs(copy);

    Files.writeString(points, POINTS + "11.5,9.5\n");

    assertThat(runJob(retry + copy)).isNotEqualTo(firstId);
  }

  @Test
  void refusesAnIdThatTheVertexTableLacks() throws Exception {
    Files.writeString(directory.resolve(name + "-edges.csv"), HEADER + "1,2,5\n2,3,5\n");
    Files.writeString(directory.resolve(name + "-sites.csv"), "id,city\n1,Oslo\n3,Rome\n");

    assertThat(
            runOnCluster(
                    3,
                    "submit matching --input %s-edges.csv --vertex-table %1$s-sites.csv --different city"
                        .formatted(name))
                .readStdout())
        .contains("REFUSED", "it lacks 2");
  }

  private void copyTable() throws Exception {
    server.addImmutablePrefix(name + "/day=");
    try (Stream<Path> files = Files.walk(TABLE)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        server.putObject(name + "/" + TABLE.relativize(file), Files.readAllBytes(file));
      }
    }
  }

  @Test
  void attachesAfterTheTableOfAFixedSnapshotIsDropped() throws Exception {
    copyTable();
    String run =
        "run msf --input s3://bucket/%s --snapshot 4 --output %1$s.csv --request-id %1$s"
            .formatted(name);
    String jobId = runJob(run);

    server.listKeys(name + "/").forEach(server::deleteObject);

    assertThat(runJob(run)).isEqualTo(jobId);
  }

  @Test
  void attachesToAJobOfATableUntilTheTableHasAnotherSnapshot() throws Exception {
    copyTable();
    String run =
        "run msf --input s3://bucket/%s --where day>2027-01-07 --output %1$s.csv --request-id %1$s"
            .formatted(name);

    JobStatus first = runOnCluster(0, run).readJson(JobStatus.class);

    assertThat(List.of(first.input().snapshotId(), first.input().recordCount()))
        .containsExactly("4", 4L);
    assertThat(runJob(run)).isEqualTo(first.id());
    // The commit removes the files that the previous one has added, and adds its removed ones.
    String commit = Files.readString(TABLE.resolve("_delta_log/%020d.json".formatted(4)));
    server.putObject(
        name + "/_delta_log/%020d.json".formatted(5),
        commit
            .replace("{\"add\"", "{\"old\"")
            .replace("{\"remove\"", "{\"add\"")
            .replace("{\"old\"", "{\"remove\"")
            .getBytes(StandardCharsets.UTF_8));
    assertThat(runOnCluster(1, run).readStdout()).contains("INPUT_CHANGED");
    assertThat(
            runOnCluster(0, run + " --retry-failed")
                .readJson(JobStatus.class)
                .input()
                .recordCount())
        .isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "worker://"})
  void comparesAnHttpSubmissionButNotItsRetry(String scheme) throws Exception {
    writePart(0, "1,2,5");
    String jobId = getJobId(submitOverHttp(getLocation(scheme), "first"));
    assertThat(getJobId(submitOverHttp(getLocation(scheme), "second"))).isEqualTo(jobId);
    client.waitForJob(jobId, null, _ -> {});

    writePart(1, "2,3,5");

    assertThat(getJobId(submitOverHttp(getLocation(scheme), "first"))).isEqualTo(jobId);
    HttpResponse<String> refusal = submitOverHttp(getLocation(scheme), "second");
    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).contains("INPUT_CHANGED");
  }

  @Test
  void replacesAJobThatIsStillLoadingAnEarlierListing() throws Exception {
    writePart(0, "1,2,5");
    CompletableFuture<Boolean> readStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> readAllowed = new CompletableFuture<>();
    server.setFaultSelector(
        exchange -> {
          if (exchange.getRequestURI().getPath().endsWith(name + "/0.csv")) {
            readStarted.complete(true);
            readAllowed.join();
          }
          return MockS3Server.Fault.NONE;
        });
    String submit = "submit msf --input %s --request-id %s".formatted(getLocation("s3://"), name);
    String arguments = submit + " --cluster cluster --json";
    try {
      Execution first = runner.startProgram(CommandRunner.WINNOW, arguments, Map.of());
      readStarted.join();
      first.process().destroyForcibly().waitFor();
      JobStatus loadingJob = client.findJob(name);
      writePart(1, "2,3,5");

      assertThat(runOnCluster(1, submit).readStdout()).contains("file count was 1 and is 2");
      assertThat(client.getJob(loadingJob.id()).state()).isEqualTo(JobState.LOADING);

      Execution retry =
          runner.startProgram(CommandRunner.WINNOW, arguments + " --retry-failed", Map.of());
      CommandRunner.waitUntil(
          () -> client.listJobs(name).stream().anyMatch(job -> !job.id().equals(loadingJob.id())));
      readAllowed.complete(true);
      assertThat(retry.expectExit(0).readJson(JobStatus.class).input().recordCount()).isEqualTo(2);
    } finally {
      readAllowed.complete(true);
      server.setFaultSelector(_ -> MockS3Server.Fault.NONE);
    }
  }

  @Test
  void restartsAListingThatMayPredateTheRepeatedSubmission() throws Exception {
    writePart(0, "1,2,5");
    CompletableFuture<Boolean> listingStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> listingAllowed = new CompletableFuture<>();
    server.setFaultSelector(
        _ -> {
          listingStarted.complete(true);
          listingAllowed.join();
          return MockS3Server.Fault.NONE;
        });
    try {
      String jobId = getJobId(submitOverHttp(getLocation("s3://"), "first"));
      listingStarted.join();

      assertThat(getJobId(submitOverHttp(getLocation("s3://"), "second"))).isEqualTo(jobId);

      listingAllowed.complete(true);
      assertThat(client.waitForJob(jobId, null, _ -> {}).state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(client.listEvents(jobId))
          .anyMatch(event -> event.message().contains("new listing"));
    } finally {
      listingAllowed.complete(true);
      server.setFaultSelector(_ -> MockS3Server.Fault.NONE);
    }
  }

  @Test
  void refusesAnUploadedExportThatIsBeingWrittenAgain() throws Exception {
    writePart(0, "1,2,5");
    Path marker = Files.createFile(directory.resolve(name).resolve("_SUCCESS"));
    String submit =
        "submit msf --input %s --request-id %1$s --upload --wait-for-input 1m".formatted(name);
    runJob(submit);

    Files.delete(marker);

    assertThat(runOnCluster(1, submit).readStdout()).contains("only a part of the job");
  }

  /** Returns the manifest of a job that starts from its own result, and of a forest. */
  private String writeNight(String outputDirectory, String format) throws Exception {
    writePart(0, "1,2,5");
    Files.writeString(directory.resolve(name + "-points.csv"), POINTS);
    String centers = "%s/caches.%s".formatted(outputDirectory, format);
    runJob("run kmeans --k 2 --input %s-points.csv --output %s".formatted(name, centers));
    Files.writeString(
        directory.resolve(name + ".json"),
        """
        {"jobs": [{"name": "forest", "type": "msf", "input": "%1$s"},
                  {"name": "caches", "type": "kmeans", "k": 2, "input": "%1$s-points.csv",
                   "initial_centers": "%2$s"}]}
        """
            .formatted(name, centers));
    return name + ".json";
  }

  private static List<String> listJobIds(String batchId) throws InterruptedException {
    return List.of(
        client.findJob(batchId + "/forest").id(), client.findJob(batchId + "/caches").id());
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void batchReplacesOnlyTheJobWhoseInputChanged(String format) throws Exception {
    String output = name + "-out";
    String batch =
        "batch %s --output %s --output-format %s --request-id %s"
            .formatted(writeNight(output, format), output, format, name);
    runOnCluster(0, batch);
    List<String> firstIds = listJobIds(name);

    writePart(0, "1,2,7");
    runOnCluster(1, batch);
    assertThat(directory.resolve(output + "/forest." + format)).doesNotExist();
    runOnCluster(0, batch + " --retry-failed");

    assertThat(listJobIds(name)).doesNotContain(firstIds.getFirst()).contains(firstIds.getLast());
  }

  @Test
  void refusedBatchRetryKeepsTheEarlierLocalResult() throws Exception {
    writePart(0, "1,2,5");
    Path manifest = directory.resolve(name + ".json");
    String manifestTemplate =
        """
        {"jobs": [{"name": "forest", "type": "msf", "input": "%s", "seed": %d}]}
        """;
    Files.writeString(manifest, manifestTemplate.formatted(name, 1));
    String batch =
        "batch %s.json --output %1$s-out --request-id %1$s --retry-failed".formatted(name);
    runOnCluster(0, batch);
    Path result = directory.resolve(name + "-out/forest.csv");
    String expectedContent = Files.readString(result);

    Files.writeString(manifest, manifestTemplate.formatted(name, 2));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(runOnCluster(1, batch).readStdout()).contains("REQUEST_ID_CONFLICT");
      assertThat(result).hasContent(expectedContent);
    }

    // The result of an input that has since changed must not pass for that of the correction.
    writePart(1, "2,3,invalid");
    runOnCluster(3, batch);
    assertThat(result).doesNotExist();
    assertThat(result.resolveSibling("_previous/forest.csv")).hasContent(expectedContent);
  }

  @ParameterizedTest
  @CsvSource({"''", "/forest"})
  void cancelListsThePendingReplacement(String suffix) throws Exception {
    writePart(0, "1,2,5");
    String requestId = name + "/forest";
    String firstId =
        runJob(
            "run msf --name forest --input %s --output %1$s.csv --request-id %s"
                .formatted(name, requestId));
    Map<String, Object> job =
        Map.of(
            "type",
            "msf",
            "name",
            "forest",
            "input",
            getLocation("") + "-next",
            "wait_for_input_seconds",
            600);
    Map<String, Object> request =
        Map.of("request_id", requestId, "replaced_job_id", firstId, "job", job);
    String secondId = getJobId(sendRequest("POST", "/v1/jobs", ApiJson.GSON.toJson(request)));

    assertThat(
            runOnCluster(0, "cancel --request-id " + name + suffix).readJson(JobList.class).jobs())
        .extracting(status -> status.id() + " " + status.state())
        .containsExactly(firstId + " SUCCEEDED", secondId + " CANCELLED");
  }

  @Test
  void pythonExampleReplacesOnlyTheJobsWhoseInputsChanged() throws Exception {
    Path output = directory.resolve(name + "-out").resolve(name);
    String arguments =
        "%s %s %s-out %3$s"
            .formatted(
                CommandRunner.REPOSITORY.resolve("python/examples/nightly.py"),
                writeNight(output.toString(), "csv"),
                name);
    runPython(0, arguments);
    List<String> firstIds = listJobIds("night-" + name);

    writePart(0, "1,2,7");
    assertThat(runPython(1, arguments))
        .contains("forest: ERROR INPUT_CHANGED", "caches: SUCCEEDED");
    assertThat(output.resolve("forest.csv")).doesNotExist();
    assertThat(output.resolve("forest.csv.previous")).content().contains("1,2,5");

    Files.writeString(output.resolve("caches.csv"), "x,y\n0.5,0.5\n1.5,0.5\n");
    assertThat(runPython(1, arguments)).contains("caches: ERROR INPUT_CHANGED");
    runPython(0, arguments + " --retry-failed");

    assertThat(output.resolve("forest.csv")).content().contains("1,2,7");
    assertThat(output.resolve("forest.csv.previous")).doesNotExist();
    assertThat(listJobIds("night-" + name)).doesNotContainAnyElementsOf(firstIds);
    assertThat(client.getJob(firstIds.getFirst()).isResultAvailable()).isTrue();
  }

  private static String runPython(int expectedStatus, String arguments) throws Exception {
    Map<String, String> environment =
        Map.of(
            "PYTHONPATH", CommandRunner.REPOSITORY.resolve("python").toString(),
            "WINNOW_CLUSTER", cluster.getCoordinatorUrls().getFirst().toString(),
            "WINNOW_CREDENTIALS", cluster.getCredentialsDirectory().toString());
    return runner
        .startProgram(Path.of("python3"), "-B " + arguments, environment)
        .expectExit(expectedStatus)
        .readStdout();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/0.csv"})
  void resultKeepsTheFormerTargetOfARelinkedInput(String inputSuffix) throws Exception {
    writePart(0, "1,2,5\n2,1,6");
    if (inputSuffix.isEmpty()) {
      writePart(1, "2,3,5");
    }
    Path link = Files.createSymbolicLink(directory.resolve(name + "-link"), Path.of(name));
    String jobId =
        runJob("run msf --input %s%s --output %s.csv".formatted(link, inputSuffix, name));
    Files.delete(link);
    Files.createSymbolicLink(link, Files.createDirectory(directory.resolve(name + "-next")));

    assertThat(runOnCluster(1, "result %s --output %s/0.csv".formatted(jobId, name)).readStdout())
        .contains("may have been an input");

    assertThat(directory.resolve(name).resolve("0.csv")).content().contains("2,1,6");
    runOnCluster(0, "result %s --output %s.csv".formatted(jobId, name));
  }

  @Test
  void delayedCopyOfAChangeDoesNotLowerTheRetention() throws Exception {
    record Change(String path, String body) {}
    List<Change> changes = new CopyOnWriteArrayList<>();
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().toString();
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            changes.add(new Change(path, body));
            HttpResponse<String> response = sendRequest(exchange.getRequestMethod(), path, body);
            response
                .headers()
                .firstValue(ApiHeaders.VERSION)
                .ifPresent(
                    version -> exchange.getResponseHeaders().set(ApiHeaders.VERSION, version));
            exchange.sendResponseHeaders(response.statusCode(), 0);
            exchange.getResponseBody().write(response.body().getBytes(UTF_8));
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
    proxy.start();
    try {
      runner.runWinnow(
          0,
          "cluster configure --retention 1h --credentials %s --cluster http://127.0.0.1:%d"
              .formatted(cluster.getCredentialsDirectory(), proxy.getAddress().getPort()));
    } finally {
      proxy.stop(0);
    }
    Change change = changes.getLast();
    assertThat(sendRequest("POST", change.path(), change.body()).statusCode()).isEqualTo(200);
    runOnCluster(0, "cluster configure --retention 48h");

    int status = sendRequest("POST", change.path(), change.body()).statusCode();

    assertThat(client.updateSettings(SettingsOverrides.NONE).retentionMillis())
        .isEqualTo(48 * 3_600_000L);
    assertThat(status).isEqualTo(409);
  }
}
