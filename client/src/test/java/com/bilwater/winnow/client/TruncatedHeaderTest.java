package com.bilwater.winnow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TruncatedHeaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nContent-Ty",
        "HTTP/1.1 404 Not Found\r\nContent-Ty",
        "HTTP/1.1 307 Redirect\r\nContent-Length: 0\r\nLocation: /v1/jobs/7"
      })
  void retriesAResponseThatEndsInsideItsHeaders(String truncated) throws Exception {
    ClusterCredentials.generate(directory);
    Queue<String> responses =
        new ConcurrentLinkedQueue<>(
            List.of(truncated, "HTTP/1.1 200 OK\r\nWinnow-Version: 5.0.0\r\n\r\n{\"id\": \"ID\"}"));
    try (var server = new ServerSocket(0, 5, InetAddress.getByName("127.0.0.1"))) {
      Thread.ofPlatform().daemon().start(() -> sendResponses(server, responses));
      var client =
          new WinnowClient(
              List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())),
              ClientCredentials.load(directory),
              Duration.ofMinutes(1));

      assertThat(client.getJob("71").id()).isEqualTo("71");
    }
  }

  /** Answers one request after another, with its job id in place of ID. */
  private static void sendResponses(ServerSocket server, Queue<String> responses) {
    while (!responses.isEmpty()) {
      try (Socket socket = server.accept()) {
        var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        String jobId = request.readLine().replaceFirst(".*/jobs/(\\d+).*", "$1");
        request.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
        socket.getOutputStream().write(responses.remove().replace("ID", jobId).getBytes(UTF_8));
      } catch (IOException closed) {
        return;
      }
    }
  }
}
