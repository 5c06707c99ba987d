package com.bilwater.winnow.server.coordinator;

import static com.bilwater.winnow.server.coordinator.CoordinatorCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.RecoveryOutcome;
import com.bilwater.winnow.protocol.api.ResumeOutcome;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever happens to the coordinators' disks, no job id is issued twice. */
@Timeout(120)
class CatalogRecoveryTest {
  private static final String RECOVER_PATH = "/v1/cluster/recover";
  private static final String RESUME_PATH = "/v1/cluster/resume";

  @TempDir Path directory;

  @Test
  void skipsIdsAfterTheDataDirectoryIsRolledBack() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      assertThat(submitJob(cluster)).isEqualTo(1);
      cluster.stopNodes();
      Path data = cluster.getDataDirectory(0);
      Path copy = directory.resolve("copy");
      try (Stream<Path> paths = Files.walk(data)) {
        for (Path path : paths.toList()) {
          Files.copy(path, copy.resolve(data.relativize(path)));
        }
      }
      cluster.startNode(0, SETTINGS, null);
      long lostJobId = submitJob(cluster);
      cluster.stopNodes();
      FileUtils.deleteFully(data);
      Files.move(copy, data);

      cluster.startNode(0, SETTINGS, null);

      assertThat(submitJob(cluster)).isGreaterThan(lostJobId);
      assertThat(getJob(cluster, 1).state()).isEqualTo(JobState.LOADING);
      cluster.waitForResponse(0, "GET", "/metrics", "winnow_jobs_submitted_total 2\n");
    }
  }

  @ParameterizedTest(name = "from {0} to {1} coordinators, of which {2} read the backup")
  @CsvSource({"3,5,1", "1,3,3", "3,1,1"})
  void restoresABackupIntoAClusterOfAnySize(int oldCount, int newCount, int restoringCount)
      throws Exception {
    Path backup = directory.resolve("backup");
    try (var cluster = new CoordinatorCluster(directory, oldCount, false)) {
      cluster.callApi("POST", "/v1/jobs/" + submitJob(cluster) + "/cancel", "", 200);
      long unfinishedJobId = submitJob(cluster);
      cluster.downloadBackup(backup);
      long lostJobId = submitJob(cluster);
      cluster.stopNodes();

      cluster.resizeList(newCount);
      for (int index = 0; index < newCount; index++) {
        FileUtils.deleteFully(cluster.getDataDirectory(index));
        cluster.startNode(index, SETTINGS, index < restoringCount ? backup : null);
      }

      assertThat(cluster.callApi("GET", "/v1/jobs", "", JobList.class).jobs()).hasSize(2);
      assertThat(getJob(cluster, 1).state()).isEqualTo(JobState.CANCELLED);
      assertThat(getJob(cluster, unfinishedJobId).reason().code())
          .isEqualTo(ErrorCode.CATALOG_RECOVERED);
      long newJobId = submitJob(cluster);
      assertThat(newJobId).isGreaterThan(lostJobId);

      cluster.stopNodes();
      for (int index = 0; index < newCount; index++) {
        cluster.startNode(index, SETTINGS, null);
      }
      assertThat(getJob(cluster, newJobId).state()).isEqualTo(JobState.LOADING);
    }
  }

  @Test
  void refusesWorkerPartsAfterARestoreUntilTheWorkersAreConfirmed() throws Exception {
    Path backup = directory.resolve("backup");
    String body = "{\"job\": {\"type\": \"test\", \"input\": \"worker:///parts\"}}";
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.downloadBackup(backup);
      cluster.stopNodes();
      FileUtils.deleteFully(cluster.getDataDirectory(0));
      cluster.startNode(0, SETTINGS, backup);

      assertThat(cluster.callApi("POST", "/v1/jobs", body, JobStatus.class).reason().message())
          .contains("confirm-workers");
      cluster.callApi("POST", "/v1/cluster/confirm-workers", "", 204);
      assertThat(cluster.callApi("POST", "/v1/jobs", body, JobStatus.class).state())
          .isEqualTo(JobState.LOADING);
    }
  }

  @Test
  void keepsADiskChangeIfOnlyTheListOfWorkersIsConfirmed() throws Exception {
    Path backup = directory.resolve("backup");
    String path = "/v1/cluster/confirm-workers";
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.downloadBackup(backup);
      cluster.stopNodes();
      FileUtils.deleteFully(cluster.getDataDirectory(0));
      cluster.startNode(0, SETTINGS, backup);
      registerWithNewDirectory(cluster, 1);
      registerWithNewDirectory(cluster, 2);

      assertThat(cluster.callApi("POST", path, "", 400).body()).contains("[a]", "--changed-disks");
      assertThat(cluster.callApi("GET", "/v1/cluster", "", 200).body()).contains("empty data");
      cluster.callApi("POST", path + "?changed_disks=true", "", 204);
      assertThat(cluster.callApi("GET", "/v1/cluster", "", 200).body())
          .doesNotContain("empty data");

      registerWithNewDirectory(cluster, 3);
      cluster.callApi("POST", path, "", 204);
    }
  }

  private static void registerWithNewDirectory(CoordinatorCluster cluster, int incarnation)
      throws Exception {
    var worker =
        CoordinatorFixtures.createRegistration("a", incarnation, cluster.workerAddress).worker();
    long catalogId = CatalogHistoryTest.getCatalogId(cluster);
    var disks = new DiskIdentity(incarnation, null);
    cluster.sendAcknowledged(
        new MembershipMessage.RegisterWorker(
            worker, "5", 1, 1, "/d", 0, catalogId, 0, incarnation, null, 0, disks));
  }

  @Test
  void refusesABackupThatIsDamagedForeignOrWouldReplaceALog() throws Exception {
    Path backup = directory.resolve("backup");
    Path foreignBackup = directory.resolve("foreign-backup");
    try (var other = new CoordinatorCluster(directory.resolve("other"), 1, false)) {
      other.downloadBackup(foreignBackup);
    }
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      cluster.downloadBackup(backup);
      submitJob(cluster);
      byte[] content = Files.readAllBytes(backup);
      Path truncated =
          Files.write(directory.resolve("truncated"), Arrays.copyOf(content, content.length - 1));
      cluster.nodes.remove(2).close();

      assertThatThrownBy(() -> cluster.startNode(2, SETTINGS, backup))
          .hasMessageContaining("requires an empty data directory");
      FileUtils.deleteFully(cluster.getDataDirectory(2));
      assertThatThrownBy(() -> cluster.startNode(2, SETTINGS, truncated))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("does not match its checksum");
      assertThatThrownBy(() -> cluster.startNode(2, SETTINGS, foreignBackup))
          .hasMessageContaining("but the credentials are of cluster");
      cluster.startNode(2, SETTINGS, backup);
      try (CoordinatorNode node = cluster.nodes.remove(2)) {
        assertThatThrownBy(node::awaitTermination)
            .isInstanceOf(ConfigurationRejectedException.class)
            .hasMessageContaining("The backup was not restored");
      }

      assertThat(getJob(cluster, 1).state()).isEqualTo(JobState.LOADING);
    }
  }

  @Test
  void stopsAfterTheLossOfTwoDisksAndEndsUnfinishedJobsOnlyOnce() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      long oldJobId = submitJob(cluster);
      assertThat(cluster.callApi("POST", RECOVER_PATH, "", 503).body())
          .contains("Start the workers");
      assertThat(getJob(cluster, oldJobId).state()).isEqualTo(JobState.LOADING);
      int survivor = cluster.waitForLeader();
      int[] others = {(survivor + 1) % 3, (survivor + 2) % 3};
      Arrays.stream(others).forEach(index -> cluster.nodes.remove(index).close());
      cluster.waitForResponse(survivor, "GET", "/v1/jobs", "start a replacement with the same");
      for (int index : others) {
        cluster.startWithEmptyDisk(index);
      }
      cluster.waitForResponse(others[0], "GET", "/ready", "cluster recover --accept-data-loss");

      cluster.waitForResponse(others[0], "POST", RECOVER_PATH, "\"recovered\":true");

      assertThat(getJob(cluster, oldJobId).reason().code()).isEqualTo(ErrorCode.CATALOG_RECOVERED);
      long newJobId = submitJob(cluster);
      assertThat(newJobId).isGreaterThan(oldJobId + 1);
      Arrays.stream(others).forEach(index -> cluster.nodes.remove(index).close());
      for (int index : others) {
        cluster.startNode(index, SETTINGS, null);
      }
      assertThat(getJob(cluster, newJobId).state()).isEqualTo(JobState.LOADING);
    }
  }

  @Test
  void reportsNoLossOnlyOnceTheWorkersHaveRegistered() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      long jobId = submitJob(cluster);
      registerWithNewDirectory(cluster, 1);
      cluster.stopNodes();
      cluster.startNode(0, SETTINGS, null);

      assertThat(cluster.callApi("POST", RECOVER_PATH, "", 503).body()).contains("must register");
      registerWithNewDirectory(cluster, 1);

      assertThat(cluster.callApi("POST", RECOVER_PATH, "", RecoveryOutcome.class).recovered())
          .isFalse();
      assertThat(getJob(cluster, jobId).state()).isEqualTo(JobState.LOADING);
    }
  }

  @Test
  void refusesABackupWithOtherSettingsBeforeItRestoresAnything() throws Exception {
    Path backup = directory.resolve("backup");
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      long jobId = submitJob(cluster);
      cluster.downloadBackup(backup);
      cluster.stopNodes();
      FileUtils.deleteFully(cluster.getDataDirectory(0));
      var changed = new SettingsOverrides(null, 2 * SETTINGS.retentionMillis(), null, null);

      assertThatThrownBy(() -> cluster.startNode(0, changed, backup))
          .isInstanceOf(ConfigurationRejectedException.class)
          .hasMessageContainingAll("--retention 2d", "--retention 1d");

      cluster.startNode(0, SETTINGS, backup);
      assertThat(getJob(cluster, jobId).reason().code()).isEqualTo(ErrorCode.CATALOG_RECOVERED);
    }
  }

  @Test
  void resumesWithoutAnEmptyCoordinatorAndKeepsUnfinishedJobs() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      long jobId = submitJob(cluster);
      for (String body : List.of("{}", "{\"without\": [null]}", "{\"without\": [1, 2]}")) {
        assertThat(cluster.callApi("POST", RESUME_PATH, body, 400).body()).contains("without");
      }
      String body = "{\"without\": [2]}";
      assertThat(cluster.callApi("POST", RESUME_PATH, body, ResumeOutcome.class).resumed())
          .isFalse();
      cluster.stopNodes();
      cluster.startNode(0, SETTINGS, null);
      cluster.startNode(1, SETTINGS, null);
      cluster.waitForResponse(1, "GET", "/metrics", "\nwinnow_coordinator_missing_members 1");
      cluster.startWithEmptyDisk(2);
      cluster.waitForResponse(0, "GET", "/ready", "coordinator-2 started empty");
      cluster.waitForResponse(0, "GET", "/v1/cluster", "'winnow cluster resume --without 2'");
      cluster.waitForResponse(1, "GET", "/metrics", "\nwinnow_coordinator_waiting_for_resume 1");

      String token = cluster.credentials.getClientToken();
      assertThat(cluster.sendRequest(0, "POST", RESUME_PATH, body, null).statusCode())
          .isEqualTo(401);
      while (cluster.sendRequest(0, "POST", RESUME_PATH, body, token).statusCode() == 503) {
        Thread.sleep(20);
      }

      assertThat(getJob(cluster, jobId).state()).isEqualTo(JobState.LOADING);
      assertThat(submitJob(cluster)).isGreaterThan(jobId);
      cluster.waitForResponse(1, "GET", "/metrics", "\nwinnow_coordinator_waiting_for_resume 0");
    }
  }

  @ParameterizedTest(name = "registeredBefore={0} highestJobId={1}")
  @CsvSource({"false,1", "true,9000000000000"})
  void rejectsAWorkerWithUnknownJobsUntilTheLossIsAccepted(
      boolean registeredBefore, long highestJobId) throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      var empty = CoordinatorFixtures.createRegistration("a", 1, cluster.workerAddress);
      if (registeredBefore) {
        cluster.sendAcknowledged(empty);
      }
      submitJob(cluster);
      var registration =
          CoordinatorCluster.copyRegistration(
              empty, highestJobId, CatalogHistoryTest.getCatalogId(cluster));

      var rejection = (Message.Failure) cluster.callNodePort(0, registration);

      assertThat(rejection.reason().message()).contains("cluster recover --accept-data-loss");
      assertThat(cluster.callApi("POST", "/v1/jobs", "{}", 503).body()).contains("have lost data");
      assertThat(cluster.callApi("POST", RECOVER_PATH, "", RecoveryOutcome.class).recovered())
          .isTrue();
      cluster.sendAcknowledged(registration);
      assertThat(submitJob(cluster)).isGreaterThan(highestJobId);
    }
  }

  static long submitJob(CoordinatorCluster cluster) throws Exception {
    String body = CoordinatorFixtures.createSubmissionJson(UUID.randomUUID().toString(), "");
    return Long.parseLong(cluster.callApi("POST", "/v1/jobs", body, JobStatus.class).id());
  }

  static JobStatus getJob(CoordinatorCluster cluster, long jobId) throws Exception {
    return cluster.callApi("GET", "/v1/jobs/" + jobId, "", JobStatus.class);
  }
}
