package com.bilwater.winnow.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.JobState;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands cancel and delete only the jobs that the user selected. */
@Timeout(120)
class JobRemovalTest {
  private static final String BATCH =
      "batch DIR/night.json --output DIR/results --request-id night";

  @TempDir Path directory;
  private MockCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new MockCluster(directory);
    Files.writeString(
        directory.resolve("night.json"),
        """
        {"jobs": [{"name": "forest", "type": "msf", "input": "links.csv"}]}
        """);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private JsonObject getJob() {
    return Objects.requireNonNull(cluster.jobsByRequestId.get("night/forest"));
  }

  @Test
  void cancelsOnlyItsOwnBatch() {
    assertThat(cluster.runCommand(BATCH)).isZero();
    getJob().addProperty("state", "RUNNING");

    assertThat(cluster.runCommand("cancel --request-id other")).isEqualTo(ExitStatus.FAILURE);
    assertThat(getJob().get("state").getAsString()).isEqualTo("RUNNING");

    assertThat(cluster.runCommand("cancel --request-id night")).isZero();
    assertThat(getJob().get("state").getAsString()).isEqualTo("CANCELLED");
  }

  @Test
  void retryLeavesTheRemovalToTheClusterAndSurvivesALostResponse() {
    cluster.submissionState = JobState.REFUSED;
    assertThat(cluster.runCommand(BATCH)).isEqualTo(ExitStatus.REFUSED);
    cluster.submissionState = JobState.SUCCEEDED;
    List<String> requests = new CopyOnWriteArrayList<>();
    cluster.requestHook =
        request -> {
          boolean first = !requests.contains(request);
          requests.add(request);
          if (request.equals("POST /v1/jobs") && first) {
            throw new IOException("The response is lost");
          }
        };

    assertThat(cluster.runCommand(BATCH + " --retry-failed")).isZero();
    assertThat(requests)
        .contains("POST /v1/jobs")
        .noneMatch(request -> request.matches("DELETE.*|.*/(cancel|detach)"));
    assertThat(getJob().get("id").getAsString()).isEqualTo("2");
  }

  @Test
  void retryContinuesIfAListedJobIsDeletedConcurrently() {
    cluster.submissionState = JobState.REFUSED;
    assertThat(cluster.runCommand(BATCH)).isEqualTo(ExitStatus.REFUSED);
    cluster.submissionState = JobState.SUCCEEDED;
    AtomicBoolean jobDeleted = new AtomicBoolean();
    cluster.requestHook =
        request -> {
          if (request.equals("GET /v1/jobs?request_id=night") && !jobDeleted.getAndSet(true)) {
            cluster.jobsByRequestId.remove("night/forest");
          }
        };

    assertThat(cluster.runCommand(BATCH + " --retry-failed")).isZero();
    assertThat(jobDeleted).isTrue();
  }

  @Test
  void cancelledBatchSubmitsNoFurtherJobs() throws IOException {
    Files.writeString(
        directory.resolve("night.json"),
        IntStream.rangeClosed(0, BatchSubmission.MAX_JOB_COUNT)
            .mapToObj(
                "{\"name\": \"job%d\", \"type\": \"msf\", \"input\": \"links.csv\"}"::formatted)
            .collect(Collectors.joining(",", "{\"jobs\": [", "]}")));
    Map<String, Integer> statusesByCommand = new ConcurrentHashMap<>();
    cluster.requestHook =
        request -> {
          if (request.equals("POST /v1/batches/submit")) {
            // The last job exceeds that request, and is submitted after its response.
            statusesByCommand.computeIfAbsent("cancel --request-id night", cluster::runCommand);
          }
        };

    assertThat(cluster.runCommand(BATCH)).isEqualTo(ExitStatus.FAILURE);

    assertThat(statusesByCommand).containsValue(ExitStatus.SUCCESS);
    assertThat(cluster.jobsByRequestId.keySet())
        .isNotEmpty()
        .doesNotContain("night/job" + BatchSubmission.MAX_JOB_COUNT);
    assertThat(directory.resolve("results/_MANIFEST.json"))
        .content()
        .contains("CANCELLED")
        .doesNotContain("ERROR");

    assertThat(cluster.runCommand(BATCH)).isZero();
    assertThat(cluster.jobsByRequestId).hasSize(BatchSubmission.MAX_JOB_COUNT + 1);
  }

  @Test
  void retryKeepsASucceededJobWhoseResultIsUnavailable() {
    assertThat(cluster.runCommand(BATCH)).isZero();
    JsonObject job = getJob();
    job.add("reason", ApiJson.GSON.toJsonTree(new Reason(ErrorCode.RESULT_LOST, "No replica")));

    assertThat(cluster.runCommand(BATCH + " --retry-failed")).isZero();
    assertThat(getJob()).isSameAs(job);
  }
}
