package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The worker with the task memory of a job's preferred plan runs, but is degraded or draining. */
class UnusableLargeWorkerTest extends ScriptedScenario {
  private static final long SMALL_TASK_BYTES = 100 << 20;
  private static final long LARGE_TASK_BYTES = 4L << 30;

  private SimulatedWorker largeWorker;

  @BeforeEach
  void startMixedCluster() {
    startCluster(5, 1, LARGE_DISK_BYTES);
    cluster.algorithms = new AlgorithmRegistry(List.of(new SyntheticAlgorithm(1, true)));
    largeWorker = enlargeWorker("worker-0");
    delayTasks(_ -> true, 10_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"HUNG_DISK", "DISK_ERRORS", "TRICKLING_LINK"})
  void plansAgainWithoutADegradedWorker(WorkerFault fault) {
    acceptJob(LARGE_TASK_BYTES);
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);
    degradeLargeWorker(fault);

    assertJobSucceedsAfterOneReplan();
  }

  @Test
  void admitsAJobWithoutADegradedWorker() {
    degradeLargeWorker(WorkerFault.HUNG_DISK);

    acceptJob(SMALL_TASK_BYTES);
    assertJobSucceeds();
  }

  @Test
  void reportsTheWaitAndKeepsThePlanDuringAShortHang() {
    acceptJob(LARGE_TASK_BYTES);
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);
    degradeLargeWorker(WorkerFault.HUNG_DISK);
    loop.advanceTime(20_000);
    assertThat(getDriverHost().drivers.get(getEntry().getLease()).getProgress().waitingFor())
        .contains("task memory");
    largeWorker.health.removeFaults();

    assertJobSucceeds();
    assertThat(getEntry().events()).extracting(JobEvent::type).doesNotContain("REPLANNED");
  }

  @Test
  void plansAgainWithoutAWorkerThatDrainedBeforeTheSubmission() {
    faults.setWorkerMode(enlargeWorker("worker-1"), WorkerEntry.Mode.DRAINING);
    loop.advanceTime(2000);
    acceptJob(LARGE_TASK_BYTES);
    largeWorker.killProcess();

    assertJobSucceedsAfterOneReplan();
  }

  private SimulatedWorker enlargeWorker(String id) {
    cluster.getWorker(id).killProcess();
    cluster.taskMemoryBytes = LARGE_TASK_BYTES;
    cluster.restartWorker(cluster.getWorker(id), 128);
    loop.advanceTime(1000);
    return cluster.getWorker(id);
  }

  private void acceptJob(long expectedTaskBytes) {
    submitJob(new JobShape(8, 6, 2, 50, false, 20_000), 1_000_000, 1);
    waitForAcceptance();
    assertThat(getTaskMemoryBytes()).isEqualTo(expectedTaskBytes);
  }

  private void degradeLargeWorker(WorkerFault fault) {
    fault.injectInto(largeWorker.health);
    waitUntil(
        "the worker is degraded",
        () ->
            cluster.coordinator.leader.getFleet().listWorkers().stream()
                .anyMatch(node -> node.state().equals("DEGRADED")));
  }

  private void assertJobSucceedsAfterOneReplan() {
    waitUntil("the job is planned again", () -> getTaskMemoryBytes() == SMALL_TASK_BYTES);
    loop.runUntil(() -> getEntry().isFinished(), 1_000_000);
    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
    // The replan itself drops the rounds if their manifests are unavailable.
    assertThat(getEntry().events())
        .filteredOn(event -> List.of("REPLANNED", "ROUNDS_REPEATED").contains(event.type()))
        .map(JobEvent::message)
        .filteredOn(message -> !message.startsWith("The new plan cannot continue"))
        .singleElement()
        .matches(message -> message.startsWith("The workers no longer fit the plan"));
  }

  private long getTaskMemoryBytes() {
    return getEntry().execution().acceptance().taskMemoryBytes();
  }
}
