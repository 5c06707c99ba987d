package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.runtime.StreamSocket;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * A blocking socket during its handshake. Output is buffered until the next read, which saves
 * packets. Input is not, because the frames that follow belong to an event loop.
 */
final class HandshakeSocket {
  private final StreamSocket socket;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  HandshakeSocket(StreamSocket socket) {
    this.socket = socket;
  }

  void writeBytes(byte[] bytes) {
    output.writeBytes(bytes);
  }

  void flushOutput() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(output.toByteArray());
    output.reset();
    while (bytes.hasRemaining()) {
      socket.write(bytes);
    }
  }

  void readFully(ByteBuffer destination) throws IOException {
    flushOutput();
    while (destination.hasRemaining()) {
      if (socket.read(destination) < 0) {
        throw new EOFException("Connection closed by the peer");
      }
    }
  }

  OutputStream getOutput() {
    return output;
  }

  InputStream getInput() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        ByteBuffer value = ByteBuffer.allocate(1);
        readFully(value);
        return Byte.toUnsignedInt(value.get(0));
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        readFully(ByteBuffer.wrap(bytes, offset, length));
        return length;
      }
    };
  }
}
