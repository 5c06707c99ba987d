package com.bilwater.winnow.systemtest.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CurlExampleTest {
  @Test
  void documentedFunctionPrintsOnlyTheLastReply(@TempDir Path directory) throws Exception {
    String manual = Files.readString(CommandRunner.REPOSITORY.resolve("docs/clients.md"));
    int start = manual.indexOf("api() {");
    String function = manual.substring(start, manual.indexOf("\n}\n", start) + 3);
    Files.writeString(directory.resolve("example.sh"), function + "api \"$url\"\n");
    Files.writeString(
        Files.createDirectories(directory.resolve("cluster/credentials")).resolve("client.token"),
        "token\n");
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            exchange -> {
              int status = requestCount.incrementAndGet() == 1 ? 503 : 200;
              exchange.sendResponseHeaders(status, 0);
              exchange.getResponseBody().write(("status " + status).getBytes(UTF_8));
              exchange.close();
            });
    server.start();
    try {
      Map<String, String> environment =
          Map.of("url", "http://127.0.0.1:" + server.getAddress().getPort(), "no_proxy", "*");
      assertThat(
              new CommandRunner(directory)
                  .startProgram(Path.of("sh"), "example.sh", environment)
                  .expectExit(0)
                  .readStdout())
          .isEqualTo("status 200");
      assertThat(requestCount).hasValue(2);
    } finally {
      server.stop(0);
    }
  }
}
