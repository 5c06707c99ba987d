package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted job loses the one worker that has the task memory of its plan. */
class ReplanTest extends ScriptedScenario {
  private static final long SMALL_TASK_BYTES = 100 << 20;
  private static final long LARGE_TASK_BYTES = 4L << 30;

  private SimulatedWorker largeWorker;

  @BeforeEach
  void killLargeWorkerAfterFirstRound() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    cluster.algorithms = new AlgorithmRegistry(List.of(new SyntheticAlgorithm(1, true)));
    cluster.getWorker("worker-0").killProcess();
    cluster.taskMemoryBytes = LARGE_TASK_BYTES;
    cluster.restartWorker(cluster.getWorker("worker-0"), 32);
    largeWorker = cluster.getWorker("worker-0");
    loop.advanceTime(1000);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(3, 6, 2, 50, false, 20_000), 1_000_000, 1);
    waitForAcceptance();
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);
    assertThat(getTaskMemoryBytes()).isEqualTo(LARGE_TASK_BYTES);
    largeWorker.killProcess();
  }

  /** Fewer machines get a larger share for blocks, and a smaller one for buffers. */
  @ParameterizedTest
  @CsvSource({"17, 16", "18, 4", "19, 4", "19, 16"})
  void keepsTheCapWhileAttemptsOfTheEarlierPlanRun(int lostCount, int partitionCount) {
    startCluster(new SimulatedCluster.Topology(32, 1, 0, 4, LARGE_DISK_BYTES));
    cluster.algorithms = new AlgorithmRegistry(List.of(new SyntheticAlgorithm(1, true)));
    cluster.network.delayRule =
        (_, _, message) ->
            message instanceof TaskMessage.RunStage stage
                    && stage.lease().epoch() > 1
                    && !stage.cancelledIds().isEmpty()
                ? 2800
                : 0;
    delayTasks(_ -> true, 2000);
    var input = new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 300_000, 8, 8);
    // The lost machines have both replicas of some input blocks.
    input.afterAcceptance = SimulatedInput.AfterAcceptance.KEEP;
    job = cluster.submitJob(new JobShape(1, 64, partitionCount, 100, false, 8), input, 0.53, 0);
    waitForAcceptance();
    for (SimulatedWorker worker :
        cluster.getWorkers().stream()
            .filter(other -> !other.equals(getDriverHost()))
            .limit(lostCount)
            .toList()) {
      faults.destroyWorker(worker);
      faults.setWorkerMode(worker, WorkerEntry.Mode.REMOVED);
    }

    assertThat(loop.runUntil(() -> getEntry().getResult() != null, 400_000)).isTrue();
    assertThat(getEntry().events()).anyMatch(event -> event.type().equals("REPLANNED"));
  }

  @Test
  void countsTheMachinesThatHaveReturnedSinceTheLastPlan() {
    startCluster(16, 1, LARGE_DISK_BYTES);
    SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1, true);
    // The plan for small workers needs more than the 5 machines of the first plan.
    algorithm.extraStoredRecords =
        limits -> limits.taskMemoryBytes() < LARGE_TASK_BYTES ? 900_000 : 0;
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
    List<SimulatedWorker> stopped = List.copyOf(cluster.getWorkers()).subList(5, 16);
    stopped.forEach(SimulatedWorker::killProcess);
    cluster.getWorker("worker-0").killProcess();
    cluster.taskMemoryBytes = LARGE_TASK_BYTES;
    cluster.restartWorker(cluster.getWorker("worker-0"), 32);
    cluster.taskMemoryBytes = SMALL_TASK_BYTES;
    loop.advanceTime(20_000);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(3, 6, 2, 10, false, 8), 300_000, 0.9);
    waitForAcceptance();
    assertThat(getTaskMemoryBytes()).isEqualTo(LARGE_TASK_BYTES);

    stopped.forEach(cluster::restartWorker);
    cluster.getWorker("worker-0").killProcess();

    waitUntil("the job ends", () -> getEntry().isFinished());
    assertThat(getEntry().getResult()).isNotNull();
    assertThat(getTaskMemoryBytes()).isEqualTo(SMALL_TASK_BYTES);
  }

  @Test
  void plansForTheRemainingWorkersOnceForAllSuccessors() {
    waitUntil("the job is planned again", () -> getTaskMemoryBytes() == SMALL_TASK_BYTES);
    waitUntil("the rounds are discarded", () -> getEntry().execution().rounds().isEmpty());
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);
    sentMessages.clear();
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    waitUntil("the job ends", () -> getEntry().isFinished());

    cluster.restartWorker(largeWorker);
    assertJobSucceeds();
    assertThat(getEntry().events()).extracting(JobEvent::type).containsOnlyOnce("REPLANNED");
    assertThat(getStartedAttempts(task -> task.roundIndex() == 1)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void plansForWorkersThatAnUpgradeMadeSmaller(int algorithmVersion) {
    cluster.taskMemoryBytes = SMALL_TASK_BYTES - 1;
    cluster.algorithms =
        new AlgorithmRegistry(List.of(new SyntheticAlgorithm(algorithmVersion, true)));
    cluster.getWorkers().stream()
        .filter(SimulatedWorker::isAlive)
        .forEach(SimulatedWorker::killProcess);
    List.copyOf(cluster.getWorkers()).forEach(cluster::restartWorker);

    assertJobSucceeds();
    assertThat(getTaskMemoryBytes()).isEqualTo(SMALL_TASK_BYTES - 1);
  }

  @Test
  void keepsThePlanDuringARestart() {
    loop.advanceTime(20_000);
    assertThat(getEntry().isFinished()).isFalse();
    cluster.restartWorker(largeWorker);

    assertJobSucceeds();
    assertThat(getEntry().events()).extracting(JobEvent::type).doesNotContain("REPLANNED");
  }

  private long getTaskMemoryBytes() {
    return getEntry().execution().acceptance().taskMemoryBytes();
  }
}
