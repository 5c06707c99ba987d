package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seals, strict input and consumed markers on a local cluster of real processes. */
class SealedInputIT {
  private static final String PYTHON_JOB =
      """
      import sys
      from winnow import Client
      job = Client(sys.argv[1], "cluster/credentials").submit_job("msf", "python", name="python", wait_for_input="5m", input_version=sys.argv[2])
      print(job.document["input"]["record_count"])
      """;

  @TempDir static Path directory;
  private static CommandRunner runner;
  private static MockS3Server server;

  @BeforeAll
  static void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    server = new MockS3Server();
    startWinnow("cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false")
        .expectExit(0);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runner.runWinnow(0, "cluster down cluster");
    server.close();
  }

  private static Execution startWinnow(String arguments) throws IOException {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.put("WINNOW_CLUSTER", "cluster");
    return runner.startProgram(CommandRunner.WINNOW, arguments, environment);
  }

  private static String runWinnow(int expectedStatus, String arguments) throws Exception {
    Execution execution = startWinnow(arguments).expectExit(expectedStatus);
    return execution.readStdout() + execution.readStderr();
  }

  private static void writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), text);
  }

  /** Runs a batch that reads {@code name} as a shared path, as worker parts and from S3. */
  private static Execution startNight(String name, String jobKeys, String options)
      throws IOException {
    writeFile(
        name + ".json",
        """
        {"jobs": [{"name": "shared", "type": "msf", "input": "%1$s"%3$s},
          {"name": "parts", "type": "msf", "input": "worker://%2$s/%1$s"%3$s},
          {"name": "objects", "type": "msf", "input": "s3://bucket/%1$s"%3$s}]}
        """
            .formatted(name, directory, jobKeys));
    return startWinnow("batch %s.json --output %1$s-results %s".formatted(name, options));
  }

  private static void writePart(String name, String text) throws IOException {
    writeFile(name, text);
    server.putObject(name, text.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void runsOnlyAnExportThatEqualsItsSeal() throws Exception {
    writePart("sealed/part-0.csv", "1,2\n");
    writePart("sealed/part-1.csv", "2,34\n");
    runWinnow(0, "seal sealed --input-version 9 --shard 0/1");
    runWinnow(0, "seal s3://bucket/sealed --input-version 9");
    Files.setLastModifiedTime(directory.resolve("sealed/_SUCCESS"), FileTime.fromMillis(0));

    assertThat(startNight("sealed", "", "--input-version 9").expectExit(0).readStdout())
        .doesNotContain("Note");
    runWinnow(0, "submit msf --input sealed --input-version 9 --upload");
    assertRefused(startNight("sealed", "", "--input-version 10"), "which has '9'");

    writePart("sealed/part-1.csv", "2,35\n");
    assertRefused(startNight("sealed", "", "--input-version 9"), "the sealed content of");
    assertThat(
            runWinnow(ExitStatus.REFUSED, "submit msf --input sealed --input-version 9 --upload"))
        .contains("the sealed content of");
    writePart("sealed/part-1.csv", "2,3\n");
    assertRefused(startNight("sealed", "", "--input-version 9"), "the sealed 5 bytes of");
    assertThat(runWinnow(ExitStatus.REFUSED, "inspect msf --input sealed --input-version 9"))
        .contains("the sealed 5 bytes of");
  }

  @Test
  void waitsForTheSealedContentOfAnUploadedPart() throws Exception {
    writeFile("copied/part-0.csv", "1,2\n");
    runWinnow(0, "seal copied --input-version 9");
    writeFile("copied/part-0.csv", "1,3\n");
    Execution job =
        startWinnow(
            "run msf --input copied --input-version 9 --upload --wait-for-input 5m --output"
                + " copied.csv");
    CommandRunner.waitUntil(() -> job.readStderr().contains("the sealed content of"));
    writeFile("copied/.part-0.csv", "1,2\n");
    Files.move(
        directory.resolve("copied/.part-0.csv"),
        directory.resolve("copied/part-0.csv"),
        StandardCopyOption.ATOMIC_MOVE);

    job.expectExit(0);
    assertThat(Files.readAllLines(directory.resolve("copied.csv")))
        .last()
        .asString()
        .startsWith("1,2");
  }

  @Test
  void refusesAnAwaitedExportAsMalformedOnlyIfItEqualsItsSeal() throws Exception {
    writeFile("preallocated/part-0.csv", "1,2\n");
    writeFile("preallocated/part-1.csv", "2,3\n\0\0\0\0");
    runWinnow(0, "seal preallocated --input-version 9");
    String job =
        "submit msf --input preallocated --input-version 9 --reuse-input --wait-for-input ";
    for (String options : List.of("5m", "5m --upload")) {
      assertThat(runWinnow(ExitStatus.REFUSED, job + options)).contains("INPUT_MALFORMED");
    }

    writeFile("preallocated/part-1.csv", "2,3\n3,4\n");
    runWinnow(0, "seal preallocated --input-version 9");
    writeFile("preallocated/part-1.csv", "2,3\n\0\0\0\0");
    List<Execution> jobs = List.of(startWinnow(job + "5m"), startWinnow(job + "5m --upload"));
    for (Execution execution : jobs) {
      CommandRunner.waitUntil(() -> execution.readStderr().contains("the sealed content of"));
    }
    writeFile("preallocated/part-1.csv", "2,3\n3,4\n");
    for (Execution execution : jobs) {
      execution.expectExit(0);
    }
  }

  @Test
  void givesTheInputVersionOfABatchToNoJobWithASnapshot() throws Exception {
    writeFile(
        "table.json",
        """
        {"jobs": [{"name": "table", "type": "msf", "input": "%s", "snapshot": "4"}]}
        """
            .formatted(
                CommandRunner.REPOSITORY.resolve("formats/src/test/resources/tables/delta")));

    runWinnow(0, "batch table.json --output table-results --input-version 9");
  }

  @Test
  void namesTheRemedyForATableWithoutASnapshotInABatchWithAnInputVersion() throws Exception {
    writeFile(
        "latest.json",
        """
        {"jobs": [{"name": "latest", "type": "msf", "input": "%s"}]}
        """
            .formatted(
                CommandRunner.REPOSITORY.resolve("formats/src/test/resources/tables/delta")));

    assertThat(
            runWinnow(
                ExitStatus.REFUSED, "batch latest.json --output latest-results --input-version 9"))
        .contains("INPUT_INCOMPLETE", "is a table", "give the job a snapshot");
  }

  private static void commitVersion(String table, int version, String row) throws IOException {
    String part = "source,target\n" + row + "\n";
    writeFile("%s/%d.csv".formatted(table, version), part);
    writeFile(
        table + "/_delta_log/.commit",
        """
        {"protocol": {"minReaderVersion": 1}}
        {"metaData": {"schemaString": "{\\"fields\\": []}"}}
        {"add": {"path": "%d.csv", "size": %d}}
        """
            .formatted(version, part.length()));
    Path log = directory.resolve(table + "/_delta_log");
    Files.move(log.resolve(".commit"), log.resolve("%020d.json".formatted(version)));
  }

  @Test
  void awaitsTheSnapshotOfATableOrElseItsMarker() throws Exception {
    String run = "run msf --input awaited --output awaited.csv --name awaited --wait-for-input ";
    commitVersion("awaited", 0, "1,2");

    Execution snapshotJob = startWinnow(run + "5m --snapshot 1");
    CommandRunner.waitUntil(() -> snapshotJob.readStderr().contains("snapshot 1 of the table"));
    commitVersion("awaited", 1, "2,3");
    snapshotJob.expectExit(0);
    assertThat(Files.readAllLines(directory.resolve("awaited.csv"))).hasSize(3);

    assertThat(runWinnow(ExitStatus.REFUSED, run + "1s")).contains("is a table", "--snapshot");
    Execution markerJob = startWinnow(run + "5m");
    CommandRunner.waitUntil(() -> markerJob.readStderr().contains("is a table"));
    writeFile("awaited/_SUCCESS", "");
    markerJob.expectExit(0);

    // That job has consumed the marker.
    runWinnow(0, run + "1s --snapshot 0");
  }

  private static void assertRefused(Execution night, String expectedText) throws Exception {
    assertThat(
            night
                .expectExit(ExitStatus.REFUSED)
                .readStdout()
                .lines()
                .filter(line -> line.contains("REFUSED, INPUT_INCOMPLETE")))
        .hasSize(3)
        .allMatch(line -> line.contains(expectedText));
  }

  @Test
  @ExpectedToFail(
      value = "The client offers nothing for such an export, so the leader does not know why",
      withExceptions = AssertionError.class)
  void namesThePartByWhichAnAwaitedUploadDiffersFromItsSeal() throws Exception {
    writePart("grown/part-0.csv", "1,2\n");
    runWinnow(0, "seal grown --input-version 9");
    writePart("grown/unsealed.csv", "3,4\n");

    assertThat(
            runWinnow(
                ExitStatus.REFUSED,
                "submit msf --name grown --input grown --input-version 9 --upload --wait-for-input"
                    + " 1s"))
        .contains("unsealed.csv");
  }

  @Test
  void waitsInAReusedDirectoryUntilTheExportIsNew() throws Exception {
    writePart("reused/part-0.csv", "1,2\n");
    writePart("reused/_SUCCESS", "");
    String keys = ", \"wait_for_input\": \"5m\"";
    String upload =
        "run msf --input reused --name uploaded --upload --wait-for-input 5m --output uploaded.csv";
    startNight("reused", keys, "--request-id first").expectExit(0);
    runWinnow(0, upload + " --reuse-input");

    assertRefused(
        startNight("reused", ", \"wait_for_input\": \"1s\"", "--request-id expiring"),
        "--reuse-input");
    startNight("reused", keys, "--request-id repeated --reuse-input").expectExit(0);
    Execution night = startNight("reused", keys, "--request-id second");
    Execution uploadedJob = startWinnow(upload);
    CommandRunner.waitUntil(() -> uploadedJob.readStderr().contains("--reuse-input"));
    CommandRunner.waitUntil(
        () ->
            runWinnow(0, "list").lines().filter(line -> line.contains("--reuse-input")).count()
                == 4);
    writePart("reused/part-0.csv", "1,2\n2,3\n");
    writePart("reused/_SUCCESS", "second");

    night.expectExit(0);
    uploadedJob.expectExit(0);
    for (String name : List.of("shared", "parts", "objects", "../uploaded")) {
      assertThat(Files.readAllLines(directory.resolve("reused-results/" + name + ".csv")))
          .hasSize(3);
    }
  }

  @Test
  void pythonWaitsForItsVersionAndConsumesTheMarkerForOtherClients() throws Exception {
    writeFile("python/part-0.csv", "1,2\n");
    runWinnow(0, "seal python --input-version 8");
    writeFile("job.py", PYTHON_JOB);
    Execution job =
        runner.startProgram(
            Path.of("python3"),
            "job.py "
                + LocalCluster.open(directory.resolve("cluster")).getCoordinatorUrls().getFirst()
                + " 9",
            Map.of("PYTHONPATH", CommandRunner.REPOSITORY.resolve("python").toString()));
    CommandRunner.waitUntil(() -> runWinnow(0, "list").contains("which has '8'"));
    writeFile("python/part-1.csv", "2,3\n");
    runWinnow(0, "seal python --input-version 9");
    assertThat(job.expectExit(0).readStdout()).isEqualTo("2\n");

    for (String options : List.of("", " --input-version 9")) {
      assertThat(
              runWinnow(
                  ExitStatus.REFUSED,
                  "submit msf --name python --input python --wait-for-input 0s" + options))
          .contains("--reuse-input");
    }
  }

  @Test
  void reportsItsAssumptionsUnlessTheInputIsStrict() throws Exception {
    writeFile("patients/part-0.csv", "patient,dose\n50213,1.5\n10982,2.5\n73410,2");
    String job = "submit kmeans --k 1 --input patients";
    assertThat(startWinnow(job + " --json").expectExit(0).readJson(JobStatus.class).input().notes())
        .satisfiesExactly(
            note -> assertThat(note).contains("no _SUCCESS"),
            note -> assertThat(note).contains("part-0.csv has no line terminator"),
            note -> assertThat(note).contains("(patient)"));
    assertThat(runWinnow(ExitStatus.REFUSED, job + " --strict-input"))
        .contains("--input-version", "--columns");

    runWinnow(0, "seal patients --input-version 9");
    runWinnow(0, "cluster configure --strict-input");
    try {
      String declaredJob = job + " --input-version 9 --columns dose";
      assertThat(runWinnow(ExitStatus.REFUSED, job)).contains("setting strict-input");
      assertThat(runWinnow(ExitStatus.REFUSED, declaredJob)).contains("--header");
      assertThat(
              startWinnow(declaredJob + " --header --json")
                  .expectExit(0)
                  .readJson(JobStatus.class)
                  .input()
                  .notes())
          .isEmpty();
    } finally {
      runWinnow(0, "cluster configure --strict-input=false");
    }
  }
}
