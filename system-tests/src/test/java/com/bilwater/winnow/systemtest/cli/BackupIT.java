package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The documented backup and restore, on a local cluster of real processes. */
class BackupIT {
  @TempDir Path directory;

  @Test
  void restoresResultsAndSettingsAndIssuesNoIdAgain() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(
        0,
        "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false"
            + " --coordinator-option retention=1d");
    try {
      JobStatus saved = runForest(runner, 1);
      runner.runWinnow(
          0, "cluster configure --retention 90d --max-input-fraction 1 --cluster cluster");
      runner.runWinnow(0, "cluster backup catalog.backup --cluster cluster");
      assertThat(Files.getPosixFilePermissions(directory.resolve("catalog.backup")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      JobStatus lost = runForest(runner, 2);
      runner.runWinnow(0, "cluster configure --max-input-fraction 0.9 --cluster cluster");
      runner.runWinnow(0, "cluster down cluster");
      Files.move(directory.resolve("cluster/data/coordinator-0"), directory.resolve("old-data"));

      runner.runWinnow(
          0,
          "cluster up cluster --coordinator-option restore=" + directory.resolve("catalog.backup"));

      runner.runWinnow(0, "result " + saved.id() + " --output saved.csv --cluster cluster");
      assertThat(directory.resolve("saved.csv")).hasDigest("SHA-256", saved.result().digest());
      runner.runWinnow(1, "status " + lost.id() + " --cluster cluster");
      assertThat(Long.parseLong(runForest(runner, 3).id()))
          .isGreaterThan(Long.parseLong(lost.id()));
      runner.runWinnow(0, "cluster down cluster");
      runner.runWinnow(0, "cluster up cluster");
      assertThat(runner.runWinnow(0, "cluster configure --cluster cluster").readStdout())
          .contains("retention = 90d");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  @Test
  void namesTheDirectoryInWhichTheLeaderCannotWriteABackup() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
    try {
      runner.runWinnow(0, "cluster backup first.backup --cluster cluster");
      Path backups;
      try (Stream<Path> paths = Files.walk(directory.resolve("cluster/data/coordinator-0"), 3)) {
        backups = paths.filter(path -> path.endsWith("backups")).findFirst().orElseThrow();
      }
      Files.move(backups, directory.resolve("backups"));
      Files.createFile(backups);

      assertThat(
              runner
                  .runWinnow(5, "cluster backup second.backup --cluster cluster --retry-timeout 2s")
                  .readStderr())
          .contains("cannot write the backup", "coordinator-0");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  @Test
  void savesTheSettingsOfTheBackupAlthoughAWorkerFailsToStart() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
    try {
      runner.runWinnow(0, "cluster backup catalog.backup --cluster cluster");
      runner.runWinnow(0, "cluster configure --max-input-fraction 0.9 --cluster cluster");
      runner.runWinnow(0, "cluster down cluster");
      Files.move(directory.resolve("cluster/data/coordinator-0"), directory.resolve("old-data"));
      Path workerDirectory = directory.resolve("cluster/data/worker-1");
      Path detachedDirectory = Files.move(workerDirectory, directory.resolve("detached"));
      Files.createSymbolicLink(workerDirectory, directory.resolve("disk"));

      assertThat(
              runner
                  .runWinnow(
                      1,
                      "cluster up cluster --coordinator-option restore="
                          + directory.resolve("catalog.backup"))
                  .readStderr())
          .contains("worker-1");

      runner.runWinnow(0, "cluster down cluster");
      Files.move(detachedDirectory, directory.resolve("disk"));
      assertThat(runner.runWinnow(0, "cluster up cluster").readStdout())
          .contains("input fraction 1");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  @Test
  void savesTheSettingsOfTheBackupAlthoughACoordinatorFailsToStart() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(
        0,
        "cluster up cluster --workers 2 --coordinators 1 --max-input-fraction 0.875 --worker-option"
            + " warm-up=false");
    try {
      runner.runWinnow(0, "cluster backup catalog.backup --cluster cluster");
      runner.runWinnow(0, "cluster configure --max-input-fraction 1 --cluster cluster");
      runner.runWinnow(0, "cluster down cluster");
      Path dataDirectory = directory.resolve("cluster/data/coordinator-0");
      Files.move(dataDirectory, directory.resolve("old-data"));
      Files.createSymbolicLink(dataDirectory, directory.resolve("disk"));

      runner.runWinnow(
          1,
          "cluster up cluster --coordinator-option restore=" + directory.resolve("catalog.backup"));

      assertThat(directory.resolve("cluster/cluster.json")).content().contains("0.875");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  @Test
  void keepsItsSettingsIfTheBackupIsOfAnotherCluster() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    String options = " --workers 2 --coordinators 1 --max-input-fraction ";
    try {
      runner.runWinnow(0, "cluster up other" + options + "0.875");
      runner.runWinnow(0, "cluster backup catalog.backup --cluster other");
    } finally {
      runner.runWinnow(0, "cluster down other");
    }
    try {
      String restoreOption = " --coordinator-option restore=" + directory.resolve("catalog.backup");
      assertThat(
              runner
                  .runWinnow(1, "cluster up cluster" + options + "0.75" + restoreOption)
                  .readStderr())
          .contains("use its credentials");

      assertThat(directory.resolve("cluster/cluster.json")).content().contains("0.75");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  @Test
  void returnsNoResultWhoseReplacementWasPendingAtTheBackup() throws Exception {
    assertThat(repeatLostReplacement(true)).contains("7,8,2.5");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1379: neither the backup nor the output of run records the replacement",
      withExceptions = AssertionError.class)
  void returnsNoResultThatWasReplacedAfterTheBackup() throws Exception {
    assertThat(repeatLostReplacement(false)).contains("7,8,2.5");
  }

  @Test
  void keepsBatchOutputOfAReplacementAfterTheBackup() throws Exception {
    assertBatchOutputIsKeptUntilReplaced("edges.csv");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1454: the check cannot compare an input under other options",
      withExceptions = AssertionError.class)
  void replacesAJobAgainFromAnotherLocationAfterARestore() throws Exception {
    assertBatchOutputIsKeptUntilReplaced("moved.csv");
  }

  private void assertBatchOutputIsKeptUntilReplaced(String newSourceName) throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
    try {
      Files.writeString(
          directory.resolve("night.json"),
          "{\"jobs\": [{\"name\": \"forest\", \"type\": \"msf\", \"input\": \"edges.csv\"}]}");
      String batch = "batch night.json --output out --request-id night --cluster cluster";
      String retry = batch + " --retry-failed";
      Path source = directory.resolve("edges.csv");
      Path manifest = directory.resolve("out/_MANIFEST.json");
      Files.writeString(source, "source,target,weight\n7,8,1.5\n");
      runner.runWinnow(0, batch);
      runner.runWinnow(0, "cluster backup catalog.backup --cluster cluster");
      Files.writeString(source, "source,target,weight\n7,8,22.5\n");
      runner.runWinnow(0, retry);
      Files.delete(source);
      runner.runWinnow(0, batch);
      String expectedManifest = Files.readString(manifest);
      runner.runWinnow(0, "cluster down cluster");
      Files.move(directory.resolve("cluster/data/coordinator-0"), directory.resolve("old-data"));
      runner.runWinnow(
          0,
          "cluster up cluster --coordinator-option restore=" + directory.resolve("catalog.backup"));

      for (String repetition : List.of(batch, retry)) {
        assertThat(runner.runWinnow(1, repetition).readStderr()).contains("replaced job 1");
        assertThat(directory.resolve("out/forest.csv")).content().contains("7,8,22.5");
        assertThat(manifest).hasContent(expectedManifest);
      }

      // In another cluster's manifest, job 1 has another digest.
      Files.writeString(
          Files.createDirectory(directory.resolve("other")).resolve("_MANIFEST.json"),
          expectedManifest.replace("\"1\": \"", "\"1\": \"0"));
      runner.runWinnow(0, batch.replace("--output out", "--output other"));

      // A replacement with the same tables needs no protection.
      String digest =
          runner
              .runWinnow(0, "status 1 --json --cluster cluster")
              .readJson(JobStatus.class)
              .result()
              .digest();
      Files.writeString(
          Files.createDirectory(directory.resolve("equal")).resolve("_MANIFEST.json"),
          expectedManifest.replaceAll("\"[0-9a-f]{64}\"", "\"" + digest + "\""));
      runner.runWinnow(0, batch.replace("--output out", "--output equal"));

      Files.writeString(directory.resolve(newSourceName), "source,target,weight\n7,8,333.5\n");
      Path night = directory.resolve("night.json");
      Files.writeString(night, Files.readString(night).replace("edges.csv", newSourceName));
      runner.runWinnow(0, retry);
      assertThat(directory.resolve("out/forest.csv")).content().contains("7,8,333.5");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  /**
   * Replaces a job, deletes its source, restores a backup and repeats the command. Returns the
   * content of the output file.
   */
  private String repeatLostReplacement(boolean pendingAtBackup) throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
    try {
      String run =
          "run msf --input edges --output forest.csv --request-id night --wait-for-input 10m"
              + " --retry-failed --cluster cluster";
      String backup = "cluster backup catalog.backup --cluster cluster";
      Path part = Files.createDirectory(directory.resolve("edges")).resolve("0.csv");
      Files.writeString(part, "source,target,weight\n7,8,1.5\n");
      Path marker = Files.createFile(part.resolveSibling("_SUCCESS"));
      runner.runWinnow(0, run);
      runner.runWinnow(0, backup);
      Files.delete(marker);
      Files.writeString(part, "source,target,weight\n7,8,2.5\n");
      Execution replacement = runner.startProgram(CommandRunner.WINNOW, run, Map.of());
      CommandRunner.waitUntil(
          () -> runner.runWinnow(0, "list --cluster cluster").readStdout().contains("LOADING"));
      if (pendingAtBackup) {
        runner.runWinnow(0, backup);
      }
      Files.createFile(marker);
      replacement.expectExit(0);
      Files.delete(part);
      Files.delete(marker);
      runner.runWinnow(0, "cluster down cluster");
      Files.move(directory.resolve("cluster/data/coordinator-0"), directory.resolve("old-data"));
      runner.runWinnow(
          0,
          "cluster up cluster --coordinator-option restore=" + directory.resolve("catalog.backup"));

      String repetition = run.replace(" --retry-failed", "");
      runner.startProgram(CommandRunner.WINNOW, repetition, Map.of()).process().waitFor();

      runner.runWinnow(0, "result 1 --output first.csv --cluster cluster");
      return Files.readString(directory.resolve("forest.csv"));
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  /** Runs a job whose result is one edge of {@code weight}, and checks its download. */
  private JobStatus runForest(CommandRunner runner, int weight) throws Exception {
    Files.writeString(
        directory.resolve("edge.csv"), "source,target,weight\n7,8," + weight + ".5\n");
    JobStatus job =
        runner
            .runWinnow(0, "run msf --input edge.csv --output forest.csv --cluster cluster --json")
            .readJson(JobStatus.class);
    assertThat(directory.resolve("forest.csv")).content().contains("7,8," + weight + ".5");
    return job;
  }
}
