package com.bilwater.winnow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.CredentialRotation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpEndpointTest {
  @Test
  void releasesConnectionsWhoseResponseFailsAtItsEnd(@TempDir Path directory) throws IOException {
    try (HttpEndpoint endpoint =
        HttpEndpoint.bind("127.0.0.1:0", ClusterCredentials.generate(directory), false)) {
      endpoint.addPublicRoute(
          "GET", "/incomplete", call -> call.startResponse(200, "text/plain", 1));
      endpoint.addPublicRoute("GET", "/complete", call -> call.sendText(200, "ok"));
      endpoint.start();
      for (int index = 0; index < Integer.getInteger("jdk.httpserver.maxConnections"); index++) {
        sendRequest(endpoint, "/incomplete");
      }
      assertThat(sendRequest(endpoint, "/complete")).startsWith("HTTP/1.1 200").endsWith("ok");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "G", "POST /poll HTTP/1.1\r\nContent-Length: 9\r\n\r\n"})
  void evictsOnlyConnectionsWithoutAToken(String sentText, @TempDir Path directory)
      throws Exception {
    ClusterCredentials credentials = ClusterCredentials.generate(directory);
    Phaser phaser = new Phaser(2);
    List<Socket> sockets = new ArrayList<>();
    try (HttpEndpoint endpoint = HttpEndpoint.bind("127.0.0.1:0", credentials, false);
        Socket poll = new Socket("127.0.0.1", endpoint.getPort())) {
      endpoint.addPublicRoute("GET", "/health", call -> call.sendText(200, "ok"));
      endpoint.addRoute(
          "GET",
          "/poll",
          call -> {
            phaser.arriveAndAwaitAdvance();
            phaser.arriveAndAwaitAdvance();
            call.sendText(200, "polled");
          });
      endpoint.start();
      String request = "GET /poll HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n";
      poll.getOutputStream().write(request.formatted(credentials.getClientToken()).getBytes(UTF_8));
      phaser.arriveAndAwaitAdvance();
      while (sockets.size() < Integer.getInteger("jdk.httpserver.maxConnections") + 100) {
        sockets.add(new Socket("127.0.0.1", endpoint.getPort()));
        sockets.getLast().getOutputStream().write(sentText.getBytes(UTF_8));
      }

      // An evicted request ends on its own thread, so the server can be full for a moment.
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(15).toNanos();
      while (!isHealthy(endpoint)) {
        assertThat(System.nanoTime()).isLessThan(deadlineNanos);
        Thread.sleep(100);
      }
      phaser.arrive();
      assertThat(new String(poll.getInputStream().readAllBytes(), UTF_8)).endsWith("polled");
    } finally {
      phaser.forceTermination();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static boolean isHealthy(HttpEndpoint endpoint) throws IOException {
    try {
      return sendRequest(endpoint, "/health").endsWith("ok");
    } catch (SocketException _) {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/upload", "/poll", "/download"})
  void endsAnOpenRequestWhoseTokenIsRevoked(String path, @TempDir Path directory) throws Exception {
    ClusterCredentials credentials = ClusterCredentials.generate(directory);
    String token = credentials.getClientToken();
    // The first phase ends when the handler runs, and the second when the token is revoked.
    Phaser phaser = new Phaser(2);
    List<Integer> receivedBytes = new CopyOnWriteArrayList<>();
    try (HttpEndpoint endpoint = HttpEndpoint.bind("127.0.0.1:0", credentials, false);
        var _ = credentials.watchFiles();
        Socket socket = new Socket("127.0.0.1", endpoint.getPort())) {
      endpoint.addRoute(
          "POST",
          path,
          call -> {
            OutputStream body =
                path.equals("/download") ? call.startResponse(200, "text/plain", -1) : null;
            phaser.arriveAndAwaitAdvance();
            phaser.arriveAndAwaitAdvance();
            switch (path) {
              case "/upload" -> receivedBytes.add(call.openRequestBody().read());
              case "/poll" -> call.sendText(200, "confidential");
              default -> body.write("confidential".getBytes(UTF_8));
            }
          });
      endpoint.start();
      String request = "POST %s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: 1\r\n\r\n";
      socket.getOutputStream().write(request.formatted(path, token).getBytes(UTF_8));
      phaser.arriveAndAwaitAdvance();
      CredentialRotation.addNext(directory, Set.of(CredentialRotation.Credential.TOKEN), null);
      CredentialRotation.promoteNext(directory);
      while (credentials.isClientToken(token)) {
        Thread.sleep(20);
      }
      socket.getOutputStream().write('x');
      phaser.arrive();

      var response = new ByteArrayOutputStream();
      try {
        socket.getInputStream().transferTo(response);
      } catch (SocketException _) {
        // Closing a connection with unread input resets it.
      }
      assertThat(response.toString(UTF_8)).doesNotContain("confidential");
      assertThat(receivedBytes).isEmpty();
    }
  }

  private static String sendRequest(HttpEndpoint endpoint, String path) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", endpoint.getPort())) {
      socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
