package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bounds the virtual time that a fault adds to a job on real nodes. Each worker has the only copy
 * of one part, and each of the job's six stages takes a second.
 */
class FaultTimeSimulationTest {
  private static final int WORKER_COUNT = 18;
  private static final int RACK_COUNT = 6;
  private static final Duration TASK_DURATION = Duration.ofSeconds(1);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(20);
  private static final List<Map.Entry<String, String>> PARTS =
      List.copyOf(ClusterSimulationTest.generateEdges(1_000, WORKER_COUNT, 300).entrySet());
  private static final JobSpec SPEC =
      JobSpec.builder(RepartitionAlgorithm.TYPE, "worker:///input").build();

  private static final class Trial {
    final List<WorkerHost> firstReducers = new ArrayList<>();
    SimulatedCluster cluster;
    Duration duration;
    String digest;

    /** Runs the job, and {@code fault} after {@code faultDelay}. */
    Trial(Duration syncLatency, Duration faultDelay, Consumer<Trial> fault) {
      Simulation.runSeed(
          1,
          simulation -> {
            cluster =
                new SimulatedCluster(
                    simulation,
                    new SimulatedCluster.Layout(WORKER_COUNT, RACK_COUNT),
                    index -> Map.ofEntries(PARTS.get(index)));
            for (WorkerHost worker : cluster.getWorkers()) {
              prepareWorker(worker, syncLatency);
            }
            simulation
                .addMachine("operator")
                .startProcess()
                .startAction(
                    () -> {
                      NodeRuntime.getCurrent().sleep(faultDelay);
                      fault.accept(this);
                    });
            Duration startTime = simulation.getElapsedTime();
            digest = ClusterSimulationTest.requireDigest(cluster.runJob("job", SPEC));
            duration = simulation.getElapsedTime().minus(startTime);
          });
    }

    private void prepareWorker(WorkerHost worker, Duration syncLatency) throws Exception {
      worker
          .getMachine()
          .getDisk()
          .setSpeed(new SimulatedDisk.Speed(Duration.ofNanos(20_000), syncLatency, 500_000_000));
      ObservedAlgorithm.Observer observer =
          (context, task) -> {
            if (context.getInputs().getFirst().stage() == 1) {
              firstReducers.add(worker);
            }
            NodeRuntime.getCurrent().parkNanos(TASK_DURATION.toNanos());
            return task.get();
          };
      worker
          .getProcess()
          .submitTask(Executors.callable(() -> ObservedAlgorithm.setObserver(observer)))
          .get();
    }

    void assertDelayIsBelow(Trial healthy, Duration maxDelay) {

      assertThat(digest).isEqualTo(healthy.digest);
      assertThat(duration.minus(healthy.duration)).isPositive().isLessThan(maxDelay);
    }
  }

  @Test
  void successorNeedsNoListingFromTheOnlyHolderOfLoadedParts() {
    // Slow fsyncs delay the acceptance beyond the fault.
    Duration syncLatency = Duration.ofMillis(700);
    Trial trial =
        new Trial(
            syncLatency,
            Duration.ofMillis(1250),
            running -> {
              assertThat(running.cluster.findJob("job").getState()).isEqualTo(JobState.LOADING);
              WorkerHost host = running.cluster.findDriverHost("job");
              host.getProcess().kill();
              NodeRuntime.getCurrent().parkNanos(RESTART_DELAY.toNanos());
              host.startProcess();
            });

    trial.assertDelayIsBelow(new Trial(syncLatency, Duration.ZERO, _ -> {}), Duration.ofSeconds(3));
  }

  /** The periodic probe of the host, once per second, cannot be due soon after both times. */
  @ParameterizedTest
  @ValueSource(ints = {1500, 2000})
  void brokenConnectionStartsTheReplacementOfAKilledDriver(int faultMillis) {
    List<Boolean> replaced = new ArrayList<>();
    Trial trial =
        new Trial(
            Duration.ofMillis(2),
            Duration.ofMillis(faultMillis),
            running -> {
              WorkerHost host = running.cluster.findDriverHost("job");
              host.getProcess().kill();
              NodeRuntime.getCurrent().parkNanos(Duration.ofMillis(300).toNanos());
              replaced.add(!running.cluster.findDriverHost("job").equals(host));
              host.startProcess();
            });

    assertThat(trial.digest).isNotEmpty();
    assertThat(replaced).containsExactly(true);
  }

  /** Cancelling a reducer would make no room for a load task whose only holder is down. */
  @Test
  void reducersContinueWhenTheOnlyHolderOfAnUnacceptedPartReturns() {
    Duration syncLatency = Duration.ofSeconds(1);
    Trial trial =
        new Trial(
            syncLatency,
            Duration.ZERO,
            running -> {
              while (running.firstReducers.size() < 4) {
                NodeRuntime.getCurrent().parkNanos(Duration.ofMillis(10).toNanos());
              }
              assertThat(running.cluster.findJob("job").getState()).isEqualTo(JobState.LOADING);
              List<WorkerHost> others = new ArrayList<>(running.cluster.getWorkers());
              others.removeAll(running.firstReducers);
              others.remove(running.cluster.findDriverHost("job"));
              others.getFirst().getProcess().kill();
              NodeRuntime.getCurrent().parkNanos(Duration.ofSeconds(10).toNanos());
              others.getFirst().startProcess();
            });

    assertThat(trial.digest).isEqualTo(new Trial(syncLatency, Duration.ZERO, _ -> {}).digest);
    assertThat(trial.duration).isGreaterThan(Duration.ofSeconds(10));
    assertThat(trial.firstReducers).hasSize(4);
  }

  @Test
  void reducersWaitOneTimeoutForAllWorkersOfASilentRack() {
    Duration syncLatency = Duration.ofMillis(2);
    Trial trial =
        new Trial(
            syncLatency,
            Duration.ofMillis(1900),
            running -> {
              List<WorkerHost> workers = running.cluster.getWorkers();
              String hostRack = running.cluster.findDriverHost("job").getRack();
              List<WorkerHost> lostWorkers =
                  workers.stream()
                      .filter(worker -> !worker.getRack().equals(hostRack))
                      .collect(
                          Collectors.groupingBy(
                              WorkerHost::getRack, TreeMap::new, Collectors.toList()))
                      .values()
                      .stream()
                      .filter(rack -> Collections.disjoint(rack, running.firstReducers))
                      .findFirst()
                      .orElseThrow();
              lostWorkers.forEach(worker -> worker.getMachine().losePower());
            });

    trial.assertDelayIsBelow(
        new Trial(syncLatency, Duration.ZERO, _ -> {}), Duration.ofMillis(2500));
    assertThat(trial.firstReducers).hasSize(4);
  }
}
