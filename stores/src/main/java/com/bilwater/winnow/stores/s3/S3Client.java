package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.HttpResponses;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.source.InputStore;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sends signed requests for one S3 bucket, with timeouts and retries. */
final class S3Client {
  private static final int CONNECT_TIMEOUT_SECONDS = 5;
  private static final int IO_TIMEOUT_SECONDS = 20;
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final long MIN_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 5000;
  private static final int MAX_ERROR_BYTES = 4096;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");
  private static final Set<Integer> WRONG_REGION_STATUSES = Set.of(301, 307, 400);
  private static final Set<Integer> THROTTLING_STATUSES = Set.of(429, 503, 509);

  private static final Set<String> EXPIRY_ERROR_CODES =
      Set.of("ExpiredToken", "TokenRefreshRequired");

  /** Rejected credentials that have status 400 instead of 403. */
  private static final String INVALID_TOKEN_CODE = "InvalidToken";

  /** Some compatible servers throttle with status 400. */
  private static final Set<String> THROTTLING_ERROR_CODES =
      Set.of(
          "SlowDown",
          "Throttling",
          "ThrottlingException",
          "RequestThrottled",
          "RequestLimitExceeded");

  /** A paused process gets the first two, and concurrent requests for one key the last. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of("RequestTimeout", "RequestTimeTooSkewed", "OperationAborted");

  private final Map<String, String> environment;
  private final S3Settings settings;
  private final String bucket;
  private final Map<String, String> regionsByBucket;

  /** That of the creating thread, because scans and reads send their requests from others. */
  private final Runnable progressListener = InputStore.PROGRESS_LISTENER.orElse(() -> {});

  /** Sends a request and reads from its response; an {@link IOException} is transient. */
  interface Attempt<T> {
    T run() throws IOException;
  }

  /** A rejection that may last longer than the retries, and then has its own code. */
  private static final class TemporaryRejection extends IOException {
    private final ErrorCode code;

    TemporaryRejection(ErrorCode code, String message) {
      super(message);
      this.code = code;
    }
  }

  /** {@code regionsByBucket} is a thread-safe cache of the regions that S3 has redirected to. */
  S3Client(Map<String, String> environment, String bucket, Map<String, String> regionsByBucket) {
    this.environment = environment;
    settings = S3Settings.parseEnvironment(environment);
    this.bucket = bucket;
    this.regionsByBucket = regionsByBucket;
  }

