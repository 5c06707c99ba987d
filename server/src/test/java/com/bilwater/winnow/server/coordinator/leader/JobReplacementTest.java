package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage.ListedSources;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a request id moves from one job to its replacement. */
class JobReplacementTest {
  private static final String REQUEST_ID = "night/job";
  private static final String OUTPUT = "s3://bucket/job.csv";
  private static final Reason FAILURE = new Reason(ErrorCode.INPUT_INCOMPLETE, "injected");

  private final LeaderHarness harness = new LeaderHarness("a", "b", "c", "d");
  private JobSpec spec = JobSpec.builder("test", "worker:///input").name("job").build();

  private SubmitRequest createRequest(String submissionId, long replacedJobId) {
    return new SubmitRequest(REQUEST_ID, spec, null, null, submissionId, false)
        .withReplacedJob(Long.toString(replacedJobId))
        .withEvidence("", List.of(), List.of());
  }

  private long submitJob(String submissionId, long replacedJobId) {
    SubmitRequest request = createRequest(submissionId, replacedJobId);
    harness.leader.submitJob(request, reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    return harness.catalog.findRepeatedJob(request).id();
  }

  private static FileSetDigest digestFile(String version) {
    return FileSetDigest.ofFile(new InputFile("/input/part", 1, version));
  }

  /**
   * {@code part} is a worker id, the version of its only file, and optionally that file's name. The
   * directory /link is a symbolic link to /input.
   */
  private SourceIdentity.Listing createListing(String part) {
    String directory = spec.input().replaceAll("worker://|/\\*.*", "");
    return new SourceIdentity.Listing(
        part.substring(0, 1),
        digestFile(part),
        List.of(Path.of(directory.replace("/link", "/input")).normalize().toString()),
        List.of((int) part.charAt(part.length() > 2 ? 2 : 0)));
  }

  private void acceptJob(long jobId, String parts, String previousVersion) {
    acceptListings(
        jobId, Stream.of(parts.split(" ")).map(this::createListing).toList(), previousVersion);
  }

  private void acceptListings(
      long jobId, List<SourceIdentity.Listing> listings, String previousVersion) {
    CatalogMessage.AcceptJob accept = CoordinatorFixtures.createAcceptance(harness.getLease(jobId));
    SourceIdentity main =
        new SourceIdentity(
            listings,
            false,
            1,
            Set.of(),
            0,
            listings.stream()
                .flatMap(listing -> listing.partNameHashes().stream())
                .mapToLong(hash -> 1L << hash)
                .sum());
    SourceIdentity previous = SourceIdentity.ofSingleListing(digestFile(previousVersion), false, 0);
    harness.sendAcknowledged(
        new CatalogMessage.AcceptJob(
            accept.lease(),
            accept.manifest(),
            accept.input(),
            accept.plan(),
            accept.taskMemoryBytes(),
            accept.counters(),
            new ListedSources(main, Map.of("previous", previous)),
            List.of()));
  }

  private long acceptFirstJob() {
    long jobId = submitJob("first", 0);
    acceptJob(jobId, "a1 b1 d1", "1");
    return jobId;
  }

  private void publishResult(long jobId) {
    harness.sendAcknowledged(
        CoordinatorFixtures.createPublication(harness.getLease(jobId), "a", "b", "c"));
    harness.advanceTime(500);
  }

  private long getOwnerId() {
    return harness.catalog.findJobByRequestId(REQUEST_ID).id();
  }

  private Message acquireExportLease(long jobId) {
    return harness.sendRequest(
        new CatalogMessage.AcquireExportLease(harness.getLease(jobId), "export" + jobId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesTheRequestIdAtAcceptance(boolean published) throws IOException {
    long firstId = acceptFirstJob();
    if (published) {
      publishResult(firstId);
    }
    long secondId = submitJob("second", firstId);
    harness.failOver();
    harness.advanceTime(1_000);
    assertThat(getOwnerId()).isEqualTo(firstId);
    assertThat(harness.getStatus(firstId).reason()).isNull();
    assertThat(harness.getStatus(secondId).requestId()).isEmpty();

    acceptJob(secondId, "a2 b1 d1", "1");

    assertThat(getOwnerId()).isEqualTo(secondId);
    assertThat(harness.getStatus(firstId).state())
        .isEqualTo(published ? JobState.SUCCEEDED : JobState.CANCELLED);
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(firstId)));
    assertThat(submitJob("delayed", firstId)).isEqualTo(secondId);
  }

  @Test
  void refusedReplacementLeavesTheJobAndIsNotRevivedByItsRetry() {
    long firstId = acceptFirstJob();
    long secondId = submitJob("second", firstId);
    assertThat(submitJob("other client", firstId)).isEqualTo(secondId);

    harness.commitRecord(new CatalogRecord.EndJob(secondId, FAILURE));

    assertThat(submitJob("second", firstId)).isEqualTo(secondId);
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(secondId)));
    assertThat(getOwnerId()).isEqualTo(firstId);
    assertThat(harness.getStatus(firstId).reason()).isNull();
  }

