package com.bilwater.winnow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.Main;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.CredentialRotation;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsCommandTest {
  private static final byte[] STATUS =
      "{\"nodes\": [{\"id\": \"worker-1\", \"state\": \"DOWN\", \"credentials_id\": \"old\"}]}"
          .getBytes(UTF_8);

  @TempDir private Path directory;

  private int runCheck(HttpServer server, String options) {
    return Main.runCommand(
        "credentials check %s --credentials %1$s --timeout 1s --cluster http://127.0.0.1:%2$d %3$s"
            .formatted(directory, server.getAddress().getPort(), options)
            .split(" "));
  }

  @Test
  void failsAfterAPromotionWhileAnUnnamedNodeIsDown() throws IOException {
    ClusterCredentials.generateWithCertificates(directory, List.of());
    CredentialRotation.addNext(directory, EnumSet.allOf(CredentialRotation.Credential.class), null);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            exchange -> {
              exchange
                  .getResponseHeaders()
                  .set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
              exchange.sendResponseHeaders(200, STATUS.length);
              exchange.getResponseBody().write(STATUS);
              exchange.close();
            });
    server.start();
    try {
      assertThat(runCheck(server, "")).isZero();
      CredentialRotation.promoteNext(directory);
      assertThat(runCheck(server, "")).isOne();
      assertThat(runCheck(server, "--without worker-1")).isZero();
    } finally {
      server.stop(0);
    }
  }
}
