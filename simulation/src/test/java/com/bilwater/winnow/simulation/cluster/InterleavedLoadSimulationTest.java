package com.bilwater.winnow.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consecutive parts are on different workers, and one task loads all parts of its holders. */
class InterleavedLoadSimulationTest {
  private static final int WORKER_COUNT = 6;

  /** Fewer would share one or two tasks that read them remotely. */
  private static final int PART_COUNT = 600;

  private static final int EMPTY_PART_INDEX = 7;
  private static final int KILL_COUNT = 6;
  private static final Duration RESTART_DELAY = Duration.ofSeconds(5);
  private static final String SHARED_DIRECTORY = SimulatedCluster.INPUT_DIRECTORY + "/shared";
  private static final String WORKER_LOCATION =
      WorkerPartMode.SCHEME + SimulatedCluster.INPUT_DIRECTORY + "/own";

  /** The columns are edges, or the coordinates of points. */
  private static final List<String> PARTS =
      List.copyOf(ClusterSimulationTest.generateEdges(500, PART_COUNT, 12).values());

  @ParameterizedTest
  @ValueSource(strings = {"kmeans", "msf", "matching"})
  void tasksReadOnlyLocalPartsAndGiveTheResultOfASharedInput(String type) {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = startCluster(simulation);
          List<String> digests = runJob(cluster, type, WORKER_LOCATION);

          assertThat(sumCounts(cluster, NodeCounter.SENT_REQUESTS, "ReadPart"))
              .as("only the inspection reads remote parts")
              .isLessThan(PART_COUNT / 2);
          assertThat(sumCounts(cluster, NodeCounter.STARTED_ATTEMPTS, "LoadInput"))
              .isEqualTo(WORKER_COUNT);
          assertThat(digests).isEqualTo(runJob(cluster, type, SHARED_DIRECTORY));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"kmeans", "matching"})
  void successorGivesTheSameResult(String type) {
    List<String> expectedDigests = new ArrayList<>();
    long[] eventCount = {0};
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = startCluster(simulation);
          long firstEventIndex = simulation.getEventCount();
          runJob(cluster, type, WORKER_LOCATION);
          eventCount[0] = simulation.getEventCount() - firstEventIndex;
          expectedDigests.addAll(runJob(cluster, type, SHARED_DIRECTORY));
        });
    for (int index = 1; index <= KILL_COUNT; index++) {
      long killEventCount = index * eventCount[0] / (KILL_COUNT + 1);
      Simulation.runSeed(
          1,
          simulation -> {
            SimulatedCluster cluster = startCluster(simulation);
            simulation.runAfterEvents(killEventCount, () -> restartDriverHost(simulation, cluster));
            assertThat(runJob(cluster, type, WORKER_LOCATION)).isEqualTo(expectedDigests);
          });
    }
  }

  @Test
  void reloadsLostBlocksWithTheSameRowNumbers() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster =
              startCluster(
                  simulation,
                  new SimulatedCluster.Layout(
                      1,
                      WORKER_COUNT,
                      0,
                      0,
                      Map.of(),
                      Duration.ofSeconds(1),
                      RelayLimits.DEFAULTS));
          simulation
              .addMachine("operator")
              .startProcess()
              .startAction(() -> deleteAcceptedBlocks(cluster));

          List<String> digests = runJob(cluster, "kmeans", WORKER_LOCATION);

          assertThat(sumCounts(cluster, NodeCounter.STARTED_ATTEMPTS, "LoadInput"))
              .isGreaterThanOrEqualTo(2 * WORKER_COUNT);
          assertThat(digests).isEqualTo(runJob(cluster, "kmeans", SHARED_DIRECTORY));
        });
  }

  private static void deleteAcceptedBlocks(SimulatedCluster cluster) throws Exception {
    JobEntry job;
    do {
      NodeRuntime.getCurrent().sleep(Duration.ofMillis(10));
      job = cluster.findJob(getRequestId(WORKER_LOCATION));
    } while (job == null || job.getState() == JobState.LOADING);
    for (WorkerHost worker : cluster.getWorkers()) {
      SimulatedDisk disk = worker.getMachine().getDisk();
      for (String location :
          disk.readFiles(SimulatedCluster.DATA_DIRECTORY + "/" + BlockDirectory.NAME).keySet()) {
        disk.deleteFiles(location);
      }
    }
  }

  /** The first task has parts 0, 6, 12 and so on, so it finds only the later invalid row. */
  @ParameterizedTest
  @CsvSource({"kmeans, 1, 42", "msf, 1, 42", "msf, 41, 42", "matching, 5, 6"})
  void refusalNamesTheFirstMalformedPart(String type, int firstIndex, int laterIndex) {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedCluster cluster = startCluster(simulation, firstIndex, laterIndex);
          Reason reason = requireNonNull(submitJob(cluster, type, WORKER_LOCATION).reason());

          assertThat(reason.code()).isEqualTo(ErrorCode.INPUT_MALFORMED);
          assertThat(reason.message()).contains("part-%03d.csv".formatted(firstIndex));
        });
  }

  private static void restartDriverHost(Simulation simulation, SimulatedCluster cluster) {
    WorkerHost host = cluster.findDriverHost(getRequestId(WORKER_LOCATION));
    if (host != null) {
      host.getProcess().kill();
      simulation
          .addMachine("operator")
          .startProcess()
          .startAction(
              () -> {
                NodeRuntime.getCurrent().sleep(RESTART_DELAY);
                host.startProcess();
              });
    }
  }

  private static SimulatedCluster startCluster(
      Simulation simulation, Integer... malformedPartIndexes) throws Exception {
    return startCluster(
        simulation, new SimulatedCluster.Layout(WORKER_COUNT, 0), malformedPartIndexes);
  }

  /** Each part has a copy on two neighboring workers, and one in the shared directory. */
  private static SimulatedCluster startCluster(
      Simulation simulation, SimulatedCluster.Layout layout, Integer... malformedPartIndexes)
      throws Exception {
    return new SimulatedCluster(
        simulation,
        layout,
        workerIndex -> {
          Map<String, String> textsByName = new TreeMap<>();
          for (int index = 0; index < PART_COUNT; index++) {
            String name = "/part-%03d.csv".formatted(index);
            List<String> lines = PARTS.get(index).lines().toList();
            int rowCount = index == EMPTY_PART_INDEX ? 0 : lines.size() - 1 - index % 11;
            String text = String.join("\n", lines.subList(0, 1 + rowCount)) + "\n";
            if (List.of(malformedPartIndexes).contains(index)) {
              text += "1\n";
            }
            textsByName.put("shared" + name, text);
            if (Math.floorMod(index - workerIndex, WORKER_COUNT) < 2) {
              textsByName.put("own" + name, text);
            }
          }
          return textsByName;
        });
  }

  private static String getRequestId(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  private static List<String> runJob(SimulatedCluster cluster, String type, String location)
      throws InterruptedException {
    return Workload.listDigests(submitJob(cluster, type, location));
  }

  private static JobStatus submitJob(SimulatedCluster cluster, String type, String location)
      throws InterruptedException {
    JobSpecBuilder spec = JobSpec.builder(type, location);
    if (type.equals("kmeans")) {
      spec.parameters(Map.of("k", "20", "list_assignments", "true"))
          .inputOptions(InputOptions.builder().columns(List.of("source", "target")).build());
    }
    return cluster.runJob(getRequestId(location), spec.build());
  }

  private static long sumCounts(SimulatedCluster cluster, NodeCounter counter, String label)
      throws Exception {
    long count = 0;
    for (WorkerHost worker : cluster.getWorkers()) {
      count +=
          worker.getProcess().submitTask(counter::getCountsByLabel).get().getOrDefault(label, 0L);
    }
    return count;
  }
}
