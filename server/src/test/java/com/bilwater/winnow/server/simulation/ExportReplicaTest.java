package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults of the holders of a result whose export takes a minute or more. */
class ExportReplicaTest extends ScriptedScenario {
  private void submitExport(int machineCount, long partMillis) {
    startCluster(machineCount, 1, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis = attempt -> isPartWrite(attempt) ? partMillis : 0;
    submitJob(new JobShape(1, 4, 4, 10, false, 8), 300_000, 1);
    job.spec = job.spec.toBuilder().output("s3://bucket/result.csv").build();
  }

  private void startExport(int machineCount, long partMillis) {
    submitExport(machineCount, partMillis);
    waitUntil(
        "a part is written",
        () -> getStartedAttempts().stream().anyMatch(ExportReplicaTest::isPartWrite));
  }

  private static boolean isPartWrite(Attempt attempt) {
    return attempt.work() instanceof TaskWork.WriteObject write
        && write.operation() instanceof ObjectOperation.WritePart;
  }

  @Test
  void rollingReinstallKeepsTheResult() {
    startExport(5, 60_000);
    reinstallWorkers();

    assertThat(job.essentialBlocks).allMatch(block -> block.lostReplicaCount >= 3);
    assertLoggedReplicasIntact();
    assertJobSucceeds();
  }

  @Test
  void replacesAndLogsTheReplicasOfADestroyedWorker() {
    startExport(5, 60_000);
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    faults.destroyWorker(getHolders(block).getFirst());
    loop.advanceTime(5000);

    assertLoggedReplicasIntact();
  }

  @Test
  void doesNotCountATimeWithoutALeaderAgainstItsHolders() {
    int waitTimeoutMillis = 40_000;
    submitExport(8, 0);
    cluster.driverSettings =
        new DriverSettings(waitTimeoutMillis, 1500, DriverSettings.DEFAULTS.requestLimits());
    waitForAcceptance();
    waitUntil(
        "the export has a driver",
        () -> getEntry().getState() == JobState.EXPORTING && getEntry().driver().host() != null);
    List<SimulatedWorker> holders =
        job.essentialBlocks.stream()
            .filter(block -> block.info.capped())
            .map(this::getHolders)
            .filter(workers -> !workers.contains(getDriverHost()))
            .findFirst()
            .orElseThrow();
    holders.forEach(SimulatedWorker::killProcess);
    waitUntil(
        "the export waits",
        () ->
            cluster.getWorkers().stream()
                .flatMap(worker -> worker.drivers.values().stream())
                .anyMatch(
                    driver ->
                        String.valueOf(driver.getProgress().waitingFor())
                            .contains("result block")));
    faults.replaceLeader(2 * waitTimeoutMillis);
    loop.advanceTime(2 * waitTimeoutMillis);
    holders.forEach(cluster::restartWorker);

    assertJobSucceeds();
  }

  @Test
  void checkFindsAndRepairsACorruptReplica() {
    startExport(5, 60_000);
    SimulatedBlock block = job.essentialBlocks.iterator().next();
    block.corruptReplica(getHolders(block).getFirst().disk);

    ReplicaCheck check = runCheck();
    assertThat(check.damagedReplicaCount()).isEqualTo(1);
    assertThat(check.underReplicatedJobIds()).isEmpty();
    assertThat(getHolders(block)).hasSize(3);
    assertLoggedReplicasIntact();
  }

  @Test
  void checkListsAResultWithTwoReplicasWhileOneOfThreeMachinesIsDown() {
    startExport(3, 600_000);
    cluster.getWorkers().stream()
        .filter(worker -> !worker.equals(getDriverHost()))
        .findFirst()
        .orElseThrow()
        .killProcess();
    loop.advanceTime(5000);

    assertThat(runCheck().underReplicatedJobIds()).containsExactly("1");
    assertThat(getEntry().getState()).isEqualTo(JobState.EXPORTING);
    assertThat(cluster.coordinator.leader.getFleet().countUnderReplicatedBlocks()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesTheMachineOfAStoppedWorkerOnlyForASecondReplica(boolean hasInput) {
    assertSecondReplicaBesideStoppedWorker(
        hasInput, hasInput ? worker -> cluster.restartWorker(worker) : null);
  }

  @Test
  void addsASecondReplicaOnceAWorkerWithInputIsRemoved() {
    assertSecondReplicaBesideStoppedWorker(
        true,
        worker -> {
          assertThat(runCheck().underReplicatedJobIds()).containsExactly("1");
          worker.disk.restoreSnapshot(List.of());
          faults.setWorkerMode(worker, WorkerEntry.Mode.REMOVED);
        });
  }

  @Test
  @ExpectedToFail(
      value = "The files of the stopped worker fill the cap of the only other machine",
      withExceptions = AssertionError.class)
  void addsASecondReplicaWhileAWorkerWithInputStaysStopped() {
    assertSecondReplicaBesideStoppedWorker(true, null);
  }

  private void assertSecondReplicaBesideStoppedWorker(
      boolean hasInput, @Nullable Consumer<SimulatedWorker> releaseInput) {
    startCluster(4, 2, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis = attempt -> isPartWrite(attempt) ? 600_000 : 0;
    submitJob(new JobShape(1, 4, 16, 10, false, 8), 300_000, 0.99);
    job.spec = job.spec.toBuilder().output("s3://bucket/result.csv").build();
    waitForAcceptance();
    SimulatedWorker stoppedWorker =
        cluster.getWorkers().stream()
            .filter(worker -> !worker.disk.machineId.equals(getDriverHost().disk.machineId))
            .filter(worker -> hasInput != worker.disk.listBlocks(_ -> true).isEmpty())
            .toList()
            .getLast();
    stoppedWorker.killProcess();
    waitUntil("the export starts", () -> getEntry().getState() == JobState.EXPORTING);
    loop.advanceTime(40_000);
    Predicate<SimulatedWorker> isNeighbor =
        worker -> worker.disk.machineId.equals(stoppedWorker.disk.machineId);
    SimulatedBlock block =
        cluster.catalog.getResult(job.id).decodeManifest().blocks().stream()
            .filter(replicas -> replicas.block().capped())
            .map(replicas -> job.blocks.get(replicas.block().blockId()))
            .filter(candidate -> getHolders(candidate).stream().noneMatch(isNeighbor))
            .findFirst()
            .orElseThrow();
    List<String> machineIds =
        getHolders(block).stream()
            .map(worker -> worker.disk.machineId)
            .filter(machineId -> !machineId.equals(getDriverHost().disk.machineId))
            .toList();

    killMachine(machineIds.get(0));
    assertThat(getHolders(block)).noneMatch(isNeighbor);

    killMachine(machineIds.get(1));
    if (releaseInput != null) {
      // Its input exhausts the machine's share of the cap, which outranks a second replica.
      assertThat(getHolders(block)).noneMatch(isNeighbor);
      releaseInput.accept(stoppedWorker);
      loop.advanceTime(10_000);
    }
    assertThat(getHolders(block)).anyMatch(isNeighbor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsTheUploadOfALostResult(boolean driverReplaced) {
    loseResultDuringExport();
    if (driverReplaced) {
      getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    }
    cluster.loop.runUntil(() -> getEntry().isFinished(), 600_000);

    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.RESULT_LOST);
    assertThat(getStartedAttempts()).anyMatch(ExportReplicaTest::isCleanup);
  }

  /** A cleanup can delete the immutable keys at any later time, so no commit may follow it. */
  @Test
  void successorOfADriverThatBeganItsCleanupOnlyCleansUp() {
    loseResultDuringExport();
    cluster.loop.runUntil(
        () -> getStartedAttempts().stream().anyMatch(ExportReplicaTest::isCleanup), 600_000);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    sentMessages.clear();
    cluster.loop.runUntil(() -> getEntry().isFinished(), 600_000);

    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.RESULT_LOST);
    assertThat(getStartedAttempts()).isNotEmpty().allMatch(ExportReplicaTest::isCleanup);
  }

  private static boolean isCleanup(Attempt attempt) {
    return attempt.work() instanceof TaskWork.WriteObject write
        && write.operation() instanceof ObjectOperation.EndUploads;
  }

  private void loseResultDuringExport() {
    submitExport(5, 0);
    cluster.attemptDelayMillis =
        attempt -> attempt.work() instanceof TaskWork.WriteObject ? 5000 : 0;
    waitForAcceptance();
    waitUntil("the export starts", () -> getEntry().getState() == JobState.EXPORTING);
    loop.advanceTime(1000);
    for (SimulatedBlock block : job.essentialBlocks) {
      getHolders(block).forEach(holder -> block.corruptReplica(holder.disk));
    }
    cluster.coordinator.leader.getAudit().startCheck();
    loop.advanceTime(10_000);
    assertThat(getMessages(CatalogMessage.RecordExportUpload.class)).isNotEmpty();
  }

  private void killMachine(String machineId) {
    cluster.getWorkers().stream()
        .filter(worker -> worker.disk.machineId.equals(machineId))
        .forEach(SimulatedWorker::killProcess);
    loop.advanceTime(20_000);
  }

  private void assertLoggedReplicasIntact() {
    loop.advanceTime(2000);
    assertThat(getEntry().getState()).isEqualTo(JobState.EXPORTING);
    for (ResultManifest.Replicas replicas :
        cluster.catalog.getResult(job.id).decodeManifest().blocks()) {
      assertThat(replicas.workerIds().stream().map(cluster::getWorker))
          .hasSizeGreaterThanOrEqualTo(3)
          .isSubsetOf(getHolders(job.blocks.get(replicas.block().blockId())));
    }
  }
}
