package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.server.driver.cluster.ListingPurpose;
import org.junit.jupiter.api.Test;

/** A job that waits for the listing budget holds no disk reservation. */
class ListingQueueTest extends ScriptedScenario {
  private static final long DISK_BYTES = 64 << 20;

  /** Holds every host's listing budget, as jobs do that queue for disk space. */
  private static final JobLease BUDGET_HOLDER = new JobLease(1000, 1);

  @Test
  void releasesTheReservationOfAnEarlierDriver() {
    startCluster(4, 1, DISK_BYTES);
    cluster.attemptDelayMillis = _ -> 500;
    submitInput(SimulatedInput.Location.CLIENT, 2000);
    waitUntil(
        "job 1 reserves most disk space",
        () -> cluster.catalog.getLastJobId() == 1 && getReservedBytes() > 2 * DISK_BYTES);
    SimulatedWorker host = getDriverHost();
    host.killProcess();
    cluster.restartWorker(host);
    for (SimulatedWorker worker : cluster.getWorkers()) {
      assertThat(worker.listingBudget.tryReserve(BUDGET_HOLDER, ListingPurpose.LOAD)).isTrue();
    }

    submitInput(SimulatedInput.Location.SHARED, 1);
    waitUntil(
        "job 2 ends",
        () -> cluster.catalog.getLastJobId() == 2 && cluster.catalog.getJob(2).isFinished());

    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.getWorkers().stream().flatMap(worker -> worker.drivers.values().stream()))
        .anyMatch(
            driver -> String.valueOf(driver.getProgress().waitingFor()).contains("input files"));
    cluster.getWorkers().forEach(worker -> worker.listingBudget.releaseReservation(BUDGET_HOLDER));
    assertJobSucceeds();
    assertThat(cluster.catalog.getJob(1).getState()).isEqualTo(JobState.SUCCEEDED);
  }

  private long getReservedBytes() {
    return cluster.catalog.getJob(1).driver().diskBytes();
  }

  /** Submits 48 MB, for which a job reserves 144 MB. */
  private void submitInput(SimulatedInput.Location location, int fileCount) {
    SimulatedInput input = new SimulatedInput(cluster, location, 1_000_000, fileCount, 48);
    cluster.submitJob(new JobShape(1, 8, 2, 20, false, 8), input, 1, 0);
  }
}
