package com.bilwater.winnow.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls the HTTP API from a simulated thread, and retries as the manual prescribes. */
final class ApiClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(20);

  private final List<String> coordinatorUrls;
  private final String token;

  @SuppressWarnings("ArrayRecordComponent")
  record Response(int status, byte[] body) {
    boolean isSuccessful() {
      return status / 100 == 2;
    }

    String getText() {
      return new String(body, UTF_8);
    }

    <T> T parseBody(Class<T> type) {
      assertThat(isSuccessful()).as("Status %d with %s", status, getText()).isTrue();
      return ApiJson.GSON.fromJson(getText(), type);
    }
  }

  ApiClient(List<String> coordinatorUrls, String token) {
    this.coordinatorUrls = coordinatorUrls;
    this.token = token;
  }

  <T> T getValue(String path, Class<T> type) throws InterruptedException {
    return callLeader("GET", path, null).parseBody(type);
  }

  /** Repeats a request on random coordinators until it gets another status than 503. */
  Response callLeader(String method, String path, @Nullable Object body)
      throws InterruptedException {
    NodeRuntime runtime = NodeRuntime.getCurrent();

    long startNanos = runtime.getTimeNanos();
    while (true) {
      Response response = callCoordinator(method, path, body);
      if (response.status() != HttpURLConnection.HTTP_UNAVAILABLE) {
        return response;
      }
      assertThat(Duration.ofNanos(runtime.getTimeNanos() - startNanos))
          .as("The retries of %s %s, the last after %s", method, path, response.getText())
          .isLessThan(RETRY_TIMEOUT);
      runtime.sleep(RETRY_DELAY);
    }
  }

  Response callCoordinator(String method, String path, @Nullable Object body) {
    int index = NodeRuntime.getCurrent().getRandom().nextInt(coordinatorUrls.size());
    byte[] bytes = body == null ? new byte[0] : ApiJson.GSON.toJson(body).getBytes(UTF_8);
    return sendRequest(method, coordinatorUrls.get(index) + path, bytes);
  }

  /** Follows redirects, and returns status 503 after a transport failure. */
  Response sendRequest(String method, String url, byte[] body) {
    try {
      HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
      connection.setReadTimeout((int) REQUEST_TIMEOUT.toMillis());
      connection.setRequestMethod(method);
      connection.setRequestProperty("Authorization", "Bearer " + token);
      connection.getOutputStream().write(body);
      Response response =
          new Response(connection.getResponseCode(), connection.getInputStream().readAllBytes());
      assertThat(response.status())
          .as("%s %s with %s", method, url, response.getText())
          .isNotEqualTo(HttpURLConnection.HTTP_INTERNAL_ERROR);
      String location = connection.getHeaderField("Location");
      return location == null ? response : sendRequest(method, location, body);
    } catch (IOException e) {
      return new Response(HttpURLConnection.HTTP_UNAVAILABLE, e.toString().getBytes(UTF_8));
    }
  }
}
