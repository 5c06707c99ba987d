package com.bilwater.winnow.server.http;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One request to an {@link HttpEndpoint} and its response. Every read and write has a timeout. */
public final class HttpCall {
  private static final long MAX_DISCARDED_BYTES = 256L << 20;

  private final HttpExchange exchange;
  private final StallWatchdog.Deadline deadline;
  private Map<String, String> pathParameters = Map.of();
  private AccessCheck accessCheck = () -> {};

  /** Throws, which closes the connection, once the request's credential is revoked. */
  @FunctionalInterface
  interface AccessCheck {
    void requireAccess() throws IOException;
  }

  HttpCall(HttpExchange exchange, StallWatchdog.Deadline deadline) {
    this.exchange = exchange;
    this.deadline = deadline;
  }

  /** Returns the exchange, for its URI and headers. Its own streams have no timeout. */
  public HttpExchange getExchange() {
    return exchange;
  }

  /** Returns whether the client asked for the headers of a GET request without its body. */
  public boolean isHeadRequest() {
    return exchange.getRequestMethod().equals("HEAD");
  }

  /** Returns the path segment that the route's template calls <code>{name}</code>. */
  public String getPathParameter(String name) {
    return requireNonNull(pathParameters.get(name), name);
  }

  /** Returns a path segment as an integer, or refuses the request. */
  public long getLongPathParameter(String name) {
    return parseLong(name, getPathParameter(name));
  }

  /** Returns the first value of a query parameter, or null. */
  public @Nullable String getQueryParameter(String name) {
    String query = exchange.getRequestURI().getRawQuery();
    for (String pair : query == null ? new String[0] : query.split("&", -1)) {
      if (pair.startsWith(name + "=")) {
        return URLDecoder.decode(pair.substring(name.length() + 1), UTF_8);
      }
    }
    return null;
  }

  /** Returns a query parameter as an integer, or refuses the request. */
  public long getLongQueryParameter(String name, long defaultValue) {
    String value = getQueryParameter(name);
    return value == null ? defaultValue : parseLong(name, value);
  }

  /** Returns a query parameter that is false by default, or refuses the request. */
  public boolean getBooleanQueryParameter(String name) {
    String value = Objects.requireNonNullElse(getQueryParameter(name), "false");
    requireValid(value.matches("true|false"), name, "'" + value + "'", "true or false");
    return value.equals("true");
  }

  /** Returns the request body; the caller must limit its size. */
  public InputStream openRequestBody() {
    return deadline.guardInput(exchange.getRequestBody(), accessCheck);
  }

  /** Sets a response header. */
  public void setHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  /**
   * Sends the headers and returns the response body, which ends when the handler returns. If the
   * handler throws instead, the connection is dropped, so the client sees an incomplete body.
   *
   * @param byteCount the size of the body, or -1 if it is unknown
   */
  public OutputStream startResponse(int status, String contentType, long byteCount)
      throws IOException {
    accessCheck.requireAccess();
    setHeader("Content-Type", contentType);
    setHeader("X-Content-Type-Options", "nosniff");
    setHeader("Cache-Control", "no-store");
    deadline.arm();
    if (isHeadRequest()) {
      if (byteCount >= 0) {
        setHeader("Content-Length", Long.toString(byteCount));
      }
      exchange.sendResponseHeaders(status, -1);
      deadline.disarm();
      return OutputStream.nullOutputStream();
    }
    // To the JDK, 0 means an unknown size and -1 means an empty body.
    exchange.sendResponseHeaders(status, byteCount > 0 ? byteCount : -1 - byteCount);
    deadline.disarm();
    return deadline.guardOutput(exchange.getResponseBody(), accessCheck);
  }

  /** Sends a complete response. */
  public void sendBytes(int status, String contentType, byte[] body) throws IOException {
    startResponse(status, contentType, body.length).write(body);
  }

  /** Sends a plain text response. */
  public void sendText(int status, String text) throws IOException {
    sendBytes(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  /** Sends a JSON document. */
  public void sendJson(int status, String json) throws IOException {
    sendBytes(status, "application/json", json.getBytes(UTF_8));
  }

  /** Sends status 307. */
  public void sendRedirect(String url) throws IOException {
    setHeader("Location", url);
    sendText(307, "");
  }

  /** Sends {@code reason} as JSON, with the status that corresponds to its code. */
  public void sendError(Reason reason) throws IOException {
    int status =
        switch (reason.code()) {
          case UNAUTHENTICATED -> 401;
          case JOB_NOT_FOUND -> 404;
          case JOB_NOT_FINISHED, REQUEST_ID_CONFLICT, INPUT_CHANGED, STALE_EPOCH -> 409;
          case RESULT_LOST -> 410;
          case INPUT_LIMIT_EXCEEDED -> 413;
          case INTERNAL_ERROR -> 500;
          case CLUSTER_UNAVAILABLE, BLOCK_UNAVAILABLE -> 503;
          case INSUFFICIENT_DISK -> 507;
          default -> 400;
        };
    sendError(status, reason);
  }

  /** Sends {@code reason} as JSON; throws if a response has already started. */
  public void sendError(int status, Reason reason) throws IOException {
    if (exchange.getResponseCode() != -1) {
      throw new IOException("The response failed after it had started: " + reason.message());
    }
    if (status != 401) {
      // Closing a connection with unread input resets it, and the client would lose the reason.
      discardRequestBody();
    }
    JsonObject json = new JsonObject();
    json.addProperty("code", reason.code().name());
    json.addProperty("message", reason.message());
    sendJson(status, json.toString());
  }

  /** Runs {@code accessCheck} after each later read and before each later write. */
  void setAccessCheck(AccessCheck accessCheck) {
    this.accessCheck = accessCheck;
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }

  /** Reads the rest of the request body, up to a limit. */
  public void discardRequestBody() throws IOException {
    InputStream body = openRequestBody();
    byte[] buffer = new byte[8192];
    long discardedBytes = 0;
    while (discardedBytes < MAX_DISCARDED_BYTES && body.readNBytes(buffer, 0, buffer.length) > 0) {
      discardedBytes += buffer.length;
    }
  }

  private static long parseLong(String name, String value) {
    try {
      return Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER, name + " is '" + value + "' but must be an integer", e);
    }
  }
}
