package com.bilwater.winnow.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.driver.output.Placement;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted runs on the simulated cluster. */
class DriverScenarioTest {
  private static final JobShape SHAPE = new JobShape(6, 8, 4, 30, false, 8);
  private static final int WORKER_COUNT = 8;
  private static final long DISK_BYTES = 64 << 20;

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new SimulatedCluster.Topology(WORKER_COUNT, 1, 0, 1, DISK_BYTES));

  @Test
  void replacesADriverThatReachesOnlyTheLeader() {
    cluster.submitJob(
        SHAPE, new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 100_000, 4), 1, 0);
    String host = waitForAcceptance();
    Set<String> others = new HashSet<>(cluster.addresses);
    others.removeAll(Set.of(host, SimulatedLeader.ADDRESS));
    cluster.network.partitions.add(new SimulatedNetwork.Partition(Set.of(host), others));
    cluster.network.partitions.add(new SimulatedNetwork.Partition(others, Set.of(host)));

    assertTrue(loop.runUntil(() -> cluster.catalog.getJob(1).isFinished(), 600_000));
    assertEquals(JobState.SUCCEEDED, cluster.catalog.getJob(1).getState());
    assertTrue(cluster.catalog.getJob(1).getLease().epoch() > 1);
  }

  @Test
  void givesALongTaskBatchesOfBlocksAndExtendedPrefetch() {
    SimulatedCluster fleet = createFleet(1);
    SimulatedJob job =
        fleet.submitJob(
            new JobShape(1, 1, 1, 100, false, 8),
            new SimulatedInput(fleet, SimulatedInput.Location.SHARED, 100_000, 1),
            0.2,
            0);

    fleet.checker.checkTermination();
    assertEquals(JobState.SUCCEEDED, fleet.catalog.getJob(1).getState());
    assertTrue(
        job.grantRequestCount < job.blocks.size() / 2,
        job.grantRequestCount + " requests for " + job.blocks.size() + " blocks");
    RecordCap cap = RecordCap.create(0.2, 100_000, 100);
    long smallBlockRecords = Math.ceilDiv(cap.blockRecords(), Placement.SMALL_BLOCK_DIVISOR);
    assertEquals(cap.storedRecords() - smallBlockRecords, job.maxPrefetchRecords);
  }

  /** One seed gives from 1 to 8 attempts. */
  @Test
  void avoidsAWorkerThatWasSlowInAWideStage() {
    double meanCount =
        IntStream.rangeClosed(1, 12)
            .map(DriverScenarioTest::countSlowWorkerAttempts)
            .average()
            .orElseThrow();
    assertTrue(meanCount < 5, meanCount + " attempts per slot in 7 wide stages");
  }

  private static int countSlowWorkerAttempts(int seed) {
    SimulatedCluster fleet = createFleet(seed);
    SimulatedWorker slowWorker = fleet.getWorker(fleet.addresses.getLast());
    // Below the factor at which a worker reports itself as slow.
    slowWorker.slowdownFactor = 9;
    fleet.submitJob(
        new JobShape(6, 200, 1, 1, true, 8),
        new SimulatedInput(fleet, SimulatedInput.Location.SHARED, 50_000_000, 100),
        1,
        0);
    fleet.checker.checkTermination();
    assertEquals(JobState.SUCCEEDED, fleet.catalog.getJob(1).getState());
    return slowWorker.executor.acceptedAttemptCount / slowWorker.info.slotCount();
  }

  private static SimulatedCluster createFleet(int seed) {
    return new SimulatedCluster(
        new EventLoop(seed), new SimulatedCluster.Topology(100, 1, 0, 1, 64 * DISK_BYTES));
  }

  @ParameterizedTest
  @CsvSource({
    "KEEP, false, SUCCEEDED",
    "OVERWRITE, false, FAILED",
    "DELETE, false, FAILED",
    "KEEP, true, SUCCEEDED",
    "OVERWRITE, true, FAILED"
  })
  void reloadsALostInputBlockOnlyFromAnUnchangedSource(
      SimulatedInput.AfterAcceptance afterAcceptance, boolean driverLost, JobState expectedState) {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 5_000_000, 4);
    input.afterAcceptance = afterAcceptance;
    SimulatedJob job = cluster.submitJob(new JobShape(6, 8, 4, 1, true, 8), input, 1, 0);
    SimulatedWorker host = cluster.getWorker(waitForAcceptance());
    SimulatedBlock block =
        job.essentialBlocks.stream()
            .filter(candidate -> candidate.replicas.containsKey(host.disk) == driverLost)
            .findFirst()
            .orElseThrow();
    cluster.getWorkers().stream()
        .filter(worker -> block.replicas.containsKey(worker.disk))
        .toList()
        .forEach(new FaultInjector(cluster)::destroyWorker);
    assertTrue(loop.runUntil(() -> cluster.catalog.getJob(1).isFinished(), 600_000));
    assertTrue(block.lost);
    assertEquals(
        driverLost ? 2 : 1,
        cluster.catalog.getJob(1).events().stream()
            .filter(event -> event.type().equals("DRIVER_ASSIGNED"))
            .count());
    assertEquals(expectedState, cluster.catalog.getJob(1).getState());
  }

  /** Returns the address of the driver that has accepted the first job. */
  private String waitForAcceptance() {
    assertTrue(
        loop.runUntil(
            () ->
                cluster.catalog.getLastJobId() > 0
                    && cluster.catalog.getJob(1).execution().acceptance() != null,
            30_000));
    return cluster
        .catalog
        .getWorkers()
        .findLiveWorker(cluster.catalog.getJob(1).driver().host())
        .getInfo()
        .address();
  }

  @Test
  void refusesAJobThatCanNeverFitTheDisks() {
    submitJob(95).allowedRefusals.add(ErrorCode.INSUFFICIENT_DISK);

    assertTrue(loop.runUntil(cluster::isQuiescent, 30_000));
    assertEquals(JobState.REFUSED, cluster.catalog.getJob(1).getState());
    assertEquals(ErrorCode.INSUFFICIENT_DISK, cluster.catalog.getJob(1).getReason().code());
    cluster.checker.checkTermination();
  }

  @ParameterizedTest
  @CsvSource({
    "SHARED, 0.05",
    "SHARED, 0.2",
    "SHARED, 0.3",
    "SHARED, 0.32",
    "WORKERS, 0.05",
    "CLIENT, 0.05",
    "CLIENT, 0.2",
    "CLIENT, 0.32",
    "CLIENT, 0.4"
  })
  void refusesAnInputThatExceedsTheFractionBeforeTheWaitTimeout(
      SimulatedInput.Location location, double fraction) {
    cluster
        .submitJob(SHAPE, new SimulatedInput(cluster, location, 1_000_000, 4), fraction, 0)
        .allowedRefusals
        .add(ErrorCode.INPUT_FRACTION_EXCEEDED);

    assertTrue(loop.runUntil(cluster::isQuiescent, 30_000));
    assertEquals(ErrorCode.INPUT_FRACTION_EXCEEDED, cluster.catalog.getJob(1).getReason().code());
    String message = cluster.catalog.getJob(1).getReason().message();
    assertTrue(message.matches(".*--max-input-fraction [01].*"), message);
  }

  @Test
  void plansACompressedInputFromItsLoadedSize() {
    SimulatedJob job =
        cluster.submitJob(
            SHAPE,
            new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 1000, 1, /* rowBytes= */ 1),
            1,
            0);
    waitForAcceptance();
    assertEquals(job.getPlan().diskBytes(), cluster.catalog.getJob(1).driver().diskBytes());
    cluster.checker.checkTermination();
  }

  @Test
  void queuesAJobUntilAnotherReleasesItsDiskSpace() {
    submitJob(60);
    assertTrue(
        loop.runUntil(
            () ->
                cluster.catalog.getLastJobId() == 1
                    && cluster.catalog.getJob(1).driver().diskBytes() > 0,
            5000));
    submitJob(60);
    cluster.checker.checkTermination();

    JobEntry second = cluster.catalog.getJob(2);
    assertEquals(JobState.SUCCEEDED, second.getState());
    assertTrue(
        second.execution().acceptance().time().clusterMillis()
            > cluster.catalog.getJob(1).outcome().time().clusterMillis());
  }

  @Test
  void removingADeadWorkerReleasesAJobThatWaitsForItsListing() {
    SimulatedInput input = new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 1000, 1);
    FaultInjector faults = new FaultInjector(cluster);
    SimulatedWorker worker = cluster.getWorker(cluster.addresses.getLast());
    faults.destroyWorker(worker);
    cluster.submitJob(SHAPE, input, 1, 0);
    loop.advanceTime(10_000);
    assertEquals(JobState.LOADING, cluster.catalog.getJob(1).getState());

    faults.setWorkerMode(worker, WorkerEntry.Mode.REMOVED);
    cluster.checker.checkTermination();
    assertEquals(JobState.SUCCEEDED, cluster.catalog.getJob(1).getState());
  }

  private SimulatedJob submitJob(int diskPercent) {
    long rowCount =
        SyntheticAlgorithm.getRowCount(SHAPE, WORKER_COUNT * DISK_BYTES * diskPercent / 100);
    return cluster.submitJob(
        SHAPE, new SimulatedInput(cluster, SimulatedInput.Location.SHARED, rowCount, 4), 1, 0);
  }
}
