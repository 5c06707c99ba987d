package com.bilwater.winnow.server.coordinator;

import static com.bilwater.winnow.server.coordinator.CatalogRecoveryTest.getJob;
import static com.bilwater.winnow.server.coordinator.CatalogRecoveryTest.submitJob;
import static com.bilwater.winnow.server.coordinator.CoordinatorCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.RecoveryOutcome;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes whose data is of different histories of the catalog stop, and delete nothing. */
@Timeout(120)
class CatalogHistoryTest {
  @TempDir Path directory;

  @Test
  void rejectsAKnownWorkerWithBlocksOfAnotherCatalogUntilTheirLossIsAccepted() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      var mounted = createRegistration(cluster, submitJob(cluster));
      cluster.stopNodes();
      cluster.startWithEmptyDisk(0);
      cluster.sendAcknowledged(createRegistration(cluster, 0));
      assertThat(submitJob(cluster)).isEqualTo(mounted.highestJobId());

      assertLossReported(cluster, mounted);

      recoverCluster(cluster);
      assertThat(cluster.callNodePort(0, mounted))
          .isEqualTo(new MembershipMessage.JoinCatalog(getCatalogId(cluster)));
    }
  }

  @ParameterizedTest(name = "workerRestarted={0}")
  @CsvSource({"false", "true"})
  void deletesAJobThatARollbackLostOnlyAfterARecovery(boolean workerRestarted) throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.sendAcknowledged(createRegistration(cluster, 0));
      cluster.stopNodes();
      cluster.saveDisk(0);
      cluster.startNode(0, SETTINGS, null);
      long lostJobId = submitJob(cluster);
      var registration = createRegistration(cluster, lostJobId);
      var heartbeat =
          CoordinatorFixtures.createHeartbeat(
              registration.worker(),
              null,
              List.of(),
              List.of(new MembershipMessage.HeldJob(lostJobId, -1, 1)));
      cluster.stopNodes();
      cluster.startWithSavedDisk(0);

      assertLossReported(cluster, workerRestarted ? registration : heartbeat);

      recoverCluster(cluster);
      cluster.sendAcknowledged(registration);
      var reply = (MembershipMessage.HeartbeatReply) cluster.callNodePort(0, heartbeat);
      assertThat(reply.retiredJobs())
          .extracting(MembershipMessage.RetiredJob::jobId)
          .containsExactly(lostJobId);
    }
  }

  @ParameterizedTest(name = "restored={0}")
  @CsvSource({"false", "true"})
  void refusesACoordinatorWithAnUnrelatedLogAndChangesNeitherLog(boolean restored)
      throws Exception {
    Path backup = directory.resolve("backup");
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      cluster.downloadBackup(backup);
      long oldJobId = submitJob(cluster);
      cluster.stopNodes();
      for (int index = 0; index < 3; index++) {
        cluster.saveDisk(index);
        FileUtils.deleteFully(cluster.getDataDirectory(index));
        cluster.startNode(index, SETTINGS, restored && index == 0 ? backup : null);
      }
      submitJob(cluster);
      long newJobId = submitJob(cluster);
      cluster.nodes.remove(2).close();

      cluster.startWithSavedDisk(2);

      try (CoordinatorNode node = cluster.nodes.remove(2)) {
        assertThatThrownBy(node::awaitTermination)
            .isInstanceOf(ConfigurationRejectedException.class)
            .hasMessageContaining("is unrelated to that of coordinator-0 and coordinator-1");
      }
      assertThat(getJob(cluster, newJobId).state()).isEqualTo(JobState.LOADING);
      cluster.stopNodes();
      cluster.startWithSavedDisk(0);
      cluster.startWithSavedDisk(1);
      cluster.startNode(2, SETTINGS, null);
      assertThat(getJob(cluster, oldJobId).state()).isEqualTo(JobState.LOADING);
      cluster.callApi("GET", "/v1/jobs/" + newJobId, "", 404);
    }
  }

  @Test
  void completesARestoreThatWasInterruptedBeforeTheFirstElection() throws Exception {
    Path backup = directory.resolve("backup");
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      long jobId = submitJob(cluster);
      cluster.downloadBackup(backup);
      cluster.stopNodes();
      for (int index = 0; index < 3; index++) {
        FileUtils.deleteFully(cluster.getDataDirectory(index));
        cluster.startNode(index, SETTINGS, backup);
        cluster.stopNodes();
      }

      for (int index = 0; index < 3; index++) {
        cluster.startNode(index, SETTINGS, null);
      }

      assertThat(getJob(cluster, jobId).reason())
          .hasFieldOrPropertyWithValue("code", ErrorCode.CATALOG_RECOVERED);
    }
  }

  @Test
  void keepsTheBackupOfAnotherCatalog() throws Exception {
    Path previous = directory.resolve("previous");
    Path current = directory.resolve("current");
    Path empty = directory.resolve("empty");
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.downloadBackup(previous);
      submitJob(cluster);
      cluster.downloadBackup(current);
      cluster.stopNodes();
      cluster.startWithEmptyDisk(0);
      cluster.downloadBackup(empty);
    }

    BackupReplacement.checkReplacement(current, previous);
    BackupReplacement.checkReplacement(empty, directory.resolve("absent"));
    assertThatThrownBy(() -> BackupReplacement.checkReplacement(empty, current))
        .hasMessageContaining("is a backup of catalog");
  }

  static long getCatalogId(CoordinatorCluster cluster) throws Exception {
    var unmarked = CoordinatorFixtures.createRegistration("unmarked", 1, cluster.workerAddress);
    return cluster.callNodePort(cluster.waitForLeader(), unmarked)
            instanceof MembershipMessage.JoinCatalog(long catalogId)
        ? catalogId
        : unmarked.catalogId();
  }

  private static MembershipMessage.RegisterWorker createRegistration(
      CoordinatorCluster cluster, long highestJobId) throws Exception {
    return CoordinatorCluster.copyRegistration(
        CoordinatorFixtures.createRegistration("a", 1, cluster.workerAddress),
        highestJobId,
        getCatalogId(cluster));
  }

  private static void assertLossReported(CoordinatorCluster cluster, Message request)
      throws Exception {
    for (String route :
        List.of("POST /v1/jobs", "GET /v1/cluster/backup", "POST /v1/cluster/check")) {
      assertThat(cluster.callNodePort(cluster.waitForLeader(), request))
          .isInstanceOf(Message.Failure.class);
      String[] methodAndPath = route.split(" ", 2);
      assertThat(cluster.callApi(methodAndPath[0], methodAndPath[1], "", 503).body())
          .contains("have lost data");
    }
  }

  private static void recoverCluster(CoordinatorCluster cluster) throws Exception {
    assertThat(
            cluster.callApi("POST", "/v1/cluster/recover", "", RecoveryOutcome.class).recovered())
        .isTrue();
  }
}
