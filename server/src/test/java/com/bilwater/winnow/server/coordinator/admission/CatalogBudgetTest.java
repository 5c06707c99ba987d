package com.bilwater.winnow.server.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHeap;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness;
import com.bilwater.winnow.server.coordinator.leader.LeaderSettings;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogBudgetTest {
  private static final long MAX_BYTES = 2 << 20;
  private static final JobSpec SPEC = JobSpec.builder("test", "/input").build();

  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c");

  CatalogBudgetTest() {
    cluster.commitRecord(
        new CatalogRecord.ConfigureCluster(new SettingsOverrides(null, null, 1_000, null)));
    var settings =
        new LeaderSettings(
            LeaderHarness.SETTINGS.version(), LeaderHarness.SETTINGS.initialSettings(), MAX_BYTES);
    cluster.leader = new Leader(cluster.catalog, settings, CoordinatorFixtures.ALGORITHMS, cluster);
    cluster.advanceTime(100);
  }

  /** Returns about 100 KiB of names that do not compress. */
  private static List<String> createRandomColumns() {
    return new SplittableRandom(1).longs(8_192).mapToObj(Long::toHexString).toList();
  }

  private long getCatalogBytes() {
    return cluster.catalog.getJobs().stream().mapToLong(CatalogHeap::estimateBytes).sum();
  }

  /** Repeats {@code submission} far beyond the budget, and returns its first rejection. */
  private static WinnowException submitUntilRejected(Runnable submission) {
    return assertThrows(
        WinnowException.class, () -> IntStream.range(0, 60).forEach(_ -> submission.run()));
  }

  @Test
  void limitsTheTotalSizeOfLargeOptions() {
    String largeOption = "'parameters': {'name': '%s'},".formatted("x".repeat(60_000));

    WinnowException rejection = submitUntilRejected(() -> cluster.submitJob(largeOption));

    assertThat(rejection.getCode()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE);
    assertThat(getCatalogBytes()).isBetween(MAX_BYTES / 2, MAX_BYTES);
    assertThat(cluster.getStatus(cluster.submitJob("")).state()).isEqualTo(JobState.LOADING);
  }

  @Test
  void chargesAnOfferThatReplacesTheSideFilesOfAReleasedJob() {
    JobSpec spec = SPEC.toBuilder().waitForInput(Duration.ofHours(1)).build();
    var sideOffer = new UploadOffer(List.of(), List.of(new InputFile("side", 1, "1")), false);
    for (int jobId = 1; jobId <= 60; jobId++) {
      cluster.leader.submitJob(new SubmitRequest("job-" + jobId, spec, sideOffer), _ -> {});
      cluster.advanceTime(100);
      cluster.commitRecord(new CatalogRecord.ReleaseJob(jobId, "a"));
    }
    assertThat(cluster.catalog.getJobs())
        .noneMatch(job -> job.isFinished() || job.isWaitingForInput());
    var offer =
        new UploadOffer(
            IntStream.range(0, 100)
                .mapToObj(index -> new InputFile("x".repeat(1_000) + index, 1, "1"))
                .toList(),
            List.of(new InputFile("side", 1, "2")),
            false);
    var jobIds = IntStream.rangeClosed(1, 60).iterator();

    WinnowException rejection =
        submitUntilRejected(
            () -> {
              cluster.leader.submitJob(
                  new SubmitRequest("job-" + jobIds.next(), spec, offer), _ -> {});
              cluster.advanceTime(100);
            });

    assertThat(rejection.getCode()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE);
    assertThat(getCatalogBytes()).isBetween(MAX_BYTES / 2, MAX_BYTES);
  }

  @Test
  void chargesOffersBeforeTheyAreAppliedAndUntilTheirJobsEnd() {
    var offer =
        new UploadOffer(
            IntStream.range(0, 100)
                .mapToObj(index -> new InputFile("x".repeat(1_000) + index, 1, "1"))
                .toList(),
            List.of(),
            false);
    var requestIds = IntStream.range(0, 100).iterator();
    Runnable submission =
        () ->
            cluster.leader.submitJob(
                new SubmitRequest("offer-" + requestIds.next(), SPEC, offer), _ -> {});

    assertThat(submitUntilRejected(submission).getCode()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE);
    assertThat(cluster.catalog.getJobs()).isEmpty();
    cluster.advanceTime(100);
    assertThat(submitUntilRejected(submission).getCode()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE);
    assertThat(getCatalogBytes()).isBetween(MAX_BYTES / 2, MAX_BYTES);

    cluster.leader.submitJob(new SubmitRequest("offer-0", SPEC, offer), _ -> {});
    cluster.advanceTime(100);
    int jobCount = cluster.catalog.getJobs().size();
    for (long jobId = 1; jobId <= 2; jobId++) {
      cluster.commitRecord(new CatalogRecord.EndJob(jobId, new Reason(ErrorCode.CANCELLED, "")));
    }
    submission.run();
    cluster.advanceTime(100);
    assertThat(cluster.catalog.getJobs()).hasSize(jobCount + 1);
  }

  @Test
  void refusesWideJobsUntilResultsAreDeleted() {
    List<String> columns = createRandomColumns();
    var jobIds = IntStream.range(0, 40).mapToObj(_ -> cluster.submitJob("")).toList().iterator();
    JobLease lease;
    Message reply;
    do {
      lease = cluster.getLease(jobIds.next());
      reply = cluster.sendRequest(CoordinatorFixtures.createAcceptance(lease, columns));
      if (reply instanceof Message.Ack) {
        cluster.sendAcknowledged(CoordinatorFixtures.createPublication(lease, "a", "b", "c"));
      }
    } while (reply instanceof Message.Ack && jobIds.hasNext());

    assertThat(reply)
        .isInstanceOfSatisfying(
            Message.Failure.class,
            failure -> {
              assertThat(failure.reason().code()).isEqualTo(ErrorCode.INPUT_LIMIT_EXCEEDED);
              assertThat(failure.reason().message()).contains("delete finished jobs");
            });
    assertThat(getCatalogBytes()).isBetween(MAX_BYTES / 2, MAX_BYTES);
    assertThat(cluster.getStatus(1).input().columns()).isEqualTo(columns);

    cluster.commitRecord(new CatalogRecord.DeleteJobs(List.of(1L, 2L)));
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease, columns));
  }

  @Test
  void refusesASubmissionAtOnceIfFinishedJobsFillTheCatalog() {
    String largeOption = "'parameters': {'name': '%s'},".formatted("x".repeat(60_000));

    WinnowException rejection =
        submitUntilRejected(
            () ->
                cluster.commitRecord(
                    new CatalogRecord.EndJob(
                        cluster.submitJob(largeOption), new Reason(ErrorCode.CANCELLED, ""))));

    assertThat(rejection.getCode()).isEqualTo(ErrorCode.INPUT_LIMIT_EXCEEDED);
  }

  @Test
  void commitsRoundsButAsksForManifestBlocksOnceInlineOnesFillTheirShare() {
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));

    List<Message> replies =
        IntStream.range(0, 9)
            .mapToObj(
                index ->
                    cluster.sendRequest(
                        new CatalogMessage.CommitRound(
                            lease,
                            index,
                            new ManifestPointer.Inline(new byte[32_000]),
                            CoordinatorFixtures.createCommit(lease, index).report(),
                            JobCounters.ZERO)))
            .toList();

    assertThat(replies).startsWith(new Message.Ack());
    assertThat(replies).endsWith(new CatalogMessage.InlineManifestsFull());
    assertThat(cluster.getStatus(lease.jobId()).committedRounds()).isEqualTo(9);
  }

  @Test
  void keepsTheStartAndTheEndOfALongReason() {
    JobLease lease = cluster.getLease(cluster.submitJob(""));
    var reason = new Reason(ErrorCode.INPUT_MALFORMED, "start" + "x".repeat(250_000) + "remedy");

    cluster.sendAcknowledged(new CatalogMessage.FailJob(lease, reason, JobCounters.ZERO));

    assertThat(cluster.getStatus(lease.jobId()).reason().message())
        .startsWith("start")
        .endsWith("remedy")
        .hasSizeLessThan(5_000);
  }
}
