package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A worker stays down with a job's records, while another worker of its machine is up. {@link
 * InvariantChecker} fails a test as soon as a machine exceeds the cap.
 */
class StoppedWorkerCapTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(1, 16, 16, 100, false, 8);

  /** The smallest fraction that admits the job with one machine in reserve. */
  private static final double MIN_FRACTION = 0.871;

  @ParameterizedTest
  @ValueSource(doubles = {0.77, 0.79, 0.82, 0.86, 0.87})
  void refusesAJobThatNeedsEveryMachine(double fraction) {
    startJob(SimulatedInput.Location.SHARED, fraction, 0);
    job.allowedRefusals.add(ErrorCode.INPUT_FRACTION_EXCEEDED);
    cluster.checker.checkTermination();

    assertThat(getEntry().getState()).isEqualTo(JobState.REFUSED);
    assertThat(getEntry().getReason().message())
        .contains("one in reserve", "--max-input-fraction " + MIN_FRACTION);
  }

  @Test
  void successorAcceptsNoJobThatNeedsTheMachinesOfUnlistedWorkers() {
    startCluster(8, 2, LARGE_DISK_BYTES);
    cluster.attemptDelayMillis = attempt -> attempt.work() instanceof TaskWork.Compute ? 0 : 500;
    submitJob(new JobShape(1, 16, 16, 50, false, 8), 300_000, 0.95);
    loop.advanceTime(300);
    int hostIndex = cluster.addresses.indexOf(getDriverHost().address);
    List<SimulatedWorker> stoppedWorkers = new ArrayList<>();
    for (int step = 0; step < 5; step++) {
      stoppedWorkers.add(cluster.getWorker("worker-" + (hostIndex + 2 * step) % 16));
    }
    stoppedWorkers.forEach(SimulatedWorker::killProcess);
    loop.advanceTime(60_000);

    assertThat(getEntry().getState()).isEqualTo(JobState.LOADING);
    assertThat(cluster.coordinator.leader.getJobStatus(getEntry()).progress().waitingFor())
        .contains(stoppedWorkers.getFirst().address, "winnow cluster remove");
    stoppedWorkers.forEach(cluster::restartWorker);
    assertJobSucceeds();
  }

  @Test
  void successorUsesTheRemainingCapacityOfTheMachine() {
    startTightJobOnTheDriversMachine();
    waitForAcceptance();
    findFullestWorker().killProcess();
    loop.advanceTime(1500);
    getDriverHost().killProcess();

    waitForSuccess();
    assertThat(getEntry().driver().epoch()).isGreaterThan(1);
  }

  @Test
  void successorAvoidsTheMachineOfTheStoppedDriver() {
    startJob(SimulatedInput.Location.CLIENT, 0.9, 35_000);
    waitForAcceptance();
    loop.advanceTime(1000);
    assertThat(countRecords(getDriverHost())).isPositive();
    getDriverHost().killProcess();

    waitForSuccess();
  }

  @Test
  void successorLoadsAPartThatOnlyTheMachineOfTheStoppedDriverHas() {
    startCluster(8, 2, LARGE_DISK_BYTES);
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 300_000, 1, 8);
    input.minRecords = 300_000;
    input.workerPartMode = "copies";
    job = cluster.submitJob(SHAPE, input, 0.99, 0);
    waitUntil(
        "the job has a driver",
        () -> cluster.catalog.getLastJobId() > 0 && getEntry().driver().host() != null);
    SimulatedWorker host = getDriverHost();
    input.setHolders(
        cluster.addresses.stream()
            .filter(
                address -> cluster.getWorker(address).disk.machineId.equals(host.disk.machineId))
            .toList());
    host.killProcess();

    waitForSuccess();
  }

  @Test
  void successorsKeepTheLoggedCountUntilTheWorkerReturns() {
    startJob(SimulatedInput.Location.SHARED, 0.99, 35_000);
    waitForAcceptance();
    SimulatedWorker worker = findFullestWorker();
    worker.killProcess();
    loop.advanceTime(3000);
    SimulatedWorker host = getDriverHost();
    host.killProcess();
    cluster.restartWorker(host);
    loop.advanceTime(5000);

    assertThat(getEntry().driver().epoch()).isEqualTo(2);
    assertThat(countRecords(worker)).isBetween(1L, findLoggedCount(worker).orElseThrow());
    assertThat(getEntry().driver().stoppedWorkers())
        .extracting(stopped -> cluster.getWorker(stopped.workerId()))
        .containsExactlyInAnyOrder(worker, getDriverHost());

    cluster.restartWorker(worker);
    waitUntil("the count is removed", () -> findLoggedCount(worker).isEmpty());
    waitForSuccess();
    assertThat(getEntry().driver().stoppedWorkers()).isEmpty();
  }

  @Test
  void successorChargesAWorkerThatStoppedTogetherWithTheDriver() {
    startTightJobOnTheDriversMachine();
    waitForAcceptance();
    findFullestWorker().killProcess();
    getDriverHost().killProcess();

    waitForSuccess();
  }

  /** The fullest worker ran the load, so its files and the driver's fill two machines. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1500})
  void successorKeepsTheCapUntilTheLoadingWorkerReturns(long killIntervalMillis) {
    SimulatedWorker worker = killFullestWorkerAndDriver(MIN_FRACTION, killIntervalMillis);
    loop.advanceTime(90_000);
    cluster.restartWorker(worker);

    waitForSuccess();
  }

  /** Six machines are too few, so the successor needs the logged count of the driver's host. */
  @ParameterizedTest
  @CsvSource({"0.88, 0", "0.9, 1500", "0.95, 0", "0.99, 0", "0.99, 1500"})
  void successorFinishesWithoutTheLoadingWorker(double fraction, long killIntervalMillis) {
    killFullestWorkerAndDriver(fraction, killIntervalMillis);

    waitForSuccess();
  }

  @Test
  void returningWorkerStaysWithinItsLoggedCountUntilThatIsRemoved() {
    startJob(SimulatedInput.Location.SHARED, 0.99, 35_000);
    waitForAcceptance();
    SimulatedWorker worker =
        cluster.getWorkers().stream()
            .filter(other -> !other.disk.machineId.equals(getDriverHost().disk.machineId))
            .min(Comparator.comparingLong(StoppedWorkerCapTest::countRecords))
            .orElseThrow();
    faults.injectFault(FaultInjector.Fault.PAUSE, worker, 20_000);
    waitUntil("its count is logged", () -> findLoggedCount(worker).isPresent());
    cluster.network.delayRule =
        (_, _, message) -> message instanceof CatalogMessage.RecordStoppedWorkers ? 100_000 : 0;

    for (int secondCount = 0; secondCount < 90 && !getEntry().isFinished(); secondCount++) {
      assertThat(countRecords(worker)).isLessThanOrEqualTo(findLoggedCount(worker).orElseThrow());
      loop.advanceTime(1000);
    }
  }

  @Test
  void successorWaitsForUnknownCountsUntilTheWorkersAreRemoved() {
    startJob(SimulatedInput.Location.SHARED, MIN_FRACTION, 2000);
    waitUntil(
        "the job has a driver",
        () -> cluster.catalog.getLastJobId() > 0 && getEntry().driver().host() != null);
    List<SimulatedWorker> workers = new ArrayList<>(List.of(getDriverHost()));
    for (int machineIndex = 0; machineIndex < 4; machineIndex++) {
      workers.add(cluster.getWorker(cluster.addresses.get(2 * machineIndex)));
    }
    workers.forEach(faults::destroyWorker);
    loop.advanceTime(90_000);
    assertThat(getEntry().isFinished()).isFalse();
    workers.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.REMOVED));

    waitForSuccess();
  }

  @Test
  void chargesTheChunksOfAnUpload() {
    startJob(SimulatedInput.Location.CLIENT, MIN_FRACTION, 35_000);
    waitForAcceptance();
    SimulatedWorker worker = findWorkerWithMostChunks();
    worker.killProcess();
    assertThat(countChunks(worker)).isPositive();

    waitForSuccess();
  }

  @Test
  void successorRunsNoTaskBesideAPausedWorkerWithALoggedCount() {
    startJob(SimulatedInput.Location.SHARED, 0.99, 35_000);
    waitForAcceptance();
    SimulatedWorker pausedWorker = findFullestWorker();
    faults.injectFault(FaultInjector.Fault.PAUSE, pausedWorker, 60_000);
    waitUntil("its count is logged", () -> findLoggedCount(pausedWorker).isPresent());
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    sentMessages.clear();
    loop.advanceTime(30_000);

    assertThat(findWorkers(TaskWork.Compute.class).map(cluster::getWorker))
        .isNotEmpty()
        .noneMatch(worker -> worker.disk.machineId.equals(pausedWorker.disk.machineId));
    waitForSuccess();
  }

  @Test
  void logsNoCountForAWorkerWithChunksBeforeTheInputIsLoaded() {
    startJob(SimulatedInput.Location.CLIENT, 0.99, 0);
    cluster.attemptDelayMillis = _ -> 20_000;
    waitUntil(
        "a worker has a chunk",
        () -> cluster.getWorkers().stream().anyMatch(worker -> countChunks(worker) > 0));
    loop.advanceTime(2000);
    findWorkerWithMostChunks().killProcess();
    loop.advanceTime(15_000);

    assertThat(job.input.accepted).isFalse();
    assertThat(getEntry().driver().stoppedWorkers()).isEmpty();
    waitForSuccess();
  }

  @Test
  void newPlanUsesTheReserveAfterAMachineIsRemoved() {
    startCluster(8, 2, LARGE_DISK_BYTES);
    cluster.algorithms = new AlgorithmRegistry(List.of(new SyntheticAlgorithm(1, true)));
    delayTasks(_ -> true, 2000);
    submitJob(SHAPE, 300_000, MIN_FRACTION);
    waitForAcceptance();
    String machineId = findFullestWorker().disk.machineId;
    // The other workers return with less memory than the plan needs.
    cluster.taskMemoryBytes /= 2;
    for (SimulatedWorker worker : List.copyOf(cluster.getWorkers())) {
      if (worker.disk.machineId.equals(machineId)) {
        faults.destroyWorker(worker);
        faults.setWorkerMode(worker, WorkerEntry.Mode.REMOVED);
      } else {
        worker.killProcess();
        cluster.restartWorker(worker);
      }
    }

    waitForSuccess();
    assertThat(getEntry().events()).anyMatch(event -> event.type().equals("REPLANNED"));
  }

  private OptionalLong findLoggedCount(SimulatedWorker worker) {
    return getEntry().driver().stoppedWorkers().stream()
        .filter(stopped -> stopped.workerId().equals(worker.info.id()))
        .mapToLong(StoppedWorker::recordCount)
        .findFirst();
  }

  private SimulatedWorker findWorkerWithMostChunks() {
    return cluster.getWorkers().stream()
        .filter(candidate -> !candidate.equals(getDriverHost()))
        .max(Comparator.comparingInt(StoppedWorkerCapTest::countChunks))
        .orElseThrow();
  }

  private void startJob(SimulatedInput.Location location, double fraction, long taskMillis) {
    startCluster(8, 2, LARGE_DISK_BYTES);
    delayTasks(_ -> true, taskMillis);
    job =
        cluster.submitJob(SHAPE, new SimulatedInput(cluster, location, 300_000, 1, 8), fraction, 0);
  }

  /**
   * The load fills its machine's cap. Admission reserves one machine, so a job at the smallest
   * fraction cannot also lose that one if it is not the driver's.
   */
  private void startTightJobOnTheDriversMachine() {
    startJob(SimulatedInput.Location.WORKERS, MIN_FRACTION, 2000);
    waitUntil(
        "the job has a driver",
        () -> cluster.catalog.getLastJobId() > 0 && getEntry().driver().host() != null);
    SimulatedWorker host = getDriverHost();
    job.input.setHolders(
        cluster.getWorkers().stream()
            .filter(worker -> !worker.equals(host))
            .filter(worker -> worker.disk.machineId.equals(host.disk.machineId))
            .map(worker -> worker.address)
            .toList());
  }

  /** Starts a job on a shared input, and returns the first of the two killed workers. */
  private SimulatedWorker killFullestWorkerAndDriver(double fraction, long killIntervalMillis) {
    startJob(SimulatedInput.Location.SHARED, fraction, 2000);
    waitForAcceptance();
    SimulatedWorker worker = findFullestWorker();
    worker.killProcess();
    loop.advanceTime(killIntervalMillis);
    getDriverHost().killProcess();
    return worker;
  }

  private void waitForSuccess() {
    assertThat(loop.runUntil(() -> getEntry().getResult() != null, 300_000)).isTrue();
    // Repairs must keep the cap too.
    loop.advanceTime(60_000);
  }

  private SimulatedWorker findFullestWorker() {
    return cluster.getWorkers().stream()
        .filter(worker -> !worker.disk.machineId.equals(getDriverHost().disk.machineId))
        .max(Comparator.comparingLong(StoppedWorkerCapTest::countRecords))
        .orElseThrow();
  }

  private static long countRecords(SimulatedWorker worker) {
    return worker.disk.listBlocks(_ -> true).stream()
        .mapToLong(block -> block.info.recordCount())
        .sum();
  }

  private static int countChunks(SimulatedWorker worker) {
    return (int)
        worker.disk.listBlocks(_ -> true).stream()
            .filter(block -> block.info.recordCount() == 0)
            .count();
  }
}
