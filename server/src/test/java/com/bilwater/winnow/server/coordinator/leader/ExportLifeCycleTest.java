package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.CatalogMessage.ExportLeaseGranted;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.ExportLeaseTable;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.jobs.SubmissionChecks;
import com.bilwater.winnow.server.policy.Timeouts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's states between the publication of a job with an output and its end. */
class ExportLifeCycleTest {
  private static final String OUTPUT = "s3://bucket/a.csv";
  private static final ExportUpload UPLOAD = new ExportUpload("id", 1, "tag", "", List.of());
  private static final ObjectUpload LEGACY_UPLOAD = new ObjectUpload("id");
  private static final Reason FAILURE = new Reason(ErrorCode.OUTPUT_UNWRITABLE, "injected");

  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c", "d");
  private long jobId;
  private JobLease publisherLease;

  @BeforeEach
  void publishResult() {
    jobId = publishJob(OUTPUT);
  }

  private long publishJob(String output) {
    long publishedId = cluster.submitJob("'output': '" + output + "', 'timeout_seconds': 5,");
    publisherLease = cluster.getLease(publishedId);
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(publisherLease));
    cluster.sendAcknowledged(CoordinatorFixtures.createPublication(publisherLease, "a", "b", "c"));
    cluster.advanceTime(500);
    return publishedId;
  }

  private Message acquireLease(long requesterId, String exportId) {
    return cluster.sendRequest(
        new CatalogMessage.AcquireExportLease(cluster.getLease(requesterId), exportId));
  }

  private void recordUpload(ExportUpload upload, ExportUpload endedUpload) {
    cluster.sendAcknowledged(
        new CatalogMessage.RecordExportUpload(
            cluster.getLease(jobId), OUTPUT, upload, endedUpload));
  }

  @Test
  void grantsOneLeaseForEachKey() throws IOException {
    long sameKeyId = publishJob(OUTPUT);
    long otherKeyId = publishJob("s3://bucket/a.parquet");
    assertThat(acquireLease(jobId, "first")).isInstanceOf(ExportLeaseGranted.class);
    assertThat(acquireLease(otherKeyId, "other")).isInstanceOf(ExportLeaseGranted.class);
    cluster.failOver();
    cluster.advanceTime(1_000);

    assertEquals(
        new CatalogMessage.ExportLeaseHeld(jobId, true, null), acquireLease(sameKeyId, "second"));
    // Two requests can pass the leader's check before either is applied.
    assertThat(
            cluster.catalog.applyRecord(
                new CatalogRecord.ApplyDriverRequest(
                    new CatalogMessage.AcquireExportLease(cluster.getLease(sameKeyId), "second")),
                new LogTime(2_000, 2_000)))
        .isNotNull();

    cluster.sendAcknowledged(
        new CatalogMessage.FinishExport(cluster.getLease(jobId), JobCounters.ZERO, "first"));
    assertThat(acquireLease(sameKeyId, "second")).isInstanceOf(ExportLeaseGranted.class);
  }

  @Test
  void leaseCoversTheKeyOfACopy() {
    ExportDescriptor export =
        new ExportDescriptor(
            OUTPUT,
            "first",
            List.of(
                new ExportDescriptor.Table("result", "0a"),
                new ExportDescriptor.Table("components", "0b")));
    List<ExportLease> leases = List.of(new ExportLease(jobId, export, Map.of(), null));
    JobEntry copyWriter = cluster.catalog.getJob(publishJob("s3://bucket/a.components.csv"));

    assertThat(
            ExportLeaseTable.findConflict(
                leases, ExportLeaseTable.describeExport(copyWriter, "second")))
        .isPresent();
  }

  @Test
  void holderGetsADriverAlthoughWaitingJobsOccupyEverySlot() {
    long holderId = jobId;
    while (cluster.catalog.getJobs().size() < 4 * 16) {
      holderId = publishJob(OUTPUT);
    }
    // The drivers of this worker take the 17th slots of the others.
    cluster.workers.values().stream()
            .filter(worker -> worker != cluster.getDriverHost(cluster.catalog.getLastJobId()))
            .findFirst()
            .orElseThrow()
            .state =
        LeaderHarness.ProcessState.KILLED;
    cluster.advanceTime(20_000);
    assertThat(acquireLease(holderId, "first")).isInstanceOf(ExportLeaseGranted.class);
    JobLease lostLease = cluster.getLease(holderId);
    LeaderHarness.FakeWorker host = cluster.getDriverHost(holderId);

    host.state = LeaderHarness.ProcessState.KILLED;
    cluster.advanceTime(20_000);

    assertThat(cluster.getLease(holderId)).isNotEqualTo(lostLease);
    assertThat(cluster.getDriverHost(holderId)).isNotSameAs(host);
  }

  @Test
  void leaseOfADeletedJobLastsUntilItsCleanupSucceeds() throws IOException {
    long waitingId = publishJob(OUTPUT);
    acquireLease(jobId, "first");
    recordUpload(UPLOAD, null);
    cluster.advanceTime(1_000);
    assertThat(cluster.cleanupRequests).isEmpty();
    cluster.cleanupReply = new Message.Failure(FAILURE);
    cluster.commitRecord(
        new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.INSUFFICIENT_WORKERS, "injected")));
    cluster.commitRecord(new CatalogRecord.DeleteJobs(List.of(jobId)));
    cluster.advanceTime(10_000);
    assertThat(cluster.cleanupRequests).hasSizeBetween(2, 5);
    cluster.failOver();
    cluster.advanceTime(600_000);
    assertEquals(
        new CatalogMessage.ExportLeaseHeld(jobId, false, FAILURE),
        acquireLease(waitingId, "second"));

    cluster.cleanupRequests.clear();
    cluster.cleanupReply = new Message.Ack();
    cluster.advanceTime(6_000);

    assertThat(cluster.cleanupRequests)
        .extracting(request -> request.lease().uploadsByLocation())
        .containsExactly(Map.of(OUTPUT, UPLOAD));
    assertThat(acquireLease(waitingId, "second")).isInstanceOf(ExportLeaseGranted.class);
  }

  @Test
  void logsNoUploadOutOfOrderOrAfterTheExportIsAbandoned() {
    ExportUpload laterUpload = new ExportUpload("later", 1, "tag", "", List.of());
    acquireLease(jobId, "first");
    recordUpload(UPLOAD, null);
    recordUpload(laterUpload, UPLOAD);
    recordUpload(UPLOAD, null);
    cluster.sendAcknowledged(new CatalogMessage.AbandonExport(cluster.getLease(jobId), FAILURE));
    recordUpload(UPLOAD, laterUpload);

    ExportLease lease = ((ExportLeaseGranted) acquireLease(jobId, "second")).lease();
    assertEquals(Map.of(OUTPUT, laterUpload), lease.uploadsByLocation());
    assertEquals(FAILURE, lease.failure());
  }

  @Test
  void onlyTheCurrentDriverLogsAnUploadOrEndsTheJob() throws IOException {
    for (Message request :
        List.of(
            new CatalogMessage.AcquireExportLease(publisherLease, "stale"),
            new CatalogMessage.RecordExportUpload(publisherLease, OUTPUT, UPLOAD, null),
            new CatalogMessage.AbandonExport(publisherLease, FAILURE),
            new CatalogMessage.FinishExport(publisherLease, JobCounters.ZERO, "stale"))) {
      assertEquals(ErrorCode.STALE_EPOCH, cluster.sendRejected(request));
    }
    acquireLease(jobId, "first");
    recordUpload(UPLOAD, null);
    cluster.commitRecord(new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.CANCELLED, "")));
    cluster.failOver();
    cluster.advanceTime(10_000);

    assertEquals(JobState.EXPORTING, cluster.getStatus(jobId).state());
    assertNull(cluster.getStatus(jobId).result().tables().getFirst().location());
    assertNull(cluster.findRetirement(jobId));
    ExportLease lease = ((ExportLeaseGranted) acquireLease(jobId, "second")).lease();
    assertEquals("first", lease.export().exportId());
    assertEquals(Map.of(OUTPUT, UPLOAD), lease.uploadsByLocation());

    Message finish =
        new CatalogMessage.FinishExport(cluster.getLease(jobId), JobCounters.ZERO, "first");
    cluster.sendAcknowledged(finish);
    cluster.sendAcknowledged(finish);
    assertEquals(JobState.SUCCEEDED, cluster.getStatus(jobId).state());
    assertEquals(
        "s3://bucket/a.csv", cluster.getStatus(jobId).result().tables().getFirst().location());
  }

  @Test
  void failedExportKeepsItsReasonAndItsRepairedResult() {
    cluster.sendAcknowledged(
        new CatalogMessage.FailJob(cluster.getLease(jobId), FAILURE, JobCounters.ZERO));
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(5_000);

    assertEquals(JobState.FAILED, cluster.getStatus(jobId).state());
    assertEquals(FAILURE, cluster.getStatus(jobId).reason());
    assertThat(cluster.catalog.getResult(jobId).holderIds()).contains("b", "c", "d");
  }

  @Test
  void reportsNoLossIfTheDriverHasDroppedEveryHolderAfterReadErrors() {
    FakeBlockStore store = cluster.workers.get("a").store;
    var block = store.blocksByJobId.get(jobId);
    cluster.workers.values().forEach(worker -> worker.store.blocksByJobId.clear());
    store.unreadableByJobId.put(jobId, block);
    cluster.sendAcknowledged(
        new CatalogMessage.RecordReplicas(
            cluster.getLease(jobId), List.of(new ResultManifest.Replicas(block, List.of()))));
    cluster.sendAcknowledged(
        new CatalogMessage.FinishExport(cluster.getLease(jobId), JobCounters.ZERO, "first"));
    cluster.advanceTime(10_000);
    assertNull(cluster.getStatus(jobId).reason());

    store.restoreUnreadableBlocks();
    cluster.advanceTime(Timeouts.RESTART_MILLIS);
    assertEquals(3, cluster.catalog.getResult(jobId).minReplicaCount());
  }

  @Test
  void reportsTheLostResultOfAFailedExportUntilAReplicaReturns() throws IOException {
    cluster.sendAcknowledged(
        new CatalogMessage.FailJob(cluster.getLease(jobId), FAILURE, JobCounters.ZERO));
    var blocks = Map.copyOf(cluster.workers.get("a").store.blocksByJobId);
    cluster.workers.values().forEach(worker -> worker.store.blocksByJobId.clear());
    cluster.advanceTime(60_000);
    cluster.failOver();

    assertThat(cluster.catalog.getJob(jobId).getLoss())
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_LOST);
    assertEquals(FAILURE, cluster.getStatus(jobId).reason());

    cluster.workers.get("a").store.blocksByJobId.putAll(blocks);
    cluster.advanceTime(60_000);
    assertNull(cluster.catalog.getJob(jobId).getLoss());
  }

  @Test
  void checksTheResultOfAFailedExport() {
    cluster.workers.get("a").store.blocksByJobId.clear();
    cluster.sendAcknowledged(
        new CatalogMessage.FailJob(cluster.getLease(jobId), FAILURE, JobCounters.ZERO));
    cluster.advanceTime(2_000);

    assertThat(cluster.workers.values())
        .filteredOn(worker -> worker.store.hasIntactReplica(jobId))
        .hasSize(3);
  }

  @Test
  void refusesAnOutputInsideTheInput() {
    JobSpec spec =
        JobSpec.builder("test", "s3://bucket/edges").output("s3://bucket/edges/part-1.csv").build();
    assertThatThrownBy(
            () ->
                SubmissionChecks.validateSpec(
                    spec, CoordinatorFixtures.ALGORITHMS.getAlgorithm("test"), 1))
        .hasMessageContaining("outside the input");
  }

  @Test
  void aChangeOfHoldersDoesNotResetTheDriverAttempts() {
    cluster.startWorker(cluster.getDriverHost(jobId).info.id());
    cluster.advanceTime(500);
    assertEquals(2, cluster.catalog.getJob(jobId).driver().attemptCount());

    JobLease lease = cluster.getLease(jobId);
    cluster.sendAcknowledged(
        new CatalogMessage.RecordReplicas(
            lease,
            CoordinatorFixtures.createPublication(lease, "b", "c", "d").manifest().blocks()));
    assertThat(cluster.catalog.getResult(jobId).holderIds()).containsExactly("b", "c", "d");
    assertEquals(2, cluster.catalog.getJob(jobId).driver().attemptCount());
  }

  @Test
  void restoreOfABackupOfRelease2KeepsTheUploadsForTheCleanup() {
    cluster.sendAcknowledged(
        new CatalogMessage.RecordUpload(cluster.getLease(jobId), "result", LEGACY_UPLOAD, false));
    assertThat(cluster.catalog.getJob(jobId).export().retainedOnFailure()).isFalse();

    cluster.catalog.applyRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L),
            CatalogRecord.ResumeCatalog.Cause.RECOVERY,
            jobId,
            new CatalogHistory.Update(0, 0, List.of(), 0)),
        new LogTime(2_000, 2_000));

    assertEquals(
        Map.of("result", LEGACY_UPLOAD), cluster.catalog.getJob(jobId).getAbandonedUploads());
  }

  /** The records of release 2.0.0 have {@code retainedOnFailure} false. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retriesTheCleanupOfAnEarlierReleasesExportUntilItSucceeds(boolean retainedOnFailure)
      throws IOException {
    cluster.sendAcknowledged(
        new CatalogMessage.RecordUpload(
            cluster.getLease(jobId), "result", LEGACY_UPLOAD, retainedOnFailure));
    cluster.cleanupReply = new Message.Failure(FAILURE);
    cluster.advanceTime(1_000);
    cluster.commitRecord(
        new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.INSUFFICIENT_WORKERS, "injected")));
    cluster.advanceTime(10_000);
    assertEquals(JobState.FAILED, cluster.getStatus(jobId).state());
    assertThat(cluster.cleanupRequests).hasSizeBetween(2, 5);

    cluster.cleanupRequests.clear();
    cluster.cleanupReply = new Message.Ack();
    cluster.failOver();
    cluster.advanceTime(60_000);

    assertThat(cluster.cleanupRequests)
        .extracting(request -> request.lease().uploadsByLocation().get(OUTPUT).uploadId())
        .containsExactly(LEGACY_UPLOAD.uploadId());
  }

  @Test
  void restartsTheExportOfAnEarlierReleaseAfterAbortingItsUploads() {
    long waitingId = publishJob(OUTPUT);
    cluster.cleanupReply = new Message.Failure(FAILURE);
    cluster.sendAcknowledged(
        new CatalogMessage.RecordUpload(cluster.getLease(jobId), "result", LEGACY_UPLOAD, true));
    cluster.advanceTime(1_000);
    for (long requesterId : List.of(jobId, waitingId)) {
      assertEquals(
          new CatalogMessage.ExportLeaseHeld(jobId, false, FAILURE),
          acquireLease(requesterId, "first"));
    }

    cluster.cleanupReply = new Message.Ack();
    cluster.advanceTime(6_000);

    assertThat(((ExportLeaseGranted) acquireLease(jobId, "first")).lease().uploadsByLocation())
        .isEmpty();
  }
}
