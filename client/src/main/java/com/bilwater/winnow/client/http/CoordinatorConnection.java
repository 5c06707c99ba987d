package com.bilwater.winnow.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends idempotent requests to the leading coordinator, with redirects, retries and failover. */
public final class CoordinatorConnection {
  /** Consumes a response body. It is called again after it throws an {@link IOException}. */
  @FunctionalInterface
  public interface ResponseReader<T> {
    T readResponse(InputStream body) throws IOException;
  }

  /**
   * One API request.
   *
   * @param waitMillis the time for which the server may hold the request
   */
  public record Request(String method, String path, @Nullable Object body, int waitMillis) {
    public Request(String method, String path) {
      this(method, path, null, 0);
    }
  }

  private static final int TEMPORARY_REDIRECT = 307;
  private static final int MAX_REDIRECTS = 4;

  /**
   * Applies until a coordinator has accepted the token or may be processing a request body, so that
   * a wrong address is reported quickly.
   */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(8);

  /** Outlasts a restart of the whole cluster. */
  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofMinutes(2);

  /** Each may have a path prefix, and none ends with a slash. */
  private final List<URI> coordinatorUrls;

  private final HttpTransport transport;
  private final @Nullable Duration retryTimeout;
  private volatile URI preferredUrl;
  private volatile boolean contacted;
  private volatile boolean bodyUnanswered;
  private volatile @Nullable String nodeScheme;

  public CoordinatorConnection(
      List<URI> coordinatorUrls, HttpTransport transport, @Nullable Duration retryTimeout) {
    this.coordinatorUrls =
        coordinatorUrls.stream()
            .map(url -> URI.create(url.toString().replaceFirst("/+$", "")))
            .toList();
    this.transport = transport;
    this.retryTimeout = retryTimeout;
    preferredUrl = this.coordinatorUrls.getFirst();
  }

  public Duration getRetryTimeout() {
    return Objects.requireNonNullElse(
        retryTimeout, contacted || bodyUnanswered ? DEFAULT_RETRY_TIMEOUT : FIRST_CONTACT_TIMEOUT);
  }

  /** Throws if the latest response shows that the transport would reject the workers' URLs. */
  public void requireNodeScheme() {
    String scheme = nodeScheme;
    if (scheme != null) {
      transport.requireScheme(scheme, "The cluster behind " + preferredUrl);
    }
  }

  public <T> T requestJson(Request request, Class<T> responseType) throws InterruptedException {
    return requestJson(request, responseType, _ -> false);
  }

  /**
   * Like {@link #requestJson(Request, Class)}, but by default a failure that {@code needsOperator}
   * accepts is retried only as long as a wrong address.
   */
  public <T> T requestJson(
      Request request, Class<T> responseType, Predicate<IOException> needsOperator)
      throws InterruptedException {
    return sendRequest(
        request,
        needsOperator,
        body -> {
          try {
            return ApiJson.GSON
                .getAdapter(responseType)
                .fromJson(new String(body.readAllBytes(), UTF_8));
          } catch (JsonParseException e) {
            throw new IOException("Truncated or malformed response: " + e.getMessage(), e);
          }
        });
  }

  public <T> T sendRequest(Request request, ResponseReader<T> reader) throws InterruptedException {
    return sendRequest(request, _ -> false, reader);
  }

