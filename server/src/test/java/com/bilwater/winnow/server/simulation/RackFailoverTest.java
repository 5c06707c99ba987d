package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rack with the only copies of its parts restarts after its load tasks have finished. */
class RackFailoverTest extends ScriptedScenario {
  private static final int WORKER_COUNT = 8;

  @Test
  void repeatsNoFinishedLoadOfARestartedRack() {
    assertThat(findRepeatedLoads(false)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 941: the rack's output records are only in the heaps of its workers and driver",
      withExceptions = AssertionError.class)
  void repeatsNoFinishedLoadOfARackThatRestartsWithTheDriver() {
    assertThat(findRepeatedLoads(true)).isEmpty();
  }

  /** Stops a rack for 11 s, and returns the labels of its finished loads that start again. */
  private List<String> findRepeatedLoads(boolean rackHostsDriver) {
    startCluster(new SimulatedCluster.Topology(WORKER_COUNT, 1, 4, 1, LARGE_DISK_BYTES));
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 4_000_000, WORKER_COUNT, 16);
    for (int index = 0; index < WORKER_COUNT; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index)));
    }
    job = cluster.submitJob(new JobShape(1, 8, 1, 1, false, 8), input, 1, 0);
    waitUntil("the driver starts", () -> !getStartedAttempts().isEmpty());
    String hostRack = getDriverHost().info.rack();
    List<SimulatedWorker> otherRackWorkers =
        cluster.getWorkers().stream().filter(other -> !other.info.rack().equals(hostRack)).toList();
    String failedRack = rackHostsDriver ? hostRack : otherRackWorkers.getFirst().info.rack();
    List<SimulatedWorker> victims =
        cluster.getWorkers().stream()
            .filter(worker -> worker.info.rack().equals(failedRack))
            .toList();
    // A survivor's load delays the acceptance until the rack has restarted.
    String slowLabel =
        "loading task=" + cluster.addresses.indexOf(otherRackWorkers.getLast().address);
    cluster.attemptDelayMillis = attempt -> attempt.label().equals(slowLabel) ? 20_000 : 0;
    waitUntil("the rack ends its loads", () -> listFinishedLoads(victims).size() == victims.size());
    loop.advanceTime(500);
    List<String> finishedLabels = listFinishedLoads(victims);

    victims.forEach(SimulatedWorker::killProcess);
    sentMessages.clear();
    loop.advanceTime(11_000);
    victims.forEach(cluster::restartWorker);
    assertJobSucceeds();
    return getStartedAttempts().stream()
        .map(Attempt::label)
        .filter(label -> label.startsWith("loading") && finishedLabels.contains(label))
        .toList();
  }

  private static List<String> listFinishedLoads(List<SimulatedWorker> workers) {
    return workers.stream()
        .flatMap(worker -> worker.executor.successes.stream())
        .filter(success -> success.workType() == TaskWork.LoadInput.class)
        .map(SimulatedExecutor.Success::label)
        .toList();
  }
}
