package com.bilwater.winnow.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.HttpResponses;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;

/**
 * Sends single authenticated requests.
 *
 * <p>It uses {@link HttpURLConnection}, which starts faster than {@code java.net.http} and applies
 * its timeout to each read, so that a download from a paused node fails.
 */
public final class HttpTransport {
  private static final int MAX_ERROR_BYTES = 64 * 1024;

  private final ClientCredentials credentials;
  private final boolean tls;

  /** With {@code tls}, plaintext URLs are rejected, so that no redirect can expose the token. */
  public HttpTransport(ClientCredentials credentials, boolean tls) throws IOException {
    this.credentials = credentials;
    this.tls = tls;
    if (tls) {
      // An invalid ca.pem fails here, instead of being retried.
      var _ = credentials.getSocketFactory();
    }
  }

  /** Throws unless {@code scheme}, which {@code subject} uses, is that of the coordinator URLs. */
  void requireScheme(String scheme, String subject) {
    String expectedScheme = tls ? "https" : "http";
    if (!expectedScheme.equals(scheme)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          ("%s uses %s, but the first coordinator URL uses %s. Uploads and results go directly to"
                  + " the workers, so use %2$s in every coordinator URL, or change the nodes' TLS"
                  + " setting")
              .formatted(subject, scheme, expectedScheme));
    }
  }

  public HttpURLConnection createRequest(String method, URI url, int timeoutMillis)
      throws IOException {
    requireScheme(url.getScheme(), "URL " + url);
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(credentials.getSocketFactory());
    }
    connection.setRequestMethod(method);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setRequestProperty("Authorization", "Bearer " + credentials.getToken());
    connection.setRequestProperty("Accept", "*/*");
    return connection;
  }

  /**
   * Returns the body of a successful response.
   *
   * @throws IOException if a retry may succeed
   * @throws WinnowException if the server rejected the request
   */
  public static InputStream openResponse(HttpURLConnection connection) throws IOException {
    int statusCode = connection.getResponseCode();
    if (statusCode / 100 == 2) {
      return HttpResponses.openBody(connection);
    }
    Reason reason = readReason(connection);
    if (statusCode == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw new TokenRejectedException(reason.message());
    }
    if (statusCode / 100 == 4 && statusCode != 408 && statusCode != 429) {
      throw new WinnowException(reason);
    }
    throw connection.getHeaderField(ApiHeaders.PENDING) == null
        ? new IOException(reason.message())
        : new RequestPendingException(reason.message());
  }

  private static Reason readReason(HttpURLConnection connection) throws IOException {
    int statusCode = connection.getResponseCode();
    Reason fallback =
        new Reason(
            ErrorCode.INTERNAL_ERROR, "HTTP status " + statusCode + " from " + connection.getURL());
    try (InputStream body = HttpResponses.openBody(connection)) {
      Reason reason =
          ApiJson.GSON.fromJson(new String(body.readNBytes(MAX_ERROR_BYTES), UTF_8), Reason.class);
      return reason == null || reason.code() == null ? fallback : reason;
    } catch (JsonParseException malformedBody) {
      return fallback;
    }
  }
}
