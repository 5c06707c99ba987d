package com.bilwater.winnow.server.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReportRequest;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ResourceStack;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "tlsEnabled={0}")
@ValueSource(booleans = {false, true})
@Timeout(120)
class WorkerNodeTest {
  private static final String CSV =
      "source,target\n"
          + IntStream.range(0, 100_000)
              .mapToObj(row -> row + "," + 31L * row + "\n")
              .collect(Collectors.joining());

  private final boolean tlsEnabled;
  private final ResourceStack resources = new ResourceStack();
  @TempDir private Path directory;
  @TempDir private Path credentialsDirectory;
  private ClusterCredentials credentials;
  private EmbeddedCluster cluster;
  private HttpClient httpClient;
  private String workerUrl;

  WorkerNodeTest(boolean tlsEnabled) {
    this.tlsEnabled = tlsEnabled;
  }

  @BeforeEach
  void startCluster() throws IOException {
    credentials = ClusterCredentials.generateWithCertificates(credentialsDirectory, List.of());
    AlgorithmRegistry algorithms = new AlgorithmRegistry(List.of(new CopyAlgorithm()));
    cluster =
        resources.add(
            EmbeddedCluster.start(directory, credentialsDirectory, tlsEnabled, algorithms));
    SSLContext context = ClientCredentials.load(credentialsDirectory).createSslContext();
    httpClient =
        resources.add(
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(context)
                .build());
    workerUrl = cluster.getWorkers().getFirst().httpUrl();
  }

  @AfterEach
  void stopCluster() {
    resources.close();
  }

  @Test
  void hashesALargeExtraTableInEvenSegments() throws Exception {
    Path input = Files.writeString(directory.resolve("edges.csv"), CSV);
    ResultManifest.Table table =
        cluster
            .submitJob(createSpec(input).toBuilder().parameter("repetitions", 168).build(), null)
            .get()
            .getTable("repeated");

    int headerLength = CSV.indexOf('\n') + 1;
    byte[] text = CSV.getBytes(UTF_8);
    DigestSink lines = new DigestSink();
    List<Long> expectedByteCounts = new ArrayList<>();
    for (int segmentIndex = 0; segmentIndex < 2; segmentIndex++) {
      DigestSink segment = new DigestSink();
      segment.write(text, 0, segmentIndex == 0 ? headerLength : 0);
      IntStream.range(0, 84)
          .forEach(_ -> segment.write(text, headerLength, text.length - headerLength));
      expectedByteCounts.add(segment.getByteCount());
      lines.write((segment.finishDigest() + "\n").getBytes(UTF_8));
    }
    assertThat(table.segmentByteCounts()).isEqualTo(expectedByteCounts);
    assertThat(table.digest()).isEqualTo(lines.finishDigest());
  }

  @Test
  void loadsFileAndServesResultWithItsDigest() throws Exception {
    Path input = Files.writeString(directory.resolve("edges.csv"), CSV);
    ResultManifest manifest = cluster.submitJob(createSpec(input), null).get();
    assertThat(sendGet("/v1/jobs/0/result").body()).isEqualTo(CSV);
    byte[] expectedDigest = MessageDigest.getInstance("SHA-256").digest(CSV.getBytes(UTF_8));
    assertThat(manifest.tables().getFirst().digest())
        .isEqualTo(HexFormat.of().formatHex(expectedDigest));
    assertThat(sendGet("/v1/jobs/0/result?format=parquet").body())
        .startsWith("PAR1")
        .endsWith("PAR1");
    assertThat(sendGet("/v1/jobs/0/result?table=other").body()).contains("must be one of [result]");
    assertThat(sendGet("/v1/jobs/1/result").statusCode()).isEqualTo(404);
    assertThat(sendGet("/v1/jobs/x/result").statusCode()).isEqualTo(400);
    StringBuilder metrics = new StringBuilder();
    for (WorkerInfo worker : cluster.getWorkers()) {
      metrics.append(
          sendRequest("GET", worker.httpUrl() + "/metrics", "", credentials.getClientToken())
              .body());
    }
    assertThat(metrics)
        .containsPattern("\nwinnow_worker_attempts_total\\{outcome=\"SUCCEEDED\"} [1-9]");
  }

