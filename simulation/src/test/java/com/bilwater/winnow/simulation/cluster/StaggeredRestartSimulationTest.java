package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An accepted job without its source outlasts a restart that exceeds the wait timeout of 10
 * minutes.
 */
class StaggeredRestartSimulationTest {
  private static final int WORKER_COUNT = 6;
  private static final JobSpec SPEC =
      JobSpec.builder("msf", SimulatedCluster.INPUT_DIRECTORY).build();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void jobSucceedsOnceTheLateWorkersHaveStarted(int earlyCount) {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = restartAfterAcceptance(simulation, earlyCount);
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(12));
          assertThat(getJob(cluster).state().isTerminal()).isFalse();

          for (WorkerHost worker : cluster.getWorkers().subList(earlyCount, WORKER_COUNT)) {
            worker.startProcess();
            NodeRuntime.getCurrent().sleep(Duration.ofMinutes(3));
          }
          assertThat(getJob(cluster).state()).isEqualTo(JobState.SUCCEEDED);
        });
  }

  @Test
  void jobFailsIfMostWorkersAreAbsentForAnHour() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = restartAfterAcceptance(simulation, 1);
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(72));

          assertThat(getJob(cluster).reason().code())
              .isIn(ErrorCode.INPUT_LOST, ErrorCode.INSUFFICIENT_WORKERS);
        });
  }

  private static SimulatedCluster restartAfterAcceptance(Simulation simulation, int earlyCount)
      throws Exception {
    var cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Layout(
                3, WORKER_COUNT, 0, 0, Map.of(), Duration.ofSeconds(2), RelayLimits.DEFAULTS),
            _ -> ClusterSimulationTest.generateEdges(100, 2, 200));
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
    cluster.getClient().callLeader("POST", "/v1/jobs", new SubmitRequest("job", SPEC, null));
    while (getJob(cluster).state() == JobState.LOADING) {
      NodeRuntime.getCurrent().sleep(Duration.ofMillis(10));
    }
    assertThat(getJob(cluster).state().isTerminal()).isFalse();
    cluster.deleteInput(SimulatedCluster.INPUT_DIRECTORY);
    List<WorkerHost> lateWorkers = cluster.getWorkers().subList(earlyCount, WORKER_COUNT);
    RollbackSimulationTest.restartCluster(
        cluster, cluster.getConsensus().countEntries(), lateWorkers);
    return cluster;
  }

  private static JobStatus getJob(SimulatedCluster cluster) throws InterruptedException {
    return cluster.getClient().getValue("/v1/jobs/1", JobStatus.class);
  }
}
