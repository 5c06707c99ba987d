package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.MarkerSet;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.ConsumedMarkerTable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wait for input ignores the export that an earlier batch has consumed. */
class ConsumedMarkerTest {
  private static final MarkerIdentity OLD_MARKER = createMarker("/input", 1);
  private static final MarkerIdentity NEW_MARKER = createMarker("/input", Long.MAX_VALUE);

  private final LeaderHarness harness = new LeaderHarness("a", "b", "c");

  @BeforeEach
  void createMarkers() {
    harness.workers.values().forEach(worker -> worker.markerFailure = null);
    setMarker(OLD_MARKER);
  }

  private static MarkerIdentity createMarker(String directory, long millis) {
    return new MarkerIdentity("0:" + millis, null, false, directory + "/_SUCCESS", millis, null);
  }

  private void setMarker(MarkerIdentity marker) {
    harness.workers.values().forEach(worker -> worker.marker = marker);
  }

  private static JobSpecBuilder createJob(String input) {
    return JobSpec.builder("test", input).name("forest").waitForInput(Duration.ofHours(4));
  }

  private long submitJob(String requestId, JobSpecBuilder job, @Nullable UploadOffer offer) {
    harness.leader.submitJob(
        new SubmitRequest(requestId, job.build(), offer), reason -> assertThat(reason).isNull());
    harness.advanceTime(400);
    return harness.catalog.findJobByRequestId(requestId).id();
  }

  private boolean isWaiting(String requestId, JobSpecBuilder job) {
    return harness.getStatus(submitJob(requestId, job, null)).isWaitingForInput();
  }

  /** Lists {@code markers} for a job that does not wait, and then ends and deletes it. */
  private long consumeMarkers(String requestId, String input, List<MarkerIdentity> markers) {
    long jobId = submitJob(requestId, createJob(input).waitForInput(null), null);
    assertThat(sendListing(jobId, markers)).isInstanceOf(Message.Ack.class);
    return deleteJob(jobId);
  }

  private Message sendListing(long jobId, List<MarkerIdentity> markers) {
    JobSpec spec = harness.catalog.getJob(jobId).submission().spec();
    return harness.sendRequest(
        new CatalogMessage.ConsumeMarkers(
            harness.getLease(jobId), MarkerSet.create(spec, markers)));
  }

