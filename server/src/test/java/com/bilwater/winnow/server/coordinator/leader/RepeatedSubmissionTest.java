package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedSubmissionTest {
  private static final JobSpec SPEC = JobSpec.builder("test", "/input").build();
  private static final Reason FAILURE = new Reason(ErrorCode.INPUT_UNREADABLE, "deleted");

  private final LeaderHarness harness = new LeaderHarness("a", "b", "c");

  @Test
  void refusesALoadingJobWhoseFilesHaveChanged() {
    submitJob(SPEC, createOffer("1"));

    assertThat(submitJob(SPEC, createOffer("1")).getState()).isEqualTo(JobState.LOADING);
    assertThat(submitJob(SPEC, createOffer("2")).getReason().code())
        .isEqualTo(ErrorCode.INPUT_CHANGED);
  }

  @Test
  void discardsTheLoadOfFilesWithOtherChangeTimes() {
    List<InputFile> files = createOffer("1").files();
    UploadOffer first = new UploadOffer(files, List.of(), true, null, 1L, 0L, null);
    UploadOffer second = new UploadOffer(files, List.of(), true, null, 2L, 0L, null);
    JobLease lease = submitJob(SPEC, first).getLease();
    assertThat(submitJob(SPEC, first).getLease()).isEqualTo(lease);

    JobEntry job = submitJob(SPEC, second);

    assertThat(job.getState()).isEqualTo(JobState.LOADING);
    assertThat(job.execution().upload()).isEqualTo(second);
    assertThat(job.getLease()).isNotEqualTo(lease);
  }

  @Test
  void comparesOnlyTheSelectedFilesOfALoadingJob() {
    JobLease lease = submitJob(SPEC, createSelectedOffer("1", 1, 1)).getLease();
    assertThat(submitJob(SPEC, createSelectedOffer("2", 1, 1)).getLease()).isEqualTo(lease);

    UploadOffer rewritten = createSelectedOffer("3", 1, 2);
    assertThat(submitJob(SPEC, rewritten).execution().upload()).isEqualTo(rewritten);
    assertThat(submitJob(SPEC, createSelectedOffer("4", 2, 2)).getReason().code())
        .isEqualTo(ErrorCode.INPUT_CHANGED);
  }

  private static UploadOffer createSelectedOffer(String version, long hashSum, long changeTimeSum) {
    return createOffer(version).withSelection(new UploadOffer.Selection(1, hashSum, changeTimeSum));
  }

  @Test
  void replaysAnUncheckedRepetitionWithoutARefusal() {
    long jobId = submitJob(SPEC, createOffer("1")).id();

    harness.commitRecord(
        new CatalogRecord.SubmitJob(
            new SubmitRequest("id", SPEC, createOffer("2")), 1, null, null, false, false));

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.LOADING);
  }

  @Test
  void refusesANewOrLoadingJobWithTheClientsFailure() {
    JobEntry job = submitJob(SPEC, createOffer("1").withFailure(FAILURE));
    assertThat(job.getReason()).isEqualTo(FAILURE);
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(job.id())));

    submitJob(SPEC, createOffer("1"));
    assertThat(submitJob(SPEC, createOffer("1").withFailure(FAILURE)).getReason())
        .isEqualTo(FAILURE);
  }

  @Test
  void ignoresTheFailureOfAClientWithAnotherListing() {
    submitJob(SPEC, createOffer("1"));

    assertThat(submitJob(SPEC, UploadOffer.EMPTY.withFailure(FAILURE)).isFinished()).isFalse();
    assertThat(submitJob(SPEC, createOffer("0").withFailure(FAILURE)).isFinished()).isFalse();
  }

  @Test
  void keepsTheSideOfferWhenTheWorkersEndTheWait() {
    JobSpec spec = JobSpec.builder("test", "/input").waitForInput(Duration.ofHours(1)).build();
    UploadOffer offer = new UploadOffer(List.of(), createOffer("1").files(), false);
    submitJob(spec, null);
    long jobId = submitJob(spec, offer).id();

    harness.commitRecord(new CatalogRecord.ReleaseJob(jobId, "a"));

    assertThat(harness.catalog.getJob(jobId).isWaitingForInput()).isFalse();
    assertThat(harness.catalog.getJob(jobId).execution().upload()).isEqualTo(offer);
  }

  @Test
  void leavesAnAcceptedJobUnchanged() {
    harness.sendAcknowledged(
        CoordinatorFixtures.createAcceptance(submitJob(SPEC, createOffer("1")).getLease()));

    assertThat(submitJob(SPEC, createOffer("2")).isFinished()).isFalse();
    assertThat(submitJob(SPEC, createOffer("1").withFailure(FAILURE)).isFinished()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresReuseInputOnceTheJobIsAccepted(boolean reuseInput) {
    var builder = SPEC.toBuilder().waitForInput(Duration.ofHours(1));
    long jobId = submitJob(builder.reuseInput(reuseInput).build(), null).id();
    var request = new SubmitRequest("id", builder.reuseInput(!reuseInput).build(), null);
    assertThat(harness.catalog.findRejection(request).code())
        .isEqualTo(ErrorCode.REQUEST_ID_CONFLICT);

    harness.commitRecord(new CatalogRecord.ReleaseJob(jobId, "a"));
    harness.advanceTime(200);
    harness.sendAcknowledged(
        CoordinatorFixtures.createAcceptance(harness.catalog.getJob(jobId).getLease()));

    assertThat(harness.catalog.findRejection(request)).isNull();
    assertThat(harness.catalog.findSubmittedJob(request).map(JobEntry::id)).contains(jobId);
    assertThat(
            harness.catalog.findRejection(new SubmitRequest("id", builder.seed(99).build(), null)))
        .isNotNull();
  }

  @Test
  void ignoresReuseInputForAJobWithoutAWait() {
    long jobId = submitJob(SPEC, null).id();

    assertThat(submitJob(SPEC.toBuilder().reuseInput(true).build(), null).id()).isEqualTo(jobId);
  }

  @Test
  void findsNoJobThatReusedTheRequestIdWithOtherOptions() {
    harness.commitRecord(
        new CatalogRecord.DeleteJobs(
            List.of(submitJob(SPEC, createOffer("1").withFailure(FAILURE)).id())));
    JobSpec otherSpec = JobSpec.builder("test", "/other").build();
    submitJob(otherSpec, null);

    assertThat(harness.catalog.findSubmittedJob(new SubmitRequest("id", SPEC, null))).isEmpty();
    assertThat(harness.catalog.findSubmittedJob(new SubmitRequest("id", otherSpec, null)))
        .isPresent();
  }

  @Test
  void namesAWorkerThatWasRemovedBeforeTheListing() {
    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("c"), WorkerEntry.Mode.REMOVED));
    JobEntry job = submitJob(JobSpec.builder("test", "worker:///input").build(), null);

    harness.sendAcknowledged(
        new CatalogMessage.RecordListing(
            job.getLease(),
            "worker:///input",
            new ListingDigest("0", Set.of(), Set.of(), true, Map.of())));

    assertThat(harness.catalog.getJob(job.id()).events())
        .anyMatch(
            event -> event.type().equals("WORKERS_SKIPPED") && event.message().contains("(c)"));
  }

  private static UploadOffer createOffer(String version) {
    return new UploadOffer(List.of(new InputFile("/input/part", 4, version)), List.of(), false);
  }

  private JobEntry submitJob(JobSpec spec, UploadOffer offer) {
    harness.leader.submitJob(
        new SubmitRequest("id", spec, offer), reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    return harness.catalog.findJobByRequestId("id");
  }

  @Test
  void detachedJobStaysBesideTheNewJobOfItsRequestId() {
    long jobId = submitJob(SPEC, createOffer("1").withFailure(FAILURE)).id();
    harness.commitRecord(new CatalogRecord.DetachJob(jobId));
    long newJobId = submitJob(SPEC, createOffer("1")).id();
    assertThat(newJobId).isNotEqualTo(jobId);
    assertThat(harness.getStatus(jobId).requestId()).isEmpty();

    harness.commitRecord(new CatalogRecord.DetachJob(jobId));
    harness.commitRecord(new CatalogRecord.DetachJob(newJobId));
    harness.commitRecord(new CatalogRecord.DeleteJobs(List.of(jobId)));
    assertThat(submitJob(SPEC, createOffer("1")).id()).isEqualTo(newJobId);
  }
}
