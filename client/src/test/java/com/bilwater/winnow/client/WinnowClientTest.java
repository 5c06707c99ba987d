package com.bilwater.winnow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the client against scripted loopback servers. */
@Timeout(120)
class WinnowClientTest {
  private static final String SUCCEEDED_JOB =
      """
      {"id": "7", "request_id": "night", "state": "SUCCEEDED",
       "result": {"record_count": 0, "digest": "", "tables": [{"name": "result",
       "segment_byte_counts": [],
       "digest": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}]}}
      """;
  private static final String UPLOADING_JOB =
      """
      {"id": "7", "request_id": "night", "state": "LOADING", "progress": {"upload_required": true}}
      """;

  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> requestPaths = new CopyOnWriteArrayList<>();
  private final List<String> requestBodies = new CopyOnWriteArrayList<>();

  /** Like a paused node, it completes connections and never reads from them. */
  private ServerSocket pausedSocket;

  private URI pausedUrl;

  @BeforeEach
  void createFixtures() throws IOException {
    ClusterCredentials.generate(directory);
    pausedSocket = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
    pausedUrl = URI.create("http://127.0.0.1:" + pausedSocket.getLocalPort());
  }

  @AfterEach
  void stopServers() throws IOException {
    servers.forEach(server -> server.stop(0));
    pausedSocket.close();
  }

  @Test
  void repeatsSameSubmissionUntilLeaderResponds() throws Exception {
    URI leader = startServer(exchange -> sendResponse(exchange, 200, SUCCEEDED_JOB));
    URI candidate = startServer(exchange -> sendResponse(exchange, 503, ""));
    URI follower =
        startServer(
            exchange -> {
              exchange.getResponseHeaders().add("Location", leader + "/v1/jobs");
              sendResponse(exchange, 307, "");
            });
    WinnowClient client = createClient(Duration.ofMinutes(1), pausedUrl, candidate, follower);
    assertThat(client.submitJob("night", createSpec(), false, _ -> {}).id()).isEqualTo("7");
    assertThat(requestBodies).hasSize(3).containsOnly(requestBodies.getFirst());
    client.getJob("7");
    assertThat(requestBodies).as("the next request goes to the leader directly").hasSize(4);
  }

  @Test
  void followsARedirectBehindAProxyWhosePrefixHasAVersion() throws Exception {
    URI leader = startServer(exchange -> sendResponse(exchange, 200, SUCCEEDED_JOB));
    URI proxy =
        startServer(
            exchange -> {
              exchange.getResponseHeaders().add("Location", leader + "/v1/jobs/7");
              sendResponse(exchange, requestBodies.isEmpty() ? 307 : 400, "");
            });

    WinnowClient client = createClient(Duration.ofMinutes(1), URI.create(proxy + "/api/v1/winnow"));

    assertThat(client.getJob("7").id()).isEqualTo("7");
    assertThat(requestBodies).hasSize(2);
  }

  @Test
  void rejectsJobOfAnotherRequestWithItsId() throws Exception {
    URI url =
        startServer(
            exchange ->
                sendResponse(
                    exchange,
                    200,
                    exchange.getRequestURI().getPath().equals("/v1/jobs")
                        ? SUCCEEDED_JOB
                        : SUCCEEDED_JOB.replace("night", "other")));
    WinnowClient client = createClient(Duration.ofMinutes(1), url);
    String jobId = client.submitJob("night", createSpec(), false, _ -> {}).id();
    List<ThrowingCallable> operations =
        List.of(
            () -> client.waitForJob(jobId, null, _ -> {}),
            () -> client.getJob(jobId),
            () -> client.cancelJob(jobId),
            () -> client.deleteJob(jobId));
    for (ThrowingCallable operation : operations) {
      assertThatThrownBy(operation).hasMessageContaining("Job 7 belongs to request 'other'");
    }
  }

  @Test
  void recognizesItsDetachedJobByTheSubmissionTime() throws Exception {
    Queue<String> members =
        new ConcurrentLinkedQueue<>(
            List.of(
                "'night', 'submitted_at_millis': 5",
                "'', 'submitted_at_millis': 5",
                "'', 'submitted_at_millis': 6"));
    URI url =
        startServer(
            exchange ->
                sendResponse(
                    exchange,
                    200,
                    SUCCEEDED_JOB.replace("\"night\"", members.remove().replace('\'', '"'))));
    WinnowClient client = createClient(Duration.ofMinutes(1), url);
    String jobId = client.submitJob("night", createSpec(), false, _ -> {}).id();

    assertThat(client.getJob(jobId).requestId()).isEmpty();
    assertThatThrownBy(() -> client.getJob(jobId))
        .hasFieldOrPropertyWithValue("code", ErrorCode.JOB_NOT_FOUND);
  }

