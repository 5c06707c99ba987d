package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.cli.cluster.LocalNode;
import com.bilwater.winnow.cli.node.NodeCommandLine;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ResumeOutcome;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook for a restart after which a coordinator stays down or has lost its disk. */
class ResumeIT {
  private static final int JOB_COUNT = 40;
  private static final String BATCH = "batch night/night.json --cluster cluster --json --output ";

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @Test
  void aNightGivesIdenticalResultsAfterFourOfFiveCoordinatorsResume() throws Exception {
    CommandRunner runner = new CommandRunner(directory);
    runner.runWinnow(0, "generate night --scale 0.005 --seed 38 --output night");
    try {
      runner.runWinnow(
          0, "cluster up cluster --workers 3 --coordinators 5 --worker-option warm-up=false");
      LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"));
      WinnowClient client = cluster.createClient(null);
      Execution batch = runner.startProgram(CommandRunner.WINNOW, BATCH + "interrupted", Map.of());
      processes.add(batch.process());
      CommandRunner.waitUntil(() -> countJobs(client.listJobs(), JobState.SUCCEEDED) > 0);
      List<JobStatus> jobsBefore = client.listJobs();
      Instant killTime = killCoordinators(cluster);
      for (LocalNode node : cluster.listNodes().subList(0, 4)) {
        startNode(cluster, node);
      }

      CommandRunner.waitUntil(
          () ->
              runner
                  .runWinnow(5, "cluster status cluster")
                  .readStderr()
                  .contains("'winnow cluster resume --without 4'"));
      assertThat(runner.runWinnow(1, "cluster resume --without 3 --cluster cluster").readStderr())
          .contains("coordinator-3 is running with a complete log");
      assertThat(batch.process().isAlive()).isTrue();
      Instant resumeTime = Instant.now();
      assertThat(resumeWithoutCoordinator4(runner)).isTrue();
      Instant leaderTime = Instant.now();

      List<JobStatus> jobs = batch.expectExit(0).readJson(JobList.class).jobs();
      System.out.printf(
          "States at the kill: %s; outage %s; command %s; rerun tasks %d%n",
          jobsBefore.stream()
              .collect(Collectors.groupingBy(JobStatus::state, Collectors.counting())),
          Duration.between(killTime, leaderTime),
          Duration.between(resumeTime, leaderTime),
          jobs.stream().mapToLong(JobStatus::rerunTaskCount).sum());
      assertThat(countJobs(jobs, JobState.SUCCEEDED)).isEqualTo(JOB_COUNT);
      assertThat(jobs)
          .extracting(JobStatus::id)
          .containsAll(jobsBefore.stream().map(JobStatus::id).toList());
      assertThat(resumeWithoutCoordinator4(runner)).isFalse();
      runner.runWinnow(0, "verify-batch night/night.json --results interrupted");

      replaceCoordinator4(runner, cluster);
      for (JobStatus job : runner.runWinnow(0, BATCH + "expected").readJson(JobList.class).jobs()) {
        assertThat(directory.resolve("interrupted/" + job.name() + ".csv"))
            .hasDigest("SHA-256", job.result().digest());
      }
      assertThat(countJobs(client.listJobs(), JobState.SUCCEEDED)).isEqualTo(2 * JOB_COUNT);
    } finally {
      for (Process process : processes) {
        process.destroyForcibly().waitFor();
      }
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  @Test
  void clusterUpExitsWithTheCommandThatTheClusterNeeds() throws Exception {
    CommandRunner runner = new CommandRunner(directory);
    try {
      runner.runWinnow(
          0, "cluster up cluster --workers 2 --coordinators 3 --worker-option warm-up=false");
      runner.runWinnow(0, "cluster down cluster");
      Files.move(directory.resolve("cluster/data/coordinator-2"), directory.resolve("lost"));

      assertThat(runner.runWinnow(5, "cluster up cluster").readStderr())
          .contains("running, but not ready", "'winnow cluster resume --without 2'");
      runner.runWinnow(0, "cluster resume --without 2 --cluster cluster");
      runner.runWinnow(0, "cluster up cluster");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }

  private static long countJobs(List<JobStatus> jobs, JobState state) {
    return jobs.stream().filter(job -> job.state() == state).count();
  }

  private static Instant killCoordinators(LocalCluster cluster) throws Exception {
    List<LocalNode> nodes = cluster.listNodes().subList(0, 5);
    List<ProcessHandle> handles =
        nodes.stream().map(node -> node.findProcess().orElseThrow()).toList();
    handles.forEach(ProcessHandle::destroyForcibly);
    Instant killTime = Instant.now();
    CommandRunner.waitUntil(() -> nodes.stream().allMatch(node -> node.findProcess().isEmpty()));
    return killTime;
  }

  private Process startNode(LocalCluster cluster, LocalNode node) throws Exception {
    Process process =
        new ProcessBuilder(NodeCommandLine.createCommand(cluster.createNodeSettings(node)))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(node.getLogFile().toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private static boolean resumeWithoutCoordinator4(CommandRunner runner) throws Exception {
    return runner
        .runWinnow(0, "cluster resume --without 4 --cluster cluster --json")
        .readJson(ResumeOutcome.class)
        .resumed();
  }

  /** The excluded directory is refused. With an empty one, a later restart needs no command. */
  private void replaceCoordinator4(CommandRunner runner, LocalCluster cluster) throws Exception {
    LocalNode excluded = cluster.listNodes().get(4);
    Process process = startNode(cluster, excluded);
    CommandRunner.waitUntil(() -> !process.isAlive());
    assertThat(process.exitValue()).isEqualTo(1);
    assertThat(excluded.getLogFile()).content().contains("'cluster resume' excluded one of them");
    Files.move(excluded.getDataDirectory(), directory.resolve("excluded"));
    startNode(cluster, excluded);
    WinnowClient client = cluster.createClient(null);
    CommandRunner.waitUntil(() -> client.getClusterStatus().nodes().get(4).state().equals("UP"));
    for (Process coordinator : processes) {
      coordinator.destroy();
      coordinator.waitFor();
    }
    runner.runWinnow(0, "cluster up cluster");
  }
}
