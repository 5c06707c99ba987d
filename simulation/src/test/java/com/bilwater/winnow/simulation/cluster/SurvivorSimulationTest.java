package com.bilwater.winnow.simulation.cluster;

import static com.bilwater.winnow.simulation.cluster.RollbackSimulationTest.createIdleCluster;
import static com.bilwater.winnow.simulation.cluster.RollbackSimulationTest.restartCluster;
import static com.bilwater.winnow.simulation.cluster.RollbackSimulationTest.submitJob;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which workers a restart waits for after an outage or a shutdown. */
class SurvivorSimulationTest {
  /** The outage begins with a restart, so the leader never changes the groups during it. */
  @Test
  void aSecondRestartAwaitsTheSurvivorsUntilTheyHaveRegistered() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> lostWorkers = cluster.getWorkers().subList(0, 3);
          List<WorkerHost> survivors = cluster.getWorkers().subList(3, 4);
          // The shutdown of an earlier process must not hide the failure of a later one.
          for (WorkerHost worker : lostWorkers) {
            stopWorker(worker);
          }
          restartCluster(cluster, cluster.getConsensus().countEntries(), List.of());
          restartCluster(cluster, cluster.getConsensus().countEntries(), lostWorkers);
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));

          for (int restartCount = 0; restartCount < 3; restartCount++) {
            restartCluster(cluster, cluster.getConsensus().countEntries(), survivors);
            assertThat(submitJob(cluster, "new").getText()).contains("must register");
          }

          survivors.forEach(WorkerHost::startProcess);
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
          restartCluster(cluster, cluster.getConsensus().countEntries(), survivors);
          submitJob(cluster, "new").parseBody(JobStatus.class);
        });
  }

  /** The coordinators stop after {@code stoppedCount} of the four workers. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aRestartAfterAnOrderlyShutdownDoesNotAwaitTheLastWorker(int stoppedCount) {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          for (WorkerHost worker : workers.subList(0, stoppedCount)) {
            stopWorker(worker);
          }

          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(3, 4));

          submitJob(cluster, "new").parseBody(JobStatus.class);
        });
  }

  @Test
  void aRestartAfterEveryWorkerHasFailedDoesNotAwaitTheLastOne() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          for (WorkerHost worker : workers) {
            worker.getMachine().losePower();
            NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          }

          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(3, 4));

          submitJob(cluster, "new").parseBody(JobStatus.class);
        });
  }

  @Test
  void aRestartAwaitsASurvivorThatWasStoppedDuringTheOutage() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          workers.subList(0, 3).forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          stopWorker(workers.getLast());

          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(3, 4));
          assertThat(submitJob(cluster, "new").getText()).contains("must register");

          workers.getLast().startProcess();
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
          submitJob(cluster, "new").parseBody(JobStatus.class);
        });
  }

  @Test
  void stoppedWorkersDoNotOutvoteASurvivorThatIsUp() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation, 7);
          List<WorkerHost> workers = cluster.getWorkers();
          for (WorkerHost worker : workers.subList(0, 2)) {
            stopWorker(worker);
          }
          workers.subList(2, 6).forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));

          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(6, 7));
          assertThat(submitJob(cluster, "new").getText()).contains("must register");

          workers.getLast().startProcess();
          NodeRuntime.getCurrent().sleep(Duration.ofSeconds(10));
          submitJob(cluster, "new").parseBody(JobStatus.class);
        });
  }

  @Test
  void aShutdownDuringAFailoverIsNoFailure() {
    Seeds.runSeeds(
        1,
        simulation -> {
          SimulatedCluster cluster = createIdleCluster(simulation);
          List<WorkerHost> workers = cluster.getWorkers();
          List<WorkerHost> stoppedWorkers = workers.subList(0, 3);
          // A simulated failover is short, so a cut stands for the time without a leader.
          simulation
              .getNetwork()
              .partitionHosts(
                  stoppedWorkers.stream().map(WorkerHost::getId).collect(Collectors.toSet()));
          CountDownLatch announcements = new CountDownLatch(stoppedWorkers.size());
          for (WorkerHost worker : stoppedWorkers) {
            worker
                .getProcess()
                .startAction(
                    () -> {
                      worker.findService().announceShutdown();
                      announcements.countDown();
                    });
          }
          if (!NodeRuntime.getCurrent().awaitLatch(announcements, Duration.ofSeconds(2))) {
            simulation.getNetwork().healPartition();
            assertThat(NodeRuntime.getCurrent().awaitLatch(announcements, Duration.ofMinutes(1)))
                .isTrue();
          }
          stoppedWorkers.forEach(worker -> worker.getMachine().losePower());
          NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
          simulation.getNetwork().healPartition();

          restartCluster(cluster, cluster.getConsensus().countEntries(), workers.subList(3, 4));

          assertThat(submitJob(cluster, "new").getText()).doesNotContain("must register");
        });
  }

  /** Acts like SIGTERM, and returns once the worker is marked down. */
  private static void stopWorker(WorkerHost worker) throws InterruptedException {
    worker.getProcess().startAction(() -> worker.findService().announceShutdown());
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(3));
    worker.getMachine().losePower();
    NodeRuntime.getCurrent().sleep(Duration.ofMinutes(1));
  }
}
