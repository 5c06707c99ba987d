package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage.ListedSources;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replacement of a job that a recovery of the catalog has ended. */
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

    spec = original.toBuilder().sideInput("previous", "/copy.csv").build();
    jobId = submitJob("copy", jobId);
    acceptJob(jobId, "3");
    assertThat(harness.getStatus(jobId).state()).isEqualTo(JobState.ACCEPTED);
  }

  @Test
  @ExpectedToFail(
      value = "The backup has no listing with which the intact file could be compared",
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

  private long submitJob(String submissionId, long replacedJobId) {
    SubmitRequest request =
        new SubmitRequest("night/job", spec, null, null, submissionId, false)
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
