package com.bilwater.winnow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.JobWait;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs batches against a loopback server at which each poll ends one job. */
@Timeout(120)
class BatchSubmitterTest {
  @TempDir Path directory;
  private final List<String> requestPaths = new CopyOnWriteArrayList<>();
  private final List<BatchSubmission> batches = new CopyOnWriteArrayList<>();
  private final Map<String, ErrorCode> errorsByName = new ConcurrentHashMap<>();
  private volatile String polledRequestIdPrefix = "night/";
  private HttpServer server;
  private WinnowClient client;

  @BeforeEach
  void startServer() throws IOException {
    ClusterCredentials.generate(directory);
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 256, "/", this::sendResponse);
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    client = new WinnowClient(List.of(url), ClientCredentials.load(directory), null);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      requestPaths.add(path);
      Object reply = createReply(path, new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      exchange.getResponseHeaders().set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(ApiJson.GSON.toJson(reply).getBytes(UTF_8));
    }
  }

  private Object createReply(String path, String body) {
    if (path.equals("/v1/jobs")) {
      String name = ApiJson.GSON.fromJson(body, SubmitRequest.class).job().name();
      return describeJob("night/", name, JobState.SUCCEEDED);
    }
    if (path.equals("/v1/jobs/wait")) {
      String id = ApiJson.GSON.fromJson(body, JobWait.class).jobIds().getLast();
      Object job = describeJob(polledRequestIdPrefix, id, JobState.SUCCEEDED);
      return Map.of("jobs", List.of(job), "absent_job_ids", List.of());
    }
    batches.add(ApiJson.GSON.fromJson(body, BatchSubmission.class));
    return Map.of(
        "outcomes",
        batches.getLast().jobs().stream()
            .map(request -> request.job().name())
            .map(
                name ->
                    errorsByName.containsKey(name)
                        ? Map.of("error", new Reason(errorsByName.get(name), "Rejected"))
                        : Map.of("job", describeJob("night/", name, JobState.LOADING)))
            .toList());
  }

  /** A job's id is its name. */
  private static Object describeJob(String requestIdPrefix, String name, JobState state) {
    return Map.of("id", name, "request_id", requestIdPrefix + name, "state", state);
  }

  @Test
  void namesTheRequestIdOfASubmissionWithoutAReply() throws IOException {
    server.removeContext("/");
    server.createContext("/", HttpExchange::close);
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    client = new WinnowClient(List.of(url), ClientCredentials.load(directory), Duration.ZERO);
    JobSpec spec = JobSpec.builder("msf", "s3://bucket/links").build();

    assertThatThrownBy(() -> client.submitJob("own", spec, false, _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CLUSTER_UNAVAILABLE)
        .hasMessageContaining("may still run; repeat it with the request id 'own'");
    assertThatThrownBy(() -> submitJobs(2, "s3://bucket/links"))
        .hasMessageContaining("may still run; repeat it with the request id 'night'");
  }

  private List<Future<JobStatus>> submitJobs(int count, String input) throws InterruptedException {
    List<JobSpec> jobs =
        IntStream.range(0, count)
            .mapToObj(index -> JobSpec.builder("msf", input).name("" + index).build())
            .toList();
    return client.submitBatch(
        BatchRun.create("night", List.of("later")), jobs, false, (_, _) -> {});
  }

  private static void assertSucceeded(List<Future<JobStatus>> jobs) throws Exception {
    for (Future<JobStatus> job : jobs) {
      assertThat(job.get().state()).isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void submitsAndPollsAllJobsTogether() throws Exception {
    assertSucceeded(submitJobs(40, "worker:///input"));

    assertThat(batches).hasSize(1);
    assertThat(batches.getFirst().jobNames()).hasSize(41);
    assertThat(requestPaths).hasSize(41).containsOnly("/v1/batches/submit", "/v1/jobs/wait");
  }

  @Test
  void declaresTheJobsBeyondTheLimitsAndSubmitsThemSeparately() throws Exception {
    assertSucceeded(submitJobs(20, "worker:///" + "x".repeat(60_000)));

    int jobCount = batches.getFirst().jobs().size();
    assertThat(jobCount).isBetween(1, 19);
    assertThat(batches.getFirst().jobNames()).hasSize(21);
    assertThat(Collections.frequency(requestPaths, "/v1/jobs")).isEqualTo(20 - jobCount);
  }

  @Test
  void repeatsOnlyATemporaryRejection() throws Exception {
    errorsByName.put("0", ErrorCode.REQUEST_ID_CONFLICT);
    errorsByName.put("1", ErrorCode.CLUSTER_UNAVAILABLE);

    List<Future<JobStatus>> jobs = submitJobs(3, "worker:///input");

    assertThatThrownBy(jobs.getFirst()::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_ID_CONFLICT);
    assertSucceeded(jobs.subList(1, 3));
    assertThat(requestPaths).containsOnlyOnce("/v1/jobs");
  }

  @Test
  void rejectsTheJobOfAnotherCatalog() throws Exception {
    polledRequestIdPrefix = "other/";

    assertThatThrownBy(submitJobs(1, "worker:///input").getFirst()::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.JOB_NOT_FOUND);
  }
}
