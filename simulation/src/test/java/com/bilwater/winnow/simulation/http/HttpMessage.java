package com.bilwater.winnow.simulation.http;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.runtime.StreamSocket;
import com.sun.net.httpserver.Headers;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * A whole request or response, as it crosses a simulated socket.
 *
 * @param subject the method and URI of a request, or the status of a response
 * @param truncated whether the server has dropped the connection after {@code body}
 */
@SuppressWarnings("ArrayRecordComponent")
record HttpMessage(
    List<String> subject, Map<String, List<String>> headers, byte[] body, boolean truncated) {
  static HttpMessage readFrom(StreamSocket socket) throws IOException {
    int byteCount = readFully(socket, Integer.BYTES).getInt(0);
    return RecordCodec.decode(HttpMessage.class, readFully(socket, byteCount).array());
  }

  void writeTo(StreamSocket socket) throws IOException {
    byte[] bytes = RecordCodec.encode(HttpMessage.class, this);
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + bytes.length);
    frame.putInt(bytes.length).put(bytes).flip();
    while (frame.hasRemaining()) {
      socket.write(frame);
    }
  }

  Headers parseHeaders() {
    Headers parsed = new Headers();
    headers.forEach(parsed::put);
    return parsed;
  }

  private static ByteBuffer readFully(StreamSocket socket, int byteCount) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    while (buffer.hasRemaining()) {
      if (socket.read(buffer) < 0) {
        throw new EOFException("The peer has closed the connection");
      }
    }
    return buffer;
  }
}
