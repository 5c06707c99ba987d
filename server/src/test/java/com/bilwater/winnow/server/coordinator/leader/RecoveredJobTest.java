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
import com.bilwater.winnow.protocol.message.DriverMessage.ListedSources;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replacement of a job after a recovery of the catalog. */
class RecoveredJobTest {
  private static final String OUTPUT = "s3://bucket/job.csv";

  private final LeaderHarness harness = new LeaderHarness("a", "b", "c", "d");
  private JobSpec spec = JobSpec.builder("test", "s3://bucket/input").name("job").build();

  @ParameterizedTest
  @CsvSource({
    "s3://bucket/job.csv, true, 1, true",
    "s3://bucket/job.csv, true, 2, false",
    "s3://bucket/job.csv, false, 1, false",
    "s3://bucket/yesterday.csv, false, 2, true",
    "/job.csv, true, 1, true",
    "/job.csv, true, 2, false",
    "/job.csv, false, 1, false"
  })
  void acceptsNoPreviousResultThatARecoveredJobMayHaveOverwritten(
      String previous, boolean accepted, String previousVersion, boolean expectedAccepted) {
    JobSpec original =
        spec.toBuilder()
            .sideInput("previous", previous)
            .output(previous.startsWith("s3") ? OUTPUT : null)
            .build();
    spec = original;
    long jobId = submitJob("first", 0);
    if (accepted) {
      acceptJob(jobId, "1");
    }
    harness.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(), CatalogRecord.ResumeCatalog.Cause.RECOVERY, 0, null));

    for (String submissionId : List.of("second", "third")) {
      jobId = submitJob(submissionId, jobId);
      acceptJob(jobId, previousVersion);
      assertThat(harness.getStatus(jobId).state())
          .isEqualTo(expectedAccepted ? JobState.ACCEPTED : JobState.REFUSED);
    }

    spec = original.toBuilder().sideInput("previous", "s3://bucket/copy.csv").build();
    jobId = submitJob("copy", jobId);
    acceptJob(jobId, "3");
    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({
    "/out/job.csv, 1, ACCEPTED",
    "/out/job.csv, 2, REFUSED",
    "/link/job.csv, 2, REFUSED",
    "/out/*.csv, 2, REFUSED"
  })
  void acceptsOnlyTheLocalFileThatARecoveredJobHasOffered(
      String previous, String previousVersion, JobState expected) {
    spec = spec.toBuilder().sideInput("previous", "/out/job.csv").build();
    long jobId = submitJob("first", 0, createOffer("1"));
    harness.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(), CatalogRecord.ResumeCatalog.Cause.RECOVERY, 0, null));

    spec = spec.toBuilder().sideInput("previous", previous).build();
    jobId = submitJob("second", jobId);
    acceptJob(jobId, previousVersion);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1, ACCEPTED",
    "false, 2, REFUSED",
    "true, 1, ACCEPTED",
    "true, 2, ACCEPTED",
    "true, 3, REFUSED"
  })
  void acceptsNoPreviousResultThatALostReplacementMayHaveOverwritten(
      boolean pending, String previousVersion, JobState expected) {
    spec = spec.toBuilder().sideInput("previous", "/job.csv").build();
    long ownerId = submitJob("first", 0, createOffer("1"));
    acceptJob(ownerId, "1");
    if (pending) {
      submitJob("second", ownerId, createOffer("2"));
    } else {
      harness.commitRecord(
          new CatalogRecord.EndJob(ownerId, new Reason(ErrorCode.CANCELLED, "cancelled")));
    }
    harness.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(), CatalogRecord.ResumeCatalog.Cause.RECOVERY, 0, null));

    long jobId = submitJob("third", ownerId);
    acceptJob(jobId, previousVersion);

    assertThat(harness.getStatus(jobId).state()).isEqualTo(expected);
  }

  @Test
  void attachesToAPendingReplacementWithoutAWaitDespiteReuseInput() {
    long ownerId = submitJob("first", 0);
    acceptJob(ownerId, "1");
    long pendingId = submitJob("second", ownerId);

    spec = spec.toBuilder().reuseInput(true).build();

    assertThat(submitJob("third", ownerId)).isEqualTo(pendingId);
  }

  /** A coordinator that replays that record must agree with one that has a snapshot of it. */
  @Test
  void derivesNoHistoryFromTheRecoveryOfAnEarlierRelease() {
    long jobId = submitJob("first", 0);

    harness.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(), CatalogRecord.ResumeCatalog.Cause.RECOVERY, 0, null, false));

    assertThat(harness.catalog.getJob(jobId).submission().origin().history().recoveredJobs())
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The backup has no offer or listing with which the intact file could be compared",
      withExceptions = AssertionError.class)
  void acceptsTheIntactPreviousResultOfAJobThatWasLoadingAtTheBackup() {
    spec = spec.toBuilder().sideInput("previous", "/job.csv").build();
    long jobId = submitJob("first", 0);
    harness.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(), CatalogRecord.ResumeCatalog.Cause.RECOVERY, 0, null));

    jobId = submitJob("second", jobId);
    acceptJob(jobId, "1");

    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.ACCEPTED);
  }

  private static UploadOffer createOffer(String previousVersion) {
    return new UploadOffer(
        List.of(), List.of(new InputFile("previous", 1, previousVersion)), false);
  }

  private long submitJob(String submissionId, long replacedJobId) {
    return submitJob(submissionId, replacedJobId, null);
  }

  private long submitJob(String submissionId, long replacedJobId, @Nullable UploadOffer offer) {
    SubmitRequest request =
        new SubmitRequest("night/job", spec, offer, null, submissionId, false)
            .withReplacedJob(Long.toString(replacedJobId));
    harness.leader.submitJob(request, reason -> assertThat(reason).isNull());
    harness.advanceTime(200);
    return harness.catalog.findRepeatedJob(request).id();
  }

  private void acceptJob(long jobId, String previousVersion) {
    CatalogMessage.AcceptJob accept = CoordinatorFixtures.createAcceptance(harness.getLease(jobId));
    FileSetDigest files = FileSetDigest.ofFile(new InputFile("previous", 1, previousVersion));
    harness.sendAcknowledged(
        new CatalogMessage.AcceptJob(
            accept.lease(),
            accept.manifest(),
            accept.input(),
            accept.plan(),
            accept.taskMemoryBytes(),
            accept.counters(),
            new ListedSources(
                null, Map.of("previous", SourceIdentity.ofSingleListing(files, false, 0))),
            List.of()));
  }
}
