package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClusterSettingsTest {
  private static final String PATH = "/v1/cluster/settings";

  @TempDir Path directory;

  @Test
  void rejectsACoordinatorThatDisagreesAndKeepsServing() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      cluster.waitForLeader();
      cluster.nodes.remove(2).close();
      cluster.startNode(2, new SettingsOverrides(0.5, 5_000L, 100, null), null);
      assertRejected(
          cluster,
          "has --max-input-fraction 0.5 --retention 5s but the cluster has"
              + " --max-input-fraction 1.0 --retention 1d");

      cluster.resizeList(5);
      cluster.startWithEmptyDisk(2);
      assertRejected(cluster, "lists 5 coordinators but this cluster has 3");

      cluster.resizeList(3);
      cluster.startNode(2, SettingsOverrides.NONE, null);
      assertThat(cluster.callApi("POST", PATH, "{}", ReplicatedSettings.class))
          .isEqualTo(new ReplicatedSettings(1, 86_400_000, 100, 3_600_000));
    }
  }

  @Test
  void appliesAChangeAtOnceAndKeepsItAcrossARestart() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.callApi("POST", "/v1/jobs", "{\"job\": {\"type\": \"other\"}}", 200);
      for (String body :
          List.of("{'retention_millis': 0}", "{'max_input_fraction': 2}", "{'retention': 1}")) {
        cluster.callApi("POST", PATH, body.replace('\'', '"'), 400);
      }
      cluster.callApi("GET", "/v1/jobs/1", "", 200);

      cluster.callApi("POST", PATH, "{\"retention_millis\": 1, \"max_input_fraction\": 0.25}", 200);

      cluster.waitForResponse(0, "GET", "/v1/jobs/1", "JOB_NOT_FOUND");
      cluster.stopNodes();
      cluster.startNode(0, SettingsOverrides.NONE, null);
      assertThat(cluster.callApi("POST", PATH, "{}", ReplicatedSettings.class))
          .isEqualTo(new ReplicatedSettings(0.25, 1, 100, 3_600_000));
      assertThat(cluster.callApi("GET", "/v1/cluster", "", ClusterStatus.class).maxInputFraction())
          .isEqualTo(0.25);
    }
  }

  @Test
  void reportsAnIdleCoordinatorWhoseDiskFailsAsDegraded() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      int leader = cluster.waitForLeader();
      int follower = (leader + 1) % 3;
      String submission = CoordinatorFixtures.createSubmissionJson("unfinished", "");
      String jobId = cluster.callApi("POST", "/v1/jobs", submission, JobStatus.class).id();
      try (Stream<Path> roots = Files.list(cluster.getDataDirectory(follower).resolve("raft"))) {
        Path probe = roots.filter(Files::isDirectory).findFirst().orElseThrow().resolve("probe");
        Files.deleteIfExists(probe);
        Files.createDirectory(probe);
      }

      cluster.waitForResponse(follower, "GET", "/ready", "Cannot write to");

      cluster.waitForResponse(follower, "GET", "/metrics", "degraded{reason=\"Cannot write to");
      cluster.waitForResponse(
          leader,
          "GET",
          "/v1/jobs/" + jobId + "/events",
          "coordinator-" + follower + " is degraded: Cannot write to");
      cluster.nodes.remove(follower);
      ClusterStatus.Node node =
          cluster.callApi("GET", "/v1/cluster", "", ClusterStatus.class).nodes().get(follower);
      assertThat(node.state()).isEqualTo("DEGRADED");
      assertThat(node.reason()).contains(cluster.getDataDirectory(follower).toString());
    }
  }

  private static void assertRejected(CoordinatorCluster cluster, String expectedMessage) {
    try (CoordinatorNode node = cluster.nodes.remove(2)) {
      assertThatThrownBy(node::awaitTermination)
          .isInstanceOf(ConfigurationRejectedException.class)
          .hasMessageContaining(expectedMessage);
    }
  }
}