  @Test
  void refusedReplacementKeepsTheResultOfAFailedExport() {
    spec = spec.toBuilder().output(OUTPUT).build();
    long firstId = acceptFirstJob();
    publishResult(firstId);
    harness.sendAcknowledged(
        new CatalogMessage.FailJob(harness.getLease(firstId), FAILURE, JobCounters.ZERO));

    harness.commitRecord(new CatalogRecord.EndJob(submitJob("second", firstId), FAILURE));

    assertThat(getOwnerId()).isEqualTo(firstId);
    assertThat(harness.getStatus(firstId).result()).isNotNull();
  }

  @Test
  void replacesAJobWithoutAResultOrAnAcceptanceAtOnce() {
    long refusedId = submitJob("first", 0);
    harness.commitRecord(new CatalogRecord.EndJob(refusedId, FAILURE));
    long loadingId = submitJob("second", refusedId);
    assertThat(harness.catalog.findJob(refusedId)).isNull();

    assertThat(submitJob("third", loadingId)).isEqualTo(getOwnerId()).isNotEqualTo(loadingId);
    assertThat(harness.getStatus(loadingId).state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void laterReplacementWithOtherOptionsCancelsThePendingOne() {
    long firstId = acceptFirstJob();
    long secondId = submitJob("second", firstId);
    spec = spec.toBuilder().seed(1).build();
    long thirdId = submitJob("third", firstId);

    assertThat(harness.catalog.getJobs())
        .filteredOn(JobEntry::isPendingReplacement)
        .extracting(JobEntry::id)
        .containsExactly(thirdId);
    assertThat(harness.getStatus(secondId).state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void deletionGivesTheRequestIdToThePendingReplacement() {
    long firstId = acceptFirstJob();
    publishResult(firstId);
    long secondId = submitJob("second", firstId);

    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(firstId)));

    assertThat(getOwnerId()).isEqualTo(secondId);
    assertThat(harness.catalog.getBatches().findEntry("night").removedNames()).isEmpty();
  }

  private long acceptJobWithReservation(long byteCount) {
    long firstId = submitJob("first", 0);
    harness.sendAcknowledged(
        new CatalogMessage.ReserveDisk(harness.getLease(firstId), byteCount, byteCount, 0));
    CatalogMessage.AcceptJob accept =
        CoordinatorFixtures.createAcceptance(harness.getLease(firstId));
    harness.sendAcknowledged(
        new CatalogMessage.AcceptJob(
            accept.lease(),
            accept.manifest(),
            accept.input(),
            new JobPlan(accept.plan().rounds(), byteCount, byteCount, byteCount),
            1,
            JobCounters.ZERO));
    return firstId;
  }

  @Test
  void refusesAReplacementThatDoesNotFitBesideTheAcceptedJob() {
    long byteCount = 5L << 29;
    long firstId = acceptJobWithReservation(byteCount);
    long secondId = submitJob("second", firstId);

    harness.sendRequest(
        new CatalogMessage.ReserveDisk(harness.getLease(secondId), byteCount, byteCount, 0));

    assertThat(harness.getStatus(secondId).reason().message()).contains("winnow cancel " + firstId);
    assertThat(harness.getStatus(firstId).reason()).isNull();
  }

  @Test
  void replacedExportEndsBeforeTheNextBegins() {
    spec = spec.toBuilder().output(OUTPUT).build();
    long firstId = acceptFirstJob();
    publishResult(firstId);
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a2", "1");
    publishResult(secondId);

    assertThat(acquireExportLease(secondId)).isInstanceOf(CatalogMessage.ExportLeaseHeld.class);
    assertThat(acquireExportLease(firstId)).isInstanceOf(CatalogMessage.ExportLeaseGranted.class);
    harness.sendAcknowledged(
        new CatalogMessage.FinishExport(
            harness.getLease(firstId), JobCounters.ZERO, "export" + firstId));
    assertThat(acquireExportLease(secondId)).isInstanceOf(CatalogMessage.ExportLeaseGranted.class);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void acceptsNoReplacementThatHasReadTheDiscardedResult(
      String previousVersion, boolean expectedAccepted) {
    spec = spec.toBuilder().output(OUTPUT).sideInput("previous", OUTPUT).build();
    long firstId = acceptFirstJob();
    long secondId = submitJob("second", firstId);
    publishResult(firstId);

    acceptJob(secondId, "a2", previousVersion);

    assertThat(getOwnerId()).isEqualTo(expectedAccepted ? secondId : firstId);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void acceptsOnlyTheLocalSideInputThatTheClientHasCompared(
      String previousVersion, boolean expectedAccepted) {
    spec = spec.toBuilder().sideInput("previous", "/input/part").build();
    long firstId = acceptFirstJob();
    SubmitRequest request =
        createRequest("second", firstId)
            .withUpload(
                new UploadOffer(
                    List.of(),
                    List.of(new InputFile("/input/part", 1, "2")),
                    false,
                    null,
                    null,
                    null,
                    null));
    harness.leader.submitJob(request, reason -> assertThat(reason).isNull());
    publishResult(firstId);
    long secondId = harness.catalog.findRepeatedJob(request).id();

    acceptJob(secondId, "a2", previousVersion);

    assertThat(getOwnerId()).isEqualTo(expectedAccepted ? secondId : firstId);
  }

  @Test
  void rejectsAReplacementWhoseClientHasOverwrittenTheSideInput() {
    spec = spec.toBuilder().sideInput("previous", "/job.csv").build();
    long firstId = acceptFirstJob();
    publishResult(firstId);
    SubmitRequest request = createRequest("second", firstId);

    assertThat(harness.catalog.findRejection(request)).isNull();
    assertThat(
            harness
                .catalog
                .findRejection(
                    request.withEvidence(Long.toString(firstId), List.of("previous"), List.of()))
                .message())
        .contains("has overwritten its side input 'previous'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsTheOverwrittenSideInputAfterAReplacementWithACopy(boolean published) {
    JobSpec original = spec.toBuilder().output(OUTPUT).sideInput("previous", OUTPUT).build();
    spec = original;
    long firstId = acceptFirstJob();
    exportResult(firstId);
    spec = original.toBuilder().sideInput("previous", "s3://bucket/copy.csv").build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a2", "1");
    if (published) {
      exportResult(secondId);
    }
    spec = original;

    assertThat(harness.catalog.findRejection(createRequest("third", secondId)))
        .asString()
        .contains("has overwritten its side input 'previous'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rejectsTheOverwrittenSideInputAfterReplacementsWithAnotherOutput(int replacementCount) {
    JobSpec original = spec.toBuilder().output(OUTPUT).sideInput("previous", OUTPUT).build();
    spec = original;
    long jobId = acceptFirstJob();
    exportResult(jobId);
    spec =
        original.toBuilder()
            .output("s3://bucket/corrected.csv")
            .sideInput("previous", "s3://bucket/copy.csv")
            .build();
    for (int index = 0; index < replacementCount; index++) {
      jobId = submitJob("replacement" + index, jobId);
      acceptJob(jobId, "a2", "1");
      exportResult(jobId);
    }
    spec = original;

    assertThat(harness.catalog.findRejection(createRequest("last", jobId)))
        .asString()
        .contains("has overwritten its side input 'previous'");
  }

  @Test
  void rejectsTheOverwrittenSideInputAfterTheDeletionOfAnIntermediateJob() {
    JobSpec original = spec.toBuilder().output(OUTPUT).sideInput("previous", OUTPUT).build();
    spec = original;
    long firstId = acceptFirstJob();
    exportResult(firstId);
    spec =
        original.toBuilder()
            .output("s3://bucket/corrected.csv")
            .sideInput("previous", "s3://bucket/copy.csv")
            .build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a2", "1");
    exportResult(secondId);
    long thirdId = submitJob("third", secondId);
    acceptJob(thirdId, "a3", "1");
    exportResult(thirdId);
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(secondId)));
    spec = original;

    assertThat(harness.catalog.findRejection(createRequest("last", thirdId))).isNotNull();
  }

  private void exportResult(long jobId) {
    publishResult(jobId);
    acquireExportLease(jobId);
    harness.sendAcknowledged(
        new CatalogMessage.FinishExport(
            harness.getLease(jobId), JobCounters.ZERO, "export" + jobId));
  }

  @Test
  void reservesTheSpaceBesideTheAcceptedJobAtOnce() {
    long firstId = acceptJobWithReservation(3L << 29);
    long secondId = submitJob("second", firstId);

    harness.sendAcknowledged(
        new CatalogMessage.ReserveDisk(harness.getLease(secondId), 3L << 29, 3L << 29, 0));
  }

  @Test
  void acceptsNoInputWithoutTheLostPartsAfterAReplacementFromABackup() {
    JobSpec original = spec;
    long firstId = acceptFirstJob();
    publishResult(firstId);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.REMOVED));
    spec = JobSpec.builder("test", "worker:///backup").name("job").build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a1x b1y c1z", "1");
    publishResult(secondId);
    spec = original;

    acceptJob(submitJob("third", secondId), "a1 b1", "1");

    assertThat(getOwnerId()).isEqualTo(secondId);
  }

  @Test
  void acceptsACorrectedVertexTableAfterAReplacementWithAnother() {
    JobSpec original = spec.toBuilder().sideInput("vertex_table", "/input/part").build();
    spec = original;
    long firstId = acceptFirstJob();
    publishResult(firstId);
    spec = original.toBuilder().sideInput("vertex_table", "/patched.csv").build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a1 b1 d1", "1");
    publishResult(secondId);
    spec = original;
    UploadOffer offer =
        new UploadOffer(List.of(), List.of(new InputFile("/input/part", 1, "2")), false);
    SubmitRequest request = createRequest("third", secondId).withUpload(offer);

    assertThat(harness.catalog.findRejection(request)).isNull();
  }

  private long submitReplacement(String submissionId, long replacedId, String path) {
    spec = JobSpec.builder("test", "worker://" + path).name("job").build();
    return submitJob(submissionId, replacedId);
  }

  private long publishJobAndRemoveHolder() {
    long jobId = acceptFirstJob();
    publishResult(jobId);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.REMOVED));
    return jobId;
  }

