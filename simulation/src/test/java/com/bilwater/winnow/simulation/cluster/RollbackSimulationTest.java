package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.RecoveryOutcome;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.SimulatedProcess;
import com.bilwater.winnow.simulation.Simulation;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All coordinators restart from old disks, which lack a job that the workers have run. */
class RollbackSimulationTest {
  private static final Map<String, String> INPUTS =
      ClusterSimulationTest.generateEdges(100, 2, 200);
  private static final JobSpec SPEC =
      JobSpec.builder("msf", SimulatedCluster.INPUT_DIRECTORY).build();
  private static final JobSpec WAITING_SPEC =
      JobSpec.builder("msf", SimulatedCluster.INPUT_DIRECTORY)
          .waitForInput(Duration.ofHours(1))
          .build();
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_RESTART_DELAY_MILLIS = 2000;
  private static final int REJECTED_SUBMISSION_COUNT = 50;
  private static final int GROWN_WORKER_COUNT = 40;
  private static final int LARGE_WORKER_COUNT = 20;

  @Test
  void acceptsNoJobUntilAnOperatorAcceptsTheLoss() {
    Seeds.runSeeds(4, RollbackSimulationTest::runScenario);
  }

  @Test
  void detectsTheLossOfASubmissionThatPrecedesAPowerLoss() {
    Seeds.runSeeds(
        4,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          int entryCount = cluster.getConsensus().countEntries();
          submitJob(cluster, "lost").parseBody(JobStatus.class);

          restartCluster(cluster, entryCount, List.of());

          assertThat(submitJob(cluster, "new").getText()).contains("have lost data");
        });
  }

  @Test
  void confirmsASubmissionOnlyWhileHalfOfTheWorkersCanStoreIt() {
    Seeds.runSeeds(
        2,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          workers.subList(0, 2).forEach(worker -> worker.getMachine().losePower());
          submitJob(cluster, "half").parseBody(JobStatus.class);

          workers.get(2).getMachine().losePower();
          assertThat(submitJob(cluster, "undetected").isSuccessful()).isFalse();
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          assertThat(submitJob(cluster, "down").getText()).contains("but 3 are down");
          assertThat(cluster.getClient().callLeader("GET", "/v1/jobs", null).getText())
              .contains("half");

          workers.get(2).startProcess();
          assertThat(ClusterSimulationTest.requireDigest(cluster.runJob("up", SPEC))).isNotEmpty();
        });
  }

  @Test
  void confirmsNoSubmissionThatTheWorkersOfAnOlderCatalogCannotReveal() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          cluster.getWorkers().subList(0, 3).forEach(worker -> worker.getMachine().losePower());
          cluster.addWorker(INPUTS);
          cluster.addWorker(INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));

          assertThat(submitJob(cluster, "unwitnessed").isSuccessful()).isFalse();

          cluster.getWorkers().getFirst().startProcess();
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
          submitJob(cluster, "witnessed").parseBody(JobStatus.class);
        });
  }

  @Test
  void confirmsNoSubmissionAfterADrainOfMostWorkersThatAreDown() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> lostWorkers = cluster.getWorkers().subList(0, 3);
          lostWorkers.forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          changeMode(cluster, "drain", lostWorkers);
          assertThat(submitJob(cluster, "unwitnessed").getText()).contains("but 3 are down");

          changeMode(cluster, "remove", lostWorkers);
          submitJob(cluster, "witnessed").parseBody(JobStatus.class);
        });
  }

  @Test
  void countsAWorkerWithARemovedIdOnlyAfterATransition() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          workers.subList(0, 3).forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          changeMode(cluster, "remove", workers.subList(0, 1));
          workers.getFirst().startProcess();
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));

          assertThat(submitJob(cluster, "unwitnessed").getText()).contains("but 2 are down");

          workers.get(1).startProcess();
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
          submitJob(cluster, "witnessed").parseBody(JobStatus.class);
          workers.subList(2, 4).forEach(worker -> worker.getMachine().losePower());
          submitJob(cluster, "rejoined").parseBody(JobStatus.class);
        });
  }

  @Test
  void removedWorkersDoNotHideALoss() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> removedWorkers = cluster.getWorkers().subList(0, 3);
          removedWorkers.forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          int entryCount = cluster.getConsensus().countEntries();
          changeMode(cluster, "remove", removedWorkers);
          submitJob(cluster, "lost").parseBody(JobStatus.class);

          restartCluster(cluster, entryCount, cluster.getWorkers().subList(3, 4));

          assertThat(submitJob(cluster, "new").isSuccessful()).isFalse();

          // The catalog now lists the three workers as up, and the survivor as down.
          restartCluster(
              cluster, cluster.getConsensus().countEntries(), cluster.getWorkers().subList(3, 4));
          assertThat(submitJob(cluster, "new").getText()).contains("must register");
        });
  }

  @Test
  void emptiedWorkersDoNotHideALoss() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          workers.subList(0, 2).forEach(worker -> worker.getMachine().losePower());
          int entryCount = cluster.getConsensus().countEntries();
          submitJob(cluster, "lost").parseBody(JobStatus.class);
          workers.get(2).getMachine().losePower();
          workers.get(2).getMachine().getDisk().deleteFiles(SimulatedCluster.DATA_DIRECTORY);

          restartCluster(cluster, entryCount, workers.subList(3, 4));

          assertThat(submitJob(cluster, "new").isSuccessful()).isFalse();

          // The emptied worker has registered and stored a version by now.
          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(3, 4));
          assertThat(submitJob(cluster, "new").getText()).contains("must register");

          changeMode(cluster, "remove", workers.subList(3, 4));
          submitJob(cluster, "new").parseBody(JobStatus.class);
        });
  }

  @Test
  void emptiedWorkersCountIfNoneIsMissingAndAtLaterRestarts() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          for (WorkerHost worker : workers) {
            worker.getMachine().losePower();
            worker.getMachine().getDisk().deleteFiles(SimulatedCluster.DATA_DIRECTORY);
          }
          restartCluster(cluster, cluster.getConsensus().countEntries(), List.of());
          submitJob(cluster, "emptied").parseBody(JobStatus.class);

          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(0, 1));

          submitJob(cluster, "later").parseBody(JobStatus.class);
        });
  }

  @Test
  void workersThatLearnOfTheirRemovalRevealALoss() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          int entryCount = cluster.getConsensus().countEntries();
          List<WorkerHost> removedWorkers = cluster.getWorkers().subList(0, 3);
          removedWorkers.forEach(worker -> worker.getProcess().pause());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          changeMode(cluster, "remove", removedWorkers);
          submitJob(cluster, "lost").parseBody(JobStatus.class);
          removedWorkers.forEach(worker -> worker.getProcess().resume());
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));

          restartCluster(cluster, entryCount, cluster.getWorkers().subList(3, 4));

          assertThat(submitJob(cluster, "new").getText()).contains("have lost data");
        });
  }

  @Test
  void aRemovalKeepsTheQuorumWhileEnoughWorkersAreUp() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          workers.subList(0, 2).forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          workers.get(2).getMachine().getDisk().setHung(true);
          changeMode(cluster, "remove", workers.subList(0, 2));

          // The first three workers are a majority of the earlier catalog.
          assertThat(submitJob(cluster, "unwitnessed").isSuccessful()).isFalse();

          workers.get(2).getMachine().getDisk().setHung(false);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
          workers.get(2).getMachine().losePower();
          submitJob(cluster, "witnessed").parseBody(JobStatus.class);
        });
  }

  /** Most of 5 workers, or most witnesses of 20, are down when a job is reported as cancelled. */
  @ParameterizedTest
  @ValueSource(ints = {5, LARGE_WORKER_COUNT})
  void detectsTheLossOfAChangeThatIsReportedWhileMostWitnessesAreDown(int workerCount) {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, workerCount, INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));
          List<WorkerHost> witnesses =
              listStoringWorkers(cluster, () -> cluster.runJob("kept", SPEC));
          String jobId =
              cluster
                  .getClient()
                  .callLeader("POST", "/v1/jobs", new SubmitRequest("waiting", WAITING_SPEC, null))
                  .parseBody(JobStatus.class)
                  .id();
          witnesses.subList(0, 3).forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));
          int entryCount = cluster.getConsensus().countEntries();
          List<WorkerHost> storingWorkers =
              listStoringWorkers(
                  cluster,
                  () -> {
                    JobStatus status =
                        cluster
                            .getClient()
                            .callLeader("POST", "/v1/jobs/" + jobId + "/cancel", null)
                            .parseBody(JobStatus.class);
                    cluster.getNodes().forEach(node -> node.getMachine().losePower());
                    assertThat(status.state()).isEqualTo(JobState.CANCELLED);
                    return status;
                  });

          restartCluster(cluster, entryCount, storingWorkers);
          assertThat(submitJob(cluster, "new").getText()).contains("must register");

          storingWorkers.forEach(WorkerHost::startProcess);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(30));
          assertThat(submitJob(cluster, "new").getText()).contains("have lost data");
        });
  }

  /**
   * The limit in docs/guarantees.md. The catalog and the disks that start are those from before the
   * outage, so they equal those of a cluster that has lost one worker, which must continue.
   */
  @Test
  void onlyASurvivorRevealsARollbackToBeforeTheLossOfMostWorkers() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> lostWorkers = cluster.getWorkers().subList(0, 3);
          WorkerHost survivor = cluster.getWorkers().get(3);
          lostWorkers.forEach(worker -> worker.getMachine().losePower());
          int entryCount = cluster.getConsensus().countEntries();
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          changeMode(cluster, "remove", lostWorkers);
          submitJob(cluster, "lost").parseBody(JobStatus.class);

          restartCluster(cluster, entryCount, List.of(survivor));
          submitJob(cluster, "new").parseBody(JobStatus.class);

          survivor.startProcess();
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(30));
          assertThat(submitJob(cluster, "later").getText()).contains("have lost data");
        });
  }

  /** After the rollback, the workers that have stored no later version start first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsALossWhenTheWitnessesAreASubset(boolean joinWithoutMostWitnesses) {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, LARGE_WORKER_COUNT, INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));
          List<WorkerHost> witnesses =
              listStoringWorkers(cluster, () -> cluster.runJob("kept", SPEC));
          assertThat(witnesses).hasSize(5);
          if (joinWithoutMostWitnesses) {
            witnesses.subList(0, 3).forEach(worker -> worker.getMachine().losePower());
          }
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));
          int entryCount = cluster.getConsensus().countEntries();
          List<WorkerHost> storingWorkers =
              listStoringWorkers(
                  cluster,
                  () -> {
                    if (joinWithoutMostWitnesses) {
                      for (int count = 0; count < 3; count++) {
                        cluster.addWorker(INPUTS);
                      }
                      NodeRuntime.getCurrent().sleep(Duration.ofSeconds(2));
                    }
                    return submitJob(cluster, "lost").parseBody(JobStatus.class);
                  });

          restartCluster(cluster, entryCount, storingWorkers);
          assertThat(submitJob(cluster, "new").getText()).contains("must register");

          storingWorkers.forEach(WorkerHost::startProcess);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(30));
          assertThat(submitJob(cluster, "new").getText()).contains("have lost data");
        });
  }

  @Test
  void countsJoinedWitnessesOfASubsetOnlyAfterATransition() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, LARGE_WORKER_COUNT, INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));
          List<WorkerHost> firstWorkers = List.copyOf(cluster.getWorkers());
          firstWorkers.forEach(worker -> worker.getMachine().losePower());
          while (cluster.getWorkers().size() < GROWN_WORKER_COUNT) {
            cluster.addWorker(INPUTS);
          }
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));

          assertThat(submitJob(cluster, "unwitnessed").getText()).contains("but 20 are down");

          firstWorkers.forEach(WorkerHost::startProcess);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(65));
          // The joined workers are a majority of the new witnesses.
          assertThat(
                  listStoringWorkers(
                      cluster,
                      () -> {
                        assertThat(
                                listStoringWorkers(
                                    cluster,
                                    () ->
                                        submitJob(cluster, "witnessed").parseBody(JobStatus.class)))
                            .hasSizeGreaterThanOrEqualTo(3);
                        // The confirmation waits for only three of the five witnesses.
                        NodeRuntime.getCurrent().sleep(Duration.ofMillis(200));
                        return true;
                      }))
              .hasSize(5)
              .filteredOn(firstWorkers::contains)
              .hasSizeLessThan(3);
        });
  }

  /** Returns the workers whose stored catalog version changes during {@code submission}. */
  private static List<WorkerHost> listStoringWorkers(
      SimulatedCluster cluster, Callable<?> submission) throws Exception {
    Map<String, byte[]> positionsById = new HashMap<>();
    for (WorkerHost worker : cluster.getWorkers()) {
      positionsById.put(worker.getId(), readCatalogPosition(worker));
    }
    submission.call();
    List<WorkerHost> storingWorkers = new ArrayList<>();
    for (WorkerHost worker : cluster.getWorkers()) {
      if (!Arrays.equals(positionsById.get(worker.getId()), readCatalogPosition(worker))) {
        storingWorkers.add(worker);
      }
    }
    return storingWorkers;
  }

  private static byte[] readCatalogPosition(WorkerHost worker) throws IOException {
    return worker
        .getMachine()
        .getDisk()
        .readFiles(SimulatedCluster.DATA_DIRECTORY)
        .entrySet()
        .stream()
        .filter(file -> file.getKey().endsWith("catalog-id"))
        .findFirst()
        .orElseThrow()
        .getValue();
  }

  @Test
  void newWorkersDoNotEndTheWaitForThoseThatShowALoss() {
    Seeds.runSeeds(
        2,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = List.copyOf(cluster.getWorkers());
          workers.subList(0, 2).forEach(worker -> worker.getMachine().losePower());
          int entryCount = cluster.getConsensus().countEntries();
          submitJob(cluster, "lost").parseBody(JobStatus.class);
          restartCluster(cluster, entryCount, workers.subList(2, 4));
          cluster.addWorker(INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));

          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(2, 4));

          assertThat(submitJob(cluster, "new").getText()).contains("must register");
        });
  }

  /** The catalog returns to before one of the joins, and only the first four workers start. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void confirmsASubmissionAfterEveryWorkerWasReplacedAndNeverHidesItsLoss(int joinIndex) {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<Integer> entryCounts = new ArrayList<>();
          List<WorkerHost> replacements = new ArrayList<>();
          for (WorkerHost worker : List.copyOf(cluster.getWorkers())) {
            worker.getMachine().losePower();
            NodeRuntime.getCurrent().sleep(Duration.ofSeconds(20));
            entryCounts.add(cluster.getConsensus().countEntries());
            replacements.add(cluster.addWorker(INPUTS));
            NodeRuntime.getCurrent().sleep(Duration.ofSeconds(5));
          }
          submitJob(cluster, "lost").parseBody(JobStatus.class);

          restartCluster(cluster, entryCounts.get(joinIndex), replacements);

          assertThat(submitJob(cluster, "new").getText())
              .containsAnyOf("have lost data", "must register");
        });
  }

  @Test
  void aClusterThatHasGrownAtOnceNeedsNoneOfItsFirstWorkers() {
    Seeds.runSeeds(
        2,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 1, INPUTS);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(1));
          while (cluster.getWorkers().size() < GROWN_WORKER_COUNT) {
            cluster.addWorker(INPUTS);
          }
          submitJob(cluster, "growing").parseBody(JobStatus.class);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(3));

          cluster
              .getWorkers()
              .subList(0, GROWN_WORKER_COUNT / 2)
              .forEach(worker -> worker.getMachine().losePower());

          submitJob(cluster, "grown").parseBody(JobStatus.class);
        });
  }

  @Test
  void confirmsASubmissionWithoutDrainedWorkersAndDetectsItsLoss() {
    Seeds.runSeeds(
        2,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> drainedWorkers = cluster.getWorkers().subList(0, 3);
          WorkerHost activeWorker = cluster.getWorkers().get(3);
          changeMode(cluster, "drain", drainedWorkers);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(30));
          drainedWorkers.forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          int entryCount = cluster.getConsensus().countEntries();
          submitJob(cluster, "lost").parseBody(JobStatus.class);

          restartCluster(cluster, entryCount, List.of(activeWorker));
          assertThat(submitJob(cluster, "new").getText()).contains("must register");

          activeWorker.startProcess();
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(30));
          assertThat(submitJob(cluster, "new").getText()).contains("have lost data");
        });
  }

  private static void changeMode(SimulatedCluster cluster, String action, List<WorkerHost> workers)
      throws Exception {
    for (WorkerHost worker : workers) {
      cluster
          .getClient()
          .callLeader("POST", "/v1/workers/" + action, new WorkerSelector(worker.getId(), null));
    }
  }

  /**
   * Cuts all power, keeps {@code entryCount} log entries, and starts all but the absent workers.
   */
  static void restartCluster(
      SimulatedCluster cluster, int entryCount, List<WorkerHost> absentWorkers) throws Exception {
    cluster.getNodes().forEach(node -> node.getMachine().losePower());
    cluster.getConsensus().truncateLog(entryCount);
    for (SimulatedNode<?> node : cluster.getNodes()) {
      if (!absentWorkers.contains(node)) {
        node.startProcess();
      }
    }
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(30));
  }

  static SimulatedCluster createIdleCluster(Simulation simulation) throws Exception {
    return createIdleCluster(simulation, 4);
  }

  static SimulatedCluster createIdleCluster(Simulation simulation, int workerCount)
      throws Exception {
    var cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Layout(
                3, workerCount, 0, 0, Map.of(), Duration.ZERO, RelayLimits.DEFAULTS),
            _ -> INPUTS);
    cluster.runJob("kept", SPEC);
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
    return cluster;
  }

  static ApiClient.Response submitJob(SimulatedCluster cluster, String requestId) {
    return cluster
        .getClient()
        .callCoordinator("POST", "/v1/jobs", new SubmitRequest(requestId, SPEC, null));
  }

  private static void runScenario(Simulation simulation) throws Exception {
    RandomGenerator random = simulation.getRandom();
    NodeRuntime runtime = NodeRuntime.getCurrent();
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Layout(
                3, random.nextInt(3, 6), 0, 0, Map.of(), Duration.ZERO, RelayLimits.DEFAULTS),
            _ -> INPUTS);
    ApiClient api = cluster.getClient();
    JobStatus keptJob = cluster.runJob("kept", SPEC);
    String resultPath = "/v1/jobs/" + keptJob.id() + "/result";
    String expectedText = api.callLeader("GET", resultPath, null).getText();
    // The old disks may have the submission, but not the end of the job.
    int entryCount = cluster.getConsensus().countEntries() + random.nextInt(2);
    JobStatus lostJob = cluster.runJob("lost", SPEC);
    runtime.sleep(Duration.ofMillis(2 * Timeouts.IDLE_REPORT_MILLIS));

    List<SimulatedNode<?>> restartedNodes =
        cluster.getNodes().stream()
            .filter(node -> node instanceof CoordinatorHost || random.nextBoolean())
            .toList();
    restartedNodes.forEach(node -> node.getMachine().losePower());
    cluster.getConsensus().truncateLog(entryCount);
    SimulatedProcess operator = simulation.addMachine("operator").startProcess();
    for (SimulatedNode<?> node : restartedNodes) {
      operator.startAction(
          () -> {
            operator.sleep(Duration.ofMillis(random.nextInt(MAX_RESTART_DELAY_MILLIS)));
            node.startProcess();
          });
    }
    for (int count = 0; count < REJECTED_SUBMISSION_COUNT; count++) {
      assertThat(
              api.callCoordinator("POST", "/v1/jobs", new SubmitRequest("new", SPEC, null))
                  .status())
          .isEqualTo(HttpURLConnection.HTTP_UNAVAILABLE);
      runtime.sleep(RETRY_DELAY);
    }

    api.callLeader("POST", "/v1/cluster/recover", null).parseBody(RecoveryOutcome.class);
    JobStatus newJob = cluster.runJob("new", SPEC);
    assertThat(Long.parseLong(newJob.id())).isGreaterThan(Long.parseLong(lostJob.id()));
    assertThat(ClusterSimulationTest.requireDigest(newJob)).isEqualTo(keptJob.result().digest());
    assertThat(api.callLeader("GET", resultPath, null).getText()).isEqualTo(expectedText);
    Operator checker = new Operator(cluster, simulation.getNetwork());
    checker.awaitPassedCheck();
    checker.deleteJobs();
  }
}
