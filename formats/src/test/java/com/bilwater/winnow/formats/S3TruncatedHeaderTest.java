package com.bilwater.winnow.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.InputStores;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3TruncatedHeaderTest {
  private static final String HEADERS =
      "HTTP/1.1 200 OK\r\nContent-Length: 4\r\nETag: \"tag\"\r\n\r\n";

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.1 20", "Content-Le", "ETag: ", "ETag: \"ta"})
  void retriesAResponseThatEndsInsideItsHeaders(String lastText) throws IOException {
    String truncated = HEADERS.substring(0, HEADERS.indexOf(lastText) + lastText.length());
    Queue<String> responses = new ConcurrentLinkedQueue<>(List.of(truncated, HEADERS + "1,2\n"));
    try (var server = new ServerSocket(0, 5, InetAddress.getByName("127.0.0.1"));
        var source =
            InputStores.createUnrestricted(
                    Map.of(
                        "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getLocalPort(),
                        "AWS_ACCESS_KEY_ID", "test-key",
                        "AWS_SECRET_ACCESS_KEY", "test-secret"))
                .openFile(new InputFile("s3://bucket/part", 4, "\"tag\""))) {
      Thread.ofPlatform().daemon().start(() -> sendResponses(server, responses));

      assertThat(source.readBytes(0, ByteBuffer.allocate(4))).isPositive();
      assertThat(responses).isEmpty();
    }
  }

  /** Answers one request after another, and closes each connection. */
  private static void sendResponses(ServerSocket server, Queue<String> responses) {
    while (!responses.isEmpty()) {
      try (Socket socket = server.accept()) {
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .forEach(_ -> {});
        socket.getOutputStream().write(responses.remove().getBytes(UTF_8));
      } catch (IOException closed) {
        return;
      }
    }
  }
}
