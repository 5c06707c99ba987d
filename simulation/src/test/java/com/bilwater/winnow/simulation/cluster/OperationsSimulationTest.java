package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.simulation.FaultSchedule;
import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.SimulatedProcess;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.VirtualTimeLog;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Three real coordinators and their workers keep every promise to clients of the HTTP API, while an
 * {@link Operator} destroys data and random faults overlap.
 */
class OperationsSimulationTest {
  private static final int CLIENT_COUNT = 2;
  private static final int MIN_JOBS_PER_CLIENT = 2;
  private static final int MAX_JOBS_PER_CLIENT = 12;
  private static final int PROCEDURE_COUNT = 3;
  private static final List<Duration> MAX_FAULT_DURATIONS =
      List.of(Duration.ofMillis(200), Duration.ofSeconds(2), Duration.ofSeconds(15));
  private static final List<Duration> MAX_TASK_DURATIONS =
      List.of(Duration.ZERO, Duration.ofMillis(100), Duration.ofMillis(700), Duration.ofSeconds(5));
  private static final List<MockS3Server.Fault> S3_FAULTS =
      List.of(
          MockS3Server.Fault.CLOSED_CONNECTION,
          MockS3Server.Fault.LOST_RESPONSE,
          MockS3Server.Fault.INTERNAL_ERROR,
          MockS3Server.Fault.SLOW_DOWN);
  private static final List<Workload> WORKLOADS = Workload.createAll();

  @Test
  void clientsGetTheirResultsDuringOperations() {
    Seeds.runSeeds(2, simulation -> runScenario(simulation, false));
  }

  @Test
  void clientsGetTheirResultsFromSealedCopies() {
    Seeds.runSeeds(2, simulation -> runScenario(simulation, true));
  }

  @Test
  void seedsReplayIdentically() {
    Seeds.replaySeeds(1, simulation -> runScenario(simulation, false));
  }

  private static void runScenario(Simulation simulation, boolean sealed) throws Exception {
    RandomGenerator random = simulation.getRandom();
    VirtualTimeLog.takeErrors();
    MockS3Server store = startStore(simulation);
    int zoneCount = random.nextInt(4) == 0 ? 2 : 0;
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Layout(
                3,
                random.nextInt(4, 9),
                zoneCount > 0 ? 4 : random.nextInt(4),
                zoneCount,
                store.getEnvironment(),
                MAX_TASK_DURATIONS.get(random.nextInt(MAX_TASK_DURATIONS.size())),
                RelayLimits.DEFAULTS),
            _ -> Map.of());
    Operator operator = new Operator(cluster, simulation.getNetwork());
    SimulatedProcess process = simulation.addMachine("clients").startProcess();
    List<FaultSchedule> schedules = new ArrayList<>();
    List<Thread> injectors = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      Duration maxDuration = MAX_FAULT_DURATIONS.get(random.nextInt(MAX_FAULT_DURATIONS.size()));
      schedules.add(
          new FaultSchedule(
              simulation,
              cluster.getNodes(),
              List.of(FaultSchedule.Fault.values()),
              maxDuration,
              maxDuration.plusSeconds(1)));
      injectors.add(process.startAction(schedules.getLast()::injectFaults));
    }

    AtomicBoolean operating = new AtomicBoolean(true);
    List<JobClient> clients = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      JobClient client = new JobClient("client" + index, cluster, store, operator::hasReplacedDisk);
      clients.add(client);
      threads.add(
          process.startAction(
              () -> {
                for (int count = 0;
                    count < (operating.get() ? MAX_JOBS_PER_CLIENT : MIN_JOBS_PER_CLIENT);
                    count++) {
                  Workload workload = WORKLOADS.get(random.nextInt(WORKLOADS.size()));
                  if (sealed) {
                    client.runSealedJob(workload);
                  } else {
                    client.runJob(workload);
                  }
                  operator.monitorCluster();
                }
              }));
    }
    for (int count = 0; count < PROCEDURE_COUNT; count++) {
      operator.sleepUpTo(Duration.ofMillis(600));
      operator.runProcedure();
    }
    operating.set(false);
    for (Thread thread : threads) {
      thread.join();
    }

    schedules.forEach(FaultSchedule::stopFaults);
    for (Thread injector : injectors) {
      injector.join();
    }
    operator.awaitPassedCheck();
    for (JobClient client : clients) {
      client.checkRetainedJobs();
    }
    operator.deleteJobs();
    assertThat(VirtualTimeLog.takeErrors()).isEmpty();
  }

  /** Starts an S3 server that fails one in ten requests. */
  private static MockS3Server startStore(Simulation simulation) throws Exception {
    RandomGenerator random = simulation.getRandom();
    MockS3Server store =
        simulation
            .addMachine("s3")
            .startProcess()
            .submitTask(() -> new MockS3Server(InetSocketAddress.createUnresolved("s3", 0)))
            .get();
    Duration maxPartDelay = Duration.ofMillis(random.nextInt(3) == 0 ? 25_000 : 1);
    store.setFaultSelector(
        request -> {
          if (request.getRequestURI().getPath().contains(JobClient.DENIED_KEY_SUFFIX)
              && !MockS3Server.getParameter(request, "partNumber").isEmpty()
              && random.nextBoolean()) {
            return MockS3Server.Fault.ACCESS_DENIED;
          }
          if (!MockS3Server.getParameter(request, "partNumber").isEmpty()) {
            delayRequest(maxPartDelay);
          }
          return random.nextInt(10) == 0
              ? S3_FAULTS.get(random.nextInt(S3_FAULTS.size()))
              : MockS3Server.Fault.NONE;
        });
    return store;
  }

  private static void delayRequest(Duration maxDelay) {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    try {
      runtime.sleep(Duration.ofNanos(runtime.getRandom().nextLong(maxDelay.toNanos())));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
