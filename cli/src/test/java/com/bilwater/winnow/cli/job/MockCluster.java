package com.bilwater.winnow.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.cli.Main;
import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.round.ResultTable;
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
import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The job API on loopback. A job ends at its submission, and each of its tables has the text {@code
 * TABLE of REQUEST_ID}.
 */
final class MockCluster implements AutoCloseable {
  /** Runs before each response. An exception closes the connection. */
  interface RequestHook {
    void observeRequest(String methodAndUri) throws IOException;
  }

  final Map<String, JsonObject> jobsByRequestId = new ConcurrentHashMap<>();
  volatile JobState submissionState = JobState.SUCCEEDED;
  volatile String lostTableName = "";
  volatile RequestHook requestHook = _ -> {};

  private final AtomicInteger jobCount = new AtomicInteger();
  private final Set<String> runIds = new HashSet<>();
  private final Set<String> cancelledRunIds = new HashSet<>();
  private final Path directory;
  private final HttpServer server;

  private record Response(int status, String body) {
    static Response createJson(int status, Object document) {
      return new Response(status, ApiJson.GSON.toJson(document));
    }
  }

  MockCluster(Path directory) throws IOException {
    this.directory = directory;
    ClusterCredentials.generate(directory);
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  /** Returns the exit status. {@code DIR} in an argument stands for the test's directory. */
  int runCommand(String arguments) {
    return Main.runCommand(
        (arguments + " --credentials DIR --cluster " + getUrl())
            .replace("DIR", directory.toString())
            .split(" "));
  }

  WinnowClient createClient() throws IOException {
    return new WinnowClient(List.of(URI.create(getUrl())), ClientCredentials.load(directory), null);
  }

  private String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Response response;
    try {
      response = createResponse(exchange);
      requestHook.observeRequest(exchange.getRequestMethod() + " " + exchange.getRequestURI());
    } catch (WinnowException e) {
      response = Response.createJson(404, e.getReason());
    }
    exchange.getResponseHeaders().set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
    exchange.sendResponseHeaders(response.status(), 0);
    exchange.getResponseBody().write(response.body().getBytes(UTF_8));
    exchange.close();
  }

  private synchronized Response createResponse(HttpExchange exchange) throws IOException {
    String[] segments = exchange.getRequestURI().getPath().split("/", 0);
    String method = exchange.getRequestMethod();
    if (segments[2].equals("batches")) {
      if (segments.length == 4 && segments[3].equals("submit")) {
        return Response.createJson(200, submitBatch(readBody(exchange)));
      } else if (segments.length == 4) {
        cancelledRunIds.addAll(runIds);
      } else if (method.equals("POST")) {
        runIds.add(ApiJson.GSON.fromJson(readBody(exchange), BatchRun.class).runId());
      }
      return Response.createJson(200, Map.of("batches", List.of()));
    }
    if (segments.length == 3) {
      return Response.createJson(
          200,
          method.equals("GET")
              ? Map.of("jobs", listJobs(exchange.getRequestURI().getQuery()))
              : submitJob(ApiJson.GSON.fromJson(readBody(exchange), SubmitRequest.class)));
    }
    if (segments[3].equals("wait")) {
      // No job changes without a request, so the client asks for each one separately.
      JobWait wait = ApiJson.GSON.fromJson(readBody(exchange), JobWait.class);
      return Response.createJson(200, new JobWait.Statuses(List.of(), wait.jobIds()));
    }
    JsonObject job =
        jobsByRequestId.values().stream()
            .filter(candidate -> candidate.get("id").getAsString().equals(segments[3]))
            .findAny()
            .orElseThrow(() -> new WinnowException(ErrorCode.JOB_NOT_FOUND, "No such job"));
    String requestId = job.get("request_id").getAsString();
    switch (segments.length == 4 ? method : segments[4]) {
      case "parts" -> {
        Map<String, Object> part = Map.of("row_count", 1, "worker_urls", List.of(getUrl()));
        return Response.createJson(200, Map.of("parts", List.of(part)));
      }
      case "result" -> {
        String tableName = exchange.getRequestURI().getQuery().replaceAll(".*table=(\\w+).*", "$1");
        if (tableName.equals(lostTableName)) {
          throw new WinnowException(ErrorCode.RESULT_LOST, "No replica");
        }
        return new Response(200, tableName + " of " + requestId);
      }
      case "cancel" -> job.addProperty("state", "CANCELLED");
      case "DELETE" -> jobsByRequestId.remove(requestId);
      default -> {}
    }
    return Response.createJson(200, job);
  }

