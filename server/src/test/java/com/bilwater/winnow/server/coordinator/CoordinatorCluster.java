package com.bilwater.winnow.server.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ResourceStack;
import com.bilwater.winnow.server.worker.WorkerConfiguration;
import com.bilwater.winnow.server.worker.WorkerNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * Coordinators in this process on loopback ports, with one worker port that acknowledges
 * everything.
 */
public final class CoordinatorCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final SettingsOverrides SETTINGS =
      new SettingsOverrides(1.0, 86_400_000L, 100, 3_600_000L);

  final ClusterCredentials credentials;
  final List<String> raftAddresses = new ArrayList<>();
  final Map<Integer, CoordinatorNode> nodes = new TreeMap<>();
  final OpenApiChecker openApi = new OpenApiChecker();
  public final String workerAddress;

  private final ResourceStack resources = new ResourceStack();
  private final Path directory;
  private final boolean tlsEnabled;
  private final HttpClient httpClient;
  private final RpcClient<Message> nodeClient;

  /** Whether a coordinator has been started since the constructor returned. */
  private boolean restarted;

  public CoordinatorCluster(Path directory, int coordinatorCount, boolean tlsEnabled)
      throws Exception {
    this.directory = directory;
    this.tlsEnabled = tlsEnabled;
    Path credentialsDirectory = directory.resolve("credentials");
    credentials = ClusterCredentials.generateWithCertificates(credentialsDirectory, List.of());
    httpClient =
        resources.add(
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(ClientCredentials.load(credentialsDirectory).createSslContext())
                .build());
    TransportOptions options = TransportOptions.createDefault(tlsEnabled);
    nodeClient = resources.add(RpcClient.create(Message.class, credentials, options));
    RpcServer<Message> worker =
        resources.add(RpcServer.bind("127.0.0.1:0", Message.class, credentials, options));
    worker.start(_ -> new Message.Ack());
    workerAddress = "127.0.0.1:" + worker.getPort();
    List<ServerSocket> reservations = new ArrayList<>();
    for (int index = 0; index < coordinatorCount; index++) {
      reservations.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      raftAddresses.add("127.0.0.1:" + reservations.getLast().getLocalPort());
    }
    for (int index = 0; index < coordinatorCount; index++) {
      reservations.get(index).close();
      startWithEmptyDisk(index);
    }
    restarted = false;
  }

  void startWithEmptyDisk(int index) throws IOException {
    FileUtils.deleteFully(getDataDirectory(index));
    startNode(index, SETTINGS, null);
  }

  Path getDataDirectory(int index) {
    return directory.resolve("coordinator-" + index);
  }

  void stopNodes() {
    nodes.values().forEach(CoordinatorNode::close);
    nodes.clear();
  }

  /** Changes the list of coordinators that nodes are started with. */
  void resizeList(int coordinatorCount) throws IOException {
    try (var reservations = new ResourceStack()) {
      while (raftAddresses.size() < coordinatorCount) {
        var socket = reservations.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        raftAddresses.add("127.0.0.1:" + socket.getLocalPort());
      }
    }
    raftAddresses.subList(coordinatorCount, raftAddresses.size()).clear();
  }

  void startNode(int index, SettingsOverrides settings, Path backupFile) throws IOException {
    startNode(index, settings, backupFile, credentials);
  }

  void startNode(
      int index, SettingsOverrides settings, Path backupFile, ClusterCredentials nodeCredentials)
      throws IOException {
    restarted = true;
    var configuration =
        new CoordinatorConfiguration(
            index,
            raftAddresses,
            "127.0.0.1",
            0,
            0,
            getDataDirectory(index),
            nodeCredentials,
            tlsEnabled,
            256 << 20,
            settings,
            backupFile);
    nodes.put(
        index,
        resources.add(
            CoordinatorNode.start(
                configuration,
                CoordinatorFixtures.ALGORITHMS,
                (entry, _) -> ApiJson.GSON.fromJson(entry, JobSpec.class))));
  }

  /** Starts a real worker, which knows only the current process of the leader. */
  WorkerNode startWorker(Path credentialsDirectory) throws Exception {
    return WorkerNode.start(
        new WorkerConfiguration(
            "worker",
            directory.resolve("worker"),
            credentialsDirectory,
            List.of(nodes.get(waitForLeader()).getNodeAddress()),
            "127.0.0.1",
            "127.0.0.1",
            0,
            0,
            false,
            "machine",
            "",
            "",
            256L << 20,
            1,
            Long.MAX_VALUE,
            List.of(),
            List.of(),
            Map.of(),
            false,
            TIMEOUT),
        CoordinatorFixtures.ALGORITHMS);
  }

  /** Returns the index of the leader, once every running coordinator is ready. */
  int waitForLeader() throws Exception {
    for (long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        System.nanoTime() < deadlineNanos;
        Thread.sleep(20)) {
      int leaderIndex = -1;
      boolean ready = true;
      for (int index : nodes.keySet()) {
        ready &= sendRequest(index, "GET", "/ready", "", null).statusCode() == 200;
        leaderIndex =
            sendRequest(index, "GET", "/v1/jobs", "", credentials.getClientToken()).statusCode()
                    == 200
                ? index
                : leaderIndex;
      }
      if (ready && leaderIndex >= 0) {
        return leaderIndex;
      }
    }
    throw new AssertionError("No leader within " + TIMEOUT);
  }

  HttpResponse<String> sendRequest(int index, String method, String path, String body, String token)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(nodes.get(index).getHttpUrl() + path))
            .timeout(TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  void downloadBackup(Path file) throws Exception {
    URI url = URI.create(nodes.get(waitForLeader()).getHttpUrl() + "/v1/cluster/backup");
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("Authorization", "Bearer " + credentials.getClientToken())
            .build();
    assertEquals(
        200, httpClient.send(request, HttpResponse.BodyHandlers.ofFile(file)).statusCode());
  }

  /** Waits until a request to a coordinator has a response that contains {@code expectedText}. */
  void waitForResponse(int index, String method, String path, String expectedText)
      throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    String body = "";
    while (!body.contains(expectedText)) {
      assertTrue(System.nanoTime() < deadlineNanos, "Expected '" + expectedText + "' in " + body);
      Thread.sleep(20);
      body = sendRequest(index, method, path, "", credentials.getClientToken()).body();
    }
  }

  /**
   * Sends a request to the leader, and checks the response against the OpenAPI description. It
   * retries only after a restart: a leader that has seen a member restart abandons its term at its
   * next append, which can follow {@link #waitForLeader}.
   */
  public HttpResponse<String> callApi(String method, String path, String body, int expectedStatus)
      throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    HttpResponse<String> response;
    do {
      response = sendRequest(waitForLeader(), method, path, body, credentials.getClientToken());
    } while (response.statusCode() != expectedStatus
        && restarted
        && isFromNonLeader(response)
        && System.nanoTime() < deadlineNanos);
    assertEquals(expectedStatus, response.statusCode(), response.body());
    openApi.checkResponse(response);
    return response;
  }

  private static boolean isFromNonLeader(HttpResponse<String> response) {
    return response.statusCode() == 307 || response.body().contains("CLUSTER_UNAVAILABLE");
  }

  <T> T callApi(String method, String path, String body, Class<T> type) throws Exception {
    return ApiJson.GSON.fromJson(callApi(method, path, body, 200).body(), type);
  }

  Message callNodePort(int index, Message request) throws IOException {
    return nodeClient.call(nodes.get(index).getNodeAddress(), request, TIMEOUT);
  }

  public void sendAcknowledged(Message request) throws Exception {
    Message reply = callNodePort(waitForLeader(), request);
    if (request instanceof MembershipMessage.RegisterWorker registration
        && reply instanceof MembershipMessage.JoinCatalog(long catalogId)) {
      reply = callNodePort(waitForLeader(), copyRegistration(registration, 0, catalogId));
    }
    CoordinatorFixtures.assertAcknowledged(request, reply);
  }

  static MembershipMessage.RegisterWorker copyRegistration(
      MembershipMessage.RegisterWorker original, long highestJobId, long catalogId) {
    return new MembershipMessage.RegisterWorker(
        original.worker(),
        original.version(),
        original.memoryBytes(),
        original.pid(),
        original.dataDirectory(),
        highestJobId,
        catalogId,
        original.catalogVersion());
  }

  /** Copies the data directory of a stopped coordinator. */
  void saveDisk(int index) throws IOException {
    Path source = getDataDirectory(index);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("saved-" + index).resolve(source.relativize(path)));
      }
    }
  }

  void startWithSavedDisk(int index) throws IOException {
    FileUtils.deleteFully(getDataDirectory(index));
    Files.move(directory.resolve("saved-" + index), getDataDirectory(index));
    startNode(index, SETTINGS, null);
  }

  @Override
  public void close() {
    resources.close();
  }
}
