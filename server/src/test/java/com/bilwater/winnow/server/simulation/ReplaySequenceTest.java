package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs every sequence of up to three failovers, replans and lost outputs in a job's rounds. */
class ReplaySequenceTest extends ScriptedScenario {
  private static final int ROUND_COUNT = 3;
  private static final int MAX_EVENT_COUNT = 3;
  private static final long REDUCE_MILLIS = 5000;

  enum Fault {
    FAILOVER,
    REPLAN,
    LOST_OUTPUT
  }

  /** A fault that occurs while the round with {@code roundIndex} runs. */
  record Event(int roundIndex, Fault fault) {}

  static List<List<Event>> listSequences() {
    return listSequencesFrom(0, MAX_EVENT_COUNT);
  }

  private static List<List<Event>> listSequencesFrom(int minRoundIndex, int maxLength) {
    List<List<Event>> sequences = new ArrayList<>();
    for (int roundIndex = minRoundIndex; roundIndex < ROUND_COUNT && maxLength > 0; roundIndex++) {
      for (Fault fault : Fault.values()) {
        Event first = new Event(roundIndex, fault);
        sequences.add(List.of(first));
        for (List<Event> rest : listSequencesFrom(roundIndex, maxLength - 1)) {
          sequences.add(Stream.concat(Stream.of(first), rest.stream()).toList());
        }
      }
    }
    return sequences;
  }

  /** The cluster's checker compares the published result with that of a sequential run. */
  @ParameterizedTest
  @MethodSource("listSequences")
  void publishesTheFaultFreeResult(List<Event> events) {
    startCluster(3, 1, LARGE_DISK_BYTES);
    SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1, true);
    algorithm.replannable = true;
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
    delayTasks(SyntheticTask::isReduceTask, REDUCE_MILLIS);
    submitJob(new JobShape(ROUND_COUNT, 3, 2, 50, false, 8), 100_000, 1);
    waitForAcceptance();

    for (Event event : events) {
      waitUntil("the round of " + event + " runs", () -> isReducing(event.roundIndex()));
      switch (event.fault()) {
        case FAILOVER -> getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
        case REPLAN -> shrinkWorkers(this);
        case LOST_OUTPUT -> corruptRoundOutputs();
      }
    }

    assertJobSucceeds();
  }

  private boolean isReducing(int roundIndex) {
    JobEntry entry = getEntry();
    HostedDriver driver =
        entry.driver().host() == null ? null : getDriverHost().drivers.get(entry.getLease());
    return driver != null
        && entry.execution().rounds().size() == roundIndex
        && driver
            .getProgress()
            .phase()
            .equals("round %d: sample (reduce)".formatted(roundIndex + 1));
  }

  /** Restarts all workers with half the task memory, and waits for the job's new plan. */
  static void shrinkWorkers(ScriptedScenario scenario) {
    SimulatedCluster cluster = scenario.cluster;
    restartWorkers(cluster, cluster.taskMemoryBytes / 2);
    scenario.waitUntil(
        "the job is planned again",
        () ->
            scenario.getEntry().execution().acceptance().taskMemoryBytes()
                == cluster.taskMemoryBytes);
  }

  static void restartWorkers(SimulatedCluster cluster, long taskMemoryBytes) {
    cluster.taskMemoryBytes = taskMemoryBytes;
    List<SimulatedWorker> workers = List.copyOf(cluster.getWorkers());
    workers.forEach(SimulatedWorker::killProcess);
    workers.forEach(cluster::restartWorker);
  }

  /** Destroys every finished block that the job can compute again. */
  private void corruptRoundOutputs() {
    for (SimulatedBlock block : job.blocks.values()) {
      if (!job.essentialBlocks.contains(block)) {
        getHolders(block).forEach(worker -> block.corruptReplica(worker.disk));
      }
    }
  }
}
