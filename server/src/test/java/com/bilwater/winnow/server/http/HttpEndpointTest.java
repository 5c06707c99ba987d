package com.bilwater.winnow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

  private static String sendRequest(HttpEndpoint endpoint, String path) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", endpoint.getPort())) {
      socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
