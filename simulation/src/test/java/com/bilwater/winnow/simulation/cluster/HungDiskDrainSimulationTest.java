package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A worker is drained while its disk hangs, which no interrupt ends. */
class HungDiskDrainSimulationTest {
  private static final Map<String, String> INPUTS =
      ClusterSimulationTest.generateEdges(100, 10, 200);

  @Test
  void ignoresTheBlockedAttemptsOfAFinishedJob() {
    Seeds.runSeeds(
        3,
        simulation -> {
          SimulatedCluster cluster = createCluster(simulation);
          JobSpec spec = JobSpec.builder("msf", SimulatedCluster.INPUT_DIRECTORY).build();
          submitJob(cluster, spec);
          while (cluster.findJob("job").getState() == JobState.LOADING) {
            NodeRuntime.getCurrent().sleep(Duration.ofMillis(10));
          }
          WorkerHost worker = cluster.findDriverHost("job");
          worker.getMachine().getDisk().setHung(true);
          assertThat(ClusterSimulationTest.requireDigest(cluster.runJob("job", spec))).isNotEmpty();

          assertThat(drainWorker(cluster, worker).state()).isEqualTo("DRAINED");
        });
  }

  @Test
  void namesTheDependentJobBesideTheFault() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createCluster(simulation);
          JobSpec spec =
              JobSpec.builder("msf", "worker:///input").waitForInput(Duration.ofHours(1)).build();
          JobStatus job = submitJob(cluster, spec);
          WorkerHost worker = cluster.getWorkers().getLast();
          worker.getMachine().getDisk().setHung(true);

          ClusterStatus.Node node = drainWorker(cluster, worker);

          assertThat(node.state()).isEqualTo("DRAINING");
          assertThat(node.reason()).contains("disk", "job " + job.id() + " depends on it");
        });
  }

  private static SimulatedCluster createCluster(Simulation simulation) throws Exception {
    var layout =
        new SimulatedCluster.Layout(
            1, 4, 0, 0, Map.of(), Duration.ofSeconds(2), RelayLimits.DEFAULTS);
    var cluster = new SimulatedCluster(simulation, layout, _ -> INPUTS);
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
    return cluster;
  }

  private static JobStatus submitJob(SimulatedCluster cluster, JobSpec spec) throws Exception {
    return cluster
        .getClient()
        .callLeader("POST", "/v1/jobs", new SubmitRequest("job", spec, null))
        .parseBody(JobStatus.class);
  }

  private static ClusterStatus.Node drainWorker(SimulatedCluster cluster, WorkerHost worker)
      throws Exception {
    String workerId = worker.getId();
    cluster.getClient().callLeader("POST", "/v1/workers/drain", new WorkerSelector(workerId, null));
    NodeRuntime.getCurrent().sleep(Duration.ofMinutes(2));
    return cluster.getClient().getValue("/v1/cluster", ClusterStatus.class).nodes().stream()
        .filter(node -> node.id().equals(workerId))
        .findFirst()
        .orElseThrow();
  }
}
