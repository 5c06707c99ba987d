package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What real workers do while they have no work. */
class IdleClusterTest {
  private static final int WORKER_COUNT = 24;
  private static final Map<String, String> INPUTS =
      Map.of("edges.csv", "source,target,weight\n1,2,3\n2,3,4\n");

  @Test
  void anIdleWorkerReportsOnceASecondAndSendsKeepalives() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, WORKER_COUNT, INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(2));

          Operation idling = () -> NodeRuntime.getCurrent().sleep(Duration.ofSeconds(5));

          assertThat(countDuring(cluster, NodeCounter.SENT_REQUESTS, "Heartbeat", idling))
              .allSatisfy(count -> assertThat(count).isBetween(4L, 6L));
          assertThat(countDuring(cluster, NodeCounter.SENT_REQUESTS, "Keepalive", idling))
              .allSatisfy(count -> assertThat(count).isBetween(18L, 22L));
          assertThat(countDuring(cluster, NodeCounter.HANDLED_REQUESTS, "Ack", idling))
              .as("The leader's probes of late workers")
              .containsOnly(0L);
        });
  }

  @Test
  void onlyWitnessesStoreEachChangeOfTheCatalogAtOnce() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, WORKER_COUNT, INPUTS);
          runJob(cluster, "first");

          assertThat(
                  countDuring(
                      cluster,
                      NodeCounter.FSYNCS,
                      "CATALOG_POSITION",
                      () -> runJob(cluster, "second")))
              .filteredOn(count -> count > 0)
              .hasSize(5);
          assertThat(
                  countDuring(
                      cluster,
                      NodeCounter.FSYNCS,
                      "CATALOG_POSITION",
                      () -> NodeRuntime.getCurrent().sleep(Duration.ofSeconds(31))))
              .filteredOn(count -> count > 0)
              .hasSize(WORKER_COUNT - 5);
        });
  }

  @Test
  void aSubmissionCostsEachWitnessOneFsync() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, WORKER_COUNT, INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));
          // A job that is refused at once makes no further change.
          var request =
              new SubmitRequest(
                  "refused",
                  JobSpec.builder("unknown", SimulatedCluster.INPUT_DIRECTORY).build(),
                  null);

          Operation submission =
              () -> {
                assertThat(
                        cluster
                            .getClient()
                            .callLeader("POST", "/v1/jobs", request)
                            .parseBody(JobStatus.class)
                            .state())
                    .isEqualTo(JobState.REFUSED);
                NodeRuntime.getCurrent().sleep(Duration.ofSeconds(3));
              };

          assertThat(countDuring(cluster, NodeCounter.FSYNCS, "CATALOG_POSITION", submission))
              .filteredOn(count -> count > 0)
              .containsExactly(1L, 1L, 1L, 1L, 1L);
        });
  }

  @Test
  void aWorkerStoresTheVersionWithWhichItRegistersAgain() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, WORKER_COUNT, INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(15));
          runJob(cluster, "first");
          int workerIndex =
              countDuring(
                      cluster,
                      NodeCounter.FSYNCS,
                      "CATALOG_POSITION",
                      () -> runJob(cluster, "second"))
                  .indexOf(0L);
          var process =
              cluster.getNodes().stream()
                  .filter(WorkerHost.class::isInstance)
                  .toList()
                  .get(workerIndex)
                  .getProcess();

          Operation outage =
              () -> {
                process.pause();
                NodeRuntime.getCurrent().sleep(Duration.ofSeconds(12));
                process.resume();
                NodeRuntime.getCurrent().sleep(Duration.ofSeconds(2));
              };

          assertThat(
                  countDuring(cluster, NodeCounter.FSYNCS, "CATALOG_POSITION", outage)
                      .get(workerIndex))
              .isPositive();
        });
  }

  private interface Operation {
    void run() throws Exception;
  }

  private static void runJob(SimulatedCluster cluster, String requestId) throws Exception {
    JobSpec spec = JobSpec.builder("msf", SimulatedCluster.INPUT_DIRECTORY).build();
    assertThat(cluster.runJob(requestId, spec).state()).isEqualTo(JobState.SUCCEEDED);
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(3));
  }

  /** Returns by how much each worker's count grows during {@code operation}. */
  private static List<Long> countDuring(
      SimulatedCluster cluster, NodeCounter counter, String label, Operation operation)
      throws Exception {
    List<Long> startCounts = readCounts(cluster, counter, label);
    operation.run();
    List<Long> counts = readCounts(cluster, counter, label);
    for (int index = 0; index < counts.size(); index++) {
      counts.set(index, counts.get(index) - startCounts.get(index));
    }
    return counts;
  }

  private static List<Long> readCounts(SimulatedCluster cluster, NodeCounter counter, String label)
      throws Exception {
    List<Long> counts = new ArrayList<>();
    for (var node : cluster.getNodes()) {
      if (node instanceof WorkerHost) {
        counts.add(
            node.getProcess()
                .submitTask(() -> counter.getCountsByLabel().getOrDefault(label, 0L))
                .get());
      }
    }
    return counts;
  }
}