  /**
   * Repeats {@code attempt} with exponential backoff and jitter.
   *
   * @throws WinnowException {@code INPUT_THROTTLED} or {@code CREDENTIALS_EXPIRED} if that failed
   *     the last attempt. The driver then retries the task, which meanwhile holds no memory.
   */
  <T> T runWithRetries(Attempt<T> attempt) throws IOException {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    long startNanos = runtime.getTimeNanos();
    long backoffMillis = MIN_BACKOFF_MILLIS;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        T result = attempt.run();
        progressListener.run();
        return result;
      } catch (IOException e) {
        if (attemptCount == settings.maxAttemptCount()
            || runtime.getTimeNanos() - startNanos > RETRY_TIMEOUT.toNanos()
            || e.getCause() instanceof CertificateException) {
          if (e instanceof TemporaryRejection rejection) {
            throw new WinnowException(
                rejection.code, "%s%s: %s".formatted(S3Location.SCHEME, bucket, e.getMessage()), e);
          }
          throw e;
        }
        try {
          runtime.sleep(
              Duration.ofMillis(runtime.getRandom().nextLong(backoffMillis / 2, backoffMillis)));
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw e;
        }
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      }
    }
  }

  /**
   * Returns a successful response for an object or, with an empty {@code key}, for the bucket.
   *
   * @throws IOException if a retry may succeed
   * @throws WinnowException if S3 rejects the request. The code is {@code INPUT_NOT_FOUND} for a
   *     failed precondition too.
   */
  ResponseInputStream openResponse(
      String key, Map<String, String> query, Map<String, String> headers) throws IOException {
    return openResponse(new S3Request("GET", key, query, headers, null), Set.of());
  }

  /** Also returns a failed response that has one of {@code expectedStatuses}. */
  ResponseInputStream openResponse(S3Request request, Set<Integer> expectedStatuses)
      throws IOException {
    S3Credentials credentials = S3Credentials.readCredentials(environment);
    ResponseInputStream response =
        sendToBucketRegion(
            region -> {
              URI uri =
                  URI.create(
                      settings.formatUrl(region, bucket, request.key())
                          + S3Signer.formatQuery(request.query()));
              return sendRequest(
                  request, uri, S3Signer.signRequest(request, uri, region, credentials));
            });
    try {
      if (!expectedStatuses.contains(response.statusCode())) {
        checkStatus(
            new S3Location(bucket, request.key()).formatLocation(),
            response,
            request.method().equals("HEAD") && !credentials.sessionToken().isEmpty());
      }
    } catch (WinnowException e) {
      if (e.getCode() == ErrorCode.INPUT_NOT_ALLOWED
          && !S3Credentials.readCredentials(environment).equals(credentials)) {
        throw new IOException("the credentials were rotated during the request", e);
      }
      throw e;
    }
    return response;
  }

  private interface RegionalRequest {
    ResponseInputStream sendTo(String region) throws IOException;
  }

  private ResponseInputStream sendToBucketRegion(RegionalRequest request) throws IOException {
    String region = regionsByBucket.getOrDefault(bucket, settings.region());
    ResponseInputStream response = request.sendTo(region);
    String bucketRegion =
        response
            .header("x-amz-bucket-region")
            .filter(S3Settings.REGION.asMatchPredicate())
            .orElse(region);
    if (!WRONG_REGION_STATUSES.contains(response.statusCode()) || bucketRegion.equals(region)) {
      return response;
    }
    response.close();
    regionsByBucket.put(bucket, bucketRegion);
    return request.sendTo(bucketRegion);
  }

  /**
   * Describes a failed response by its error code only, because its body may echo credentials.
   *
   * @param headWithToken whether status 400 is all that an expired session token would cause
   */
  private static void checkStatus(
      String location, ResponseInputStream response, boolean headWithToken) throws IOException {
    int status = response.statusCode();
    if (status / 100 == 2) {
      return;
    }
    String errorCode;
    try (response) {
      errorCode =
          findErrorCode(new String(response.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8));
    }
    String problem = "S3 answered with status %d (%s)".formatted(status, errorCode);
    if (THROTTLING_STATUSES.contains(status) || THROTTLING_ERROR_CODES.contains(errorCode)) {
      throw new TemporaryRejection(ErrorCode.INPUT_THROTTLED, problem);
    }
    if (EXPIRY_ERROR_CODES.contains(errorCode)
        || (headWithToken && status == HttpURLConnection.HTTP_BAD_REQUEST)) {
      throw new TemporaryRejection(
          ErrorCode.CREDENTIALS_EXPIRED,
          problem + "; renew the session token in the credentials file or the environment");
    }
    if (status == HttpURLConnection.HTTP_CLIENT_TIMEOUT
        || (status / 100 == 5 && status != HttpURLConnection.HTTP_NOT_IMPLEMENTED)
        || TRANSIENT_ERROR_CODES.contains(errorCode)) {
      throw new IOException(problem);
    }
    throw new WinnowException(
        switch (status) {
          case HttpURLConnection.HTTP_NOT_FOUND, HttpURLConnection.HTTP_PRECON_FAILED ->
              ErrorCode.INPUT_NOT_FOUND;
          case HttpURLConnection.HTTP_FORBIDDEN -> ErrorCode.INPUT_NOT_ALLOWED;
          default ->
              errorCode.equals(INVALID_TOKEN_CODE)
                  ? ErrorCode.INPUT_NOT_ALLOWED
                  : ErrorCode.INPUT_UNREADABLE;
        },
        "%s: %s; check the bucket name, the region and the credentials"
            .formatted(location, problem));
  }

  static String findErrorCode(String body) {
    Matcher matcher = ERROR_CODE.matcher(body);
    return matcher.find() ? matcher.group(1) : "no error code";
  }

  private static void sendPayload(HttpURLConnection connection, Payload payload)
      throws IOException {
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(payload.byteCount());
    boolean sent = false;
    try {
      OutputStream body = connection.getOutputStream();
      payload
          .content()
          .writeTo(new TimedOutputStream(body, Duration.ofSeconds(IO_TIMEOUT_SECONDS)));
      body.close();
      sent = true;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      if (!sent) {
        // Closing a TLS connection writes to it, which may block as well.
        NodeRuntime.getCurrent().startVirtualThread(connection::disconnect);
      }
    }
  }

  /** Follows no redirect and keeps the connection for reuse. */
  private static ResponseInputStream sendRequest(
      S3Request request, URI uri, Map<String, String> headers) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_SECONDS * 1000);
    connection.setReadTimeout(IO_TIMEOUT_SECONDS * 1000);
    connection.setRequestMethod(request.method());
    headers.forEach(connection::setRequestProperty);
    if (request.payload() != null) {
      sendPayload(connection, request.payload());
    }
    InputStream body = HttpResponses.openBody(connection);
    String entityTag = Objects.requireNonNullElse(connection.getHeaderField("ETag"), "");
    if (entityTag.chars().filter(character -> character == '"').count() == 1) {
      body.close();
      throw new IOException("the response ends inside its ETag header");
    }
    return new ResponseInputStream(
        body, connection.getResponseCode(), connection.getHeaderFields(), body);
  }
}
