package com.bilwater.winnow.bench.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LoopbackPorts;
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

/**
 * Opens the data directories that {@code bench/write_release_fixture.py} wrote with release 1.0.0.
 */
class UpgradeIT {
  private static final String ACCEPTED_PREFIX = "accepted-";

  @TempDir Path directory;

  @Test
  void opensTheDataOfTheFirstRelease() throws Exception {
    CommandRunner runner = new CommandRunner(directory);
    Path archive =
        CommandRunner.REPOSITORY.resolve("bench/src/test/resources/release-1.0.0.tar.gz");
    runner.startProgram(Path.of("tar"), "--no-same-owner -xzf " + archive, Map.of()).expectExit(0);
    Path settings = directory.resolve("cluster/cluster.json");
    int port = LoopbackPorts.selectAddresses(1).getFirst().nodePort();
    Files.writeString(
        settings,
        Files.readString(settings).replaceAll("\"node_port\": \\d+", "\"node_port\": " + port));
    // The sources of the accepted jobs are gone. These copies serve only the verifier.
    runner.runWinnow(0, "generate graph --edges=16000 --vertices=3000 --output=edges.csv");
    runner.runWinnow(
        0, "generate graph --edges=5000 --vertices=1000 --ids=names --output=names.csv");
    runner.runWinnow(0, "generate points --points=5000 --output=points.csv");
    runner.runWinnow(0, "verify-batch night.json --results expected");

    List<JobStatus> jobs =
        ApiJson.GSON
            .fromJson(Files.readString(directory.resolve("jobs.json")), JobList.class)
            .jobs();
    assertThat(jobs).hasSize(9);
    assertThat(jobs).anyMatch(job -> job.result() == null && !job.rounds().isEmpty());
    try {
      runner.runWinnow(0, "cluster up cluster");
      for (JobStatus job : jobs) {
        checkJob(runner, job);
      }
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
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
    if (name.equals(ACCEPTED_PREFIX + "centers")) {
      // A later release may choose other centers.
      runner.runWinnow(0, "verify kmeans --k 200 --input points.csv --result " + name + ".csv");
    } else {
      assertThat(directory.resolve(name + ".csv"))
          .hasSameBinaryContentAs(
              directory.resolve("expected/" + name.replace(ACCEPTED_PREFIX, "") + ".csv"));
    }
  }
}