  private long deleteJob(long jobId) {
    harness.commitRecord(new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.CANCELLED, "")));
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(jobId)));
    return jobId;
  }

  private long consumeOldMarker(String requestId, String input) {
    return consumeMarkers(requestId, input, List.of(OLD_MARKER));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/input", "s3://bucket/input", "worker:///input"})
  void waitsForANewMarkerAfterTheConsumerIsDeletedAndTheLeaderHasChanged(String input)
      throws IOException {
    long consumerId = consumeOldMarker("night-8/forest", input + "/");
    harness.failOver();
    long jobId = submitJob("night-9/forest", createJob(input), null);
    harness.advanceTime(5_000);
    assertThat(harness.getStatus(jobId).progress().waitingFor())
        .contains("job " + consumerId + " consumed", "--reuse-input");

    harness.workers.get("a").marker = NEW_MARKER;
    harness.workers.get("b").marker = NEW_MARKER;
    harness.advanceTime(5_000);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isEqualTo(input.startsWith("worker"));
    harness.workers.get("c").marker = NEW_MARKER;
    harness.advanceTime(2_000);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isFalse();
    assertThat(sendListing(jobId, List.of(OLD_MARKER))).asString().contains("INPUT_NOT_READY");
  }

  @Test
  void appliesToTheSameRealLocationInALaterBatch() {
    consumeOldMarker("night-8/forest", "/input");

    assertThat(isWaiting("without-batch", createJob("/input"))).isTrue();
    assertThat(isWaiting("night-9/other", createJob("/input").name("other"))).isTrue();
    assertThat(isWaiting("night-9/forest", createJob("/link/*.csv"))).isTrue();
    assertThat(isWaiting("night-8/forest", createJob("/input"))).isFalse();
    assertThat(isWaiting("night-8/other", createJob("/input").name("other"))).isFalse();
    assertThat(isWaiting("night-10/forest", createJob("/input").reuseInput(true))).isFalse();
    setMarker(createMarker("/other", 1));
    assertThat(isWaiting("night-11/forest", createJob("/other"))).isFalse();
  }

  @Test
  void endsTheWaitOfEveryJobThatWasSubmittedBeforeTheMarker() {
    consumeOldMarker("night-8/forest", "/input");
    long jobId = submitJob("team-b/forest", createJob("/input"), null);
    consumeMarkers("team-a/forest", "/input", List.of(NEW_MARKER));
    setMarker(NEW_MARKER);
    harness.advanceTime(2_000);
    assertThat(sendListing(jobId, List.of(NEW_MARKER))).isInstanceOf(Message.Ack.class);

    deleteJob(jobId);
    assertThat(isWaiting("team-b/forest", createJob("/input"))).isFalse();
  }

  @Test
  void endsTheWaitForASealThatIsWrittenAgain() {
    SealHeader seal = new SealHeader("9", 0, 0, 1, 4);
    MarkerIdentity consumed = new MarkerIdentity("0:1", seal, false, "/input/_SUCCESS", 1L, null);
    consumeMarkers("night-8/forest", "/input", List.of(consumed));
    setMarker(consumed);
    long jobId = submitJob("night-9/forest", createJob("/input").inputVersion("9"), null);
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    setMarker(new MarkerIdentity("0:2", seal, false, "/input/_SUCCESS", 2L, null));
    harness.advanceTime(2_000);

    assertThat(harness.getStatus(jobId).isWaitingForInput()).isFalse();
  }

  @Test
  void waitsAgainIfASealedPartChangesDuringItsUpload() {
    JobSpecBuilder job = createJob("/input").inputVersion("9");
    SealHeader seal = new SealHeader("9", 0, 0, 1, 4);
    MarkerIdentity marker = new MarkerIdentity("0:1", seal, false, "/input/_SUCCESS", 1L, null);
    List<InputFile> files = List.of(new InputFile("/input/part.csv", 4, "1"));
    UploadOffer offer = new UploadOffer(files, List.of(), true, null, 1L, 0L, marker);
    long jobId = submitJob("night", job, offer);

    for (int attempt = 0; attempt < 2; attempt++) {
      submitJob("night", job, offer.withFailure(new Reason(ErrorCode.INPUT_CHANGED, "")));
      assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();
    }
  }

  @Test
  void waitsAlthoughAnotherJobOfItsBatchHasReadTheOldExport() {
    consumeOldMarker("night-8/forest", "/input");
    consumeOldMarker("night-9/forest", "/input");

    assertThat(isWaiting("night-9/other", createJob("/input").name("other"))).isTrue();
  }

  @Test
  void knowsTheMarkersOfRelease4AndOfItsClients() {
    long jobId = submitJob("night-8/forest", createJob("/input").waitForInput(null), null);
    CatalogMessage.AcceptJob accept = CoordinatorFixtures.createAcceptance(harness.getLease(jobId));
    harness.sendAcknowledged(
        new CatalogMessage.AcceptJob(
            accept.lease(),
            accept.manifest(),
            accept.input(),
            accept.plan(),
            1,
            JobCounters.ZERO,
            null,
            List.of(OLD_MARKER.computeFingerprint())));
    deleteJob(jobId);
    assertThat(isWaiting("night-9/forest", createJob("/input"))).isTrue();

    consumeMarkers("night-10/forest", "/input", List.of(NEW_MARKER));
    setMarker(new MarkerIdentity(NEW_MARKER.version(), null, false));
    assertThat(isWaiting("night-11/forest", createJob("/input"))).isTrue();
  }

  @Test
  void waitsForANewMarkerAfterARecovery() throws IOException {
    harness.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L), CatalogRecord.ResumeCatalog.Cause.RECOVERY, 0, null));
    harness.failOver();
    assertThat(isWaiting("night-9/forest", createJob("/input"))).isTrue();

    setMarker(NEW_MARKER);
    assertThat(isWaiting("night-10/forest", createJob("/input"))).isFalse();
  }

  /** The lost log may have a later night, whose export is now at that location. */
  @Test
  void replacementOfARecoveredJobTakesNoMarkerFromBeforeTheRecovery() throws IOException {
    consumeOldMarker("night-8/forest", "/input");
    long jobId = submitJob("night-9/forest", createJob("/input"), null);
    long markerMillis = harness.catalog.getJob(jobId).submission().time().wallMillis() + 1;
    harness.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L), CatalogRecord.ResumeCatalog.Cause.RECOVERY, 0, null));
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(jobId)));
    harness.failOver();
    setMarker(createMarker("/input", markerMillis));

    assertThat(isWaiting("night-9/forest", createJob("/input"))).isTrue();
  }

  @Test
  void ignoresAClientsFailureToListAConsumedExport() {
    consumeOldMarker("night-8/forest", "/input");
    Reason failure = new Reason(ErrorCode.INPUT_UNREADABLE, "");
    long jobId =
        submitJob(
            "night-9/forest",
            createJob("/input"),
            new UploadOffer(List.of(), List.of(), true, failure, 0L, 0L, OLD_MARKER));
    assertThat(harness.getStatus(jobId).isWaitingForInput()).isTrue();

    submitJob(
        "night-9/forest",
        createJob("/input"),
        new UploadOffer(List.of(), List.of(), true, failure, 0L, 0L, NEW_MARKER));
    assertThat(harness.getStatus(jobId).reason()).isEqualTo(failure);
  }

  @Test
  void retriesABatchAfterAnotherHasReusedItsExport() {
    consumeOldMarker("night-8/forest", "/input");
    consumeOldMarker("experiment/forest", "/input");

    assertThat(isWaiting("night-8/forest", createJob("/input"))).isFalse();
  }

  @Test
  void keepsWaitingAfterAnOfferWithAConsumedMarker() {
    consumeOldMarker("night-8/forest", "/input");
    List<InputFile> files = List.of(new InputFile("/input/part.csv", 4, "1"));
    long jobId =
        submitJob(
            "night-9/forest",
            createJob("/input"),
            new UploadOffer(files, List.of(), true, null, 1L, 0L, OLD_MARKER));
    assertThat(harness.getStatus(jobId).progress().waitingFor()).contains("--reuse-input");

    submitJob(
        "night-9/forest",
        createJob("/input"),
        new UploadOffer(files, List.of(), true, null, 1L, 0L, NEW_MARKER));
    assertThat(harness.assignments.getLast().upload().files()).isEqualTo(files);
  }

  @Test
  void decodesAnOfferOfRelease3WithAnUnfinishedExport() {
    record UnfinishedExport(long modificationMillis, long directoryInode, boolean inputAbsent) {}
    record StoredOffer(
        List<InputFile> files,
        List<InputFile> sideFiles,
        boolean forced,
        Reason failure,
        Long changeTimeSum,
        Long sideChangeTimeSum,
        UnfinishedExport unfinishedExport) {}
    byte[] bytes =
        RecordCodec.encode(
            StoredOffer.class,
            new StoredOffer(
                List.of(), List.of(), true, null, 0L, 7L, new UnfinishedExport(1, 2, true)));

    UploadOffer offer = RecordCodec.decode(UploadOffer.class, bytes);

    assertThat(offer.sideChangeTimeSum()).isEqualTo(7);
    assertThat(offer.marker()).isNull();
  }

  @Test
  void waitsBesideAnEvictedMarker() {
    consumeOldMarker("weekly/forest", "/input");
    for (int night = 0; night < 8; night++) {
      String directory = "/" + night;
      consumeMarkers(
          night + "/forest",
          "worker://" + directory,
          LongStream.range(0, 40_000).mapToObj(millis -> createMarker(directory, millis)).toList());
    }
    assertThat(harness.catalog.getConsumedMarkers().getByteCount())
        .isBetween(ConsumedMarkerTable.MAX_BYTES / 2, ConsumedMarkerTable.MAX_BYTES);
    long jobId = submitJob("first/forest", createJob("/input"), null);
    assertThat(harness.getStatus(jobId).progress().waitingFor())
        .contains("no longer knows", "--reuse-input");

    setMarker(NEW_MARKER);
    assertThat(isWaiting("second/forest", createJob("/input"))).isFalse();
  }
}
