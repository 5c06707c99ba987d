package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Fails the busiest relay of a running job, on real nodes with two levels of relays. */
class RelaySimulationTest {
  private static final int WORKER_COUNT = 24;
  private static final RelayLimits RELAY_LIMITS = new RelayLimits(2, 0, 8);
  private static final Duration MAX_TASK_DURATION = Duration.ofMillis(600);

  /** Below the worker timeout, so the driver must bypass the relay by itself. */
  private static final Duration MAX_ADDED_TIME = Duration.ofSeconds(5);

  private static final Map<String, String> INPUTS =
      ClusterSimulationTest.generateEdges(1_000, WORKER_COUNT, 100);
  private static final JobSpec SPEC =
      JobSpec.builder(RepartitionAlgorithm.TYPE, SimulatedCluster.INPUT_DIRECTORY).build();

  enum Fault {
    KILL,
    PAUSE,
    POWER_LOSS
  }

  @ParameterizedTest
  @EnumSource
  void jobBypassesAFailedRelay(Fault fault) {
    Seeds.runSeeds(1, simulation -> runScenario(simulation, fault));
  }

  private static void runScenario(Simulation simulation, Fault fault) throws Exception {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Layout(
                1, WORKER_COUNT, 4, 0, Map.of(), MAX_TASK_DURATION, RELAY_LIMITS),
            _ -> INPUTS);
    Duration startTime = simulation.getElapsedTime();
    String expectedDigest = ClusterSimulationTest.requireDigest(cluster.runJob("healthy", SPEC));
    Duration healthyTime = simulation.getElapsedTime().minus(startTime);

    startTime = simulation.getElapsedTime();
    Future<String> digest =
        simulation
            .addMachine("submitter")
            .startProcess()
            .submitTask(() -> ClusterSimulationTest.requireDigest(cluster.runJob("faulty", SPEC)));
    NodeRuntime.getCurrent()
        .sleep(healthyTime.multipliedBy(simulation.getRandom().nextInt(10, 60)).dividedBy(100));
    WorkerHost driverHost = cluster.findDriverHost("faulty");
    assertThat(driverHost).isNotNull();
    WorkerHost relay =
        findBusiestRelay(
            cluster.getWorkers().stream().filter(worker -> !worker.equals(driverHost)).toList());
    switch (fault) {
      case KILL -> relay.getProcess().kill();
      case PAUSE -> relay.getProcess().pause();
      case POWER_LOSS -> relay.getMachine().losePower();
    }

    assertThat(digest.get()).isEqualTo(expectedDigest);
    assertThat(simulation.getElapsedTime().minus(startTime))
        .isLessThan(healthyTime.plus(MAX_ADDED_TIME));
    assertThat(cluster.findJob("faulty").driver().epoch()).isEqualTo(1);
  }

  private static WorkerHost findBusiestRelay(List<WorkerHost> workers) throws Exception {
    WorkerHost busiestRelay = null;
    long maxScatterCount = 0;
    for (WorkerHost worker : workers) {
      long scatterCount =
          worker
              .getProcess()
              .submitTask(NodeCounter.HANDLED_REQUESTS::getCountsByLabel)
              .get()
              .getOrDefault("Scatter", 0L);
      if (scatterCount > maxScatterCount) {
        busiestRelay = worker;
        maxScatterCount = scatterCount;
      }
    }
    assertThat(busiestRelay).as("A worker that has relayed a message").isNotNull();
    return busiestRelay;
  }
}
