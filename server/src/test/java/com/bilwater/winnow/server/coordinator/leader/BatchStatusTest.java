package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.BatchEntry;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.jobs.JobExpiry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The totals and the cancellation of a batch cover the jobs that the catalog does not retain. */
class BatchStatusTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c");

  private void startRun(String batchId, String runId, String... names) {
    cluster.leader.startBatch(
        new BatchRun(batchId, runId, List.of(names)), rejection -> assertThat(rejection).isNull());
    cluster.advanceTime(100);
  }

  /** Returns the rejection, or null. */
  private Reason submitJob(String batchId, String runId, String name) {
    JobSpec spec = JobSpec.builder("test", "/input").name(name).build();
    List<Reason> rejections = new ArrayList<>();
    cluster.leader.submitJob(
        new SubmitRequest(batchId + "/" + spec.name(), spec, null, runId), rejections::add);
    cluster.advanceTime(100);
    return rejections.getFirst();
  }

  private long runJob(String batchId, String name) {
    assertThat(submitJob(batchId, null, name)).isNull();
    JobLease lease = cluster.getLease(cluster.catalog.getLastJobId());
    cluster.advanceTime(1_000);
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    cluster.sendAcknowledged(CoordinatorFixtures.createPublication(lease, "a", "b", "c"));
    return lease.jobId();
  }

  private BatchStatus getBatch(String batchId) {
    return cluster.leader.listBatches().stream()
        .filter(batch -> batch.id().equals(batchId))
        .findAny()
        .orElseThrow();
  }

  private void killWorkers() {
    cluster.workers.values().forEach(worker -> worker.state = LeaderHarness.ProcessState.KILLED);
    cluster.advanceTime(60_000);
  }

  @Test
  void countsAResultAsLostOnlyWhileItsHoldersAreDown() {
    long jobId = runJob("night", "x");
    killWorkers();

    assertThat(cluster.getStatus(jobId).isResultLost()).isTrue();
    assertThat(getBatch("night"))
        .returns(0, BatchStatus::succeededCount)
        .returns(1, BatchStatus::lostCount)
        .returns(0, BatchStatus::failedCount);

    List.of("a", "b", "c").forEach(cluster::startWorker);
    cluster.advanceTime(60_000);
    assertThat(getBatch("night"))
        .returns(1, BatchStatus::succeededCount)
        .returns(0, BatchStatus::lostCount);
  }

  /** Finishes one job of the batch, has another accepted, and returns the batch's progress. */
  private double startSecondJob() {
    runJob("night", "x");
    assertThat(submitJob("night", null, "y")).isNull();
    cluster.advanceTime(1_000);
    cluster.sendAcknowledged(
        CoordinatorFixtures.createAcceptance(cluster.getLease(cluster.catalog.getLastJobId())));
    return getBatch("night").progress();
  }

  @Test
  void keepsItsProgressAcrossAFailover() throws IOException {
    double progress = startSecondJob();
    killWorkers();
    cluster.failOver();

    assertThat(getBatch("night").progress()).isGreaterThanOrEqualTo(progress);
  }

  @Test
  void countsAPendingReplacementInsteadOfTheJobThatItReplaces() {
    runJob("night", "x");
    runJob("night", "y");
    long replacedId = runJob("night", "z");
    JobSpec spec = JobSpec.builder("test", "/input").name("z").seed(1).build();
    cluster.leader.submitJob(
        new SubmitRequest("night/z", spec, null).withReplacedJob(Long.toString(replacedId)),
        rejection -> assertThat(rejection).isNull());
    cluster.advanceTime(100);
    long replacementId = cluster.catalog.getLastJobId();
    assertThat(cluster.catalog.findJob(replacementId).isPendingReplacement()).isTrue();

    assertThat(getBatch("night"))
        .returns(3, BatchStatus::jobCount)
        .returns(2, BatchStatus::succeededCount)
        .returns(1, BatchStatus::activeCount)
        .returns(2.0 / 3, BatchStatus::progress);

    cluster.commitRecord(
        new CatalogRecord.EndJob(replacementId, new Reason(ErrorCode.INPUT_MALFORMED, "Refused")));
    assertThat(getBatch("night"))
        .returns(3, BatchStatus::jobCount)
        .returns(3, BatchStatus::succeededCount)
        .returns(1.0, BatchStatus::progress);
  }

  @Test
  void countsTheJobsThatHadEndedBeforeARetryAsProgress() {
    runJob("night", "x");
    assertThat(submitJob("night", null, "y")).isNull();
    killWorkers();

    assertThat(getBatch("night"))
        .returns(null, BatchStatus::estimatedFinishMillis)
        .returns(0.5, BatchStatus::progress);
  }

  @Test
  void keepsItsProgressWhileTheEndCannotBeEstimated() {
    double progress = startSecondJob();
    killWorkers();

    assertThat(progress).isPositive();
    assertThat(getBatch("night"))
        .returns(null, BatchStatus::estimatedFinishMillis)
        .returns(progress, BatchStatus::progress);
  }

  @Test
  void countsUnsubmittedJobsOfEveryRunAcrossAFailover() throws IOException {
    startRun("night", "first", "x", "y");
    assertThat(getBatch("night")).returns(2, BatchStatus::unsubmittedCount);
    runJob("night", "x");
    startRun("night", "second", "x", "z");
    runJob("night", "z");
    cluster.failOver();

    assertThat(getBatch("night"))
        .returns(3, BatchStatus::jobCount)
        .returns(2, BatchStatus::succeededCount)
        .returns(1, BatchStatus::unsubmittedCount)
        .returns(2.0 / 3, BatchStatus::progress);
  }

  @Test
  void countsExpiredJobsUntilTheyAreReplaced() {
    long jobId = runJob("night", "x");
    runJob("night", "y");
    cluster.commitRecord(
        new CatalogRecord.ConfigureCluster(new SettingsOverrides(null, null, 1, null)));
    cluster.advanceTime(61_000);

    assertThat(cluster.catalog.findJob(jobId)).isNull();
    assertThat(getBatch("night"))
        .returns(2, BatchStatus::jobCount)
        .returns(1, BatchStatus::removedCount);

    runJob("night", "x");
    assertThat(getBatch("night").jobCount()).isEqualTo(2);
  }

  @Test
  void replaysADeletionOfAnEarlierReleaseWithoutAnEntry() {
    cluster.commitRecord(new CatalogRecord.DeleteJobs(List.of(runJob("night", "x")), false));

    assertThat(cluster.catalog.getJobs()).isEmpty();
    assertThat(cluster.catalog.getBatches().getEntries()).isEmpty();
  }

  @Test
  void hasNoProgressWhileNoWorkRuns() {
    runJob("first", "x");
    submitJob("second", null, "x");
    cluster.advanceTime(35_000);
    assertThat(getBatch("second").estimatedFinishMillis()).isNotNull();
    assertThat(getBatch("second").progress()).isZero();

    killWorkers();
    assertThat(getBatch("second"))
        .returns(1, BatchStatus::activeCount)
        .returns(null, BatchStatus::estimatedFinishMillis)
        .returns(0.0, BatchStatus::progress);
  }

  @Test
  void repeatedCancellationDoesNotAffectALaterRun() throws IOException {
    submitJob("night", null, "x");
    cluster.commitRecord(new CatalogRecord.CancelBatch("night", 1));
    cluster.failOver();
    startRun("night", "retry", "y", "z");
    submitJob("night", "retry", "y");

    cluster.commitRecord(new CatalogRecord.CancelBatch("night", 1));

    assertThat(submitJob("night", "retry", "z")).isNull();
    assertThat(cluster.catalog.getJobs())
        .extracting(JobEntry::getState)
        .containsExactly(JobState.CANCELLED, JobState.LOADING, JobState.LOADING);
    cluster.commitRecord(new CatalogRecord.CancelBatch("night", 2));
    assertThat(cluster.catalog.getJobs())
        .extracting(JobEntry::getState)
        .containsOnly(JobState.CANCELLED);
  }

  @Test
  void cancellationStopsARunWhoseIdWasEvicted() {
    IntStream.range(0, 40).forEach(run -> startRun("night", "run" + run, "x", "y"));
    assertThat(cluster.catalog.getBatches().findEntry("night").runIds()).doesNotContain("run0");
    assertThat(submitJob("night", "run0", "x")).isNull();

    cluster.commitRecord(new CatalogRecord.CancelBatch("night", 1));

    assertThat(submitJob("night", "run0", "y")).returns(ErrorCode.CANCELLED, Reason::code);
    startRun("night", "retry", "x", "y");
    assertThat(submitJob("night", "retry", "y")).isNull();
  }

  @Test
  void laterRunsEvictNoCancelledRun() {
    startRun("night", "cancelled", "x");
    cluster.commitRecord(new CatalogRecord.CancelBatch("night", 1));
    IntStream.range(0, 40).forEach(run -> startRun("night", "run" + run, "x"));
    assertThat(cluster.catalog.getBatches().findEntry("night").runIds()).doesNotContain("run0");

    assertThat(submitJob("night", "cancelled", "x")).returns(ErrorCode.CANCELLED, Reason::code);
    assertThat(submitJob("night", "run0", "x")).isNull();
  }

  @Test
  void cancellationStopsAnEvictedRunAfterManyLaterRuns() {
    IntStream.range(0, 40).forEach(run -> startRun("night", "earlier" + run, "x"));
    cluster.commitRecord(new CatalogRecord.CancelBatch("night", 1));
    IntStream.range(0, 40).forEach(run -> startRun("night", "later" + run, "x"));

    assertThat(submitJob("night", "earlier0", "x")).returns(ErrorCode.CANCELLED, Reason::code);
    assertThat(submitJob("night", "later8", "x")).isNull();
  }

  @Test
  void cancellationStopsTheRunsThatHaveStartedAndNoLaterOne() throws IOException {
    startRun("night", "first", "x", "y");
    startRun("night", "second", "x", "y");
    submitJob("night", "first", "x");
    submitJob("other", null, "x");
    cluster.commitRecord(new CatalogRecord.CancelBatch("night", 1));
    cluster.failOver();
    // A retry of the start, whose response was lost.
    startRun("night", "first", "x", "y");

    assertThat(cluster.catalog.getJobs())
        .extracting(JobEntry::getState)
        .containsExactly(JobState.CANCELLED, JobState.LOADING);
    assertThat(submitJob("night", "first", "x")).isNull();
    assertThat(submitJob("night", "second", "y").code()).isEqualTo(ErrorCode.CANCELLED);

    startRun("night", "retry", "x", "y");
    cluster.commitRecord(
        new CatalogRecord.DeleteJobs(List.of(cluster.catalog.findJobByRequestId("night/x").id())));
    assertThat(submitJob("night", "first", "y").code()).isEqualTo(ErrorCode.CANCELLED);
    assertThat(submitJob("night", "retry", "x")).isNull();
    assertThat(submitJob("night", "retry", "y")).isNull();
    assertThat(getBatch("night"))
        .returns(2, BatchStatus::jobCount)
        .returns(2, BatchStatus::activeCount);
  }

  @Test
  void deletesTheOldestEntriesWithoutJobs() {
    startRun("retained", "run", "x", "y");
    runJob("retained", "x");
    IntStream.rangeClosed(0, JobExpiry.MAX_EMPTY_BATCHES)
        .forEach(index -> startRun("empty-" + index, "run", "x"));
    cluster.advanceTime(70_000);

    assertThat(cluster.catalog.getBatches().getEntries())
        .extracting(BatchEntry::id)
        .hasSize(JobExpiry.MAX_EMPTY_BATCHES + 1)
        .contains("retained")
        .doesNotContain("empty-0");
  }

  @Test
  void chargesEntriesButLetsARunAttachToAFullCatalog() {
    String[] names = IntStream.range(0, 1_000).mapToObj(Integer::toString).toArray(String[]::new);
    runJob("night", "x");
    limitCatalog(1 << 20);

    assertThatThrownBy(
            () -> IntStream.range(0, 53).forEach(index -> startRun("large-" + index, "run", names)))
        .isInstanceOfSatisfying(
            WinnowException.class,
            rejection -> assertThat(rejection.getCode()).isEqualTo(ErrorCode.INPUT_LIMIT_EXCEEDED));

    limitCatalog(1 << 19);
    startRun("night", "run", "x");
    assertThat(cluster.catalog.getBatches().findEntry("night")).isNull();
  }

  private void limitCatalog(long maxBytes) {
    var settings =
        new LeaderSettings(
            LeaderHarness.SETTINGS.version(), LeaderHarness.SETTINGS.initialSettings(), maxBytes);
    cluster.leader = new Leader(cluster.catalog, settings, CoordinatorFixtures.ALGORITHMS, cluster);
  }
}
