package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SlowRequestTest {
  @TempDir Path directory;

  @Test
  void answersLargeRequestsWhileAnotherBodyIsIncomplete() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      byte[] body = createLargeBody("slow").getBytes(StandardCharsets.UTF_8);
      URI url = URI.create(cluster.nodes.get(cluster.waitForLeader()).getHttpUrl() + "/v1/jobs");
      var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestProperty(
          "Authorization", "Bearer " + cluster.credentials.getClientToken());
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(body.length);
      try {
        OutputStream output = connection.getOutputStream();
        output.write(body, 0, body.length - 1);
        output.flush();

        // The first request may overtake the slow one.
        for (int index = 0; index < 4; index++) {
          cluster.callApi("POST", "/v1/jobs", createLargeBody("fast-" + index), 200);
        }

        output.write(body[body.length - 1]);
        assertThat(connection.getResponseCode()).isEqualTo(200);
      } finally {
        connection.disconnect();
      }
    }
  }

  private static String createLargeBody(String requestId) {
    return CoordinatorFixtures.createSubmissionJson(requestId, "") + " ".repeat(100_000);
  }
}
