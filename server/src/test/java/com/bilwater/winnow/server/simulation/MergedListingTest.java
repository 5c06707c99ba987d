package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code worker://} parts of several holders are treated like those of one directory. */
class MergedListingTest {
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 30, false, 8);

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new SimulatedCluster.Topology(8, 1, 0, 1, 1L << 40));
  private SimulatedInput input =
      new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 100_001, 2);

  @BeforeEach
  void separateHolders() {
    input.setHolders(0, cluster.addresses.subList(0, 1));
    input.setHolders(1, cluster.addresses.subList(1, 2));
  }

  @Test
  void inspectsPartsInNameOrderWhateverTheirHolders() {
    Set<String> inspectedLocations = new LinkedHashSet<>();
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.InspectInput work) {
            work.files().forEach(source -> inspectedLocations.add(source.file().location()));
          }
        };

    assertThat(runJob().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(inspectedLocations).containsExactly("/input/part-00000", "/input/part-00001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/input/part-00000.gz", "/input/part-00000.bak"})
  void refusesACopyUnderAnotherNameOnAnotherWorker(String location) {
    input.addCopy(location, cluster.addresses.subList(2, 3));

    Reason reason = runJob().getReason();

    assertThat(reason.code()).isEqualTo(ErrorCode.INPUT_AMBIGUOUS);
    assertThat(reason.message()).contains(location);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsAgainIfAWorkerDiesDuringTheListing(boolean restarted) {
    input.inputWait = Duration.ofMinutes(10);
    SimulatedWorker worker = cluster.getWorker(cluster.addresses.getFirst());
    runAtFirstListing(worker::killProcess);
    cluster
        .submitJob(SHAPE, input, 1, 0)
        .allowedRefusals
        .addAll(List.of(ErrorCode.INPUT_NOT_READY, ErrorCode.INPUT_INCOMPLETE));

    assertThat(loop.runUntil(this::hasResumedWait, 500_000)).isTrue();
    if (restarted) {
      cluster.restartWorker(worker);
      assertThat(awaitJob().getState()).isEqualTo(JobState.SUCCEEDED);
    } else {
      assertThat(awaitJob().getReason().message()).contains("600 s", worker.address, "remove it");
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "PT1H")
  void waitsForTheOnlyHolderDespiteMinRecords(Duration inputWait) {
    SimulatedWorker holder = cluster.getWorker(cluster.addresses.getFirst());
    input.setHolders(List.of(holder.address));
    input.inputWait = inputWait;
    input.workerPartMode = "copies";
    input.minRecords = input.rows.recordCount();
    runAtFirstListing(holder::killProcess);
    cluster.submitJob(SHAPE, input, 1, 0).allowedRefusals.add(ErrorCode.INPUT_NOT_READY);

    assertThat(
            loop.runUntil(
                () -> cluster.catalog.getJobs().stream().anyMatch(JobEntry::isFinished), 30_000))
        .isFalse();
    assertThat(input.accepted).isFalse();
    cluster.restartWorker(holder);
    assertThat(awaitJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void matchesTheSideInputOnlyAfterInspectingAPartWithRows() {
    SimulatedWorker holder = cluster.getWorker(cluster.addresses.getFirst());
    input.setHolders(List.of(holder.address));
    input.emptyPartAddresses.addAll(cluster.addresses.subList(1, cluster.addresses.size()));
    // The size of an empty gzip file.
    input.emptyPartBytes = 20;
    input.workerPartMode = "copies";
    input.minRecords = input.rows.recordCount();
    input.sideInput = "/centers";
    // The model has no summary for the load of a side input, so none may end during this test.
    cluster.attemptDelayMillis = attempt -> attempt.work() instanceof TaskWork.LoadInput ? 1000 : 0;
    List<TaskWork.InspectInput> inspections = new ArrayList<>();
    runAtFirstListing(
        () -> {
          holder.killProcess();
          loop.scheduleAction(15_000, () -> cluster.restartWorker(holder));
          cluster.launchListener =
              (_, attempt) -> {
                if (attempt.work() instanceof TaskWork.InspectInput work) {
                  inspections.add(work);
                }
              };
        });
    cluster.submitJob(SHAPE, input, 1, 0);

    if (!loop.runUntil(
        () -> inspections.stream().anyMatch(work -> work.mainInspection() != null), 100_000)) {
      throw new IllegalStateException("The side input was not inspected within 100 s");
    }
    assertThat(inspections)
        .filteredOn(work -> work.mainInspection() == null)
        .flatExtracting(TaskWork.InspectInput::files)
        .extracting(source -> source.file().location())
        .contains("/input/part-00000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsTheMarkerBesideAnAbsentPathOnlyIfOtherWorkersHaveThatFile(boolean singleFile) {
    input = new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 100_001, 1);
    input.singleFile = singleFile;
    input.inputWait = Duration.ofSeconds(30);
    List<String> holders = cluster.addresses.subList(3, 5);
    input.setHolders(holders);
    input.markerByAddress = address -> new MarkerIdentity("0:1", null, !holders.contains(address));
    cluster
        .submitJob(SHAPE, input, 1, 0)
        .allowedRefusals
        .addAll(List.of(ErrorCode.INPUT_NOT_READY, ErrorCode.INPUT_INCOMPLETE));

    JobEntry job = awaitJob();

    assertThat(job.getState()).isEqualTo(singleFile ? JobState.SUCCEEDED : JobState.REFUSED);
    if (!singleFile) {
      assertThat(job.getReason().message()).contains("30 s", "lacks that path");
    }
  }

  @Test
  void passesTheClientsChangeTimesToTheListing() {
    input = new SimulatedInput(cluster, SimulatedInput.Location.CLIENT, 1000, 1);
    Set<Long> sums = new LinkedHashSet<>();
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.ListInput work) {
            sums.add(work.changeTimeSum());
          }
        };

    runJob();

    assertThat(sums).containsExactly(input.createUploadOffer().changeTimeSum());
  }

  /** Runs {@code action} after the first listing query is sent, and before it arrives. */
  private void runAtFirstListing(Runnable action) {
    cluster.network.requestListener =
        request -> {
          if (request instanceof ListingMessage.ListLocations) {
            cluster.network.requestListener = _ -> {};
            loop.scheduleAction(0, action);
          }
        };
  }

  private JobEntry runJob() {
    cluster.submitJob(SHAPE, input, 1, 0).allowedRefusals.add(ErrorCode.INPUT_AMBIGUOUS);
    return awaitJob();
  }

  private boolean hasResumedWait() {
    return cluster.catalog.getJobs().stream()
        .anyMatch(job -> job.isWaitingForInput() && job.driver().epoch() > 0);
  }

  private JobEntry awaitJob() {
    assertThat(
            loop.runUntil(
                () -> cluster.catalog.getJobs().stream().anyMatch(JobEntry::isFinished), 600_000))
        .isTrue();
    return cluster.catalog.getJobs().iterator().next();
  }
}