  @Test
  void exportsCountsOfRequestsFilesAndConnections() throws Exception {
    Map<String, Double> earlierValues = fetchMetrics();
    Path input = Files.writeString(directory.resolve("edges.csv"), CSV);
    cluster.submitJob(createSpec(input), null).get();
    Map<String, Double> increases = fetchMetrics();
    increases.replaceAll((name, value) -> value - earlierValues.getOrDefault(name, 0.0));
    assertThat(increases).containsEntry("winnow_driver_starts_total", 1.0);
    assertThat(increases.keySet().stream().filter(name -> increases.get(name) > 0))
        .contains(
            "winnow_transport_sent_bytes_total",
            "winnow_transport_sent_messages_total",
            "winnow_transport_received_bytes_total",
            "winnow_transport_received_messages_total",
            "winnow_transport_handshakes_total",
            "winnow_transport_opened_connections_total",
            "winnow_transport_accepted_connections_total",
            "winnow_transport_peers_total",
            "winnow_sent_requests_total{type=\"CommitBatch\"}",
            "winnow_handled_requests_total{type=\"StartDriver\"}",
            "winnow_created_block_files_total",
            "winnow_fsyncs_total{purpose=\"BLOCK\"}",
            "winnow_fsyncs_total{purpose=\"DIRECTORY\"}",
            "winnow_started_attempts_total{work=\"LoadInput\"}",
            "winnow_started_attempts_total{work=\"Compute\"}");
  }

