package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs whose copies differ or change, and workers that cannot list or read them. */
class SourceScenarioTest {
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 30, false, 8);
  private static final int ROW_COUNT = 100_000;

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new SimulatedCluster.Topology(8, 1, 0, 1, 1L << 40));
  private final List<String> addresses = cluster.addresses;

  @ParameterizedTest
  @CsvSource({", REFUSED", "verify, REFUSED", "copies, SUCCEEDED"})
  void comparesCopiesUnlessToldNotTo(String mode, JobState expectedState) {
    SimulatedInput input = createParts();
    input.workerPartMode = mode;
    input.checksumByAddress = address -> address.equals(addresses.get(2)) ? 1 : 0;
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_AMBIGUOUS);

    assertThat(waitForJob().getState()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"0, SUCCEEDED", "1, REFUSED"})
  void loadsDuringTheComparisonAndAcceptsOnlyAfterIt(int checksum, JobState expectedState) {
    SimulatedInput input = createParts();
    input.checksumByAddress = address -> address.equals(addresses.get(2)) ? checksum : 0;
    delayChecksums(addresses.get(2), 20_000);
    List<Attempt> loads = recordLoads();
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_AMBIGUOUS);

    loop.advanceTime(15_000);
    assertThat(loads).isNotEmpty();
    assertThat(getJob().getState()).isEqualTo(JobState.LOADING);
    loads.clear();
    assertThat(waitForJob().getState()).isEqualTo(expectedState);
    assertThat(loads).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALoadOfWholePartsAfterLosingAnUncomparedCopy(boolean driverStopped) {
    SimulatedInput input = createParts();
    sealInput(input);
    SimulatedWorker holder = cluster.getWorker(addresses.get(2));
    delayChecksums(holder.address, 60_000);
    List<Attempt> loads = recordLoads();
    submitJob(input);
    loop.advanceTime(1_500);
    List<String> firstLabels = loads.stream().map(Attempt::label).distinct().toList();
    assertThat(firstLabels).isNotEmpty();
    assertThat(getJob().getState()).isEqualTo(JobState.LOADING);
    loads.clear();

    if (driverStopped) {
      cluster.getWorker(getJob().driver().host().workerId()).drivers.values().stream()
          .toList()
          .forEach(HostedDriver::stopDriver);
    }
    holder.killProcess();

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(loads.stream().map(Attempt::label).distinct()).hasSizeLessThan(firstLabels.size());
  }

  /** Its tasks could read different copies, and their rows would then be those of neither. */
  @Test
  void loadsADividedPartOnlyFromComparedCopies() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 2_000_000, 1, 16);
    sealInput(input);
    input.setHolders(addresses.subList(1, 3));
    delayChecksums(addresses.get(2), 60_000);
    List<String> loaderAddresses = new ArrayList<>();
    input.loadListener = (address, _) -> loaderAddresses.add(address);
    submitJob(input);

    loop.advanceTime(2_500);
    assertThat(loaderAddresses).isEmpty();
    cluster.getWorker(addresses.get(2)).killProcess();
    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(loaderAddresses).hasSizeGreaterThan(1).doesNotContain(addresses.get(2));
  }

  /** The copy of a skipped holder may differ from two that are known to be equal. */
  @Test
  void loadsAPartOfThreeHoldersOnlyFromComparedCopies() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, ROW_COUNT, 2);
    sealInput(input);
    input.setHolders(addresses.subList(1, 4));
    delayChecksums(addresses.get(2), 60_000);
    List<String> loaderAddresses = new ArrayList<>();
    input.loadListener = (address, _) -> loaderAddresses.add(address);
    submitJob(input);

    loop.advanceTime(2_500);
    assertThat(loaderAddresses).isEmpty();
    cluster.getWorker(addresses.get(2)).killProcess();
    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(loaderAddresses).isNotEmpty().doesNotContain(addresses.get(2));
  }

  @Test
  void givesARemoteReaderOneCopyDuringTheComparison() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 100_000, 100, 16);
    delayChecksums(addresses.get(2), 2_000);
    List<Integer> copyCounts = new ArrayList<>();
    input.loadListener =
        (_, load) ->
            load.splits().stream()
                .map(split -> split.source().remoteCopies())
                .filter(Objects::nonNull)
                .forEach(copies -> copyCounts.add(copies.size()));
    submitJob(input);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(copyCounts).containsOnly(1);
  }

  private void delayChecksums(String address, long delayMillis) {
    cluster.attemptDelayMillis =
        attempt ->
            attempt.work() instanceof TaskWork.ChecksumSplits checksum
                    && checksum.splits().getFirst().source().file().version().equals(address)
                ? delayMillis
                : 0;
  }

  private List<Attempt> recordLoads() {
    List<Attempt> loads = new ArrayList<>();
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.LoadInput) {
            loads.add(attempt);
          }
        };
    return loads;
  }

  @Test
  void refusesAPartThatIsReplacedAfterTheListing() {
    SimulatedInput input = createParts();
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.LoadInput) {
            input.versionByAddress = address -> "new " + address;
          }
        };
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_CHANGED);

    assertThat(waitForJob().getReason().code()).isEqualTo(ErrorCode.INPUT_CHANGED);
  }

  @Test
  void skipsADownWorkerWhenTheRecordCountIsExact() {
    SimulatedInput input = createParts();
    input.minRecords = ROW_COUNT;
    input.workerPartMode = "copies";
    cluster.getWorker(addresses.get(2)).killProcess();
    submitJob(input);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(getJob().events())
        .filteredOn(event -> event.type().equals("WORKERS_SKIPPED"))
        .singleElement()
        .satisfies(event -> assertThat(event.message()).contains(addresses.get(2)));
  }

  /** A repeated submission compares the recorded listing with all files of that worker. */
  @Test
  void recordsTheUncomparedCopiesOfAWorker() {
    SimulatedInput input = createParts();
    sealInput(input);
    SimulatedWorker holder = cluster.getWorker(addresses.get(2));
    input.setHolders(addresses.subList(1, 3));
    input.setHolders(0, List.of(holder.address));
    delayChecksums(holder.address, 60_000);
    submitJob(input);
    loop.advanceTime(2_500);
    holder.pauseProcess(9_000);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(getJob().events()).anyMatch(event -> event.type().equals("WORKERS_SKIPPED"));
    List<SourceIdentity.Listing> listings = getJob().submission().origin().mainSource().listings();
    assertThat(listings.getLast().digest().fileCount())
        .isEqualTo(listings.getFirst().digest().fileCount() + 1);
  }

  @Test
  void skipsADegradedWorkerThatHoldsTheOnlyOtherCopy() {
    SimulatedInput input = createParts();
    input.minRecords = ROW_COUNT;
    input.workerPartMode = "copies";
    input.setHolders(addresses.subList(0, 2));
    SimulatedHealth health = cluster.getWorker(addresses.getFirst()).health;
    WorkerFault.HUNG_DISK.injectInto(health);
    loop.advanceTime(15_000);
    submitJob(input);

    assertThat(loop.runUntil(this::isAccepted, 6000)).isTrue();
    health.removeFaults();
    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void skipsASilentWorkerBeforeItIsDeclaredDown() {
    SimulatedInput input = createParts();
    input.minRecords = ROW_COUNT;
    input.workerPartMode = "copies";
    loop.advanceTime(1000);
    cluster.getWorker(addresses.get(2)).pauseProcess(9000);
    submitJob(input);

    assertThat(loop.runUntil(this::isAccepted, 6000)).isTrue();
    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  /** The invariant checker compares the result with that of the complete input. */
  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "100000, true"})
  void waitsForASkippedWorkerWithoutAProofOfCompleteness(long minRecords, boolean onlyHolder) {
    SimulatedInput input = createParts();
    input.minRecords = minRecords;
    input.workerPartMode = "copies";
    if (onlyHolder) {
      input.setHolders(1, List.of(addresses.get(2)));
    }
    SimulatedWorker worker = cluster.getWorker(addresses.get(2));
    worker.killProcess();
    submitJob(input);
    loop.advanceTime(20_000);
    assertThat(getJob().getState()).isEqualTo(JobState.LOADING);
    assertThat(getJob().events()).extracting(JobEvent::type).contains("WORKERS_SKIPPED");

    cluster.restartWorker(worker);
    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(getJob().execution().acceptance().input().recordCount()).isEqualTo(ROW_COUNT);
  }

  @Test
  void readsASharedInputOnTheWorkersThatSeeIt() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 5_000_000, 8);
    input.blindAddresses.addAll(addresses.subList(1, addresses.size()));
    submitJob(input);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void namesTheWorkersThatSeeNoInput() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, ROW_COUNT, 8);
    input.blindAddresses.addAll(addresses);
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_NOT_FOUND);

    assertThat(waitForJob().getReason().message()).contains(addresses);
  }

  @Test
  void reportsAnAbsentInputAfterItsLastUntriedWorkerDies() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, ROW_COUNT, 8);
    input.blindAddresses.addAll(addresses);
    List<String> liveAddresses = new ArrayList<>(addresses);
    List<String> untriedAddresses = new ArrayList<>(addresses);
    cluster.network.interceptor =
        (source, target, message) -> {
          if (message instanceof TaskMessage.RunStage
              && untriedAddresses.remove(target)
              && untriedAddresses.isEmpty()) {
            cluster.getWorker(target).killProcess();
            liveAddresses.remove(target);
            if (target.equals(source)) {
              // The next driver tries every worker again.
              untriedAddresses.addAll(liveAddresses);
            }
          }
          return message;
        };
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_NOT_FOUND);

    loop.advanceTime(HostedDriver.SETTINGS.waitTimeoutMillis() - 10_000);

    assertThat(untriedAddresses).isEmpty();
    assertThat(getJob().getState()).isEqualTo(JobState.LOADING);
    assertThat(waitForJob().getReason().code()).isEqualTo(ErrorCode.INPUT_NOT_FOUND);
    assertThat(getJob().getReason().message()).contains("sees no input file");
  }

  @Test
  void endsALoadWhoseWritesFailForTheWaitTimeout() {
    cluster.driverSettings =
        new DriverSettings(20_000, 1500, DriverSettings.DEFAULTS.requestLimits());
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, ROW_COUNT, 1);
    // The disks report free space, as they do after each attempt's blocks are deleted.
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.LoadInput) {
            input.versionByAddress =
                _ -> {
                  throw new WinnowException(ErrorCode.INSUFFICIENT_DISK, "injected failure");
                };
          }
        };
    submitJob(input).allowedRefusals.add(ErrorCode.INSUFFICIENT_DISK);

    assertThat(waitForJob().getReason().code()).isEqualTo(ErrorCode.INSUFFICIENT_DISK);
    assertThat(getJob().getReason().message()).contains("injected failure");
  }

  /** The schedule is the same until the deletion, so one case deletes the copy that is chosen. */
  @ParameterizedTest
  @CsvSource({"0", "1"})
  void loadsAnotherCopyWhenOneIsDeletedAfterTheListing(int holderIndex) {
    SimulatedInput input = createParts();
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.LoadInput) {
            input.blindAddresses.add(addresses.get(holderIndex));
          }
        };
    submitJob(input);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(input.blindAddresses).hasSize(1);
  }

  @Test
  void reservesDiskSpaceFromASampleOfALargeInput() {
    long rowCount = 1 << 28;
    List<Long> reservedBytes = new ArrayList<>();
    cluster.network.interceptor =
        (_, _, message) -> {
          if (message instanceof CatalogMessage.ReserveDisk request) {
            reservedBytes.add(request.diskBytes());
          }
          return message;
        };
    submitJob(new SimulatedInput(cluster, SimulatedInput.Location.SHARED, rowCount, 8, 16));

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(reservedBytes.getFirst())
        .isEqualTo(rowCount * SimulatedAttempt.STORED_RECORD_BYTES * 9 / 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesTheCopyOfABusyHolder(boolean sealed) {
    SimulatedInput input = createParts();
    input.minRecords = ROW_COUNT;
    if (sealed) {
      sealInput(input);
    }
    input.checksumByAddress = address -> address.equals(addresses.get(2)) ? 1 : 0;
    delayChecksums(addresses.get(2), 40_000);
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_AMBIGUOUS);

    assertThat(waitForJob().getState()).isEqualTo(JobState.REFUSED);
    assertThat(getJob().getReason().code()).isEqualTo(ErrorCode.INPUT_AMBIGUOUS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheCopyOfASilentHolderDespiteTheExactRecordCount(boolean listed) {
    SimulatedInput input = createParts();
    input.minRecords = ROW_COUNT;
    input.checksumByAddress = address -> address.equals(addresses.get(2)) ? 1 : 0;
    delayChecksums(addresses.get(2), 2_000);
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_AMBIGUOUS);
    if (listed) {
      loop.advanceTime(1_000);
    }
    SimulatedWorker holder = cluster.getWorker(addresses.get(2));
    holder.killProcess();
    loop.advanceTime(30_000);
    assertThat(getJob().getState()).isEqualTo(JobState.LOADING);
    assertThat(cluster.coordinator.leader.getJobStatus(getJob()).progress().waitingFor())
        .contains(holder.address, "sealed", "--worker-parts copies");

    cluster.restartWorker(holder);
    assertThat(waitForJob().getReason().code()).isEqualTo(ErrorCode.INPUT_AMBIGUOUS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker-7:1", "worker-7:2"})
  void letsAnyWorkerChecksumTheCopyOfItsMachine(String killedAddress) {
    SimulatedInput input = createParts();
    cluster.addWorker("worker-7:1", cluster.getWorker("worker-7"));
    cluster.addWorker("worker-7:2", cluster.getWorker("worker-7"));
    loop.advanceTime(1_000);
    input.setHolders(List.of("worker-2", "worker-7:1", "worker-7:2"));
    input.versionByAddress = address -> address.split(":", 2)[0];
    delayChecksums("worker-7", 2_000);
    submitJob(input);
    loop.advanceTime(1_000);
    cluster.getWorker(killedAddress).killProcess();

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(getJob().events()).noneMatch(event -> event.type().equals("WORKERS_SKIPPED"));
  }

  @ParameterizedTest
  @CsvSource({"0, SUCCEEDED", "1, REFUSED"})
  void comparesALoadedPartWithItsSealedChecksum(int checksum, JobState expectedState) {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 20_000_000, 1, 16);
    input.inputVersion = "9";
    input.markerByAddress =
        _ ->
            new MarkerIdentity("1", new SealHeader("9", 0, 0, 1, 1), false, null, null, "00000000");
    input.checksumByAddress = _ -> checksum;
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_INCOMPLETE);

    assertThat(waitForJob().getState()).isEqualTo(expectedState);
  }

  @Test
  void loadsAnUnchangedPartThatDiffersFromItsSealOnlyOnce() {
    SimulatedInput input = new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 1000, 1, 16);
    input.inputVersion = "9";
    input.markerByAddress =
        _ ->
            new MarkerIdentity("1", new SealHeader("9", 0, 0, 1, 1), false, null, null, "00000000");
    input.checksumByAddress = _ -> 1;
    input.inputWait = Duration.ofHours(1);
    AtomicInteger loadCount = new AtomicInteger();
    cluster.launchListener =
        (_, attempt) -> loadCount.addAndGet(attempt.work() instanceof TaskWork.LoadInput ? 1 : 0);
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_NOT_READY);
    loop.advanceTime(600_000);

    assertThat(getJob().events())
        .filteredOn(event -> event.type().equals("INPUT_NOT_READY"))
        .hasSizeGreaterThan(5);
    assertThat(loadCount).hasValue(1);
  }

  @Test
  void waitsAgainIfASealedPartChangesDuringItsLoad() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 20_000_000, 1, 16);
    sealInput(input);
    input.inputWait = Duration.ofMinutes(1);
    input.loadListener = (_, _) -> input.versionByAddress = _ -> "2";
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_NOT_READY);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(getJob().events()).anyMatch(event -> event.type().equals("INPUT_NOT_READY"));
  }

  @ParameterizedTest
  @CsvSource({
    "SHARED, INPUT_MALFORMED, 1",
    "SHARED, INVALID_PARAMETER, 1",
    "WORKERS, INPUT_MALFORMED, 1",
    "SHARED, INPUT_NOT_FOUND, 0",
    "WORKERS, INPUT_NOT_FOUND, 0"
  })
  void waitsForASealedPartThatIsIncompleteOrDeleted(
      SimulatedInput.Location location, ErrorCode code, int checksum) {
    SimulatedInput input = createAwaitedPart(location, 1);
    input.checksumByAddress = _ -> checksum;
    rejectLoads(input, code);

    assertWaitsUntilCopied(input);
  }

  @ParameterizedTest
  @ValueSource(strings = {"verify", "copies"})
  void waitsForACopyThatDiffersFromItsSeal(String mode) {
    SimulatedInput input = createAwaitedPart(SimulatedInput.Location.WORKERS, 2);
    input.workerPartMode = mode;
    input.checksumByAddress = address -> address.equals(addresses.get(1)) ? 1 : 0;
    rejectLoads(input, ErrorCode.INPUT_MALFORMED);

    assertWaitsUntilCopied(input);
  }

  @Test
  void waitsAgainIfASealedCopyChangesDuringItsComparison() {
    SimulatedInput input = createAwaitedPart(SimulatedInput.Location.WORKERS, 2);
    cluster.launchListener = (_, _) -> input.versionByAddress = address -> address + "2";
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_NOT_READY);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(countWaits()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesMalformedSealedContentWithoutWaiting(boolean holderKilled) {
    SimulatedInput input = createAwaitedPart(SimulatedInput.Location.WORKERS, 2);
    input.workerPartMode = "copies";
    rejectLoads(input, ErrorCode.INPUT_MALFORMED);
    cluster.launchListener =
        (_, attempt) -> {
          if (holderKilled && attempt.work() instanceof TaskWork.ChecksumSplits) {
            loop.scheduleAction(0, () -> cluster.getWorker(addresses.get(1)).killProcess());
          }
        };
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_MALFORMED);

    assertThat(waitForJob().getReason().code()).isEqualTo(ErrorCode.INPUT_MALFORMED);
    assertThat(countWaits()).isZero();
  }

  @Test
  void waitsIfTheOnlyHolderFallsSilentWhileItsSealIsVerified() {
    SimulatedInput input = createAwaitedPart(SimulatedInput.Location.WORKERS, 1);
    SimulatedWorker holder = cluster.getWorker(addresses.getLast());
    input.setHolders(List.of(holder.address));
    rejectLoads(input, ErrorCode.INPUT_MALFORMED);
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.ChecksumSplits) {
            loop.scheduleAction(0, holder::killProcess);
          }
        };
    submitJob(input)
        .allowedRefusals
        .addAll(List.of(ErrorCode.INPUT_NOT_READY, ErrorCode.INPUT_MALFORMED));
    loop.advanceTime(60_000);

    assertThat(getJob().getState()).isEqualTo(JobState.LOADING);
    assertThat(getJob().events())
        .anyMatch(event -> event.message().contains("a silent worker's parts"));
  }

  /** Returns one part whose sealed checksum is 0. */
  private SimulatedInput createAwaitedPart(SimulatedInput.Location location, int holderCount) {
    SimulatedInput input = new SimulatedInput(cluster, location, 1000, 1, 16);
    input.setHolders(addresses.subList(0, holderCount));
    input.inputVersion = "9";
    input.inputWait = Duration.ofHours(1);
    input.markerByAddress =
        _ ->
            new MarkerIdentity("1", new SealHeader("9", 0, 1, 1, 1), false, null, null, "00000000");
    return input;
  }

  private static void rejectLoads(SimulatedInput input, ErrorCode code) {
    input.loadListener =
        (_, _) -> {
          throw new WinnowException(code, "injected failure");
        };
  }

  private void assertWaitsUntilCopied(SimulatedInput input) {
    submitJob(input).allowedRefusals.add(ErrorCode.INPUT_NOT_READY);
    loop.advanceTime(600_000);
    assertThat(getJob().getState()).isEqualTo(JobState.LOADING);
    assertThat(countWaits()).isBetween(1L, 20L);

    input.checksumByAddress = _ -> 0;
    input.loadListener = (_, _) -> {};
    loop.advanceTime(60_000);
    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  private long countWaits() {
    return getJob().events().stream()
        .filter(event -> event.type().equals("INPUT_NOT_READY"))
        .count();
  }

  @Test
  void loadsTheOtherCopiesOfAHolderThatCannotReadItsOwn() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 100_000, 100, 16);
    sealInput(input);
    for (int index = 0; index < 100; index++) {
      input.setHolders(index, List.of(addresses.get(index % 4), addresses.get((index + 1) % 4)));
    }
    cluster.launchListener = (_, _) -> input.blindAddresses.add(addresses.getFirst());
    input.loadListener =
        (_, load) -> {
          if (load.splits().stream()
              .map(split -> split.source().remoteCopies())
              .anyMatch(
                  copies ->
                      copies != null
                          && copies.stream()
                              .allMatch(copy -> input.blindAddresses.contains(copy.address())))) {
            throw new WinnowException(ErrorCode.INPUT_UNREADABLE, "injected failure");
          }
        };
    submitJob(input);

    assertThat(waitForJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  private static void sealInput(SimulatedInput input) {
    input.inputVersion = "9";
    input.markerByAddress = _ -> new MarkerIdentity("1", new SealHeader("9", 0, 1, 1, 1), false);
  }

  /** Returns two parts, on workers 0 and 1 and on workers 2 and 3. */
  private SimulatedInput createParts() {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, ROW_COUNT, 2);
    input.setHolders(0, addresses.subList(0, 2));
    input.setHolders(1, addresses.subList(2, 4));
    return input;
  }

  private SimulatedJob submitJob(SimulatedInput input) {
    return cluster.submitJob(SHAPE, input, 1, 0);
  }

  private JobEntry getJob() {
    return cluster.catalog.getJobs().iterator().next();
  }

  private boolean isAccepted() {
    return !cluster.catalog.getJobs().isEmpty() && getJob().execution().acceptance() != null;
  }

  private JobEntry waitForJob() {
    assertThat(loop.runUntil(cluster::isQuiescent, 60_000)).isTrue();
    return getJob();
  }
}
