package com.bilwater.winnow.server.coordinator;

import static com.bilwater.winnow.server.coordinator.CatalogRecoveryTest.getJob;
import static com.bilwater.winnow.server.coordinator.CatalogRecoveryTest.submitJob;
import static com.bilwater.winnow.server.coordinator.CoordinatorCluster.SETTINGS;
import static com.bilwater.winnow.server.coordinator.CoordinatorCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.RecoveryOutcome;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.worker.WorkerNode;
import com.bilwater.winnow.server.worker.membership.CatalogPositionFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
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
      cluster.sendAcknowledged(createRegistration(cluster, 0));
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
            .isInstanceOf(IOException.class)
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

  @ParameterizedTest(name = "lossAccepted={0}")
  @CsvSource({"false", "true"})
  void stopsForARollbackThatLostNoSubmission(boolean lossAccepted) throws Exception {
    Path currentDisk = directory.resolve("current");
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      long jobId = submitJob(cluster);
      cluster.stopNodes();
      cluster.saveDisk(0);
      cluster.startNode(0, SETTINGS, null);
      cluster.callApi("POST", "/v1/jobs/" + jobId + "/cancel", "", 200);
      try (var _ = startWorker(cluster)) {
        waitUntil(() -> readStoredVersion() > 0);
      }
      cluster.stopNodes();
      Files.move(cluster.getDataDirectory(0), currentDisk);
      cluster.startWithSavedDisk(0);

      try (var worker = startWorker(cluster)) {
        cluster.waitForResponse(0, "GET", "/v1/cluster/check", "has seen change");
        assertThat(worker.isReady()).isFalse();
        assertThat(getJob(cluster, jobId).state()).isEqualTo(JobState.LOADING);
        cluster.callApi("POST", "/v1/jobs/" + jobId + "/cancel", "", 503);
        if (lossAccepted) {
          recoverCluster(cluster);
        }
      }

      if (!lossAccepted) {
        cluster.stopNodes();
        FileUtils.deleteFully(cluster.getDataDirectory(0));
        Files.move(currentDisk, cluster.getDataDirectory(0));
        cluster.startNode(0, SETTINGS, null);
      }
      try (var worker = startWorker(cluster)) {
        waitUntil(worker::isReady);
      }
      assertThat(getJob(cluster, jobId).reason().code())
          .isEqualTo(lossAccepted ? ErrorCode.CATALOG_RECOVERED : ErrorCode.CANCELLED);
    }
  }

  @Test
  void assignsNoDriverWhileAWorkerShowsARollback() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      long jobId = submitJob(cluster);
      String eventsPath = "/v1/jobs/" + jobId + "/events";
      String events = cluster.callApi("GET", eventsPath, "", 200).body();
      var rejected = createRegistration(cluster, jobId + 1);
      var admitted = CoordinatorFixtures.createRegistration("b", 1, cluster.workerAddress);

      for (int count = 0; count < 10; count++) {
        assertThat(cluster.callNodePort(0, rejected)).isInstanceOf(Message.Failure.class);
        cluster.sendAcknowledged(admitted);
        cluster.callNodePort(
            0, CoordinatorFixtures.createHeartbeat(admitted.worker(), null, List.of()));
        Thread.sleep(Leader.CHECK_INTERVAL_MILLIS);
      }

      assertThat(cluster.callApi("GET", eventsPath, "", 200).body()).isEqualTo(events);
      assertThat(cluster.callNodePort(0, createFailure(jobId)))
          .isInstanceOf(MembershipMessage.NotLeader.class);
    }
  }

  @Test
  void aNewLeaderReportsALossBeforeTheWorkerRegistersAgain() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      var rejected = createRegistration(cluster, submitJob(cluster) + 1);
      int leaderIndex = cluster.waitForLeader();
      // The followers poll the leader several times meanwhile.
      for (int count = 0; count < 20; count++) {
        leaderIndex = cluster.waitForLeader();
        assertThat(cluster.callNodePort(leaderIndex, rejected))
            .isNotInstanceOf(MembershipMessage.Registered.class);
        Thread.sleep(200);
      }

      cluster.nodes.remove(leaderIndex).close();

      assertThat(cluster.callApi("GET", "/metrics", "", 200).body())
          .contains("\nwinnow_catalog_loss_detected 1");
    }
  }

  @ParameterizedTest(name = "workerKnown={0}")
  @CsvSource({"false", "true"})
  void aRestartedCoordinatorDelaysASubmissionUntilTheWorkerShowsALoss(boolean workerKnown)
      throws Exception {
    // An overloaded machine can delay the registration beyond the leader's timeout.
    String body = "";
    for (int attempt = 0; attempt < 5 && !body.contains("have lost data"); attempt++) {
      body = submitBeforeRegistration(Files.createTempDirectory(directory, "cluster"), workerKnown);
    }

    assertThat(body).contains("have lost data");
  }

  /** Returns the response, and asserts that it reports the loss or follows the timeout of 3 s. */
  private static String submitBeforeRegistration(Path directory, boolean workerKnown)
      throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        var executor = Executors.newSingleThreadScheduledExecutor()) {
      if (workerKnown) {
        cluster.sendAcknowledged(createRegistration(cluster, 0));
      }
      var rejected = createRegistration(cluster, submitJob(cluster) + 1);
      cluster.stopNodes();
      long restartMillis = System.currentTimeMillis();
      cluster.startNode(0, SETTINGS, null);
      cluster.waitForLeader();

      var reply =
          executor.schedule(() -> cluster.callNodePort(0, rejected), 500, TimeUnit.MILLISECONDS);
      var response =
          cluster.sendRequest(
              0,
              "POST",
              "/v1/jobs",
              CoordinatorFixtures.createSubmissionJson("late", ""),
              cluster.credentials.getClientToken());

      long elapsedMillis = System.currentTimeMillis() - restartMillis;
      assertThat(response.body())
          .satisfiesAnyOf(
              body -> assertThat(body).contains("have lost data"),
              _ -> assertThat(elapsedMillis).isGreaterThanOrEqualTo(3_000));
      assertThat(reply.get()).isInstanceOf(Message.Failure.class);
      return response.body();
    }
  }

  @Test
  void aRestartedCoordinatorConfirmsNothingUntilItsRejectedWorkerIsRemoved() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.sendAcknowledged(createRegistration(cluster, 0));
      var rejected = createRegistration(cluster, submitJob(cluster) + 1);
      assertThat(cluster.callNodePort(0, rejected)).isInstanceOf(Message.Failure.class);

      cluster.stopNodes();
      cluster.startNode(0, SettingsOverrides.NONE, null);

      String submission = CoordinatorFixtures.createSubmissionJson("late", "");
      assertThat(cluster.callApi("POST", "/v1/jobs", submission, 503).body())
          .contains("must register", "cluster remove");
      cluster.callApi("POST", "/v1/cluster/settings", "{\"worker_timeout_millis\": 2000}", 200);
      cluster.waitForResponse(0, "GET", "/metrics", "winnow_workers{state=\"DOWN\"} 1");
      cluster.callApi("POST", "/v1/workers/remove", "{\"worker_id\": \"a\"}", 200);
      cluster.callApi("POST", "/v1/jobs", submission, 200);
    }
  }

  @Test
  void readinessShowsThatSubmissionsWaitForARegistration() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.sendAcknowledged(createRegistration(cluster, 0));
      cluster.stopNodes();
      cluster.startNode(0, SettingsOverrides.NONE, null);

      assertThat(cluster.callApi("GET", "/v1/cluster", "", 200).body()).contains("must register");
      assertThat(cluster.sendRequest(0, "GET", "/ready", "", null).body())
          .contains("must register");

      cluster.sendAcknowledged(createRegistration(cluster, 0));
      assertThat(cluster.callApi("GET", "/v1/cluster", "", 200).body())
          .doesNotContain("must register");
      assertThat(cluster.sendRequest(0, "GET", "/ready", "", null).body()).isEqualTo("ready\n");
    }
  }

  @Test
  void anOlderCopyConfirmsNoSubmissionBeforeItsWorkerRegisters() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.sendAcknowledged(createRegistration(cluster, 0));
      cluster.stopNodes();
      cluster.saveDisk(0);
      cluster.startNode(0, SETTINGS, null);
      cluster.sendAcknowledged(createRegistration(cluster, 0));
      var registration = createRegistration(cluster, submitJob(cluster));
      cluster.sendAcknowledged(registration);
      cluster.stopNodes();
      cluster.startWithSavedDisk(0);
      String submission = CoordinatorFixtures.createSubmissionJson("late", "");

      assertThat(cluster.callApi("POST", "/v1/jobs", submission, 503).body())
          .contains("must register");
      assertLossReported(cluster, registration);
    }
  }

  @Test
  void rejectsACommitOfAnotherCatalogWithTheSameLease() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.sendAcknowledged(createRegistration(cluster, 0));
      long jobId = submitJob(cluster);
      long catalogId = getCatalogId(cluster);
      Message commit = createFailure(jobId);

      for (long otherId : List.of(0L, catalogId + 1)) {
        assertThat(cluster.callNodePort(0, Message.ForCatalog.wrapRequest(otherId, commit)))
            .hasFieldOrPropertyWithValue("reason.code", ErrorCode.STALE_EPOCH);
        Message download = new CatalogMessage.GetResult(jobId);
        assertThat(cluster.callNodePort(0, Message.ForCatalog.wrapRequest(otherId, download)))
            .hasFieldOrPropertyWithValue("reason.code", ErrorCode.CLUSTER_UNAVAILABLE);
      }

      assertThat(getJob(cluster, jobId).state()).isEqualTo(JobState.LOADING);
      cluster.sendAcknowledged(Message.ForCatalog.wrapRequest(catalogId, commit));
      assertThat(getJob(cluster, jobId).state()).isEqualTo(JobState.REFUSED);
    }
  }

  @Test
  void aWorkerCarriesOutNoRequestOfAnotherCatalog() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        var worker = startWorker(cluster);
        var client =
            RpcClient.create(
                Message.class, cluster.credentials, TransportOptions.createDefault(false))) {
      waitUntil(worker::isReady);
      long catalogId = getCatalogId(cluster);
      String address = worker.getWorkerInfo().address();
      Message listing = new BlockMessage.ListBlocks(new JobLease(1, 1));

      assertThat(client.call(address, Message.ForCatalog.wrapRequest(catalogId, listing), TIMEOUT))
          .isInstanceOf(BlockMessage.BlockList.class);
      assertThatThrownBy(
              () -> client.call(address, Message.ForCatalog.wrapRequest(0, listing), TIMEOUT))
          .hasMessageContaining("the request is for catalog 0");
      Message processCall = Message.ForProcess.wrapRequest(worker.getWorkerInfo(), listing);
      assertThat(client.call(address, Message.ForCatalog.wrapRequest(0, processCall), TIMEOUT))
          .isEqualTo(new Message.Unreachable(false));
    }
  }

  @Test
  void aWorkerStopsAndKeepsADirectoryThatReplacesItsOwn() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        var worker = startWorker(cluster)) {
      waitUntil(() -> readStoredVersion() > 0);
      Path replacement = Files.createDirectory(directory.resolve("replacement"));
      Files.writeString(replacement.resolve("catalog-id"), "7 9\n");

      replaceDirectory(directory.resolve("worker"), replacement);
      cluster.callApi("POST", "/v1/cluster/confirm-workers", "", 204);

      assertThatThrownBy(worker::awaitTermination).hasMessageContaining("was replaced");
      assertThat(directory.resolve("worker/catalog-id")).hasContent("7 9");
    }
  }

  @Test
  void aCoordinatorStopsIfItsDirectoryIsReplaced() throws Exception {
    Path mount =
        Files.createSymbolicLink(
            directory.resolve("mount"), Files.createDirectory(directory.resolve("hidden")));
    try (var cluster = new CoordinatorCluster(mount, 1, false)) {
      submitJob(cluster);

      // Like a mount, the rename of a link is atomic. An absent directory gives another error.
      Path replacement = Files.createDirectories(directory.resolve("disk/coordinator-0"));
      Files.copy(cluster.getDataDirectory(0).resolve("identity"), replacement.resolve("identity"));
      Files.move(
          Files.createSymbolicLink(directory.resolve("link"), replacement.getParent()),
          mount,
          StandardCopyOption.ATOMIC_MOVE);

      assertThatThrownBy(cluster.nodes.get(0)::awaitTermination)
          .hasStackTraceContaining("was replaced");
    }
  }

  private void replaceDirectory(Path dataDirectory, Path replacement) throws IOException {
    Files.copy(dataDirectory.resolve("identity"), replacement.resolve("identity"));
    Files.move(dataDirectory, directory.resolve("hidden"));
    Files.move(replacement, dataDirectory);
  }

  @Test
  void aRunningWorkerForgetsTheFenceOfADeletedJobAfterARecovery() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        var client =
            RpcClient.create(
                Message.class, cluster.credentials, TransportOptions.createDefault(false))) {
      long jobId = submitJob(cluster);
      cluster.callApi("POST", "/v1/jobs/" + jobId + "/cancel", "", 200);
      Message listing = new BlockMessage.ListBlocks(new JobLease(jobId, 1_000_000));
      try (var worker = startWorker(cluster)) {
        String address = worker.getWorkerInfo().address();
        waitUntil(worker::isReady);
        assertThat(client.call(address, listing, TIMEOUT))
            .isInstanceOf(BlockMessage.BlockList.class);
        cluster.callApi("DELETE", "/v1/jobs/" + jobId, "", 204);
        waitUntil(() -> client.call(address, listing, TIMEOUT) instanceof Message.Failure);
        assertLossReported(cluster, createRegistration(cluster, jobId + 1));

        recoverCluster(cluster);

        waitUntil(() -> client.call(address, listing, TIMEOUT) instanceof BlockMessage.BlockList);
      }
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

  @Test
  void keepsABackupWithChangesThatARollbackLost() throws Exception {
    Path current = directory.resolve("current");
    Path older = directory.resolve("older");
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      submitJob(cluster);
      cluster.stopNodes();
      cluster.saveDisk(0);
      cluster.startNode(0, SETTINGS, null);
      submitJob(cluster);
      cluster.downloadBackup(current);
      cluster.stopNodes();
      cluster.startWithSavedDisk(0);
      cluster.downloadBackup(older);
    }

    BackupReplacement.checkReplacement(current, older);
    assertThatThrownBy(() -> BackupReplacement.checkReplacement(older, current))
        .hasMessageContaining("has changes that the coordinators lack");
  }

  @Test
  void keepsANewerBackupAfterTheRestoreOfAnOlderOne() throws Exception {
    Path older = directory.resolve("older");
    Path newer = directory.resolve("newer");
    Path restored = directory.resolve("restored");
    Path restarted = directory.resolve("restarted");
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.downloadBackup(older);
      submitJob(cluster);
      cluster.downloadBackup(newer);
      cluster.stopNodes();
      Files.move(cluster.getDataDirectory(0), directory.resolve("old-data"));
      cluster.startNode(0, SETTINGS, older);
      submitJob(cluster);
      cluster.downloadBackup(restored);
      cluster.stopNodes();
      cluster.startNode(0, SETTINGS, null);
      cluster.downloadBackup(restarted);
    }

    BackupReplacement.checkReplacement(restarted, restored);
    for (Path download : List.of(restored, restarted)) {
      BackupReplacement.checkReplacement(download, older);
      assertThatThrownBy(() -> BackupReplacement.checkReplacement(download, newer))
          .hasMessageContaining("has changes that the coordinators lack");
    }
  }

  private WorkerNode startWorker(CoordinatorCluster cluster) throws Exception {
    return cluster.startWorker(directory.resolve("credentials"));
  }

  private long readStoredVersion() throws IOException {
    try (var file = new CatalogPositionFile(directory.resolve("worker"))) {
      return file.getVersion();
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  private static Message createFailure(long jobId) {
    return new CatalogMessage.FailJob(
        new JobLease(jobId, 1), new Reason(ErrorCode.INPUT_MALFORMED, ""), JobCounters.ZERO);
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
    assertThat(cluster.callApi("GET", "/metrics", "", 200).body())
        .contains("\nwinnow_catalog_loss_detected 1");
  }

  private static void recoverCluster(CoordinatorCluster cluster) throws Exception {
    assertThat(
            cluster.callApi("POST", "/v1/cluster/recover", "", RecoveryOutcome.class).recovered())
        .isTrue();
    assertThat(cluster.callApi("GET", "/metrics", "", 200).body())
        .contains("\nwinnow_catalog_loss_detected 0");
  }
}
