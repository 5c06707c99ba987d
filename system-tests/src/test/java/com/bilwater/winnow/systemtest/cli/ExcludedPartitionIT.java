package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.atomic.AtomicInteger;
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
  @ExpectedToFail(
      value = "The identity of an upload covers every partition",
      withExceptions = AssertionError.class)
  void ignoresAnExcludedPartitionOfAnUpload() throws Exception {
    assertOnlySelectedPartitionsAreCompared("", " --upload");
  }

  @Test
  @ExpectedToFail(
      value = "The identity of worker parts covers every partition",
      withExceptions = AssertionError.class)
  void ignoresAnExcludedPartitionOfWorkerParts() throws Exception {
    assertOnlySelectedPartitionsAreCompared("worker://", "");
  }
}
