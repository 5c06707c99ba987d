package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats a request with {@code --where} after a partition was added or changed. */
class ExcludedPartitionIT {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  private static final String HEADER = "source,target,weight\n";

  @TempDir static Path directory;
  private static CommandRunner runner;
  private static MockS3Server server;

  private final String name = "test" + TEST_COUNT.incrementAndGet();

  @BeforeAll
  static void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    server = new MockS3Server();
    runner
        .startProgram(
            CommandRunner.WINNOW,
            "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false",
            server.getEnvironment())
        .expectExit(0);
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

  private void writePartition(String day, String row) throws Exception {
    Path file = Files.createDirectories(directory.resolve(name + "/day=" + day)).resolve("0.csv");
    Files.setLastModifiedTime(Files.writeString(file, HEADER + row + "\n"), FileTime.fromMillis(1));
    server.putObject("%s/day=%s/0.csv".formatted(name, day), Files.readAllBytes(file));
  }

  private void assertOnlySelectedPartitionsAreCompared(String scheme, String options)
      throws Exception {
    String run =
        "run msf --input %s --where day=d1 --output %s.csv --request-id %2$s%s"
            .formatted(
                scheme.equals("s3://") ? "s3://bucket/" + name : scheme + directory.resolve(name),
                name,
                options);
    writePartition("d1", "1,2,5");
    String jobId = runJob(run);

    writePartition("d2", "2,3,5");
    assertThat(runJob(run)).isEqualTo(jobId);

    writePartition("d1", "1,2,6");
    assertThat(runOnCluster(1, run).readStdout()).contains("INPUT_CHANGED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "s3://"})
  void ignoresAnExcludedPartitionOfASharedInput(String scheme) throws Exception {
    assertOnlySelectedPartitionsAreCompared(scheme, "");
  }

  @Test
  void ignoresAnExcludedPartitionOfAnUpload() throws Exception {
    assertOnlySelectedPartitionsAreCompared("", " --upload");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --upload"})
  void replacesNoUnchangedJobForAnotherCondition(String options) throws Exception {
    writePartition("d1", "1,2,5");
    writePartition("d2", "2,3,5");
    String run =
        "run msf --input %s --output %1$s.csv --request-id %1$s%s --where day="
            .formatted(name, options);
    runJob(run + "d1");

    assertThat(runOnCluster(1, run + "d2 --retry-failed").readStdout())
        .contains("REQUEST_ID_CONFLICT");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1472: under another condition, all offered files are compared",
      withExceptions = AssertionError.class)
  void replacesNoUploadForAnotherConditionAfterAnExcludedPartitionIsAdded() throws Exception {
    writePartition("d1", "1,2,5");
    writePartition("d2", "2,3,5");
    // The client runs in the input's directory, so that the workers cannot see this location.
    CommandRunner client = CommandRunner.create(directory.resolve(name));
    String run =
        "submit msf --input /proc/self/cwd/day=*/0.csv --request-id %s --cluster %s --where day="
            .formatted(name, directory.resolve("cluster"));
    client.runWinnow(0, run + "d1");
    writePartition("d3", "3,4,5");

    assertThat(client.runWinnow(1, run + "d2 --retry-failed --json").readStdout())
        .contains("REQUEST_ID_CONFLICT");
  }

  @Test
  void attachesAfterTheSelectedPartitionOfAnUploadIsDeleted() throws Exception {
    writePartition("d1", "1,2,5");
    writePartition("d2", "2,3,5");
    String jobId = submitJob("upload");

    Files.delete(directory.resolve(name + "/day=d1/0.csv"));

    assertThat(submitJob("upload")).isEqualTo(jobId);
    assertThat(submitJob("python")).isEqualTo(jobId);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1378: a table without selected files may also have been updated",
      withExceptions = AssertionError.class)
  void attachesAfterTheSelectedPartitionOfATableIsDropped() throws Exception {
    server.addImmutablePrefix(name + "/day=");
    Path table = Path.of("../formats/src/test/resources/tables/delta");
    for (Path file : listFiles(table)) {
      server.putObject(name + "/" + table.relativize(file), Files.readAllBytes(file));
    }
    String run =
        "run msf --input s3://bucket/%s --where day=2027-01-08 --output %1$s.csv --request-id %1$s"
            .formatted(name);
    String jobId = runJob(run);

    // The commit removes the partition's only file, which the previous one has added.
    String commit = Files.readString(table.resolve("_delta_log/%020d.json".formatted(4)));
    server.putObject(
        name + "/_delta_log/%020d.json".formatted(5),
        commit.replace("{\"add\"", "{\"remove\"").getBytes(StandardCharsets.UTF_8));

    assertThat(runJob(run)).isEqualTo(jobId);
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  /** Returns the job id, or the error code of the Python client. */
  private String submitJob(String client) throws Exception {
    Path input = directory.resolve(name);
    if (!client.equals("python")) {
      return runJob(
          "run msf --input %s --where day=d1 --output %s.csv --request-id %2$s%s"
              .formatted(input, name, client.equals("upload") ? " --upload" : ""));
    }
    LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"));
    Files.writeString(
        directory.resolve("submit.py"),
        """
        import sys, winnow
        try:
            client = winnow.Client(sys.argv[3], sys.argv[4])
            job = client.submit_job("msf", sys.argv[1], request_id=sys.argv[2], where=["day=d1"])
            assert client.wait_for_job(job.id).state == "SUCCEEDED"
            print(job.id)
        except winnow.WinnowError as error:
            print(error.code)
        """);
    return runner
        .startProgram(
            Path.of("python3"),
            "-B submit.py %s %s %s %s"
                .formatted(
                    input,
                    name,
                    cluster.getCoordinatorUrls().getFirst(),
                    cluster.getCredentialsDirectory()),
            Map.of("PYTHONPATH", CommandRunner.REPOSITORY.resolve("python").toString()))
        .expectExit(0)
        .readStdout()
        .strip();
  }

  @ParameterizedTest
  @ValueSource(strings = {"shared", "upload", "python"})
  void ignoresAGrowingFileInAnExcludedPartition(String client) throws Exception {
    writePartition("d1", "1,2,5");
    writePartition("d2", "2,3,5");
    Path growingFile = directory.resolve(name + "/day=d2/0.csv");
    AtomicBoolean stopped = new AtomicBoolean();
    FutureTask<Boolean> writer =
        new FutureTask<>(
            () -> {
              while (!stopped.get()) {
                Files.writeString(growingFile, "3,4,5\n", StandardOpenOption.APPEND);
                Thread.sleep(1);
              }
              return true;
            });
    Thread.ofPlatform().start(writer);
    try {
      String jobId = submitJob(client);
      assertThat(jobId).containsOnlyDigits();
      assertThat(submitJob(client)).isEqualTo(jobId);
      assertThat(submitJob(client.equals("python") ? "shared" : "python")).isEqualTo(jobId);

      writePartition("d1", "1,2,6");
      assertThat(submitJob("python")).isEqualTo("INPUT_CHANGED");
    } finally {
      stopped.set(true);
      writer.get();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "s3://bucket/"})
  void refusesARunningExportOnlyInASelectedPartition(String prefix) throws Exception {
    writePartition("d1", "1,2,5");
    writePartition("d2", "2,3,5");
    Files.createDirectory(directory.resolve(name + "/day=d2/_temporary"));
    server.putObject(name + "/day=d2/_temporary/0", new byte[1]);
    String run = "run msf --input %s%s --output %2$s.csv --where day=".formatted(prefix, name);

    runJob(run + "d1");
    assertThat(runOnCluster(3, run + "d2").readStdout()).contains("INPUT_INCOMPLETE");
  }

  @Test
  @ExpectedToFail(
      value = "The Python client cannot evaluate a condition while it lists its files",
      withExceptions = AssertionError.class)
  void pythonClientIgnoresARunningExportInAnExcludedPartition() throws Exception {
    writePartition("d1", "1,2,5");
    writePartition("d2", "2,3,5");
    Files.createDirectory(directory.resolve(name + "/day=d2/_temporary"));

    assertThat(submitJob("python")).containsOnlyDigits();
  }

  @Test
  @ExpectedToFail(
      value = "The identity of worker parts covers every partition",
      withExceptions = AssertionError.class)
  void ignoresAnExcludedPartitionOfWorkerParts() throws Exception {
    assertOnlySelectedPartitionsAreCompared("worker://", "");
  }
}
