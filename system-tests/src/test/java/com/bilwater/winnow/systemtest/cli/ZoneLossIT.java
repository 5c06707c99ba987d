package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Zones and {@code input-replicas} on a local cluster of real processes. */
class ZoneLossIT {
  @TempDir Path directory;
  private CommandRunner runner;

  @BeforeEach
  void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    runWinnow(
        0,
        "cluster up cluster --workers 4 --zones 2 --coordinators 1 --worker-option warm-up=false"
            + " --coordinator-option worker-timeout=3s");
  }

  @AfterEach
  void stopCluster() throws Exception {
    runner.runWinnow(0, "cluster down cluster");
  }

  private String runWinnow(int expectedStatus, String arguments) throws Exception {
    Execution execution =
        runner
            .startProgram(CommandRunner.WINNOW, arguments, Map.of("WINNOW_CLUSTER", "cluster"))
            .expectExit(expectedStatus);
    return expectedStatus == 0 ? execution.readStdout() : execution.readStderr();
  }

  private List<ClusterStatus.Node> listWorkers(String command) throws Exception {
    return ApiJson.GSON
        .fromJson(runWinnow(0, command + " --json"), ClusterStatus.class)
        .nodes()
        .stream()
        .filter(node -> node.role().equals("worker"))
        .toList();
  }

  @Test
  void jobWithoutItsSourceSurvivesALostZone() throws Exception {
    runWinnow(0, "generate points --points 200000 --output points.csv");
    assertThat(runWinnow(2, "cluster configure --input-replicas 4"))
        .contains("input-replicas", "2 or 3");
    assertThat(runWinnow(0, "cluster configure --input-replicas 3"))
        .containsPattern("input-replicas\\W+3");
    runWinnow(0, "cluster configure --input-replicas 2");
    runWinnow(0, "run kmeans --input points.csv --k 300 --input-replicas 3 --output expected.csv");
    List<ClusterStatus.Node> lostWorkers = listWorkers("cluster undrain --zone zone-1");
    assertThat(lostWorkers)
        .extracting(ClusterStatus.Node::zone)
        .containsExactly("zone-1", "zone-1");

    runWinnow(0, "submit kmeans --input points.csv --k 300");
    Files.delete(directory.resolve("points.csv"));
    lostWorkers.forEach(worker -> ProcessHandle.of(worker.pid()).orElseThrow().destroyForcibly());

    runWinnow(0, "wait 2");
    runWinnow(0, "result 2 --output actual.csv");
    assertThat(directory.resolve("actual.csv"))
        .hasSameBinaryContentAs(directory.resolve("expected.csv"));
  }
}
