package com.bilwater.winnow.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.client.http.CoordinatorConnection.Request;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends requests to coordinators that reject the token. */
@Timeout(120)
class CoordinatorConnectionTest {
  private static final int PENDING_STATUS = 503;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  @TempDir Path directory;
  private volatile @Nullable String version = ApiHeaders.MAJOR_VERSION + ".1.2";
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<Integer> sentStatuses = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void skipsACoordinatorThatMissedARotation() throws Exception {
    sendRequest(createConnection(LONG_TIMEOUT, startServer(401), startServer(200)));
    assertThat(sentStatuses).containsExactly(401, 200);
  }

  @Test
  void retriesATokenThatWasAcceptedBefore() throws Exception {
    CoordinatorConnection connection =
        createConnection(LONG_TIMEOUT, startServer(200, 401, 401, 200));
    sendRequest(connection);
    sendRequest(connection);
    assertThat(sentStatuses).containsExactly(200, 401, 401, 200);
  }

  @Test
  void reportsARevokedTokenAfterTheRetryTimeout() throws Exception {
    CoordinatorConnection connection = createConnection(Duration.ZERO, startServer(200, 401));
    sendRequest(connection);
    assertThatThrownBy(() -> sendRequest(connection))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void restartsTheRetryTimeoutUntilPendingWorkFails() throws Exception {
    CoordinatorConnection connection =
        createConnection(
            Duration.ZERO,
            startServer(500, PENDING_STATUS, PENDING_STATUS, 200, PENDING_STATUS, 500));

    sendRequest(connection);

    assertThatThrownBy(() -> sendRequest(connection))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CLUSTER_UNAVAILABLE);
    assertThat(sentStatuses).hasSize(6);
  }

  @Test
  void reportsAWrongTokenOnceEveryCoordinatorWasTried() throws Exception {
    URI stoppedUrl = startServer(200);
    CoordinatorConnection connection =
        createConnection(LONG_TIMEOUT, startServer(401), startServer(401), stoppedUrl);
    servers.getFirst().stop(0);
    assertThatThrownBy(() -> sendRequest(connection))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    assertThat(sentStatuses).containsExactly(401, 401);
  }

  @ParameterizedTest
  @CsvSource({"200,,before 4.0.0", "400,,before 4.0.0", "200,4.0.0,4.0.0", "404,51.0.0,51.0.0"})
  void rejectsAnotherMajorVersion(int status, @Nullable String version, String expectedText)
      throws Exception {
    this.version = version;
    CoordinatorConnection connection = createConnection(LONG_TIMEOUT, startServer(status));

    assertThatThrownBy(() -> sendRequest(connection))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INCOMPATIBLE_VERSION)
        .hasMessageContainingAll(expectedText, "5.x", "upgrade the cluster");
  }

  @Test
  void retriesTheFailureOfAProxyThatSendsNoVersion() throws Exception {
    version = null;
    CoordinatorConnection connection = createConnection(Duration.ZERO, startServer(502));

    assertThatThrownBy(() -> sendRequest(connection))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CLUSTER_UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"GET,,PT8S", "POST,job,PT2M"})
  void extendsTheRetryTimeoutOnlyAfterAnUnansweredBody(
      String method, @Nullable String body, Duration expectedTimeout) throws Exception {
    try (var silentServer = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      URI silentUrl = URI.create("http://127.0.0.1:" + silentServer.getLocalPort());
      // A 401 ends the request, and does not count as a first contact.
      CoordinatorConnection connection = createConnection(null, silentUrl, startServer(401));

      assertThatThrownBy(
              () -> connection.sendRequest(new Request(method, "/v1/jobs", body, 0), _ -> true))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);

      assertThat(connection.getRetryTimeout()).isEqualTo(expectedTimeout);
    }
  }

  private static void sendRequest(CoordinatorConnection connection) throws InterruptedException {
    connection.sendRequest(
        new Request("GET", "/v1/jobs"), body -> new String(body.readAllBytes(), UTF_8));
  }

  private CoordinatorConnection createConnection(@Nullable Duration retryTimeout, URI... urls)
      throws IOException {
    ClusterCredentials.generate(directory);
    return new CoordinatorConnection(
        List.of(urls), new HttpTransport(ClientCredentials.load(directory), false), retryTimeout);
  }

  /** The server sends {@code statuses} in order, and repeats the last. */
  private URI startServer(int... statuses) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            exchange -> {
              int status = statuses[Math.min(requestCount.getAndIncrement(), statuses.length - 1)];
              sentStatuses.add(status);
              if (version != null) {
                exchange.getResponseHeaders().set(ApiHeaders.VERSION, version);
              }
              if (status == PENDING_STATUS) {
                exchange.getResponseHeaders().set(ApiHeaders.PENDING, "true");
              }
              exchange.sendResponseHeaders(status, 0);
              exchange.close();
            });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
