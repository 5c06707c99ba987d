package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Kills a holder of shuffle output while all four reduce tasks of a round are running. */
class WaitingReaderSimulationTest {
  private static final Map<String, String> INPUTS =
      ClusterSimulationTest.generateEdges(1_000, 8, 1_000);
  private static final JobSpec SPEC =
      JobSpec.builder(RepartitionAlgorithm.TYPE, SimulatedCluster.INPUT_DIRECTORY).build();
  private static final Duration READ_DELAY = Duration.ofMillis(60);

  private static final class Trial {
    final List<String> startedReducers = new ArrayList<>();
    final Set<SimulatedNode<?>> reducingWorkers = new HashSet<>();
    final Set<SimulatedNode<?>> mappingWorkers = new LinkedHashSet<>();
    boolean killed;

    /** Returns the digest of the result. */
    String runJob(Simulation simulation, int workerCount, boolean killing) throws Exception {
      SimulatedCluster cluster = new SimulatedCluster(simulation, workerCount, INPUTS);
      for (SimulatedNode<?> worker : cluster.getNodes().subList(1, workerCount + 1)) {
        ObservedAlgorithm.Observer observer =
            (context, task) -> {
              int inputStage = context.getInputs().getFirst().stage();
              if (inputStage == 0) {
                mappingWorkers.add(worker);
              } else if (inputStage == 1) {
                startedReducers.add(Thread.currentThread().getName());
                reducingWorkers.add(worker);
                NodeRuntime.getCurrent().parkNanos(READ_DELAY.toNanos());
                if (killing && !killed) {
                  killHolder(cluster);
                }
              }
              return task.get();
            };
        worker
            .getProcess()
            .submitTask(Executors.callable(() -> ObservedAlgorithm.setObserver(observer)))
            .get();
      }
      return ClusterSimulationTest.requireDigest(cluster.runJob("job", SPEC));
    }

    private void killHolder(SimulatedCluster cluster) {
      for (SimulatedNode<?> worker : mappingWorkers) {
        if (!killed
            && !reducingWorkers.contains(worker)
            && !worker.equals(cluster.findDriverHost("job"))) {
          worker.getProcess().kill();
          killed = true;
        }
      }
    }
  }

  @Test
  void reducersContinueAfterTheRerunOfTheirSource() {
    assertThat(runTrials(8)).isNotEmpty().allMatch(trial -> trial.startedReducers.size() == 4);
  }

  @Test
  void oneReducerGivesWayIfTheRerunFindsNoCore() {
    assertThat(runTrials(5)).isNotEmpty().allMatch(trial -> trial.startedReducers.size() <= 5);
  }

  /** Returns the trials that found a holder to kill. */
  private static List<Trial> runTrials(int workerCount) {
    List<String> digests = new ArrayList<>();
    List<Trial> trials = new ArrayList<>();
    for (int seed = 0; seed < 5; seed++) {
      Trial trial = new Trial();
      boolean killing = seed > 0;
      Simulation.runSeed(
          seed, simulation -> digests.add(trial.runJob(simulation, workerCount, killing)));
      trials.add(trial);
    }
    assertThat(digests).containsOnly(digests.getFirst());
    return trials.stream().filter(trial -> trial.killed).toList();
  }
}