  private static String readBody(HttpExchange exchange) throws IOException {
    return new String(exchange.getRequestBody().readAllBytes(), UTF_8);
  }

  private List<JsonObject> listJobs(@Nullable String query) {
    return jobsByRequestId.values().stream()
        .filter(
            job ->
                query == null
                    || Stream.of("request_id", "batch_id")
                        .anyMatch(
                            name -> query.equals("request_id=" + job.get(name).getAsString())))
        .toList();
  }

  private Map<String, Object> submitBatch(String body) {
    BatchSubmission batch = ApiJson.GSON.fromJson(body, BatchSubmission.class);
    runIds.add(batch.runId());
    List<Map<String, Object>> outcomes = new ArrayList<>();
    for (SubmitRequest request : batch.jobs()) {
      try {
        outcomes.add(Map.of("job", submitJob(request)));
      } catch (WinnowException rejection) {
        outcomes.add(Map.of("error", rejection.getReason()));
      }
    }
    return Map.of("outcomes", outcomes);
  }

  private JsonObject submitJob(SubmitRequest request) {
    if (cancelledRunIds.contains(request.batchRunId())
        && !jobsByRequestId.containsKey(request.requestId())) {
      throw new WinnowException(ErrorCode.CANCELLED, "The batch was cancelled");
    }
    JobStatus earlier =
        ApiJson.GSON.fromJson(jobsByRequestId.get(request.requestId()), JobStatus.class);
    if (earlier != null && earlier.id().equals(request.replacedJobId())) {
      jobsByRequestId.remove(request.requestId());
    }
    return jobsByRequestId.computeIfAbsent(
        request.requestId(), requestId -> createJob(requestId, request.job()));
  }

  private JsonObject createJob(String requestId, JobSpec spec) {
    Map<String, Object> job = new HashMap<>();
    job.put("id", Integer.toString(jobCount.incrementAndGet()));
    job.put("name", spec.name());
    job.put("type", spec.type());
    job.put("request_id", requestId);
    job.put("input_location", spec.input());
    job.put("side_input_locations", spec.getSideInputs());
    job.put("batch_id", requestId.split("/", 2)[0]);
    job.put("state", submissionState);
    job.put("rounds", List.of());
    if (submissionState == JobState.SUCCEEDED) {
      List<Map<String, Object>> tables =
          Stream.concat(
                  Stream.of(ResultTable.PRIMARY_NAME),
                  Algorithms.createRegistry()
                      .getAlgorithm(spec.type())
                      .listExtraTables(spec)
                      .stream())
              .map(
                  name ->
                      Map.of(
                          "name",
                          name,
                          "digest",
                          computeDigest(name + " of " + requestId),
                          "segment_byte_counts",
                          List.of()))
              .toList();
      String digest = computeDigest("result of " + requestId);
      job.put("result", Map.of("record_count", 1, "digest", digest, "tables", tables));
    } else if (submissionState.isTerminal()) {
      job.put("reason", new Reason(ErrorCode.INPUT_NOT_FOUND, "No input"));
    }
    return ApiJson.GSON.toJsonTree(job).getAsJsonObject();
  }

  private static String computeDigest(String text) {
    DigestSink digest = new DigestSink();
    digest.write(text.getBytes(UTF_8));
    return digest.finishDigest();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
