package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job whose rounds are valid under any plan loses the workers that its tasks fit. */
class KeptRoundsTest extends ScriptedScenario {
  private SimulatedWorker largeWorker;

  @BeforeEach
  void killLargeWorkerAfterTwoRounds() {
    startCluster(6, 1, LARGE_DISK_BYTES);
    SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1, true);
    algorithm.replannable = true;
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
    cluster.getWorker("worker-0").killProcess();
    cluster.taskMemoryBytes = 4L << 30;
    cluster.restartWorker(cluster.getWorker("worker-0"), 128);
    largeWorker = cluster.getWorker("worker-0");
    loop.advanceTime(1000);
    delayTasks(_ -> true, 500);
    submitJob(new JobShape(5, 6, 2, 50, false, 20_000), 1_000_000, 1);
    waitForAcceptance();
    waitForRounds(2);
    largeWorker.killProcess();
    waitForReplans(1);
  }

  @Test
  void successorsRunOnlyUncommittedRounds() {
    assertThat(getEntry().execution().rounds()).hasSize(2);
    sentMessages.clear();
    waitForRounds(3);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();

    assertJobSucceedsAfterReplans(1);
    assertThat(getStartedAttempts(task -> task.roundIndex() < 2)).isEmpty();
  }

  @Test
  void keepsTheRoundsOfTwoEarlierPlans() {
    waitForRounds(3);
    sentMessages.clear();
    cluster.taskMemoryBytes = 50 << 20;
    List<SimulatedWorker> workers =
        cluster.getWorkers().stream().filter(SimulatedWorker::isAlive).toList();
    workers.forEach(SimulatedWorker::killProcess);
    workers.forEach(cluster::restartWorker);
    waitForReplans(2);

    assertJobSucceedsAfterReplans(2);
    assertThat(getStartedAttempts(task -> task.roundIndex() < 3)).isEmpty();
  }

  @Test
  void repeatsKeptRoundsUnderTheNewPlanIfTheirOutputIsLost() {
    List<SimulatedBlock> blocks =
        getWrittenBlocks(getStartedAttempts(task -> task.roundIndex() == 1));
    for (SimulatedBlock block : blocks) {
      getHolders(block).forEach(worker -> block.corruptReplica(worker.disk));
    }
    assertThat(blocks).anyMatch(block -> block.lost);
    sentMessages.clear();

    assertJobSucceedsAfterReplans(1);
    assertThat(getEntry().events())
        .filteredOn(event -> event.type().equals("ROUNDS_REPEATED"))
        .singleElement()
        .matches(
            event -> event.message().startsWith("Output of a round of an earlier plan is lost"));
    assertThat(getStartedAttempts(task -> task.roundIndex() == 0)).isNotEmpty();
  }

  private void waitForRounds(int roundCount) {
    waitUntil(
        roundCount + " rounds are committed",
        () -> getEntry().execution().rounds().size() == roundCount);
  }

  private void waitForReplans(int replanCount) {
    waitUntil("the job is planned again", () -> countReplans() == replanCount);
  }

  private long countReplans() {
    return getEntry().events().stream().map(JobEvent::type).filter("REPLANNED"::equals).count();
  }

  private void assertJobSucceedsAfterReplans(int replanCount) {
    waitUntil("the job ends", () -> getEntry().isFinished());
    cluster.restartWorker(largeWorker);
    assertJobSucceeds();
    assertThat(countReplans()).isEqualTo(replanCount);
  }
}
