package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker loses its {@code worker://} parts. The invariant checker compares every result. */
class ReplacedDiskTest {
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 30, false, 8);
  private static final int ROW_COUNT = 3_000_000;
  private static final String HOLDER = "worker-0";
  private static final String WORKER_WITHOUT_PARTS = "worker-5";

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new SimulatedCluster.Topology(6, 1, 0, 1, 1L << 40));
  private final FaultInjector faults = new FaultInjector(cluster);
  private final SimulatedInput input =
      new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, ROW_COUNT, 3);

  @BeforeEach
  void exportInput() {
    String version = Long.toString(loop.getTimeMillis() * 1_000_000, Character.MAX_RADIX);
    input.versionByAddress = _ -> version;
    for (int index = 0; index < 3; index++) {
      input.setHolders(index, List.of(cluster.addresses.get(index)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, ROW_COUNT})
  void refusesAnExportFromBeforeTheReplacement(long minRecords) {
    input.minRecords = minRecords;
    replaceDisk(HOLDER);
    faults.replaceLeader(100);
    submitJob();

    assertRefused(ErrorCode.INPUT_INCOMPLETE, HOLDER, "confirm-workers", "--min-records");
  }

  @Test
  void refusesAWaitingJobWhoseMarkerAppearsAfterTheReplacement() {
    input.inputWait = Duration.ofMinutes(5);
    input.unmarkedAddresses.add(HOLDER);
    submitJob();
    loop.advanceTime(3000);
    replaceDisk(HOLDER);
    input.unmarkedAddresses.clear();

    assertRefused(ErrorCode.INPUT_INCOMPLETE, HOLDER);
  }

  @Test
  void refusesAJobWhoseListingWaitedForTheReplacedWorker() {
    cluster.getWorker(HOLDER).killProcess();
    submitJob();
    loop.advanceTime(5000);
    replaceDisk(HOLDER);

    assertRefused(ErrorCode.INPUT_INCOMPLETE, HOLDER);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2 * ROW_COUNT / 3})
  void keepsTheLoggedListingWhenPartsVanishWithoutADiskChange(long minRecords) {
    input.minRecords = minRecords;
    submitJobAndAwaitListing();
    stopDriver();
    input.removeHolder(HOLDER);

    assertRefused(ErrorCode.INPUT_CHANGED, HOLDER);
  }

  @Test
  void keepsTheLoggedListingWhenAHolderIsRemoved() {
    submitJobAndAwaitListing();
    stopDriver();
    faults.destroyWorker(cluster.getWorker(HOLDER));
    faults.setWorkerMode(cluster.getWorker(HOLDER), WorkerEntry.Mode.REMOVED);

    assertRefused(ErrorCode.INPUT_CHANGED, HOLDER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheListingOfAJobThatWaitsAgainUnlessItsExportIsNew(boolean exportedAgain) {
    input.inputWait = Duration.ofHours(1);
    submitJobAndAwaitListing();
    stopDriver();
    faults.destroyWorker(cluster.getWorker(HOLDER));
    assertThat(loop.runUntil(() -> getJob().isWaitingForInput(), 600_000)).isTrue();
    if (exportedAgain) {
      input.setHolders(0, List.of(WORKER_WITHOUT_PARTS));
      input.versionByAddress = _ -> "new";
      input.markerByAddress = _ -> new MarkerIdentity("0:2", null, false);
    }
    faults.setWorkerMode(cluster.getWorker(HOLDER), WorkerEntry.Mode.REMOVED);

    if (exportedAgain) {
      assertSucceeds();
    } else {
      assertRefused(ErrorCode.INPUT_CHANGED, HOLDER);
    }
  }

  @Test
  void loadsTheOtherCopiesOfALoggedListing() {
    input.setHolders(0, List.of(HOLDER, "worker-1"));
    submitJobAndAwaitListing();
    stopDriver();
    replaceDisk(HOLDER);

    assertSucceeds();
  }

  @Test
  void acceptsTheExactRecordCountAsProof() {
    input.minRecords = ROW_COUNT;
    replaceDisk(WORKER_WITHOUT_PARTS);
    submitJob();

    assertSucceeds();
    assertThat(getJob().events())
        .anyMatch(event -> event.message().contains("(" + WORKER_WITHOUT_PARTS + "), and is"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidesByTheRecordCountAfterASkippedHolderReturns(boolean exact) {
    input.minRecords = exact ? ROW_COUNT : 1;
    input.workerPartMode = "copies";
    replaceDisk(WORKER_WITHOUT_PARTS);
    SimulatedWorker holder = cluster.getWorker(HOLDER);
    holder.killProcess();
    submitJobAndAwaitListing();
    loop.advanceTime(10_000);
    cluster.restartWorker(holder);

    if (exact) {
      assertSucceeds();
    } else {
      assertRefused(ErrorCode.INPUT_INCOMPLETE, WORKER_WITHOUT_PARTS, "confirm-workers");
    }
  }

  @Test
  void acceptsTheOperatorsConfirmation() {
    replaceDisk(WORKER_WITHOUT_PARTS);
    assertThat(listWorkerReasons()).singleElement().asString().contains("empty", "confirm-workers");
    var _ =
        cluster.checker.applyRecord(
            new CatalogRecord.ConfirmWorkers(),
            new LogTime(loop.getTimeMillis(), cluster.catalog.getClusterMillis()));
    assertThat(listWorkerReasons()).isEmpty();
    submitJob();

    assertSucceeds();
  }

  /** The other workers finish later, have a wrong clock, or have copied their parts since. */
  @Test
  void refusesAnExportWhoseRemainingPartsAreNewerThanTheReplacement() {
    replaceDisk(HOLDER);
    loop.advanceTime(120_000);
    exportInput();
    input.removeHolder(HOLDER);
    submitJob();

    assertRefused(ErrorCode.INPUT_INCOMPLETE, HOLDER, "confirm-workers");
  }

  @Test
  void acceptsAWorkerThatRestartsWithItsDisk() {
    faults.injectFault(FaultInjector.Fault.CRASH, cluster.getWorker(WORKER_WITHOUT_PARTS), 100);
    loop.advanceTime(2000);
    submitJob();

    assertSucceeds();
  }

  @Test
  void acceptsASingleFileOnAnotherWorker() {
    SimulatedInput file = new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 1000, 1);
    file.singleFile = true;
    file.versionByAddress = input.versionByAddress;
    file.setHolders(List.of(HOLDER));
    replaceDisk(WORKER_WITHOUT_PARTS);
    cluster.submitJob(SHAPE, file, 1, 0);

    assertSucceeds();
  }

  private List<String> listWorkerReasons() {
    return cluster.coordinator.leader.getFleet().listWorkers().stream()
        .flatMap(node -> Stream.ofNullable(node.reason()))
        .toList();
  }

  private void replaceDisk(String address) {
    SimulatedWorker worker = cluster.getWorker(address);
    faults.destroyWorker(worker);
    worker.disk.directoryId++;
    input.removeHolder(address);
    cluster.restartWorker(worker);
    loop.advanceTime(2000);
  }

  private void submitJob() {
    cluster
        .submitJob(SHAPE, input, 1, 0)
        .allowedRefusals
        .addAll(
            List.of(
                ErrorCode.INPUT_INCOMPLETE, ErrorCode.INPUT_CHANGED, ErrorCode.INPUT_NOT_READY));
  }

  private void submitJobAndAwaitListing() {
    submitJob();
    assertThat(
            loop.runUntil(
                () ->
                    cluster.catalog.getLastJobId() == 1
                        && !getJob().execution().listingsByLocation().isEmpty(),
                30_000))
        .isTrue();
  }

  private void stopDriver() {
    JobEntry job = getJob();
    cluster.getWorker(job.driver().host().workerId()).drivers.get(job.getLease()).stopDriver();
  }

  private JobEntry getJob() {
    return cluster.catalog.getJob(1);
  }

  private void assertRefused(ErrorCode code, String... messageParts) {
    cluster.checker.checkTermination();
    assertThat(getJob().getState()).isEqualTo(JobState.REFUSED);
    assertThat(getJob().getReason().code()).isEqualTo(code);
    assertThat(getJob().getReason().message()).contains(messageParts);
  }

  private void assertSucceeds() {
    cluster.checker.checkTermination();
    assertThat(getJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }
}
