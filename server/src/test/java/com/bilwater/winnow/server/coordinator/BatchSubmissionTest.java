package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.BatchList;
import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.BatchSubmission.Outcome;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.JobWait;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Submits and follows batches through the API of a coordinator without workers. */
class BatchSubmissionTest {
  @TempDir Path directory;
  private CoordinatorCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new CoordinatorCluster(directory, 1, false);
    cluster.waitForLeader();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private static SubmitRequest createRequest(String name, long seed, @Nullable UploadOffer offer) {
    JobSpec template =
        ApiJson.GSON
            .fromJson(CoordinatorFixtures.createSubmissionJson("", ""), SubmitRequest.class)
            .job();
    return new SubmitRequest(
        "night/" + name, template.toBuilder().name(name).seed(seed).build(), offer);
  }

  private static List<SubmitRequest> createRequests(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createRequest("job" + index, 0, null))
        .toList();
  }

  private List<Outcome> submitBatch(String runId, List<SubmitRequest> jobs, String... furtherNames)
      throws Exception {
    String body =
        ApiJson.GSON.toJson(new BatchSubmission("night", runId, jobs, List.of(furtherNames)));
    return cluster
        .callApi("POST", "/v1/batches/submit", body, BatchSubmission.Outcomes.class)
        .outcomes();
  }

  private JobWait.Statuses waitForJobs(long waitMillis, String... jobIds) throws Exception {
    String body = ApiJson.GSON.toJson(new JobWait(List.of(jobIds), waitMillis));
    return cluster.callApi("POST", "/v1/jobs/wait", body, JobWait.Statuses.class);
  }

  private List<JobStatus> listJobs() throws Exception {
    return cluster.callApi("GET", "/v1/jobs", "", JobList.class).jobs();
  }

  private static String describeOutcome(Outcome outcome) {
    return outcome.job() == null ? outcome.error().code().name() : outcome.job().id();
  }

  @Test
  void createsAllJobsOnceAndDeclaresTheFurtherOnes() throws Exception {
    List<SubmitRequest> requests = createRequests(3);

    List<Outcome> outcomes = submitBatch("run", requests, "later");
    List<Outcome> repeatedOutcomes = submitBatch("run", requests, "later");

    assertThat(outcomes).map(BatchSubmissionTest::describeOutcome).containsExactly("1", "2", "3");
    assertThat(repeatedOutcomes)
        .map(BatchSubmissionTest::describeOutcome)
        .containsExactly("1", "2", "3");
    BatchStatus batch =
        cluster.callApi("GET", "/v1/batches", "", BatchList.class).batches().getFirst();
    assertThat(List.of(batch.activeCount(), batch.unsubmittedCount())).containsExactly(3, 1);
  }

  @Test
  void rejectsOnlyTheFaultyJobs() throws Exception {
    submitBatch("first", List.of(createRequest("same", 0, null), createRequest("other", 0, null)));
    SubmitRequest misnamed =
        new SubmitRequest("elsewhere", createRequest("a", 0, null).job(), null);

    List<Outcome> outcomes =
        submitBatch(
            "second",
            List.of(
                createRequest("x".repeat(513), 0, null),
                createRequest("same", 0, null),
                misnamed,
                createRequest("other", 1, null),
                new SubmitRequest(
                    "night/b",
                    createRequest("b", 0, null).job(),
                    null,
                    null,
                    "x".repeat(65),
                    false),
                createRequest("new", 0, null)));

    assertThat(outcomes)
        .map(BatchSubmissionTest::describeOutcome)
        .containsExactly(
            "INVALID_PARAMETER",
            "1",
            "INVALID_PARAMETER",
            "REQUEST_ID_CONFLICT",
            "INVALID_PARAMETER",
            "3");
  }

  @Test
  void cancelledRunCreatesNoFurtherJob() throws Exception {
    submitBatch("run", createRequests(1));
    cluster.callApi("POST", "/v1/batches/cancel", "{\"batch_id\": \"night\"}", 204);

    assertThat(submitBatch("run", createRequests(2)))
        .map(BatchSubmissionTest::describeOutcome)
        .containsExactly("1", "CANCELLED");
    assertThat(listJobs()).map(JobStatus::state).containsExactly(JobState.CANCELLED);
  }

  @Test
  void batchAboveOneLogEntrySurvivesARestart() throws Exception {
    Random random = new Random(1);
    List<SubmitRequest> requests = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      List<InputFile> files =
          Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
              .limit(1000)
              .map(name -> new InputFile("/input/" + name, 1, Long.toString(random.nextLong())))
              .toList();
      requests.add(createRequest("job" + index, 0, new UploadOffer(files, List.of(), false)));
    }

    assertThat(submitBatch("run", requests)).allMatch(outcome -> outcome.job() != null);
    cluster.stopNodes();
    cluster.startNode(0, SettingsOverrides.NONE, null);

    assertThat(listJobs())
        .hasSize(40)
        .map(JobStatus::submittedAtMillis)
        .containsOnly(listJobs().getFirst().submittedAtMillis());
  }

  @Test
  void waitReturnsTheJobsThatEndedIt() throws Exception {
    submitBatch("run", createRequests(3));
    assertThat(waitForJobs(1, "1", "2").jobs()).map(JobStatus::id).containsExactly("1", "2");
    var wait = new FutureTask<>(() -> waitForJobs(60_000, "1", "2", "3"));
    Thread.startVirtualThread(wait);

    cluster.callApi("POST", "/v1/jobs/2/cancel", "", 200);

    assertThat(wait.get().jobs()).map(JobStatus::id).containsExactly("2");
    assertThat(waitForJobs(0, "1", "2").jobs()).map(JobStatus::id).containsExactly("1", "2");
    assertThat(waitForJobs(60_000, "1", "9"))
        .isEqualTo(new JobWait.Statuses(List.of(), List.of("9")));
  }

  @Test
  void rejectsMalformedBodies() throws Exception {
    for (String body :
        List.of(
            "{}",
            "{\"batch_id\": \"night\", \"jobs\": [null]}",
            "{\"batch_id\": \"night\", \"job_names\": [null]}",
            "{\"batch_id\": \"night\", \"job\": []}",
            ApiJson.GSON.toJson(
                new BatchSubmission("night", "run", createRequests(513), List.of())))) {
      cluster.callApi("POST", "/v1/batches/submit", body, 400);
    }
    for (String body : List.of("{}", "{\"job_ids\": [\"1\"], \"wait_millis\": -1}")) {
      cluster.callApi("POST", "/v1/jobs/wait", body, 400);
    }
    assertThat(listJobs()).isEmpty();
  }

  @Test
  void reportsTheMajorVersionThatClientsRequire() throws Exception {
    assertThat(cluster.callApi("GET", "/v1/jobs", "", 200).headers().firstValue(ApiHeaders.VERSION))
        .hasValueSatisfying(
            version -> assertThat(version).startsWith(ApiHeaders.MAJOR_VERSION + "."));
  }
}
