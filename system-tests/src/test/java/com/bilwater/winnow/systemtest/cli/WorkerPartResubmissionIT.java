package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Repeats requests on workers with different parts. Workers 0 and 1 have one working directory, and
 * worker 2 has another, so a path below {@code /proc/self/cwd} stands for a local disk.
 */
@EnabledOnOs(OS.LINUX)
class WorkerPartResubmissionIT {
  @TempDir Path directory;
  private CommandRunner firstRunner;
  private CommandRunner secondRunner;
  private Path clusterDirectory;

  @BeforeEach
  void startCluster() throws Exception {
    clusterDirectory = directory.resolve("cluster");
    firstRunner = new CommandRunner(Files.createDirectory(directory.resolve("first")));
    secondRunner = new CommandRunner(Files.createDirectory(directory.resolve("second")));
    firstRunner.runWinnow(0, "cluster up --workers 2 --coordinators 1 " + clusterDirectory);
    startLastWorker();
  }

  @AfterEach
  void stopCluster() throws Exception {
    firstRunner.runWinnow(0, "cluster down " + clusterDirectory);
  }

  private void startLastWorker() throws Exception {
    secondRunner.runWinnow(0, "cluster up --workers 3 " + clusterDirectory);
  }

  private static void writePart(CommandRunner runner, String path, String row) throws Exception {
    Path file = runner.directory().resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "source,target,weight\n" + row + "\n");
  }

  /** {@code arguments} is the input's name, which is also the request id, and any options. */
  private CommandRunner.Execution submitJob(int expectedStatus, String arguments, int recordCount)
      throws Exception {
    return firstRunner.runWinnow(
        expectedStatus,
        "submit msf --input worker:///proc/self/cwd/%s --request-id %s --min-records %d --cluster %s --json"
            .formatted(arguments, arguments.split(" ", 2)[0], recordCount, clusterDirectory));
  }

  private String submitAndGetId(String arguments, int recordCount) throws Exception {
    return submitJob(0, arguments, recordCount).readJson(JobStatus.class).id();
  }

  @Test
  void attachesOnlyOnceEveryUnsealedPartIsCompared() throws Exception {
    writePart(firstRunner, "distinct/0.csv", "1,2,5");
    writePart(secondRunner, "distinct/1.csv", "2,3,5");
    writePart(firstRunner, "copied/0.csv", "1,2,5");
    writePart(secondRunner, "copied/0.csv", "1,2,5");
    writePart(firstRunner, "sealed/0.csv", "1,2,5");
    writePart(secondRunner, "sealed/1.csv", "2,3,5");
    firstRunner.runWinnow(0, "seal sealed --input-version 1 --shard 0/2");
    secondRunner.runWinnow(0, "seal sealed --input-version 1 --shard 1/2");
    String sealed = "sealed --input-version 1";
    String sealedJobId = submitAndGetId(sealed, 2);
    String distinctJobId = submitAndGetId("distinct", 2);
    LocalCluster.open(clusterDirectory)
        .listNodes()
        .getLast()
        .findProcess()
        .orElseThrow()
        .destroyForcibly();

    String copied = "copied --worker-parts copies";
    String skippingJobId = submitAndGetId(copied, 1);
    assertThat(submitAndGetId(sealed, 2)).isEqualTo(sealedJobId);
    writePart(secondRunner, "distinct/1.csv", "2,3,7");
    assertThat(submitJob(5, "distinct --retry-timeout 2s", 2).readStdout())
        .contains("CLUSTER_UNAVAILABLE", "worker-2", "job " + distinctJobId);

    startLastWorker();
    assertThat(submitJob(1, "distinct", 2).readStdout()).contains("INPUT_CHANGED");
    assertThat(submitAndGetId(copied, 1)).isEqualTo(skippingJobId);
    writePart(secondRunner, "copied/1.csv", "2,3,5");
    assertThat(submitJob(1, copied, 1).readStdout())
        .contains("INPUT_CHANGED", "worker-2, which the job skipped");
  }
}
