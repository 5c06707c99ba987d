package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The tasks of a host's drivers, and the messages of a stage, fit that host's heap. */
class DriverHeapTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(2, 4, 2, 20, false, 8);
  private static final long SMALL_TASK_BYTES = 100 << 20;

  /** A task has at most 256 files, so an input has at least 16 load tasks. */
  private static final int FILE_COUNT = 4096;

  @Test
  void queuesTheJobsWhoseFilesAndTasksExceedTheHeap() {
    startCluster(2, 1, LARGE_DISK_BYTES);
    cluster.getWorkers().forEach(worker -> setHeap(worker, 8 << 20));
    cluster.attemptDelayMillis = _ -> 50;
    Set<JobLease> startedLeases = new HashSet<>();
    cluster.launchListener =
        (lease, attempt) -> {
          if (attempt.work() instanceof TaskWork.LoadInput) {
            startedLeases.add(lease);
            startedLeases.removeIf(started -> cluster.catalog.getJob(started.jobId()).isFinished());
            assertThat(startedLeases).hasSizeLessThanOrEqualTo(2);
          }
        };

    for (int index = 0; index < 6; index++) {
      submitManyFiles();
    }

    cluster.checker.checkTermination();
    assertThat(cluster.catalog.getJobs())
        .hasSize(6)
        .extracting(JobEntry::getState)
        .containsOnly(JobState.SUCCEEDED);
  }

  @Test
  void movesASuccessorThatExceedsItsHost() {
    SimulatedWorker largeWorker = acceptJobAndLoseItsHost();

    loop.advanceTime(60_000);
    cluster.taskMemoryBytes = 40 * SMALL_TASK_BYTES;
    cluster.restartWorker(largeWorker);

    assertJobSucceeds();
    assertThat(getEntry().events())
        .extracting(JobEvent::toString)
        .anyMatch(event -> event.contains("has too little memory for the driver"));
  }

  @Test
  void startsTheAttemptsOfManyRunsInSeveralMessages() {
    startCluster(new SimulatedCluster.Topology(2, 1, 0, 200, LARGE_DISK_BYTES));

    submitJob(new JobShape(1, 200, 400, 20, false, 8), 10_000_000, 1);

    assertJobSucceeds();
    List<Integer> runCounts =
        getMessages(TaskMessage.RunStage.class).map(DriverHeapTest::countRuns).toList();
    assertThat(runCounts.stream().mapToInt(Integer::intValue).sum()).isGreaterThan(60_000);
    assertThat(runCounts).allMatch(runCount -> runCount < 15_000);
  }

  @Test
  void reportsLargeOutputsInSeveralMessages() {
    startCluster(new SimulatedCluster.Topology(2, 1, 0, 16, LARGE_DISK_BYTES));
    // A call's reply repeats every output that the driver has not seen.
    cluster.network.interceptor =
        (_, _, message) -> {
          if (message instanceof DriverMessage.StageReport report) {
            long outputCount =
                report.statuses().stream()
                    .filter(
                        status ->
                            status.output() != null && status.output().summary().length > 100_000)
                    .count();
            assertThat(outputCount).isLessThanOrEqualTo(3);
            return outputCount > 0 && loop.getTimeMillis() < 10_000
                ? report.withoutOutputs()
                : report;
          }
          return message;
        };

    submitJob(new JobShape(1, 32, 1, 20, false, 400_000), 100_000, 1);

    assertJobSucceeds();
  }

  private static int countRuns(TaskMessage.RunStage update) {
    return update.started().stream()
        .mapToInt(
            attempt ->
                attempt.work() instanceof TaskWork.Compute compute ? compute.inputs().size() : 0)
        .sum();
  }

  /** Returns the killed host. The other workers have no heap for 16 load tasks. */
  private SimulatedWorker acceptJobAndLoseItsHost() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 5000);
    submitManyFiles();
    waitForAcceptance();
    SimulatedWorker host = getDriverHost();
    host.killProcess();
    cluster.getWorkers().forEach(worker -> setHeap(worker, 32 << 10));
    waitUntil("a successor waits", this::isWaitingForHost);
    return host;
  }

  private boolean isWaitingForHost() {
    return cluster.getWorkers().stream()
        .flatMap(worker -> worker.drivers.values().stream())
        .anyMatch(
            driver -> String.valueOf(driver.getProgress().waitingFor()).contains("more --memory"));
  }

  private static void setHeap(SimulatedWorker worker, long heapBytes) {
    worker.driverHeap = new DriverHeap(new HeapAccount(heapBytes));
  }

  private void submitManyFiles() {
    var input = new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 100_000, FILE_COUNT, 8);
    job = cluster.submitJob(SHAPE, input, 1, 0);
  }
}
