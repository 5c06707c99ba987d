package com.bilwater.winnow.server.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.fleet.CatalogWitnesses;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContinuityGuardTest {
  private final Catalog catalog = new Catalog();

  @Test
  void newCatalogAwaitsItsFirstWorker() {
    resumeCatalog(1, 0);
    ContinuityGuard guard = createGuard(1, 0);
    long startMillis = catalog.getHistory().resumedMillis();

    assertThat(guard.isAwaitingWorkers(startMillis)).isTrue();
    assertThat(guard.isAwaitingWorkers(startMillis + ContinuityGuard.GRACE_PERIOD.toMillis()))
        .isFalse();

    catalog.applyRecord(
        new CatalogRecord.AddWorkers(List.of(createRegistration("a"))), new LogTime(1_000, 1_000));
    assertThat(guard.isAwaitingWorkers(startMillis)).isFalse();
  }

  @Test
  void forgetsALossThatAWorkerShowsAgainWhileItsRecoveryCommits() {
    resumeCatalog(1, 0);
    ContinuityGuard guard = createGuard(1, 0);
    var registration =
        new MembershipMessage.RegisterWorker(
            CoordinatorFixtures.createRegistration("a", 1, "a:1").worker(),
            "",
            0,
            0,
            "",
            9,
            catalog.getHistory().catalogId(),
            0);
    assertThat(guard.checkRequest(registration)).isPresent();
    var recovery = guard.acceptLoss().orElseThrow();
    assertThat(guard.checkRequest(registration)).isPresent();
    assertThat(guard.isLossDetected()).isTrue();

    assertThat(catalog.applyRecord(recovery, new LogTime(1_000, 1_000))).isNull();

    assertThat(guard.isLossDetected()).isFalse();
    assertThat(guard.checkRequest(registration)).isEmpty();
  }

  @Test
  void deposedLeaderForgetsALossOnceItAppliesTheMissingChange() {
    resumeCatalog(1, 0);
    ContinuityGuard guard = createGuard(1, 0);
    var registration =
        new MembershipMessage.RegisterWorker(
            CoordinatorFixtures.createRegistration("a", 1, "a:1").worker(),
            "",
            0,
            0,
            "",
            0,
            catalog.getHistory().catalogId(),
            catalog.getVersions().nextVersion());
    assertThat(guard.checkRequest(registration)).isPresent();
    assertThat(guard.isRolledBack()).isTrue();

    catalog.applyRecord(
        new CatalogRecord.SubmitJob(
            new SubmitRequest("r", JobSpec.builder("test", "/input").build(), null), 1, null, null),
        new LogTime(1_000, 1_000));

    assertThat(catalog.getVersions().lastVersion()).isEqualTo(registration.catalogVersion());
    assertThat(guard.isLossDetected()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "11, false"})
  void inheritsOnlyARecentRejection(int ageSeconds, boolean expectedLoss) {
    resumeCatalog(1, 0);
    ContinuityGuard guard = createGuard(1, 0);
    var registration =
        new MembershipMessage.RegisterWorker(
            CoordinatorFixtures.createRegistration("a", 1, "a:1").worker(),
            "",
            0,
            0,
            "",
            9,
            catalog.getHistory().catalogId(),
            0);

    guard.recordPeerRejection(
        new PeerMessage.RejectedWorker(registration, TimeUnit.SECONDS.toNanos(ageSeconds)));
    guard.checkPeerRejection();

    assertThat(guard.isLossDetected()).isEqualTo(expectedLoss);
  }

  @Test
  void awaitsMostListedWorkersWithoutATimeoutAndTheOthersBriefly() {
    restartWithWorkers("a", "b", "c", "d");
    ContinuityGuard guard = createGuard(2, 0);

    registerWorkers(guard, "a", "b", "unlisted");
    assertThat(guard.isAwaitingWorkers(Long.MAX_VALUE)).isTrue();
    assertThatThrownBy(guard::requireNoLoss).hasMessageContaining("[c, d]");

    registerWorkers(guard, "c");
    guard.requireNoLoss();
    assertThat(guard.isAwaitingWorkers(3_500)).isTrue();
    assertThat(guard.isAwaitingWorkers(4_500)).isFalse();

    registerWorkers(guard, "d");
    assertThat(guard.isAwaitingWorkers(3_500)).isFalse();
  }

  @Test
  void aRejectedWorkerDoesNotCountAsRegistered() {
    restartWithWorkers("a");
    var quorum = new RegistrationQuorum(catalog);
    var registration =
        new MembershipMessage.RegisterWorker(
            createRegistration("a").worker(), "", 0, 0, "", 9, catalog.getHistory().catalogId(), 0);
    var guard = new ContinuityGuard(catalog, createLog(2, 0), quorum);

    assertThat(guard.checkRequest(registration)).containsInstanceOf(Message.Failure.class);

    // The evidence expires once the worker has stopped, which leaves a guard like this one.
    var laterGuard = new ContinuityGuard(catalog, createLog(2, 0), quorum);
    assertThatThrownBy(laterGuard::requireNoLoss).hasMessageContaining("must register");
  }

  @Test
  void aSuccessorAsksForRegistrationsUnlessAPeerHasSeenMostWorkers() {
    restartWithWorkers("a");
    var quorum = new RegistrationQuorum(catalog);
    var guard = new ContinuityGuard(catalog, createLog(2, 0), quorum);
    var heartbeat =
        CoordinatorFixtures.createHeartbeat(createRegistration("a").worker(), null, List.of());

    quorum.recordPeerGeneration(catalog.getHistory().getGenerationId() + 1);
    assertThat(guard.checkRequest(heartbeat)).containsInstanceOf(Message.Failure.class);
    assertThat(guard.isLossDetected()).isFalse();

    quorum.recordPeerGeneration(catalog.getHistory().getGenerationId());
    assertThat(guard.checkRequest(heartbeat)).isEmpty();
    guard.requireNoLoss();

    resumeCatalog(3, 0);
    assertThatThrownBy(guard::requireNoLoss).hasMessageContaining("must register");
  }

  @Test
  void awaitsMostWitnessesBesidesMostWorkers() {
    List<String> workerIds = IntStream.range(0, 20).mapToObj(index -> "worker-" + index).toList();
    restartWithWorkers(workerIds.toArray(String[]::new));
    var guard = new ContinuityGuard(catalog, createLog(2, 0), new RegistrationQuorum(catalog));
    List<String> missingIds =
        CatalogWitnesses.selectWitnesses(catalog.getWorkers()).stream().sorted().limit(3).toList();

    registerWorkers(
        guard, workerIds.stream().filter(id -> !missingIds.contains(id)).toArray(String[]::new));
    assertThatThrownBy(guard::requireNoLoss).hasMessageContaining(missingIds.toString());

    registerWorkers(guard, missingIds.getFirst());
    guard.requireNoLoss();
  }

  @Test
  void awaitsTheSurvivorsOfACatalogThatHasJustMarkedMostWorkersDown() {
    restartWithWorkers("a", "b", "c", "d");
    catalog.applyRecord(
        new CatalogRecord.AdvanceWitnessGroups(0, CatalogWitnesses.selectGroups(catalog)),
        new LogTime(1_000, 1_000));
    for (String workerId : List.of("a", "b", "c")) {
      catalog.applyRecord(
          new CatalogRecord.MarkWorkerDown(catalog.getWorkers().findWorker(workerId).getProcess()),
          new LogTime(1_000, 1_000));
    }
    resumeCatalog(3, 0);
    ContinuityGuard guard = createGuard(3, 0);

    registerWorkers(guard, "a", "b", "c");

    assertThatThrownBy(guard::requireNoLoss).hasMessageContaining("[d]");
  }

  private void restartWithWorkers(String... workerIds) {
    resumeCatalog(1, 0);
    catalog.applyRecord(
        new CatalogRecord.AddWorkers(
            Stream.of(workerIds).map(ContinuityGuardTest::createRegistration).toList()),
        new LogTime(1_000, 1_000));
    resumeCatalog(2, 0);
  }

  private static void registerWorkers(ContinuityGuard guard, String... workerIds) {
    for (String workerId : workerIds) {
      var _ = guard.checkRequest(createRegistration(workerId));
    }
  }

  private static MembershipMessage.RegisterWorker createRegistration(String workerId) {
    return CoordinatorFixtures.createRegistration(workerId, 1, workerId + ":1");
  }

  @Test
  void appliesEachRecoveryOnce() {
    assertThat(resumeCatalog(1, 7)).isEqualTo(ResumeCatalog.Cause.RECOVERY);
    assertThat(resumeCatalog(2, 7)).isEqualTo(ResumeCatalog.Cause.MAJORITY_RESTART);
    assertThat(resumeCatalog(2, 8)).isEqualTo(ResumeCatalog.Cause.RECOVERY);
  }

  @Test
  void keepsTheUpgradeIdAcrossRestartsAndRecoveries() {
    catalog.applyRecord(
        new ResumeCatalog(List.of(1L), ResumeCatalog.Cause.MAJORITY_RESTART, 9, null),
        new LogTime(1_000, 1_000));
    resumeCatalog(2, 0);
    long upgradeId = catalog.getUpgradeId();

    resumeCatalog(3, 0);
    assertThat(resumeCatalog(3, 7)).isEqualTo(ResumeCatalog.Cause.RECOVERY);

    assertThat(catalog.getUpgradeId()).isEqualTo(upgradeId).isNotZero();
  }

  private ResumeCatalog.Cause resumeCatalog(long processId, long recoveryId) {
    var record =
        (ResumeCatalog) createGuard(processId, recoveryId).findPendingRecord().orElseThrow();
    assertThat(catalog.applyRecord(record, new LogTime(1_000, 1_000))).isNull();
    return record.cause();
  }

  private ContinuityGuard createGuard(long processId, long recoveryId) {
    return new ContinuityGuard(
        catalog, createLog(processId, recoveryId), new RegistrationQuorum(catalog));
  }

  private ReplicatedLog createLog(long processId, long recoveryId) {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getRecoveryId" -> recoveryId;
                  case "listProcessIds" -> List.of(processId);
                  case "isMajorityAmong" -> ((List<?>) arguments[0]).contains(processId);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
