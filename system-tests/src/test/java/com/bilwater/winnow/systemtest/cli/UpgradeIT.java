package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LoopbackPorts;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the data directories that {@code bench/write_release_fixture.py} wrote with each release.
 */
class UpgradeIT {
  private static final String ACCEPTED_PREFIX = "accepted-";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "1.0.0, 9, 0",
    "2.0.0, 10, 1",
    "3.0.0, 10, 1",
    "3.0.0-from-2.0.0, 14, 1",
    "4.0.0, 10, 1"
  })
  void opensTheDataOfARelease(String release, int jobCount, int exportCount) throws Exception {
    CommandRunner runner = new CommandRunner(directory);
    List<JobStatus> jobs = unpackFixture(runner, release);
    assertThat(jobs).hasSize(jobCount);
    assertThat(jobs).anyMatch(job -> job.result() == null && !job.rounds().isEmpty());
    assertThat(jobs).filteredOn(job -> job.state() == JobState.EXPORTING).hasSize(exportCount);
    try (MockS3Server server = new MockS3Server()) {
      runner
          .startProgram(CommandRunner.WINNOW, "cluster up cluster", server.getEnvironment())
          .expectExit(0);
      for (JobStatus job : jobs) {
        if (job.state() == JobState.EXPORTING) {
          checkExport(runner, server, job);
        } else {
          checkJob(runner, job);
        }
      }
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  @Test
  void restoresABackupOfTheSecondRelease() throws Exception {
    CommandRunner runner = new CommandRunner(directory);
    List<JobStatus> jobs = unpackFixture(runner, "2.0.0");
    assertThat(jobs).anyMatch(job -> job.state() == JobState.SUCCEEDED);
    Files.move(directory.resolve("cluster/data/coordinator-0"), directory.resolve("old-data"));
    try {
      runner.runWinnow(
          0,
          "cluster up cluster --coordinator-option restore=" + directory.resolve("catalog.backup"));
      for (JobStatus job : jobs) {
        if (job.state() == JobState.SUCCEEDED || job.state() == JobState.REFUSED) {
          checkJob(runner, job);
        } else {
          assertThat(runner.runWinnow(1, "wait --json --cluster cluster " + job.id()).readStdout())
              .contains("CATALOG_RECOVERED");
        }
      }
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  private void checkExport(CommandRunner runner, MockS3Server server, JobStatus job)
      throws Exception {
    runner.runWinnow(0, "wait --cluster cluster " + job.id());
    for (String name : List.of("pairs.csv", "pairs.unmatched.csv")) {
      assertThat(directory.resolve("expected/" + name))
          .hasBinaryContent(server.findObject("results/" + name).orElseThrow());
    }
  }

  /** Unpacks the archive of {@code release}, and returns the statuses that it has recorded. */
  static List<JobStatus> unpackArchive(CommandRunner runner, String release) throws Exception {
    Path directory = runner.directory();
    Path archive =
        CommandRunner.REPOSITORY.resolve(
            "system-tests/src/test/resources/release-" + release + ".tar.gz");
    runner.startProgram(Path.of("tar"), "--no-same-owner -xzf " + archive, Map.of()).expectExit(0);
    Path settings = directory.resolve("cluster/cluster.json");
    int port = LoopbackPorts.selectAddresses(1).getFirst().nodePort();
    Files.writeString(
        settings,
        Files.readString(settings).replaceAll("\"node_port\": \\d+", "\"node_port\": " + port));
    return ApiJson.GSON
        .fromJson(Files.readString(directory.resolve("jobs.json")), JobList.class)
        .jobs();
  }

  private List<JobStatus> unpackFixture(CommandRunner runner, String release) throws Exception {
    List<JobStatus> jobs = unpackArchive(runner, release);
    // The sources of the accepted jobs are gone. These copies serve only the verifier.
    runner.runWinnow(0, "generate graph --edges=16000 --vertices=3000 --output=edges.csv");
    runner.runWinnow(
        0, "generate graph --edges=5000 --vertices=1000 --ids=names --output=names.csv");
    runner.runWinnow(0, "generate points --points=5000 --output=points.csv");
    runner.runWinnow(0, "verify-batch night.json --results expected");
    return jobs;
  }

  private void checkJob(CommandRunner runner, JobStatus stored) throws Exception {
    String name = stored.name();
    String selection = stored.id() + " --cluster cluster";
    if (name.startsWith(ACCEPTED_PREFIX)) {
      runner.runWinnow(0, "wait " + selection);
    } else {
      assertThat(runner.runWinnow(0, "status --json " + selection).readJson(JobStatus.class))
          .usingRecursiveComparison()
          .ignoringExpectedNullFields()
          .isEqualTo(stored);
    }
    if (stored.state() == JobState.REFUSED) {
      return;
    }
    runner.runWinnow(0, "result %s --output %s.csv".formatted(selection, name));
    if (name.startsWith(ACCEPTED_PREFIX) && name.endsWith("centers")) {
      // A later release may choose other centers.
      runner.runWinnow(0, "verify kmeans --k 200 --input points.csv --result " + name + ".csv");
    } else {
      assertThat(directory.resolve(name + ".csv"))
          .hasSameBinaryContentAs(
              directory.resolve(
                  "expected/" + name.replaceFirst(ACCEPTED_PREFIX + "(later-)?", "") + ".csv"));
    }
  }
}
