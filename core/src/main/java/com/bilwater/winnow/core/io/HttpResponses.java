package com.bilwater.winnow.core.io;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.net.HttpURLConnection;

/** Detects a response that ends inside its headers, which {@link HttpURLConnection} accepts. */
public final class HttpResponses {
  private static final int MIN_STATUS = 100;

  private HttpResponses() {}

  /**
   * Returns the body of a response of any status. Its first byte proves that the headers are
   * complete; a response without a body may still lack the headers after its length.
   *
   * @throws IOException if the response ends before a body that it should have
   */
  public static InputStream openBody(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    if (status < MIN_STATUS) {
      throw new EOFException("the response has no complete status line");
    }
    InputStream stream =
        status < HttpURLConnection.HTTP_BAD_REQUEST
            ? connection.getInputStream()
            : connection.getErrorStream();
    if (stream == null) {
      return InputStream.nullInputStream();
    }
    if (connection.getContentLengthLong() == 0
        || status == HttpURLConnection.HTTP_NO_CONTENT
        || connection.getRequestMethod().equals("HEAD")) {
      return stream;
    }
    PushbackInputStream body = new PushbackInputStream(stream);
    int firstByte = body.read();
    if (firstByte >= 0) {
      body.unread(firstByte);
    } else if (!"chunked".equalsIgnoreCase(connection.getHeaderField("Transfer-Encoding"))) {
      body.close();
      throw new EOFException("the response with status " + status + " ends before its body");
    }
    return body;
  }
}
