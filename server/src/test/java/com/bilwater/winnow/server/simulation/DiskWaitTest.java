package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An accepted job waits for disk space, unless it may be blocking all other jobs. */
class DiskWaitTest extends ScriptedScenario {
  private static final long WAIT_TIMEOUT_MILLIS = HostedDriver.SETTINGS.waitTimeoutMillis();
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 50, false, 8);

  private void acceptJob() {
    submitJob(SHAPE, 2_000_000, 1);
    waitForAcceptance();
  }

  private void setFullDiskCount(int diskCount) {
    List<SimulatedWorker> workers = List.copyOf(cluster.getWorkers());
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).disk.fullFaultCount = index < diskCount ? 1 : 0;
    }
  }

  private void assertJobWaitsForDisk(long jobId) {
    JobEntry entry = cluster.catalog.getJob(jobId);
    assertThat(entry.getReason()).isNull();
    assertThat(cluster.coordinator.leader.getJobStatus(entry).progress().waitingFor())
        .contains("free disk space");
  }

  /** Two full disks block the result's third replica, three each second one, and four each task. */
  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "4, false", "2, true", "3, true", "4, true"})
  void onlyJobWaitsUntilTheDisksHaveSpace(int fullDiskCount, boolean driverReplaced) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 1000);
    acceptJob();
    setFullDiskCount(fullDiskCount);
    loop.advanceTime(2 * WAIT_TIMEOUT_MILLIS);
    assertJobWaitsForDisk(1);
    if (driverReplaced) {
      getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    }
    loop.advanceTime(6 * WAIT_TIMEOUT_MILLIS);
    assertJobWaitsForDisk(1);

    setFullDiskCount(0);
    assertJobSucceeds();
  }

  @Test
  void outageAfterADiskWaitHasTheWholeTimeout() {
    startCluster(2, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 1000);
    acceptJob();
    SimulatedWorker fullWorker =
        cluster.getWorkers().stream()
            .filter(worker -> !worker.equals(getDriverHost()))
            .findFirst()
            .orElseThrow();
    fullWorker.disk.fullFaultCount = 1;
    loop.advanceTime(2 * WAIT_TIMEOUT_MILLIS);
    assertJobWaitsForDisk(1);

    fullWorker.killProcess();
    fullWorker.disk.fullFaultCount = 0;
    loop.advanceTime(WAIT_TIMEOUT_MILLIS * 3 / 4);
    assertThat(getEntry().isFinished()).isFalse();

    cluster.restartWorker(fullWorker);
    assertJobSucceeds();
  }

  @Test
  void jobsWaitWhileAnotherProceeds() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis =
        attempt -> {
          SyntheticTask task = SyntheticTask.findTask(attempt);
          return task == null ? 0 : task.samplePercent() == 1 ? 4 * WAIT_TIMEOUT_MILLIS : 5000;
        };
    submitJob(new JobShape(1, 1, 1, 1, false, 8), 100_000, 1);
    waitForAcceptance();
    acceptJob();
    acceptJob();
    setFullDiskCount(3);
    loop.advanceTime(3 * WAIT_TIMEOUT_MILLIS);
    assertJobWaitsForDisk(2);
    assertJobWaitsForDisk(3);

    delayTasks(_ -> true, 0);
    setFullDiskCount(0);
    cluster.checker.checkTermination();
    assertThat(countJobs(JobState.SUCCEEDED)).isEqualTo(3);
  }

  @Test
  void refusedJobDoesNotEndTheWait() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 1000);
    acceptJob();
    setFullDiskCount(4);
    loop.advanceTime(2 * WAIT_TIMEOUT_MILLIS);
    submitJob(SHAPE, 2_000_000, 1);
    job.allowedRefusals.add(ErrorCode.INSUFFICIENT_DISK);
    loop.advanceTime(3 * WAIT_TIMEOUT_MILLIS);

    assertThat(getEntry().getState()).isEqualTo(JobState.REFUSED);
    assertJobWaitsForDisk(1);
  }

  @ParameterizedTest
  @CsvSource({"2", "3", "4"})
  void deadlockFailsOneJobAtATime(int fullDiskCount) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 5000);
    for (int count = 0; count < 3; count++) {
      acceptJob();
      job.diskFailureAllowed = true;
    }
    setFullDiskCount(fullDiskCount);
    assertThat(loop.runUntil(() -> countJobs(JobState.FAILED) > 0, 3 * WAIT_TIMEOUT_MILLIS))
        .isTrue();
    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.INSUFFICIENT_DISK);
    loop.advanceTime(WAIT_TIMEOUT_MILLIS);

    setFullDiskCount(0);
    cluster.checker.checkTermination();
    assertThat(countJobs(JobState.SUCCEEDED)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void deadlockTimeoutStartsAfterWorkersHaveReturned(
      boolean spaceReturns, int expectedSuccessCount) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 5000);
    acceptJob();
    acceptJob();
    job.diskFailureAllowed = true;
    setFullDiskCount(4);
    // The quorum is missing for two timeouts, and then one worker registers per half timeout.
    for (int step = 0; step < 8; step++) {
      cluster.coordinator.leader.recordMissingWorkers(step < 4 ? 8 : 10 - step, step >= 4);
      loop.advanceTime(WAIT_TIMEOUT_MILLIS / 2);
    }
    loop.advanceTime(WAIT_TIMEOUT_MILLIS * 3 / 4);
    assertThat(countJobs(JobState.FAILED)).isZero();

    if (!spaceReturns) {
      assertThat(loop.runUntil(() -> countJobs(JobState.FAILED) > 0, WAIT_TIMEOUT_MILLIS)).isTrue();
    }
    setFullDiskCount(0);
    cluster.checker.checkTermination();
    assertThat(countJobs(JobState.SUCCEEDED)).isEqualTo(expectedSuccessCount);
  }

  @Test
  void jobThatIsQueuedBehindTheReservationEndsTheWait() {
    long diskBytes = 256 << 20;
    startCluster(4, 1, diskBytes);
    delayTasks(_ -> true, 5000);
    JobShape shape = new JobShape(1, 8, 2, 1, false, 8);
    submitJob(shape, diskBytes / 8, 1);
    waitForAcceptance();
    job.diskFailureAllowed = true;
    submitJob(shape, diskBytes / 8, 1);
    loop.advanceTime(1000);
    setFullDiskCount(4);
    assertThat(loop.runUntil(() -> countJobs(JobState.FAILED) > 0, 3 * WAIT_TIMEOUT_MILLIS))
        .isTrue();

    setFullDiskCount(0);
    assertJobSucceeds();
  }

  private long countJobs(JobState state) {
    return cluster.catalog.getJobs().stream().filter(entry -> entry.getState() == state).count();
  }
}