  @Test
  void doesNotRetryRejectedRequest() throws Exception {
    URI url =
        startServer(
            exchange ->
                sendResponse(
                    exchange, 404, "{\"code\": \"JOB_NOT_FOUND\", \"message\": \"No job 7\"}"));
    assertThatThrownBy(() -> createClient(Duration.ofMinutes(1), url).getJob("7"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.JOB_NOT_FOUND);
    assertThat(requestBodies).hasSize(1);
  }

  @Test
  void keepsThePathPrefixOfAProxy() throws Exception {
    URI url =
        startServer(
            exchange ->
                sendResponse(
                    exchange,
                    exchange.getRequestURI().getPath().equals("/winnow/v1/jobs/7") ? 200 : 404,
                    SUCCEEDED_JOB));
    WinnowClient client = createClient(Duration.ofMinutes(1), url.resolve("/winnow/"));
    assertThat(List.of(client.getJob("7"), client.getJob("7")))
        .extracting(JobStatus::id)
        .containsExactly("7", "7");
  }

  @Test
  void rejectsProxyWhoseSchemeDiffersFromTheWorkers() throws Exception {
    URI url =
        startServer(
            exchange -> {
              exchange.getResponseHeaders().add(ApiHeaders.NODE_SCHEME, "https");
              sendResponse(exchange, 200, "{}");
            });
    assertThatThrownBy(() -> createClient(Duration.ofMinutes(1), url).checkConnection())
        .hasMessageContaining("use https in every coordinator URL");
  }

  @Test
  void abandonsUploadToPausedWorker() throws Exception {
    // Larger than the socket buffers, so that the write blocks.
    int sizeBytes = 32 << 20;
    String location =
        Files.writeString(directory.resolve("input.csv"), "0123".repeat(sizeBytes / 4)).toString();
    URI worker = startServer(exchange -> sendResponse(exchange, 200, ""));
    URI coordinator =
        startUploadCoordinator(
            createChunk(location, 0, sizeBytes, pausedUrl), createChunk(location, 2, 5, worker));
    createClient(Duration.ofMinutes(1), coordinator)
        .submitJob("night", createSpec(), true, _ -> {});
    assertThat(requestBodies).contains("23012");
  }

  @Test
  void offersAFileAgainWhoseChangeTimeDiffers() throws Exception {
    Path input = Files.writeString(directory.resolve("input.csv"), "1,2");
    List<InputFile> files = LocalInputFiles.listFiles(input.toString());
    Long firstSum = ChangeTimes.computeSum(files);
    URI worker = startServer(exchange -> sendResponse(exchange, 200, ""));
    UploadChunk chunk = createChunk(input.toString(), 0, 3, worker);
    Consumer<JobStatus> changePermissions =
        _ -> {
          while (firstSum.equals(ChangeTimes.computeSum(files))) {
            assertThat(input.toFile().setExecutable(!input.toFile().canExecute())).isTrue();
          }
        };

    createClient(Duration.ofMinutes(1), startUploadCoordinator(chunk, chunk))
        .submitJob("night", createSpec(), true, changePermissions);

    assertThat(String.join("", requestBodies))
        .containsSubsequence(firstSum.toString(), ChangeTimes.computeSum(files).toString(), "1,2")
        .containsOnlyOnce("1,2");
  }

  @Test
  void uploadsNeitherUnofferedNorModifiedFiles() throws Exception {
    Path input = Files.writeString(directory.resolve("input.csv"), "1,2");
    for (Path requested :
        List.of(Files.writeString(directory.resolve("other.csv"), "3,4"), input)) {
      UploadChunk chunk = createChunk(requested.toString(), 0, 3, pausedUrl);
      URI coordinator = startUploadCoordinator(chunk, chunk);
      Consumer<JobStatus> modifyInput =
          _ -> assertThat(requested.toFile().setLastModified(0)).isTrue();
      assertThatThrownBy(
              () ->
                  createClient(Duration.ofMinutes(1), coordinator)
                      .submitJob("night", createSpec(), true, modifyInput))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED)
          .hasMessageContaining(requested.toString());
    }
  }

  @Test
  void uploadsNoChunkOfAnotherVersionAndCancelsNoAcceptedJob() throws Exception {
    String location = Files.writeString(directory.resolve("input.csv"), "1,2").toString();
    URI worker = startServer(exchange -> sendResponse(exchange, 200, ""));
    URI coordinator =
        startUploadCoordinator(
            new UploadChunk(location, 0, 3, worker + "/", new InputFile(location, 3, "old")));

    JobStatus job =
        createClient(Duration.ofMinutes(1), coordinator)
            .submitJob("night", createSpec(), true, _ -> {});

    assertThat(job.state().isTerminal()).isTrue();
    assertThat(requestBodies).doesNotContain("1,2");
    assertThat(requestPaths).contains("/v1/jobs/7/uploads").doesNotContain("/v1/jobs/7/cancel");
  }

  private static UploadChunk createChunk(String location, long offset, long length, URI worker) {
    return new UploadChunk(
        location, offset, length, worker + "/", LocalInputFiles.listFiles(location).getFirst());
  }

  /** Lists one chunk at a time, then reports success. */
  private URI startUploadCoordinator(UploadChunk... chunks) throws IOException {
    Deque<UploadChunk> pending = new ArrayDeque<>(List.of(chunks));
    return startServer(
        exchange -> {
          if (exchange.getRequestURI().getPath().endsWith("/uploads")) {
            sendResponse(
                exchange, 200, ApiJson.GSON.toJson(new UploadList(List.of(pending.removeFirst()))));
          } else {
            sendResponse(exchange, 200, pending.isEmpty() ? SUCCEEDED_JOB : UPLOADING_JOB);
          }
        });
  }

  private JobSpec createSpec() {
    return ApiJson.GSON.fromJson(
        ApiJson.GSON.toJson(
            Map.of("type", "msf", "input", directory.resolve("input.csv").toString())),
        JobSpec.class);
  }

  private WinnowClient createClient(Duration retryTimeout, URI... urls) throws IOException {
    return new WinnowClient(List.of(urls), ClientCredentials.load(directory), retryTimeout);
  }

  private URI startServer(HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler);
    servers.add(server);
    server.start();
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void sendResponse(HttpExchange exchange, int statusCode, String body) throws IOException {
    try (exchange) {
      requestPaths.add(exchange.getRequestURI().getPath());
      requestBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      exchange.getResponseHeaders().set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
      exchange.sendResponseHeaders(statusCode, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
