package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;

/**
 * Answers a request of the web page with another node's response, which a browser may not reach.
 */
record HttpRelay(ClusterCredentials credentials) {
  private static final int TIMEOUT_MILLIS = 10_000;

  /** Sends the response to {@code GET url}, or fails with {@code failureCode} if there is none. */
  void relayResponse(HttpCall call, String url, ErrorCode failureCode) throws IOException {
    HttpURLConnection connection;
    int status;
    InputStream body;
    try {
      // During a rotation the other node may lack the new token, or have retired the old one.
      List<String> tokens = credentials.listClientTokens();
      connection = createRequest(url, tokens.getFirst());
      if (tokens.size() > 1
          && connection.getResponseCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
        connection.disconnect();
        connection = createRequest(url, tokens.getLast());
      }
      status = connection.getResponseCode();
      body = status == 200 ? connection.getInputStream() : connection.getErrorStream();
      if (body == null) {
        throw new IOException("status " + status);
      }
    } catch (IOException exception) {
      throw new WinnowException(
          failureCode, "Cannot read %s: %s".formatted(url, exception.getMessage()), exception);
    }
    try (body) {
      body.transferTo(
          call.startResponse(
              status, connection.getContentType(), connection.getContentLengthLong()));
    }
  }

  private HttpURLConnection createRequest(String url, String token) throws IOException {
    var connection = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection httpsConnection) {
      httpsConnection.setSSLSocketFactory(credentials.getSslContext().getSocketFactory());
    }
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }
}
