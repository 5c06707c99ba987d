package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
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

/** A wait for input ignores the export that a job of the same name consumed in another batch. */
class ConsumedMarkerTest {
  private static final MarkerIdentity OLD_MARKER = new MarkerIdentity("0:1", null, false);
  private static final MarkerIdentity NEW_MARKER = new MarkerIdentity("0:2", null, false);

  private final LeaderHarness harness = new LeaderHarness("a", "b", "c");

  @BeforeEach
  void createMarkers() {
    harness.workers.values().forEach(worker -> worker.markerFailure = null);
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

  /** Accepts a job that does not wait, and then ends and deletes it. */
  private long consumeMarkers(String requestId, String input, List<Long> fingerprints) {
    long jobId = submitJob(requestId, createJob(input).waitForInput(null), null);
    JobLease lease = harness.getLease(jobId);
    CatalogMessage.AcceptJob accept = CoordinatorFixtures.createAcceptance(lease);
    harness.sendAcknowledged(
        new CatalogMessage.CommitBatch(
            lease,
            List.of(
                new CatalogMessage.AcceptJob(
                    lease,
                    accept.manifest(),
                    accept.input(),
                    accept.plan(),
                    1,
                    JobCounters.ZERO,
                    null,
                    fingerprints))));
    harness.commitRecord(new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.CANCELLED, "")));
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(jobId)));
    return jobId;
  }

  private long consumeOldMarker(String requestId, String input) {
    return consumeMarkers(requestId, input, List.of(OLD_MARKER.computeFingerprint()));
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
    assertThat(harness.assignments.getLast().inputPolicy().describeConsumption(input, OLD_MARKER))
        .isNotNull();
  }

  @Test
  void appliesOnlyToTheSameNameAndLocationInAnotherBatch() {
    consumeOldMarker("night-8/forest", "/input");

    assertThat(isWaiting("without-batch", createJob("/input"))).isTrue();
    assertThat(isWaiting("night-8/forest", createJob("/input"))).isFalse();
    assertThat(isWaiting("night-9/other", createJob("/input").name("other"))).isFalse();
    assertThat(isWaiting("night-9/forest", createJob("/other"))).isFalse();
    assertThat(isWaiting("night-10/forest", createJob("/input").reuseInput(true))).isFalse();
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
  void evictsSupersededExportsBeforeTheOldestOne() {
    consumeOldMarker("weekly/forest", "/input");
    List<Long> fingerprints = LongStream.range(0, 40_000).boxed().toList();
    for (int night = 0; night < 12; night++) {
      consumeMarkers(night + "/forest", "worker:///" + night % 3, fingerprints);
    }
    assertThat(harness.catalog.getConsumedMarkers().getByteCount())
        .isBetween(ConsumedMarkerTable.MAX_BYTES / 2, ConsumedMarkerTable.MAX_BYTES);
    assertThat(isWaiting("first/forest", createJob("/input"))).isTrue();

    for (int night = 12; night < 20; night++) {
      consumeMarkers(night + "/forest", "worker:///" + night, fingerprints);
    }
    assertThat(harness.catalog.getConsumedMarkers().getByteCount())
        .isLessThanOrEqualTo(ConsumedMarkerTable.MAX_BYTES);
    assertThat(isWaiting("second/forest", createJob("/input"))).isFalse();
  }
}
