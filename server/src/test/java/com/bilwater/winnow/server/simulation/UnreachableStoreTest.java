package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One rack reaches the other workers, but not the object store. */
class UnreachableStoreTest extends ScriptedScenario {
  @ParameterizedTest
  @CsvSource({"3, 3", "4, 4", "24, 2"})
  void exportDoesNotWaitForTheTimeouts(int machineCount, int rackCount) {
    startCluster(new SimulatedCluster.Topology(machineCount, 1, rackCount, 1, LARGE_DISK_BYTES));
    submitJob(new JobShape(1, 4, 4, 10, false, 8), 300_000, 1);
    job.spec = job.spec.toBuilder().output("s3://bucket/result.csv").build();
    waitForAcceptance();
    disconnectRack(60_000);

    assertJobSucceeds();
    assertThat(findWorkers(TaskWork.WriteObject.class).map(cluster::getWorker))
        .anyMatch(worker -> worker.health.storeTimeoutMillis > 0);
    assertThat(getFinalStatuses())
        .extracting(AttemptStatus::failure)
        .noneMatch(failure -> failure != null && failure.code() == ErrorCode.OUTPUT_UNWRITABLE);
  }

  @Test
  void exportFindsTheWorkerWithValidCredentials() {
    startCluster(new SimulatedCluster.Topology(6, 1, 3, 1, LARGE_DISK_BYTES));
    cluster.getWorkers().stream().skip(1).forEach(worker -> worker.health.outputDenied = true);
    submitJob(new JobShape(1, 4, 4, 10, false, 8), 300_000, 1);
    job.spec = job.spec.toBuilder().output("s3://bucket/result.csv").build();

    assertJobSucceeds();
  }

  @Test
  void loadWaitsForTheBusyWorkersOfTheOtherRack() {
    startCluster(new SimulatedCluster.Topology(60, 1, 2, 1, LARGE_DISK_BYTES));
    cluster.driverSettings = DriverSettings.DEFAULTS;
    cluster.attemptDelayMillis =
        attempt -> attempt.work() instanceof TaskWork.LoadInput ? 200_000 : 0;
    disconnectRack(10_000);
    submitJob(new JobShape(1, 4, 4, 10, false, 8), 100_000_000, 1);

    loop.runUntil(() -> cluster.catalog.getLastJobId() > 0 && getEntry().isFinished(), 3_000_000);
    assertThat(getEntry().getReason()).isNull();
    assertJobSucceeds();
    assertThat(findWorkers(TaskWork.LoadInput.class).map(cluster::getWorker))
        .anyMatch(worker -> worker.health.storeTimeoutMillis > 0);
  }

  private void disconnectRack(long timeoutMillis) {
    cluster.getWorkers().stream()
        .filter(worker -> worker.info.rack().equals("rack-0"))
        .forEach(worker -> worker.health.storeTimeoutMillis = timeoutMillis);
  }
}
