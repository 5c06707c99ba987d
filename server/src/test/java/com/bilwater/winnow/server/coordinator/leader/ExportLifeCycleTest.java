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
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's states between the publication of a job with an output and its end. */
class ExportLifeCycleTest {
  private static final ObjectUpload UPLOAD = new ObjectUpload("id", "tag");

  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c", "d");
  private long jobId;
  private JobLease publisherLease;

  @BeforeEach
  void publishResult() {
    jobId = cluster.submitJob("'output': 's3://bucket/a.csv', 'timeout_seconds': 5,");
    publisherLease = cluster.getLease(jobId);
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(publisherLease));
    cluster.sendAcknowledged(CoordinatorFixtures.createPublication(publisherLease, "a", "b", "c"));
    cluster.advanceTime(500);
  }

  @Test
  void onlyTheCurrentDriverLogsAnUploadOrEndsTheJob() throws IOException {
    assertEquals(
        ErrorCode.STALE_EPOCH,
        cluster.sendRejected(new CatalogMessage.RecordUpload(publisherLease, "result", UPLOAD)));
    assertEquals(
        ErrorCode.STALE_EPOCH,
        cluster.sendRejected(new CatalogMessage.FinishExport(publisherLease, JobCounters.ZERO)));
    cluster.sendAcknowledged(
        new CatalogMessage.RecordUpload(cluster.getLease(jobId), "result", UPLOAD));
    cluster.commitRecord(new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.CANCELLED, "")));
    cluster.failOver();
    cluster.advanceTime(10_000);

    assertEquals(JobState.EXPORTING, cluster.getStatus(jobId).state());
    assertNull(cluster.getStatus(jobId).result().tables().getFirst().location());
    assertNull(cluster.findRetirement(jobId));
    assertEquals(
        Map.of("result", UPLOAD),
        cluster.catalog.getJob(jobId).createAssignment().export().uploadsByTable());

    Message finish = new CatalogMessage.FinishExport(cluster.getLease(jobId), JobCounters.ZERO);
    cluster.sendAcknowledged(finish);
    cluster.sendAcknowledged(finish);
    assertEquals(JobState.SUCCEEDED, cluster.getStatus(jobId).state());
    assertEquals(
        "s3://bucket/a.csv", cluster.getStatus(jobId).result().tables().getFirst().location());
  }

  @Test
  void failedExportKeepsItsReasonAndItsRepairedResult() {
    Reason reason = new Reason(ErrorCode.OUTPUT_UNWRITABLE, "injected");
    cluster.sendAcknowledged(
        new CatalogMessage.FailJob(cluster.getLease(jobId), reason, JobCounters.ZERO));
    cluster.commitRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    cluster.advanceTime(5_000);

    assertEquals(JobState.FAILED, cluster.getStatus(jobId).state());
    assertEquals(reason, cluster.getStatus(jobId).reason());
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
        new CatalogMessage.FinishExport(cluster.getLease(jobId), JobCounters.ZERO));
    cluster.advanceTime(10_000);
    assertNull(cluster.getStatus(jobId).reason());

    store.restoreUnreadableBlocks();
    cluster.advanceTime(RepairSupervisor.LOSS_TIMEOUT_MILLIS);
    assertEquals(3, cluster.catalog.getResult(jobId).minReplicaCount());
  }

  @Test
  void reportsTheLostResultOfAFailedExportUntilAReplicaReturns() throws IOException {
    Reason reason = new Reason(ErrorCode.OUTPUT_UNWRITABLE, "injected");
    cluster.sendAcknowledged(
        new CatalogMessage.FailJob(cluster.getLease(jobId), reason, JobCounters.ZERO));
    var blocks = Map.copyOf(cluster.workers.get("a").store.blocksByJobId);
    cluster.workers.values().forEach(worker -> worker.store.blocksByJobId.clear());
    cluster.advanceTime(60_000);
    cluster.failOver();

    assertThat(cluster.catalog.getJob(jobId).getLoss())
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_LOST);
    assertEquals(reason, cluster.getStatus(jobId).reason());

    cluster.workers.get("a").store.blocksByJobId.putAll(blocks);
    cluster.advanceTime(60_000);
    assertNull(cluster.catalog.getJob(jobId).getLoss());
  }

  @Test
  void checksTheResultOfAFailedExport() {
    cluster.workers.get("a").store.blocksByJobId.clear();
    Reason reason = new Reason(ErrorCode.OUTPUT_UNWRITABLE, "injected");
    cluster.sendAcknowledged(
        new CatalogMessage.FailJob(cluster.getLease(jobId), reason, JobCounters.ZERO));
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
        new CatalogMessage.RecordUpload(cluster.getLease(jobId), "result", UPLOAD, false));
    assertThat(cluster.catalog.getJob(jobId).export().retainedOnFailure()).isFalse();

    cluster.catalog.applyRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L),
            CatalogRecord.ResumeCatalog.Cause.RECOVERY,
            jobId,
            new CatalogHistory.Update(0, 0, List.of(), 0)),
        new LogTime(2_000, 2_000));

    assertEquals(Map.of("result", UPLOAD), cluster.catalog.getJob(jobId).getAbandonedUploads());
  }

  /** The records of release 2.0.0 have {@code retainedOnFailure} false. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retriesTheCleanupOfAnInterruptedExportUntilItSucceeds(boolean retainedOnFailure)
      throws IOException {
    cluster.sendAcknowledged(
        new CatalogMessage.RecordUpload(
            cluster.getLease(jobId), "result", UPLOAD, retainedOnFailure));
    cluster.advanceTime(1_000);
    assertThat(cluster.cleanupRequests).isEmpty();
    cluster.cleanupReply = new Message.Failure(new Reason(ErrorCode.OUTPUT_UNWRITABLE, "injected"));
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
        .extracting(request -> request.uploadsByTable())
        .containsExactly(Map.of("result", UPLOAD));
  }
}