  private Map<String, Double> fetchMetrics() throws Exception {
    return sendGet("/metrics")
        .body()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.split(" ", 2))
        .collect(Collectors.toMap(fields -> fields[0], fields -> Double.valueOf(fields[1])));
  }

  @Test
  void detectsRestartWithoutAnyBlock() {
    assertThat(WorkerNode.isRestart(directory.resolve(cluster.getWorkers().getFirst().id())))
        .isTrue();
    assertThat(WorkerNode.isRestart(directory.resolve("new-worker"))).isFalse();
  }

  @Test
  void servesPagesOnlyInTheRequestedVersion() throws Exception {
    Path input = Files.writeString(directory.resolve("edges.csv"), CSV);
    cluster.submitJob(createSpec(input), null).get();
    String path = "/v1/jobs/0/result?page_version=";
    byte[] pageStream = openDownload(path + PageFormat.VERSION).readAllBytes();
    assertThat(pageStream.length).isLessThan(CSV.length() / 2);
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    PageStream.convertToCsv(new ByteArrayInputStream(pageStream), csv, true);
    assertThat(csv.toString(UTF_8)).isEqualTo(CSV);
    assertThat(sendGet(path + (PageFormat.VERSION + 1)).body()).isEqualTo(CSV);
  }

  @Test
  void servesRowRangesAndTheParquetTrailer() throws Exception {
    Path input = Files.writeString(directory.resolve("edges.csv"), CSV);
    String digest = cluster.submitJob(createSpec(input), null).get().tables().getFirst().digest();
    String path = "/v1/jobs/0/result?";
    assertThat(
            sendGet(path + "row_count=5000").body()
                + sendGet(path + "first_row=5000&row_count=1").body()
                + sendGet(path + "first_row=5001").body())
        .isEqualTo(CSV);
    assertThat(sendGet(path + "first_row=1&row_count=1").headers().firstValue("Content-Length"))
        .contains("5");
    assertThat(sendGet(path + "first_row=1&row_count=100000").statusCode()).isEqualTo(400);
    assertThat(sendGet(path + "first_row=1&format=parquet").statusCode()).isEqualTo(400);

    byte[] file = openDownload(path + "format=parquet").readAllBytes();
    MessageDigest trailer = MessageDigest.getInstance("SHA-256");
    trailer.update(file);
    assertThat(openDownload(path + "format=parquet&trailer=true").readAllBytes())
        .startsWith(file)
        .endsWith(HexFormat.of().formatHex(trailer.digest(digest.getBytes(UTF_8))).getBytes(UTF_8))
        .hasSize(file.length + 64);
  }

  @Test
  void hashesALargeTableInParallelAndServesItBesideStalledDownloads() throws Exception {
    // Larger than the socket buffers, so that the worker's writes to a stalled client block.
    String csv =
        IntStream.range(0, 600_000)
            .mapToObj(row -> Hashing.mixBits(row) + "," + row + "\n")
            .collect(Collectors.joining("", "source,target\n", ""));
    Path input = Files.writeString(directory.resolve("edges.csv"), csv);
    ResultManifest manifest = cluster.submitJob(createSpec(input), null).get();
    assertThat(input).hasDigest("SHA-256", manifest.tables().getFirst().digest());

    String path = "/v1/jobs/0/result?format=";
    byte[] parquet = openDownload(path + "parquet").readAllBytes();
    List<InputStream> stalledDownloads = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      stalledDownloads.add(openDownload(path + (index % 2 == 0 ? "csv" : "parquet")));
    }
    assertThat(sendGet(path + "csv").body()).isEqualTo(csv);
    for (int index = 0; index < stalledDownloads.size(); index++) {
      assertThat(
              Arrays.mismatch(
                  stalledDownloads.get(index).readAllBytes(),
                  index % 2 == 0 ? csv.getBytes(UTF_8) : parquet))
          .isEqualTo(-1);
    }
  }

  /** Returns the unread body of a successful response. */
  private InputStream openDownload(String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(workerUrl + path))
            .header("Authorization", "Bearer " + credentials.getClientToken())
            .build();
    HttpResponse<InputStream> response =
        httpClient.send(request, HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);
    return resources.add(response.body());
  }

  @Test
  void acceptsOnlyTheChunksThatTheDriverExpects() throws Exception {
    Path input = directory.resolve("only-on-client.csv");
    UploadOffer offer =
        new UploadOffer(
            List.of(new InputFile(input.toString(), CSV.length(), "1")), List.of(), true);
    CompletableFuture<ResultManifest> result = cluster.submitJob(createSpec(input), offer);
    for (UploadChunk chunk : waitForChunks()) {
      String content = CSV.substring((int) chunk.offset(), (int) (chunk.offset() + chunk.length()));
      assertThat(sendPut(chunk.url().replace("/0/1/", "/0/9/"), content)).isEqualTo(409);
      assertThat(sendPut(chunk.url().replace("?", "0?"), content)).isEqualTo(409);
      assertThat(sendPut(chunk.url(), "short")).isEqualTo(400);
      assertThat(sendPut(chunk.url(), content)).isEqualTo(200);
    }
    result.get();
    assertThat(sendGet("/v1/jobs/0/result").body()).isEqualTo(CSV);
  }

  @Test
  void listsPartsOnlyWithinItsInputRoots() throws IOException {
    Path input = Files.writeString(directory.resolve("edges.csv"), CSV);
    assertThat(((TaskMessage.PartList) listParts(input)).files()).hasSize(1);
    assertThat(listParts(directory.resolve("absent")))
        .isEqualTo(new TaskMessage.PartList(List.of(), null));
    assertThat(listParts(credentialsDirectory)).isInstanceOf(Message.Failure.class);
  }

  private Message listParts(Path path) throws IOException {
    return callFirstWorker(
        new TaskMessage.ListParts(
            path.toString(), null, cluster.getWorkers().getFirst().incarnation()));
  }

  @Test
  void rejectsAttemptsListingsAndCopiesThatWereMeantForAnotherProcess() throws IOException {
    long incarnation = cluster.getWorkers().getFirst().incarnation() - 1;
    JobLease lease = new JobLease(0, 1);
    for (Message request :
        List.of(
            new TaskMessage.RunStage(
                lease,
                incarnation,
                "",
                List.of(),
                List.of(1L),
                List.of(),
                List.of(),
                new ReportRequest(0, 1, 0, 1000)),
            new TaskMessage.ListParts(directory.toString(), null, incarnation),
            new TaskMessage.StoreOutput(
                incarnation, new BlockMessage.StoreBlock(lease, 1, List.of(), true, 1), 0))) {
      assertThat(callFirstWorker(request))
          .isInstanceOfSatisfying(
              Message.Failure.class,
              failure -> assertThat(failure.reason().code()).isEqualTo(ErrorCode.CANCELLED));
    }
  }

  private Message callFirstWorker(Message request) throws IOException {
    try (RpcClient<Message> client =
        RpcClient.create(Message.class, credentials, TransportOptions.createDefault(tlsEnabled))) {
      return client.call(
          cluster.getWorkers().getFirst().address(), request, Duration.ofSeconds(60));
    }
  }

  @Test
  void refusesInputOutsideItsRoots() throws IOException {
    Path input = Files.writeString(credentialsDirectory.resolve("edges.csv"), CSV);
    assertThatThrownBy(cluster.submitJob(createSpec(input), null)::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_NOT_ALLOWED);
  }

  @Test
  void requiresClientTokenExceptForHealth() throws Exception {
    String nodeSecret = Files.readString(credentialsDirectory.resolve("node.secret")).strip();
    for (String token : List.of("", "wrong", nodeSecret)) {
      for (String path : List.of("/metrics", "/v1/jobs/0/result", "/unknown")) {
        assertThat(sendRequest("GET", workerUrl + path, "", token).statusCode()).isEqualTo(401);
      }
      assertThat(sendRequest("PUT", workerUrl + "/v1/uploads/0/1/1", "x", token).statusCode())
          .isEqualTo(401);
    }
    assertThat(sendRequest("GET", workerUrl + "/health", "", "").statusCode()).isEqualTo(200);
    assertThat(sendRequest("HEAD", workerUrl + "/health", "", "").statusCode()).isEqualTo(200);
    assertThat(sendRequest("HEAD", workerUrl + "/metrics", "", "").statusCode()).isEqualTo(401);
  }

  @Test
  void survivesMalformedHttpRequests() throws Exception {
    String hugeHeader = "GET /health HTTP/1.1\r\nX: " + "x".repeat(20_000) + "\r\n\r\n";
    for (String request : List.of("\0\1\2garbage\r\n\r\n", "GET /% HTTP/1.1\r\n\r\n", hugeHeader)) {
      try (Socket socket = new Socket("127.0.0.1", URI.create(workerUrl).getPort())) {
        socket.getOutputStream().write(request.getBytes(UTF_8));
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .doesNotContain("200 OK");
      } catch (SocketException e) {
        assertThat(e.getMessage()).containsAnyOf("reset", "Broken pipe", "not connected");
      }
    }
    assertThat(sendGet("/health").statusCode()).isEqualTo(200);
  }

  private List<UploadChunk> waitForChunks() throws Exception {
    TransportOptions options = TransportOptions.createDefault(tlsEnabled);
    RpcClient<Message> client =
        resources.add(RpcClient.create(Message.class, credentials, options));
    String address = cluster.getWorkers().getFirst().address();
    while (true) {
      Message reply =
          client.call(
              address,
              new DriverMessage.ListUploads(new JobLease(0, 1), false),
              Duration.ofMinutes(1));
      if (reply instanceof DriverMessage.PendingUploads(var chunks) && !chunks.isEmpty()) {
        return chunks;
      }
      Thread.sleep(10);
    }
  }

  private static JobSpec createSpec(Path input) {
    return JobSpec.builder("copy", input.toString()).name("test").build();
  }

  private HttpResponse<String> sendGet(String path) throws Exception {
    return sendRequest("GET", workerUrl + path, "", credentials.getClientToken());
  }

  private int sendPut(String url, String body) throws Exception {
    return sendRequest("PUT", url, body, credentials.getClientToken()).statusCode();
  }

  private HttpResponse<String> sendRequest(String method, String url, String body, String token)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
