package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Sends signed GET requests to S3, with timeouts and at most 4 attempts. The endpoint and the
 * credentials come only from the given environment variables, never from instance metadata.
 */
final class S3Client {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int CONNECT_TIMEOUT_SECONDS = 5;
  private static final int READ_TIMEOUT_SECONDS = 20;
  private static final int MAX_ERROR_BYTES = 4096;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");
  private static final Pattern ENDPOINT =
      Pattern.compile("https?://([\\w.-]+|\\[[0-9a-fA-F:]+])(:[0-9]{1,5})?(/[\\w./-]*)?");

  private final Client client;
  private final String region;
  private final String endpoint;

  S3Client(Map<String, String> environment) {
    String accessKey = getVariable(environment, "AWS_ACCESS_KEY_ID");
    String secretKey = getVariable(environment, "AWS_SECRET_ACCESS_KEY");
    String sessionToken = getVariable(environment, "AWS_SESSION_TOKEN");
    String configuredRegion = getVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION");
    endpoint =
        getVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").replaceAll("/+$", "");
    boolean hasAddress =
        endpoint.isEmpty()
            ? configuredRegion.matches("[a-z0-9-]+")
            : ENDPOINT.matcher(endpoint).matches();
    if (accessKey.isEmpty() || secretKey.isEmpty() || !hasAddress) {
      throw InputErrors.createInvalidParameter(
          "An s3:// input needs the environment variables AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY,"
              + " and AWS_REGION or an http(s) URL in AWS_ENDPOINT_URL; set them for every worker");
    }
    region = configuredRegion.isEmpty() ? "us-east-1" : configuredRegion;
    client =
        Client.s3()
            .region(region)
            .credentials(
                sessionToken.isEmpty()
                    ? Credentials.of(accessKey, secretKey)
                    : Credentials.of(accessKey, secretKey, sessionToken))
            .httpClient((url, _, headers, _, _, _) -> sendRequest(url, headers))
            .retryMaxAttempts(MAX_ATTEMPT_COUNT)
            .build();
  }

  /** Returns the first of the variables that is set, or else the empty string. */
  private static String getVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(value -> !value.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Starts a request for an object or, with an empty {@code key}, for the bucket. */
  Request createRequest(String bucket, String key) {
    // The library's own path encoding escapes "/" and "~" and keeps "*", unlike Signature Version
    // 4.
    String path =
        URLEncoder.encode(key, StandardCharsets.UTF_8)
            .replace("+", "%20")
            .replace("*", "%2A")
            .replace("%7E", "~")
            .replace("%2F", "/");
    if (!endpoint.isEmpty()) {
      return client.url("%s/%s/%s".formatted(endpoint, bucket, path));
    }
    // The wildcard certificate of virtual-hosted URLs does not cover bucket names with dots.
    return client.url(
        bucket.contains(".")
            ? "https://s3.%s.amazonaws.com/%s/%s".formatted(region, bucket, path)
            : "https://%s.s3.%s.amazonaws.com/%s".formatted(bucket, region, path));
  }

  /** Sends {@code request}; the response may have any status. */
  static ResponseInputStream executeRequest(Request request) throws IOException {
    try {
      return request.responseInputStream();
    } catch (MaxAttemptsExceededException | UncheckedIOException e) {
      throw new IOException("the S3 request failed: " + e.getCause(), e);
    }
  }

  /** Describes a failed response by its error code only, because its body may echo credentials. */
  static WinnowException createError(String location, ResponseInputStream response)
      throws IOException {
    Matcher errorCode =
        ERROR_CODE.matcher(
            new String(response.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8));
    ErrorCode code =
        switch (response.statusCode()) {
          case HttpURLConnection.HTTP_NOT_FOUND -> ErrorCode.INPUT_NOT_FOUND;
          case HttpURLConnection.HTTP_FORBIDDEN -> ErrorCode.INPUT_NOT_ALLOWED;
          default -> ErrorCode.INPUT_UNREADABLE;
        };
    return new WinnowException(
        code,
        "%s: S3 answered with status %d (%s); check the bucket name, the region and the workers' credentials"
            .formatted(
                location,
                response.statusCode(),
                errorCode.find() ? errorCode.group(1) : "no error code"));
  }

  /** Unlike the library's transport, follows no redirect and keeps the connection for reuse. */
  private static ResponseInputStream sendRequest(URL url, Map<String, String> headers)
      throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.openConnection();
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_SECONDS * 1000);
    connection.setReadTimeout(READ_TIMEOUT_SECONDS * 1000);
    headers.forEach(connection::setRequestProperty);
    int status = connection.getResponseCode();
    InputStream body =
        status < HttpURLConnection.HTTP_BAD_REQUEST
            ? connection.getInputStream()
            : Objects.requireNonNullElseGet(
                connection.getErrorStream(), InputStream::nullInputStream);
    return new ResponseInputStream(body, status, connection.getHeaderFields(), body);
  }
}
