package com.bilwater.winnow.simulation.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.TreeMap;

/** A request that has arrived in full, and the buffer for its response. */
final class SimulatedExchange extends HttpExchange {
  private final HttpMessage request;
  private final Headers requestHeaders;
  private final InputStream requestBody;
  private final Headers responseHeaders = new Headers();
  private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream();
  private int status = -1;
  private long declaredBytes;

  SimulatedExchange(HttpMessage request) {
    this.request = request;
    requestHeaders = request.parseHeaders();
    requestBody = new ByteArrayInputStream(request.body());
  }

  /** Returns the response, which is truncated if the handler has failed or written too little. */
  HttpMessage createResponse(boolean failed) {
    return new HttpMessage(
        List.of(Integer.toString(status)),
        new TreeMap<>(responseHeaders),
        responseBody.toByteArray(),
        declaredBytes > 0 ? responseBody.size() != declaredBytes : failed && declaredBytes == 0);
  }

  @Override
  public void sendResponseHeaders(int newStatus, long byteCount) {
    status = newStatus;
    declaredBytes = byteCount;
    if (byteCount != 0 && !getRequestMethod().equals("HEAD")) {
      responseHeaders.set("Content-Length", Long.toString(Math.max(0, byteCount)));
    }
  }

  @Override
  public Headers getRequestHeaders() {
    return requestHeaders;
  }

  @Override
  public Headers getResponseHeaders() {
    return responseHeaders;
  }

  @Override
  public URI getRequestURI() {
    return URI.create(request.subject().getLast());
  }

  @Override
  public String getRequestMethod() {
    return request.subject().getFirst();
  }

  @Override
  public InputStream getRequestBody() {
    return requestBody;
  }

  @Override
  public OutputStream getResponseBody() {
    return responseBody;
  }

  @Override
  public int getResponseCode() {
    return status;
  }

  @Override
  public String getProtocol() {
    return "HTTP/1.1";
  }

  @Override
  public void close() {}

  @Override
  public HttpContext getHttpContext() {
    throw new UnsupportedOperationException();
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    throw new UnsupportedOperationException();
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Object getAttribute(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setAttribute(String name, Object value) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setStreams(InputStream input, OutputStream output) {
    throw new UnsupportedOperationException();
  }

  @Override
  public HttpPrincipal getPrincipal() {
    throw new UnsupportedOperationException();
  }
}
