package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobEventList;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The command-line contract on a local cluster of real processes. */
class ClusterCommandsIT {
  private static final String FOREST_JOB = "msf --input examples/links.csv";

  @TempDir static Path directory;
  private static CommandRunner runner;

  @BeforeAll
  static void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    Files.writeString(directory.resolve("malformed.csv"), "source,target,weight\n1,2,3\n2,3,NaN\n");
    runner.runWinnow(0, "cluster up cluster --workers 3 --worker-option warm-up=false");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runner.runWinnow(0, "cluster down cluster");
    assertThat(LocalCluster.open(directory.resolve("cluster")).listRunningNodes()).isEmpty();
    assertThat(runOnCluster(5, "list --retry-timeout 0").readStdout())
        .contains("CLUSTER_UNAVAILABLE");
  }

  private static Execution runOnCluster(int expectedStatus, String arguments) throws Exception {
    return runner.runWinnow(expectedStatus, arguments + " --cluster cluster --json");
  }

  private static JobStatus runJobCommand(int expectedStatus, String arguments) throws Exception {
    return runOnCluster(expectedStatus, arguments).readJson(JobStatus.class);
  }

  @ParameterizedTest
  @CsvSource({"msf, HOSTS", "matching, IPV4"})
  void skipsTheFailedProbesThatTheGeneratorWrote(String type, GraphSpec.Ids ids) throws Exception {
    Dataset log =
        new GraphDataset(
            new GraphSpec(
                1,
                30_000,
                9_000,
                GraphSpec.Topology.CITIES,
                GraphSpec.Weights.INTEGER,
                ids,
                0,
                new GraphSpec.ProbeLog(2, true, 0.2)));
    new DatasetWriter(PartSelection.ALL).writeDataset(log, directory.resolve("probes.csv"), 0);
    RecordBatch rows = new RecordBatch(Column.getTypes(log.getColumns()), 30_000);
    log.fillBatch(0, 30_000, rows);
    long invalidCount = Arrays.stream(rows.getDoubles(2)).filter(Double::isNaN).count();
    long slowCount = Arrays.stream(rows.getDoubles(2)).filter(weight -> weight > 100).count();
    // A skipped edge has the effect of one outside the weight range.
    Files.writeString(
        directory.resolve("slow.csv"),
        Files.readString(directory.resolve("probes.csv"))
            .replaceAll(",(NaN|timeout)?\n", ",999\n"));
    String job = type + " --max-weight 100 --input probes.csv --max-invalid-fraction ";

    JsonObject skipping =
        runOnCluster(0, "run " + job + "0.25 --output skipping.csv")
            .readJson(JsonObject.class)
            .getAsJsonObject("result");
    JsonObject excluding =
        runOnCluster(0, "run " + type + " --max-weight 100 --input slow.csv --output excluding.csv")
            .readJson(JsonObject.class)
            .getAsJsonObject("result");

    assertThat(skipping.remove("skipped_record_count").getAsLong()).isEqualTo(invalidCount);
    assertThat(skipping.remove("excluded_record_count").getAsLong()).isEqualTo(slowCount);
    assertThat(excluding.remove("skipped_record_count").getAsLong()).isZero();
    assertThat(excluding.remove("excluded_record_count").getAsLong())
        .isEqualTo(slowCount + invalidCount);
    assertThat(skipping).isEqualTo(excluding);
    assertThat(runner.runWinnow(0, "verify " + job + "0.25 --result skipping.csv").readStdout())
        .contains("skipped_record_count " + invalidCount);
    assertThat(runOnCluster(ExitStatus.REFUSED, "submit " + job + "0.15").readStdout())
        .contains(invalidCount + " of 30000 rows");
  }

  @Test
  void retriesOnlyTheFailedJobsOfABatch() throws Exception {
    Files.writeString(
        directory.resolve("retried.json"),
        """
        {"jobs": [{"name": "ready", "type": "msf", "input": "examples/links.csv"},
                  {"name": "delayed", "type": "msf", "input": "delayed.csv"}]}
        """);
    String batch = "batch retried.json --output retried --request-id night/1";
    runOnCluster(ExitStatus.REFUSED, batch);
    List<JobStatus> firstJobs = listJobs("night/1");
    Files.writeString(directory.resolve("delayed.csv"), "source,target\n1,2\n");
    runOnCluster(ExitStatus.REFUSED, batch);

    runOnCluster(0, batch + " --retry-failed");

    List<JobStatus> jobs = listJobs("night/1");
    assertThat(jobs).extracting(JobStatus::name).containsExactly("ready", "delayed");
    assertThat(firstJobs).extracting(JobStatus::id).contains(jobs.getFirst().id());
    assertThat(directory.resolve("retried/ready.csv")).exists();
    assertThat(directory.resolve("retried/delayed.csv")).exists();
  }

  @Test
  void waitsForTheMarkerOfEveryKindOfInput() throws Exception {
    Path export = Files.createDirectories(directory.resolve("export/_temporary")).getParent();
    Files.writeString(export.resolve("part-0.csv"), "1,2\n");
    Files.writeString(
        directory.resolve("waiting.json"),
        """
        {"jobs": [{"name": "shared", "type": "msf", "input": "export", "wait_for_input": "5m"},
          {"name": "parts", "type": "msf", "input": "worker://%s/*.csv", "wait_for_input": "5m"},
          {"name": "absent", "type": "msf", "input": "absent", "wait_for_input": "1s"}]}
        """
            .formatted(export));
    Map<String, String> environment = Map.of("WINNOW_CLUSTER", "cluster");
    Execution batch =
        runner.startProgram(
            CommandRunner.WINNOW,
            "batch waiting.json --output waiting --request-id waiting",
            environment);
    Execution upload =
        runner.startProgram(
            CommandRunner.WINNOW,
            "run msf --input export --wait-for-input 5m --upload --output uploaded.csv",
            environment);
    CommandRunner.waitUntil(
        () -> batch.readStderr().contains("waiting for " + export + "/_SUCCESS"));
    CommandRunner.waitUntil(() -> upload.readStderr().contains("at the client"));

    Files.writeString(export.resolve("part-1.csv"), "2,3\n");
    Files.createFile(export.resolve("_SUCCESS"));

    assertThat(batch.expectExit(ExitStatus.REFUSED).readStdout())
        .contains("absent: REFUSED, INPUT_INCOMPLETE", "absent/_SUCCESS");
    upload.expectExit(0);
    for (String name : List.of("waiting/shared.csv", "waiting/parts.csv", "uploaded.csv")) {
      assertThat(Files.readAllLines(directory.resolve(name))).hasSize(3);
    }
  }

  @Test
  void waitingJobWithoutAClientReadsCentersThatWereRewritten() throws Exception {
    Path export = Files.createDirectories(directory.resolve("late-points"));
    Path centers = Files.writeString(directory.resolve("late-centers.csv"), "x,y\n0,0\n");
    Execution client =
        runner.startProgram(
            CommandRunner.WINNOW,
            "submit kmeans --k 1 --input late-points --initial-centers late-centers.csv"
                + " --wait-for-input 5m --request-id late --cluster cluster",
            Map.of());
    CommandRunner.waitUntil(() -> client.readStderr().contains("waiting for"));
    String eventsCommand =
        "events " + listJobs("late").getFirst().id() + " --json --cluster cluster";
    CommandRunner.waitUntil(
        () -> runner.runWinnow(0, eventsCommand).readStdout().contains("SIDE_INPUT_SHARED"));
    client.process().destroyForcibly().waitFor();

    Files.writeString(centers, "x,y\n1.5,1.5\n");
    Files.writeString(export.resolve("part-0.csv"), "x,y\n1,1\n2,2\n");
    Files.createFile(export.resolve("_SUCCESS"));

    Callable<String> status =
        () -> runner.runWinnow(0, "list --request-id late --json --cluster cluster").readStdout();
    CommandRunner.waitUntil(
        () -> status.call().matches("(?s).*(SUCCEEDED|\"upload_required\": true).*"));
    String finalStatus = status.call();
    runner.runWinnow(0, "cancel --request-id late --cluster cluster");
    assertThat(finalStatus).contains("SUCCEEDED");
  }

  @Test
  void submitsNothingBesideAManifestThatItCannotDelete() throws Exception {
    try (MockS3Server server = new MockS3Server()) {
      server.putObject("night/_MANIFEST.json", new byte[1]);
      server.setFaultSelector(
          exchange ->
              exchange.getRequestMethod().equals("DELETE")
                  ? MockS3Server.Fault.ACCESS_DENIED
                  : MockS3Server.Fault.NONE);
      String batch =
          "batch examples/night.json --output s3://bucket/night --request-id stale --cluster"
              + " cluster";

      assertThat(
              runner
                  .startProgram(CommandRunner.WINNOW, batch, server.getEnvironment())
                  .expectExit(1)
                  .readStderr())
          .contains("of an earlier batch");
      assertThat(listJobs("stale")).isEmpty();
    }
  }

  private static List<JobStatus> listJobs(String requestId) throws Exception {
    return runOnCluster(0, "list --request-id " + requestId).readJson(JobList.class).jobs();
  }

  @Test
  void followsJobFromSubmissionToDeletion() throws Exception {
    String id = runJobCommand(0, "submit " + FOREST_JOB).id();
    JobStatus job = runJobCommand(0, "wait " + id);
    runOnCluster(0, "result " + id + " --output forest.csv");
    assertThat(directory.resolve("forest.csv")).hasDigest("SHA-256", job.result().digest());
    JsonObject report =
        runner
            .runWinnow(0, "verify " + FOREST_JOB + " --result forest.csv --json")
            .readJson(JsonObject.class);
    assertThat(job.result().metrics().values().get("total_weight"))
        .isCloseTo(report.get("total_weight").getAsDouble(), within(1e-9));
    assertThat(runOnCluster(0, "events " + id).readJson(JobEventList.class).events())
        .extracting(JobEvent::type)
        .containsSubsequence("SUBMITTED", "ACCEPTED", "SUCCEEDED");
    runOnCluster(0, "delete " + id);
    assertThat(runOnCluster(1, "status " + id).readStdout()).contains("JOB_NOT_FOUND");
  }

  @Test
  void attachesByRequestIdAndRejectsOtherParameters() throws Exception {
    String submit = "submit " + FOREST_JOB + " --request-id retry";
    assertThat(runJobCommand(0, submit).id()).isEqualTo(runJobCommand(0, submit).id());
    assertThat(runOnCluster(1, submit + " --seed 1").readStdout()).contains("REQUEST_ID_CONFLICT");
  }

  @Test
  void uploadGivesSameResultAsSharedFiles() throws Exception {
    String job = "kmeans --input examples/viewers --k 5 --list-assignments";
    assertThat(
            runJobCommand(0, "run " + job + " --upload --output centers.parquet").result().digest())
        .isEqualTo(runJobCommand(0, "run " + job + " --output centers.csv").result().digest());
    runner.runWinnow(0, "verify " + job + " --result centers.parquet");
  }

  @ParameterizedTest
  @CsvSource({"points.parquet, ''", "points.parquet, ' --upload'", "000000_0, ''"})
  void samplesParquetPagesThatExceedTheFirstInspectionsMemory(String name, String options)
      throws Exception {
    Path resources = CommandRunner.EXAMPLES.resolveSibling("formats/src/test/resources/parquet");
    String job = "run kmeans --k 2 --output large-page.csv --input %s" + options;
    Path ids =
        Files.write(
            directory.resolve("ids-" + name),
            Files.readAllBytes(resources.resolve("large-page-patient.parquet")));
    Path heights =
        Files.write(
            directory.resolve("heights-" + name),
            Files.readAllBytes(resources.resolve("large-page-height.parquet")));

    assertThat(runJobCommand(3, job.formatted(ids)).reason().message())
        .contains("--columns patient,dose or --columns dose");
    runJobCommand(0, job.formatted(heights));
  }

  @Test
  void refusesMalformedInputWithFileLineAndValue() throws Exception {
    JobStatus job = runJobCommand(3, "run msf --input malformed.csv --upload --output refused.csv");
    assertThat(job.reason().message()).contains("malformed.csv", "line 3", "NaN");
    assertThat(directory.resolve("refused.csv")).doesNotExist();
  }

  @Test
  void batchRunsValidJobsAndRemovesEarlierResultsOfOthers() throws Exception {
    Files.writeString(
        directory.resolve("mixed.json"),
        """
        {"jobs": [{"name": "malformed", "type": "msf", "input": "malformed.csv"},
          {"name": "missing", "type": "msf", "input": "missing.csv"},
          {"name": "zero", "type": "kmeans", "input": "examples/viewers", "k": 0},
          {"name": "pairs", "type": "matching", "input": "examples/links.csv", "list_unmatched": true,
           "maximize_pairs": true}]}
        """);
    Path results = Files.createDirectory(directory.resolve("mixed"));
    Files.writeString(results.resolve("malformed.csv"), "an earlier result");
    assertThat(runOnCluster(3, "batch mixed.json --output mixed").readJson(JobList.class).jobs())
        .extracting(JobStatus::state)
        .containsExactly(JobState.REFUSED, JobState.REFUSED, JobState.REFUSED, JobState.SUCCEEDED);
    assertThat(results.toFile().list())
        .containsExactlyInAnyOrder(
            "_MANIFEST.json", "_previous", "pairs.csv", "pairs.unmatched.csv");
    assertThat(results.resolve("_previous/malformed.csv")).hasContent("an earlier result");
    JsonArray entries =
        JsonParser.parseString(Files.readString(results.resolve("_MANIFEST.json")))
            .getAsJsonObject()
            .getAsJsonArray("jobs");
    assertThat(entries.get(0).getAsJsonObject().get("state").getAsString()).isEqualTo("REFUSED");
    assertThat(results.resolve("pairs.csv"))
        .hasDigest("SHA-256", entries.get(3).getAsJsonObject().get("digest").getAsString());
  }

  @Test
  void reportsUnfinishedJobAndCancelsIt() throws Exception {
    List<ClusterStatus.Node> workers =
        listNodes().stream().filter(node -> node.role().equals("worker")).toList();
    try {
      Execution submit =
          runner.startProgram(
              CommandRunner.WINNOW,
              "submit msf --input never-exported --wait-for-input 1h",
              Map.of("WINNOW_CLUSTER", "cluster"));
      CommandRunner.waitUntil(() -> submit.readStderr().contains("LOADING"));
      for (ClusterStatus.Node worker : workers) {
        runner.sendSignal("STOP", worker.pid());
      }
      String id = runOnCluster(0, "list").readJson(JobList.class).jobs().getLast().id();
      runOnCluster(4, "wait " + id + " --timeout 10ms");
      runOnCluster(4, "result " + id + " --output unfinished.csv");
      assertThat(runJobCommand(0, "cancel " + id).state()).isEqualTo(JobState.CANCELLED);
      submit.expectExit(1);
    } finally {
      resumeNodes(workers);
    }
  }

  @Test
  void cancelsAJobWhoseDriverIsOnAPausedWorker() throws Exception {
    List<ClusterStatus.Node> workers =
        listNodes().stream().filter(node -> node.role().equals("worker")).toList();
    Execution submit;
    try {
      for (ClusterStatus.Node worker : workers) {
        runner.sendSignal("STOP", worker.pid());
      }
      submit =
          runner.startProgram(
              CommandRunner.WINNOW,
              "submit " + FOREST_JOB + " --request-id paused",
              Map.of("WINNOW_CLUSTER", "cluster"));
      // The job exists, although no worker has confirmed its submission.
      CommandRunner.waitUntil(() -> !listJobsOfPausedSubmission().isEmpty());
      String id = listJobsOfPausedSubmission().getFirst().id();
      runOnCluster(4, "wait " + id + " --timeout 10ms");
      runOnCluster(4, "result " + id + " --output unfinished.csv");
      assertThat(runJobCommand(0, "cancel " + id).state()).isEqualTo(JobState.CANCELLED);
    } finally {
      resumeNodes(workers);
    }
    submit.expectExit(1);
  }

  private List<JobStatus> listJobsOfPausedSubmission() throws Exception {
    return runOnCluster(0, "list --request-id paused").readJson(JobList.class).jobs();
  }

  @Test
  void failsOverFromPausedLeader() throws Exception {
    List<ClusterStatus.Node> leaders =
        listNodes().stream().filter(ClusterStatus.Node::leader).toList();
    runner.sendSignal("STOP", leaders.getFirst().pid());
    try {
      assertThat(
              runJobCommand(0, "run " + FOREST_JOB + " --output failover.csv")
                  .result()
                  .recordCount())
          .isEqualTo(399);
    } finally {
      resumeNodes(leaders);
    }
  }

  @Test
  void restartsOnlyNodesThatAreDown() throws Exception {
    List<Long> pids = listNodes().stream().map(ClusterStatus.Node::pid).toList();
    runner.sendSignal("KILL", pids.getLast());
    runner.runWinnow(2, "cluster up cluster --memory 1g");
    runner.runWinnow(0, "cluster up cluster");
    assertThat(listNodes())
        .extracting(ClusterStatus.Node::pid)
        .hasSameSizeAs(pids)
        .containsAll(pids.subList(0, pids.size() - 1))
        .doesNotContain(pids.getLast());
  }

  private static List<ClusterStatus.Node> listNodes() throws Exception {
    return runner
        .runWinnow(0, "cluster status cluster --json")
        .readJson(ClusterStatus.class)
        .nodes();
  }

  private static void resumeNodes(List<ClusterStatus.Node> nodes) throws Exception {
    for (ClusterStatus.Node node : nodes) {
      runner.sendSignal("CONT", node.pid());
    }
    LocalCluster.open(directory.resolve("cluster")).awaitReadiness();
  }
}
