package com.bilwater.winnow.server.worker.download;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.http.HttpEndpoint;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadHandlerTest {
  @ParameterizedTest
  @CsvSource({
    "CANCELLED, 409",
    "INSUFFICIENT_DISK, 409",
    "JOB_NOT_FINISHED, 409",
    "JOB_NOT_FOUND, 404",
    "CLUSTER_UNAVAILABLE, 503"
  })
  void mapsTheReasonForAnAbsentResultToAStatus(
      ErrorCode code, int expectedStatus, @TempDir Path directory) throws Exception {
    ClusterCredentials credentials = ClusterCredentials.generate(directory);
    try (HttpEndpoint endpoint = HttpEndpoint.bind("127.0.0.1:0", credentials, false);
        HttpClient client = HttpClient.newHttpClient()) {
      Message reply = new Message.Failure(new Reason(code, "No result"));
      endpoint.addPublicRoute(
          "GET", DownloadHandler.PATH, new DownloadHandler(_ -> reply, null, null, 1));
      endpoint.start();
      URI url = URI.create("http://127.0.0.1:" + endpoint.getPort() + "/v1/jobs/1/result");

      HttpResponse<String> response =
          client.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());

      assertThat(response.body()).contains(code.name());
      assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }
  }
}