  private <T> T sendRequest(
      Request request, Predicate<IOException> needsOperator, ResponseReader<T> reader)
      throws InterruptedException {
    RetrySchedule schedule = new RetrySchedule();
    URI coordinatorUrl = preferredUrl;
    int index = coordinatorUrls.indexOf(coordinatorUrl);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return followRedirects(
            URI.create(coordinatorUrl + request.path()),
            request,
            reader,
            schedule.getTimeoutMillis());
      } catch (IOException e) {
        schedule.awaitRetry(
            e,
            retryTimeout == null && needsOperator.test(e)
                ? FIRST_CONTACT_TIMEOUT
                : getRetryTimeout(),
            request.method() + " " + request.path() + " on " + coordinatorUrls);
        if (!contacted && attemptCount >= coordinatorUrls.size()) {
          schedule.requireAcceptedToken();
        }
        index = (index + 1) % coordinatorUrls.size();
        coordinatorUrl = coordinatorUrls.get(index);
      }
    }
  }

  private <T> T followRedirects(
      URI firstUrl, Request request, ResponseReader<T> reader, int timeoutMillis)
      throws IOException {
    URI url = firstUrl;
    for (int redirectCount = 0; redirectCount <= MAX_REDIRECTS; redirectCount++) {
      HttpURLConnection connection = transport.createRequest(request.method(), url, timeoutMillis);
      connection.setReadTimeout(timeoutMillis + request.waitMillis());
      writeBody(connection, request.body());
      String location =
          readStatusCode(connection, request) == TEMPORARY_REDIRECT
              ? connection.getHeaderField("Location")
              : null;
      if (connection.getResponseCode() != HttpURLConnection.HTTP_UNAUTHORIZED) {
        contacted = true;
      }
      if (location != null) {
        connection.getInputStream().close();
        url = resolveRedirect(url, request.path(), location);
        continue;
      }
      try (InputStream body = openResponse(connection)) {
        int pathIndex = url.toString().lastIndexOf(request.path());
        if (pathIndex > 0) {
          preferredUrl = URI.create(url.toString().substring(0, pathIndex));
          nodeScheme = connection.getHeaderField(ApiHeaders.NODE_SCHEME);
        }
        return reader.readResponse(body);
      }
    }
    throw new IOException("More than " + MAX_REDIRECTS + " redirects from " + firstUrl);
  }

  /** A request with a body is connected already, so it may take effect after its read timeout. */
  private int readStatusCode(HttpURLConnection connection, Request request) throws IOException {
    try {
      return connection.getResponseCode();
    } catch (SocketTimeoutException e) {
      if (request.body() != null) {
        bodyUnanswered = true;
      }
      throw e;
    }
  }

  /**
   * Opens the response, unless it is from another major version. An earlier release sends no
   * version, but neither does a proxy that reports its own failure, and the headers of a response
   * without a body may be truncated.
   */
  private static InputStream openResponse(HttpURLConnection connection) throws IOException {
    int statusCode = connection.getResponseCode();
    InputStream body;
    try {
      body = HttpTransport.openResponse(connection);
    } catch (WinnowException rejection) {
      requireSameMajorVersion(connection, statusCode == HttpURLConnection.HTTP_BAD_REQUEST);
      throw rejection;
    }
    requireSameMajorVersion(connection, statusCode == HttpURLConnection.HTTP_OK);
    return body;
  }

  private static void requireSameMajorVersion(HttpURLConnection connection, boolean required) {
    String version = connection.getHeaderField(ApiHeaders.VERSION);
    if (version == null
        ? !required || connection.getContentLengthLong() == 0
        : version.startsWith(ApiHeaders.MAJOR_VERSION + ".")) {
      return;
    }
    connection.disconnect();
    throw new WinnowException(
        ErrorCode.INCOMPATIBLE_VERSION,
        ("The cluster at %s has %s, but this client requires version %s.x; upgrade the cluster, or"
                + " use the client of its release")
            .formatted(
                connection.getURL().getAuthority(),
                version == null
                    ? "a version before 4.0.0 or a proxy that drops " + ApiHeaders.VERSION
                    : "version " + version,
                ApiHeaders.MAJOR_VERSION));
  }

  /** A node redirects only to the same path and query, so any other location is truncated. */
  private static URI resolveRedirect(URI url, String target, String location) throws IOException {
    if (!location.endsWith(target)) {
      throw new IOException(
          "The redirect from " + url + " has the incomplete location " + location);
    }
    return url.resolve(location);
  }

  private static void writeBody(HttpURLConnection connection, @Nullable Object body)
      throws IOException {
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      try (OutputStream output = connection.getOutputStream()) {
        output.write(ApiJson.GSON.toJson(body).getBytes(UTF_8));
      }
    }
  }
}
