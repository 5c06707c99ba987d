package com.bilwater.winnow.server.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.protocol.message.DriverMessage.ListedSources;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputMonitorTest {
  private static final InputOptions COPIES =
      InputOptions.DEFAULTS.toBuilder().workerParts("copies").build();

  private static final UploadOffer FILES =
      new UploadOffer(List.of(new InputFile("/input/part.csv", 4, "1")), List.of(), false);

  private final LeaderHarness harness = new LeaderHarness("a", "b", "c");

  private long submitJob(String input, @Nullable UploadOffer offer) {
    JobSpec spec =
        JobSpec.builder("test", input)
            .waitForInput(Duration.ofMinutes(1))
            .timeout(Duration.ofSeconds(20))
            .build();
    harness.leader.submitJob(
        new SubmitRequest(input, spec, offer), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    return harness.catalog.findJobByRequestId(input).id();
  }

  private void createMarker(String... workerIds) {
    Stream.of(workerIds).forEach(id -> harness.workers.get(id).markerFailure = null);
    harness.advanceTime(3_500);
  }

  @Test
  void waitsThroughAFailoverWithoutADriverAndThenStartsItsTimeout() throws IOException {
    long jobId = submitJob("/input", null);
    long otherJobId = harness.submitJob("");
    harness.advanceTime(30_000);
    harness.failOver();
    harness.advanceTime(200);

    assertThat(harness.assignments).extracting(job -> job.lease().jobId()).containsOnly(otherJobId);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();
    assertThat(harness.getStatus(jobId).progress().waitingFor()).isEqualTo("/input/_SUCCESS");

    createMarker("b");
    assertThat(harness.getDriverHost(jobId).leases).contains(harness.getLease(jobId));
    assertThat(harness.getStatus(jobId).inputWaitSeconds()).isBetween(30.0, 34.0);
    harness.advanceTime(15_000);
    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);
    harness.advanceTime(6_000);
    assertThat(harness.getStatus(jobId).reason().code()).isEqualTo(ErrorCode.JOB_TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheMeaningOfTheSnapshotThatAJobWasSubmittedWith(boolean release4) throws IOException {
    JobSpec spec =
        JobSpec.builder("test", "/input")
            .inputOptions(InputOptions.builder().snapshot("7").build())
            .build();
    harness.commitRecord(
        new CatalogRecord.SubmitJob(
            new SubmitRequest("request", spec, null), 1, null, null, true, !release4));
    harness.failOver();
    harness.advanceTime(1_000);

    assertThat(harness.assignments.getLast().inputPolicy().parseSelection(spec))
        .isEqualTo(new FileSelection("7", List.of(), null, release4));
  }

  @Test
  void namesTheDisksOfTheReplacedJobToTheDriver() {
    JobSpec spec = JobSpec.builder("test", "worker:///input").build();
    var request = new SubmitRequest("request", spec, null);
    harness.leader.submitJob(request, reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    var disks = Map.of("/input/disk", new DiskParts(1, 1, 1, Map.of(), 1, false));
    var listing =
        new SourceIdentity.Listing("a", FileSetDigest.EMPTY, List.of(), List.of(), disks, "a");
    CatalogMessage.AcceptJob accept = CoordinatorFixtures.createAcceptance(harness.getLease(1));
    harness.sendAcknowledged(
        new CatalogMessage.AcceptJob(
            accept.lease(),
            accept.manifest(),
            accept.input(),
            accept.plan(),
            accept.taskMemoryBytes(),
            accept.counters(),
            new ListedSources(new SourceIdentity(List.of(listing), false, 1, Set.of()), Map.of()),
            List.of()));

    harness.leader.submitJob(request.withReplacedJob("1"), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);

    assertThat(harness.assignments)
        .extracting(assignment -> assignment.inputPolicy().earlierDiskHashes())
        .containsExactly(Set.of(), Set.of(DiskParts.hashDisk("/input/disk")));
  }

  @Test
  void waitingJobDelaysNoDrain() {
    long jobId = submitJob("/input", null);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    harness.advanceTime(200);

    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();
    assertThat(harness.getWorkerStates()).containsExactly("DRAINED", "UP", "UP");
  }

  @Test
  void drainedWorkerStaysDrainedWhenAWaitingJobStarts() {
    long jobId = submitJob("/input", null);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));

    createMarker("b");

    assertThat(harness.getDriverHost(jobId).leases).contains(harness.getLease(jobId));
    assertThat(harness.getWorkerStates()).containsExactly("DRAINED", "UP", "UP");
  }

  @Test
  void jobThatWaitsForWorkerPartsDelaysADrain() {
    long jobId = submitJob("worker:///input", null);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("c"), WorkerEntry.Mode.DRAINING));
    harness.advanceTime(200);

    assertThat(harness.getWorkerStates()).containsExactly("UP", "UP", "DRAINING");
    assertThat(harness.leader.getFleet().listWorkers().getLast().reason()).contains("job " + jobId);
  }

  @Test
  void jobWhoseWaitHasEndedDelaysADrain() throws IOException {
    long jobId = submitJob("/input", null);
    createMarker("b");
    String workerId = harness.getDriverHost(jobId).info.id().equals("a") ? "b" : "a";
    harness.commitRecord(
        new CatalogRecord.SetWorkerMode(List.of(workerId), WorkerEntry.Mode.DRAINING));
    harness.failOver();
    harness.advanceTime(200);

    assertThat(harness.getWorkerStates()).contains("DRAINING");
    JobAssignment assignment = harness.assignments.getLast();
    assertThat(assignment.startMillis())
        .isPositive()
        .isLessThanOrEqualTo(harness.catalog.getWorkers().findWorker(workerId).drainMillis());
  }

  @Test
  void probesOtherWorkersWhileAMarkerCheckHangs() {
    harness.workers.get("a").markerDelayMillis = Long.MAX_VALUE;
    submitJob("/input", null);
    harness.advanceTimeWithReplies(4_000);
    createMarker("b", "c");
    assertThat(harness.assignments).isEmpty();

    harness.advanceTimeWithReplies(7_000);
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void requiresTheMarkerOfPartsOnEveryWorker() {
    long jobId = submitJob("worker:///input", null);
    createMarker("a", "c");
    assertThat(harness.getStatus(jobId).progress().waitingFor()).endsWith("_SUCCESS on b");

    createMarker("b");
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void waitsAgainIfTheListingMissesTheMarker() {
    long jobId = submitJob("/input", null);
    createMarker("a", "b", "c");
    Reason absence = SuccessMarker.createNotReady("/input/_SUCCESS").getReason();
    harness.workers.values().forEach(worker -> worker.markerFailure = absence);

    harness.sendAcknowledged(
        new CatalogMessage.FailJob(harness.getLease(jobId), absence, JobCounters.ZERO));
    harness.advanceTime(5_000);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    createMarker("a");
    assertThat(harness.assignments).extracting(job -> job.lease().epoch()).containsExactly(1, 2);
  }

  @Test
  void forcedUploadWaitsForTheFilesOfTheClient() {
    long jobId = submitJob("/input", new UploadOffer(List.of(), List.of(), true));
    createMarker("a", "b", "c");
    assertThat(harness.getStatus(jobId).progress().waitingFor()).endsWith("at the client");

    assertThat(submitJob("/input", FILES)).isEqualTo(jobId);
    assertThat(harness.assignments).extracting(JobAssignment::upload).containsExactly(FILES);
  }

  @Test
  void estimatesFromThePreviousWaitAndMarksALateExport() {
    long firstJobId = submitJob("/first", null);
    harness.advanceTime(10_000);
    createMarker("a", "b", "c");
    JobLease lease = harness.getLease(firstJobId);
    harness.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    harness.sendAcknowledged(CoordinatorFixtures.createPublication(lease, "a", "b", "c"));
    JobStatus first = harness.getStatus(firstJobId);
    long totalMillis = first.getEndMillis() - first.submittedAtMillis();

    long jobId = submitJob("/second", new UploadOffer(List.of(), List.of(), true));
    JobStatus second = harness.getStatus(jobId);
    assertThat(second.estimatedFinishMillis()).isEqualTo(second.submittedAtMillis() + totalMillis);
    assertThat(second.late()).isFalse();
    harness.advanceTime(30_000);
    assertThat(harness.getStatus(jobId).late()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0", "300", "600", "900"})
  void waitsForADownWorkerWithoutStartingTheJobsTimeout(long killDelayMillis) {
    long jobId = submitJob("worker:///input", null);
    createMarker("a", "b");
    harness.advanceTime(killDelayMillis);
    harness.workers.get("c").state = LeaderHarness.ProcessState.KILLED;
    harness.advanceTime(40_000);
    assertThat(harness.assignments).isEmpty();
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("c is down");

    harness.startWorker("c");
    harness.advanceTime(3_500);
    assertThat(harness.assignments).isEmpty();
    createMarker("c");
    assertThat(harness.assignments).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"100, 3600", "0, 5"})
  void leavesADownWorkerToTheListingWithMinRecordsOrAfterTheDeadline(
      long minRecords, long waitSeconds) {
    harness.workers.get("c").state = LeaderHarness.ProcessState.KILLED;
    JobSpec spec =
        JobSpec.builder("test", "worker:///input")
            .minRecords(minRecords)
            .inputOptions(COPIES)
            .waitForInput(Duration.ofSeconds(waitSeconds))
            .build();
    harness.leader.submitJob(
        new SubmitRequest("id", spec, null), reason -> assertThat(reason).isNull());
    createMarker("a", "b");
    harness.advanceTime(3_500);

    assertThat(harness.getWorkerStates()).containsExactly("UP", "UP", "DOWN");
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void findsThePartsOfADrainedWorker() {
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("c"), WorkerEntry.Mode.DRAINING));
    long jobId = submitJob("worker:///input", null);
    createMarker("a", "b");
    assertThat(harness.getWorkerStates()).containsExactly("UP", "UP", "DRAINED");
    assertThat(harness.getStatus(jobId).progress().waitingFor()).endsWith("_SUCCESS on c");

    createMarker("c");
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void usesTheSlowReplyOfTheOnlyHolder() {
    harness.workers.get("c").markerDelayMillis = 11_000;
    harness.workers.values().forEach(worker -> worker.markerFailure = null);
    submitJob("worker:///input", null);
    harness.advanceTimeWithReplies(18_000);

    assertThat(harness.assignments).hasSize(1);
  }

  private long startListing(long minRecords) {
    JobSpec spec =
        JobSpec.builder("test", "worker:///input")
            .minRecords(minRecords)
            .inputOptions(COPIES)
            .waitForInput(Duration.ofSeconds(10))
            .build();
    harness.leader.submitJob(
        new SubmitRequest("id", spec, null), reason -> assertThat(reason).isNull());
    createMarker("a", "b", "c");
    return harness.catalog.findJobByRequestId("id").id();
  }

  private List<String> listIdleWorkerIds(long jobId) {
    var host = harness.getDriverHost(jobId);
    return Stream.of("a", "b", "c").filter(id -> !host.equals(harness.workers.get(id))).toList();
  }

  @Test
  void refusesWithinOneCheckOfTheDeadlineDespiteSlowListings() {
    long jobId = submitJobWithoutTimeout("s3://bucket/*.csv");
    createMarker("a", "b", "c");
    harness.advanceTime(60_000);
    returnJob(jobId);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/input", "s3://bucket/*.csv", "worker:///input"})
  void schedulesTheLastListingAtTheDeadlineWhateverTheProbesDo(String input) {
    harness.workers.get("a").markerDelayMillis = Long.MAX_VALUE;
    harness.workers.get("b").markerDelayMillis = 15_000;
    submitJob(input, null);
    harness.advanceTimeWithReplies(59_400);
    assertThat(harness.assignments).isEmpty();

    harness.advanceTimeWithReplies(1_000);

    assertThat(harness.assignments)
        .extracting(job -> job.inputPolicy().lastListing())
        .containsExactly(true);
  }

  @Test
  void refusesAForcedUploadAtItsDeadline() {
    long jobId = submitJob("/input", new UploadOffer(List.of(), List.of(), true));
    harness.advanceTime(60_200);

    assertThat(harness.getStatus(jobId).reason().code()).isEqualTo(ErrorCode.INPUT_INCOMPLETE);
    assertThat(harness.getStatus(jobId).reason().message())
        .contains("60 s", "/input at the client", "--wait-for-input");
  }

  @Test
  void usesTheReplyOfASlowProbe() {
    harness.workers.values().forEach(worker -> worker.markerDelayMillis = 11_000);
    createMarker("a", "b", "c");
    submitJob("s3://bucket/*.csv", null);
    harness.advanceTimeWithReplies(12_000);

    assertThat(harness.assignments)
        .extracting(job -> job.inputPolicy().lastListing())
        .containsExactly(false);
  }

  @Test
  void leavesALocationThatEveryWorkerRejectsToTheListing() {
    Reason refusal = new Reason(ErrorCode.INPUT_NOT_ALLOWED, "outside the input roots");
    harness.workers.values().forEach(worker -> worker.markerFailure = refusal);
    long jobId = submitJob("s3://bucket/input", null);
    harness.advanceTime(4_000);
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains(refusal.message());

    harness.advanceTime(6_000);
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void delaysTheListingsOfAnUnchangedMarkerButNotOfANewOne() {
    JobSpec spec = JobSpec.builder("test", "/input").waitForInput(Duration.ofHours(4)).build();
    harness.leader.submitJob(new SubmitRequest("id", spec, null), _ -> {});
    createMarker("a", "b", "c");
    long jobId = harness.catalog.findJobByRequestId("id").id();
    for (int second = 0; second < 300; second++) {
      if (!harness.getStatus(jobId).isWaitingForInput()) {
        returnJob(jobId);
      }
      harness.advanceTime(1_000);
    }
    int listingCount = harness.assignments.size();
    assertThat(listingCount).isBetween(8, 12);
    assertThat(harness.getStatus(jobId).progress().waitingFor()).isEqualTo("/input/_SUCCESS");

    replaceMarkers();
    assertThat(harness.assignments).hasSize(listingCount + 1);
  }

  private void replaceMarkers() {
    harness
        .workers
        .values()
        .forEach(worker -> worker.marker = new MarkerIdentity("0:2", null, false));
    harness.advanceTime(1_500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsAListingAcrossTheDeadlineWithAnotherOnlyForANewMarker(boolean exportedAgain) {
    long jobId = startListing(10);
    harness.workers.get(listIdleWorkerIds(jobId).getFirst()).state =
        LeaderHarness.ProcessState.KILLED;
    harness.advanceTime(60_000);
    if (exportedAgain) {
      replaceMarkers();
    }
    returnJob(jobId);

    assertThat(harness.getWorkerStates()).containsOnlyOnce("DOWN");
    assertThat(harness.getStatus(jobId).state())
        .isEqualTo(exportedAgain ? JobState.LOADING : JobState.REFUSED);
    assertThat(harness.assignments).hasSize(exportedAgain ? 2 : 1);
    assertThat(harness.assignments.getLast().inputPolicy().lastListing()).isEqualTo(exportedAgain);
  }

  @Test
  void refusesAJobThatAListingReturnsAfterTheDeadlineForADownWorker() {
    long jobId = startListing(0);
    harness.workers.get(listIdleWorkerIds(jobId).getFirst()).state =
        LeaderHarness.ProcessState.KILLED;
    harness.advanceTime(60_000);
    returnJob(jobId);

    assertThat(harness.getStatus(jobId).reason().message()).contains("10 s", "is down");
    assertThat(harness.assignments).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/input", "worker:///input"})
  void listsAfterTheDeadlineOnceAWorkerReturns(String input) {
    harness.workers.values().forEach(worker -> worker.state = LeaderHarness.ProcessState.KILLED);
    long jobId = submitJobWithoutTimeout(input);
    harness.advanceTime(125_000);
    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);

    Stream.of("a", "b", "c").forEach(harness::startWorker);
    harness.advanceTime(10_000);
    assertThat(harness.assignments).hasSize(1);
  }

  @Test
  void listsASealedExportOnceEveryShardIsSealed() {
    JobSpec spec =
        JobSpec.builder("test", "worker:///input")
            .inputVersion("9")
            .waitForInput(Duration.ofHours(1))
            .build();
    harness.workers.get("a").marker =
        new MarkerIdentity("1", new SealHeader("9", 0, 2, 1, 4), false);
    harness.workers.get("c").marker =
        new MarkerIdentity("2", new SealHeader("9", 1, 2, 1, 4), false);
    harness.leader.submitJob(new SubmitRequest("id", spec, null), _ -> {});
    createMarker("a");
    assertThat(harness.assignments).isEmpty();

    createMarker("c");
    assertThat(harness.assignments).hasSize(1);
  }

  private long submitJobWithoutTimeout(String input) {
    JobSpec spec = JobSpec.builder("test", input).waitForInput(Duration.ofSeconds(10)).build();
    harness.leader.submitJob(
        new SubmitRequest(input, spec, null), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    return harness.catalog.findJobByRequestId(input).id();
  }

  private void returnJob(long jobId) {
    Reason absence = SuccessMarker.createNotReady("/input/_SUCCESS").getReason();
    harness.sendAcknowledged(
        new CatalogMessage.FailJob(harness.getLease(jobId), absence, JobCounters.ZERO));
    harness.advanceTime(3_500);
  }

  @ParameterizedTest
  @CsvSource({"1#7, 0", "1#8, 1"})
  void leavesSideFilesToTheWorkersOnlyIfAllSeeThem(String lastVersion, int offeredCount) {
    harness.workers.forEach(
        (id, worker) ->
            worker.listedFiles =
                List.of(new InputFile("/centers", 4, id.equals("c") ? lastVersion : "1#7")));
    offerSideFiles(List.of(new InputFile("/centers", 4, "1")), 7);
    createMarker("a", "b", "c");

    assertThat(harness.assignments.getLast().upload().sideFiles()).hasSize(offeredCount);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void givesTheClientTimeForSideFilesThatAppearWithTheMarker(int fileCount) {
    offerSideFiles(List.of(), 0);
    createMarker("a", "b", "c");
    assertThat(harness.assignments).isEmpty();

    offerSideFiles(Collections.nCopies(fileCount, new InputFile("/centers", 4, "1")), fileCount);
    harness.advanceTime(3_500);
    assertThat(harness.assignments.getLast().upload().sideFiles()).hasSize(fileCount);
  }

  private void offerSideFiles(List<InputFile> sideFiles, long changeTimeSum) {
    JobSpec spec =
        JobSpec.builder("test", "/input")
            .sideInput("/centers")
            .waitForInput(Duration.ofMinutes(1))
            .build();
    UploadOffer offer = new UploadOffer(List.of(), sideFiles, false, null, 0L, changeTimeSum, null);
    harness.leader.submitJob(
        new SubmitRequest("id", spec, offer), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
  }

  @Test
  void replacesTheSideFilesOfTheWaitAfterTheWorkersEndedIt() {
    long jobId =
        submitJob(
            "/input",
            new UploadOffer(List.of(), List.of(new InputFile("/centers", 4, "1")), false));
    createMarker("a", "b", "c");
    assertThat(harness.assignments).hasSize(1);

    List<InputFile> sideFiles = List.of(new InputFile("/centers", 4, "2"));
    submitJob("/input", new UploadOffer(FILES.files(), sideFiles, false));
    harness.advanceTime(3_500);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);
    assertThat(harness.assignments.getLast().upload().sideFiles()).isEqualTo(sideFiles);
  }
}