  @Test
  void comparesTheInputWithEveryPredecessor() {
    long firstId = publishJobAndRemoveHolder();
    spec = JobSpec.builder("test", "worker:///input/*.bak").name("job").inputVersion("1").build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a1x b1y c1z", "1");
    publishResult(secondId);

    acceptJob(submitReplacement("third", secondId, "/input/*.csv"), "a1 b1", "1");

    assertThat(getOwnerId()).isEqualTo(secondId);
  }

  @Test
  void acceptsThePartsThatAnEarlierReplacementHasProvenComplete() {
    long firstId = publishJobAndRemoveHolder();
    spec = spec.toBuilder().inputVersion("1").build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a1 b1", "1");
    publishResult(secondId);
    long thirdId = submitReplacement("third", secondId, "/input");

    acceptJob(thirdId, "a2 b1", "1");

    assertThat(getOwnerId()).isEqualTo(thirdId);
  }

  @Test
  void acceptsNoInputWithoutTheLostPartsAfterTheDeletionOfItsReader() {
    long firstId = publishJobAndRemoveHolder();
    long secondId = submitReplacement("second", firstId, "/backup");
    acceptJob(secondId, "a1x b1y c1z", "1");
    publishResult(secondId);
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(firstId)));

    acceptJob(submitReplacement("third", secondId, "/input"), "a1 b1", "1");

    assertThat(getOwnerId()).isEqualTo(secondId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CANCELLED", "INPUT_LOST"})
  void acceptsNoInputWithoutTheLostPartsAfterAnUnsuccessfulReplacement(ErrorCode code) {
    long secondId = submitReplacement("second", publishJobAndRemoveHolder(), "/backup");
    acceptJob(secondId, "a1x b1y c1z", "1");
    harness.commitRecord(new CatalogRecord.EndJob(secondId, new Reason(code, "injected")));
    long thirdId = submitReplacement("third", secondId, "/input");

    acceptJob(thirdId, "a1 b1", "1");

    assertThat(harness.getStatus(thirdId).state()).isEqualTo(JobState.REFUSED);
    long fourthId = submitReplacement("fourth", thirdId, "/input");
    acceptJob(fourthId, "a1 b1 c1d", "1");
    assertThat(harness.getStatus(fourthId).reason()).isNull();
  }

  @Test
  void acceptsNoInputThatOnlyEqualsANarrowerGlobOfAnEarlierJob() {
    long firstId = acceptFirstJob();
    long secondId = submitReplacement("second", firstId, "/input/*[ab].csv");
    acceptJob(secondId, "a1 b1", "1");
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.REMOVED));

    acceptJob(submitReplacement("third", secondId, "/input"), "a1 b1", "1");

    assertThat(getOwnerId()).isEqualTo(secondId);
  }

  @Test
  void keepsTheFirstLocationInABoundedHistory() {
    long jobId = publishJobAndRemoveHolder();
    for (int index = 0; index < 30; index++) {
      jobId = submitReplacement("backup" + index, jobId, "/backup" + index);
      acceptJob(jobId, "a1x b1y c1z", "1");
    }

    acceptJob(submitReplacement("last", jobId, "/input"), "a1 b1", "1");

    assertThat(getOwnerId()).isEqualTo(jobId);
    assertThat(harness.catalog.getJob(jobId).submission().origin().history().inputs()).hasSize(8);
  }

  /**
   * A distinct part is a worker id, a name hash and the hash of its size and modification time.
   * Workers b and d share a machine.
   */
  @ParameterizedTest
  @CsvSource({
    "a01 c04, false",
    "a01 c02, true",
    "a03 c02, true",
    "a01 d04, true",
    "a01 b04, true",
    "a01 d54, false"
  })
  void identifiesALostDistinctPartByItsWorkerOrByItsVersion(
      String parts, boolean expectedAccepted) {
    spec =
        spec.toBuilder()
            .inputOptions(spec.inputOptions().toBuilder().workerParts("distinct").build())
            .build();
    long firstId = submitJob("first", 0);
    acceptDistinctParts(firstId, "a01 d02");
    publishResult(firstId);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.REMOVED));
    harness.startWorker("d");
    long secondId = submitJob("second", firstId);

    acceptDistinctParts(secondId, parts);

    assertThat(getOwnerId()).isEqualTo(expectedAccepted ? secondId : firstId);
  }

  @ParameterizedTest
  @CsvSource({"a12 d34, a11 c13, true", "a12 d14, a11, false"})
  void identifiesALostDistinctPartByAUniqueNameInAnotherMode(
      String distinctParts, String parts, boolean expectedAccepted) {
    JobSpec original = spec;
    spec =
        spec.toBuilder()
            .inputOptions(spec.inputOptions().toBuilder().workerParts("distinct").build())
            .build();
    long firstId = submitJob("first", 0);
    acceptDistinctParts(firstId, distinctParts);
    publishResult(firstId);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.REMOVED));
    spec = original;
    long secondId = submitJob("second", firstId);

    acceptJob(secondId, parts, "1");

    assertThat(getOwnerId()).isEqualTo(expectedAccepted ? secondId : firstId);
  }

  @Test
  void rejectsALocalPreviousResultThatTheClientHasNotCompared() {
    long firstId = acceptFirstJob();
    publishResult(firstId);
    spec = spec.toBuilder().sideInput("previous", "/job.csv").build();
    SubmitRequest request =
        new SubmitRequest(REQUEST_ID, spec, null).withReplacedJob(Long.toString(firstId));

    assertThat(harness.catalog.findRejection(request))
        .asString()
        .contains("side_input_result_job_id is absent");
    assertThat(harness.catalog.findRejection(request.withEvidence("", List.of(), List.of())))
        .isNull();
  }

  private void acceptDistinctParts(long jobId, String parts) {
    acceptListings(
        jobId,
        Stream.of(parts.split(" "))
            .map(
                part ->
                    new SourceIdentity.Listing(
                        part.substring(0, 1),
                        digestFile(part),
                        List.of("/input"),
                        List.of((int) part.charAt(1), (int) part.charAt(2)),
                        Map.of(),
                        part.substring(0, 1).replace('d', 'b')))
            .toList(),
        "1");
  }

  @Test
  void rejectsTheOutputOfAnEarlierJobThatHasNotReadIt() {
    spec = spec.toBuilder().output(OUTPUT).build();
    long firstId = acceptFirstJob();
    exportResult(firstId);
    spec = spec.toBuilder().output("s3://bucket/corrected.csv").build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a2", "1");
    spec = spec.toBuilder().sideInput("previous", OUTPUT).build();

    assertThat(harness.catalog.findRejection(createRequest("third", secondId)))
        .asString()
        .contains("Job " + firstId + " has overwritten", "winnow delete " + secondId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/job.csv", "/copy.csv"})
  void rejectsALocalFileOnlyIfItIsAnEarlierResult(String firstPrevious) {
    spec = spec.toBuilder().sideInput("previous", firstPrevious).build();
    long firstId = acceptFirstJob();
    publishResult(firstId);
    JobStatus.Table table = harness.getStatus(firstId).result().tables().getFirst();
    spec = spec.toBuilder().sideInput("previous", "/copy.csv").build();
    long secondId = submitJob("second", firstId);
    acceptJob(secondId, "a2", "1");
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(firstId)));
    spec = spec.toBuilder().sideInput("previous", "/job.csv").build();
    UploadOffer offer =
        new UploadOffer(List.of(), List.of(new InputFile("/job.csv", 1, "2")), false);
    SubmitRequest request = createRequest("third", secondId).withUpload(offer);
    String resultId = Long.toString(firstId);

    assertThat(harness.getStatus(secondId).earlierResults())
        .containsExactly(new JobStatus.EarlierResult(resultId, table));
    assertThat(harness.catalog.findRejection(request)).isNull();
    assertThat(
            harness.catalog.findRejection(
                request.withEvidence(resultId, List.of("previous"), List.of())))
        .asString()
        .contains("Job " + firstId + " has overwritten");
  }

  /** Worker d is removed, and then joins again without its parts. */
  @ParameterizedTest
  @CsvSource({
    "/input, a1 b2, false",
    "/input, a2 b2, false",
    "/input, a1 b1 c1, false",
    "/input, a1 b2 c1d, true",
    "/input, a1d b2, true",
    "/input, a2x b2y, false",
    "/input/, a1 b2, false",
    "/input/, a2x b2y, false",
    "/input/*.csv, a1 b2, false",
    "/input/*.csv.gz, a2x b2y, false",
    "/input/day=1, a2x b2y, false",
    "/other/../input, a2x b2y, false",
    "/link, a2x b2y, false",
    "/input-2, a2x b2y, true",
    "/other, a2x b2y, true"
  })
  void acceptsNoReplacementThatLacksTheLostParts(
      String path, String parts, boolean expectedAccepted) throws IOException {
    long firstId = acceptFirstJob();
    publishResult(firstId);
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("d"), WorkerEntry.Mode.REMOVED));
    harness.startWorker("d");
    harness.failOver();
    harness.advanceTime(1_000);
    spec = JobSpec.builder("test", "worker://" + path).name("job").build();
    long secondId = submitJob("second", firstId);

    acceptJob(secondId, parts, "1");

    assertThat(getOwnerId()).isEqualTo(expectedAccepted ? secondId : firstId);
    assertThat(harness.getStatus(secondId).state() == JobState.REFUSED)
        .isNotEqualTo(expectedAccepted);
  }
}
