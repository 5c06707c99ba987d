package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Drivers of wide inputs wait for their host's column budget. */
class ColumnQueueTest extends ScriptedScenario {
  private static final long DISK_BYTES = 64 << 20;
  private static final JobLease BUDGET_HOLDER = new JobLease(1000, 1);

  @ParameterizedTest
  @EnumSource(names = {"CLIENT", "SHARED"})
  void holdsNoDiskSpaceWhileItWaits(SimulatedInput.Location location) {
    startCluster(4, 1, DISK_BYTES);
    reserveBudgets(false);
    submitWideInput(location);

    waitUntil("the job is queued", this::isQueued);
    waitUntil("its disk space is released", () -> getEntry().driver().diskBytes() == 0);
    loop.advanceTime(10_000);

    assertThat(getEntry().getState()).isEqualTo(JobState.LOADING);
    releaseBudgets();
    assertJobSucceeds();
  }

  @Test
  void recoversAnAcceptedJobWithoutWaitingForLoads() {
    startCluster(4, 1, DISK_BYTES);
    delayTasks(_ -> true, 2000);
    submitWideInput(SimulatedInput.Location.SHARED);
    waitUntil(
        "the job runs",
        () -> cluster.catalog.getLastJobId() == 1 && getEntry().getState() == JobState.RUNNING);
    SimulatedWorker host = getDriverHost();
    host.killProcess();
    cluster.restartWorker(host);
    reserveBudgets(true);

    waitUntil("the successor is queued", this::isQueued);
    releaseBudgets();
    reserveBudgets(false);

    assertJobSucceeds();
  }

  @Test
  void successorWaitsWhileAnotherDriverReadsItsInputManifest() {
    startCluster(4, 1, DISK_BYTES);
    delayTasks(_ -> true, 20_000);
    submitWideInput(SimulatedInput.Location.SHARED);
    waitForAcceptance();
    SimulatedWorker host = getDriverHost();
    host.killProcess();
    cluster.restartWorker(host);
    cluster
        .getWorkers()
        .forEach(
            worker -> assertThat(worker.driverHeap.tryStartManifestRead(BUDGET_HOLDER)).isTrue());
    loop.advanceTime(5000);

    assertThat(getEntry().driver().epoch()).isEqualTo(2);
    assertThat(getMessages(BlockMessage.GetRawBlock.class)).isEmpty();

    releaseBudgets();
    waitUntil(
        "the manifest is requested",
        () -> getMessages(BlockMessage.GetRawBlock.class).findAny().isPresent());
    loop.advanceTime(1000);
    assertThat(getDriverHost().driverHeap.tryStartManifestRead(BUDGET_HOLDER)).isTrue();
    assertJobSucceeds();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1048576, false"})
  void batchesOnlyTheLoadAttemptsOfNarrowInputs(int layoutBytes, boolean expectedBatching) {
    startCluster(new SimulatedCluster.Topology(2, 1, 0, 4, LARGE_DISK_BYTES));
    cluster.layoutBytes = layoutBytes;
    submitJob(new JobShape(1, 8, 2, 20, false, 8), 100_000_000, 1);

    assertJobSucceeds();

    long updateCount =
        getMessages(TaskMessage.RunStage.class)
            .filter(
                update ->
                    update.started().stream()
                        .anyMatch(attempt -> attempt.work() instanceof TaskWork.LoadInput))
            .count();
    long attemptCount = findWorkers(TaskWork.LoadInput.class).count();
    assertThat(attemptCount).isGreaterThanOrEqualTo(8);
    assertThat(attemptCount > updateCount)
        .as("attemptCount=%d exceeds updateCount=%d", attemptCount, updateCount)
        .isEqualTo(expectedBatching);
  }

  private void reserveBudgets(boolean accepted) {
    for (SimulatedWorker worker : cluster.getWorkers()) {
      worker.driverHeap = new DriverHeap(new HeapAccount(36 << 20));
      assertThat(worker.driverHeap.tryReserve(BUDGET_HOLDER, Long.MAX_VALUE, accepted)).isTrue();
    }
  }

  private void releaseBudgets() {
    cluster.getWorkers().forEach(worker -> worker.driverHeap.releaseReservation(BUDGET_HOLDER));
  }

  private boolean isQueued() {
    return cluster.getWorkers().stream()
        .flatMap(worker -> worker.drivers.values().stream())
        .anyMatch(driver -> String.valueOf(driver.getProgress().waitingFor()).contains("columns"));
  }

  private void submitWideInput(SimulatedInput.Location location) {
    cluster.layoutBytes = 100_000;
    SimulatedInput input = new SimulatedInput(cluster, location, 1_000_000, 1, 48);
    job = cluster.submitJob(new JobShape(1, 8, 2, 20, false, 8), input, 1, 0);
  }
}
