package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Bulk bytes that follow a request or a reply. */
public interface Body extends AutoCloseable {
  Body EMPTY = of();

  /** Returns the exact number of bytes that {@link #writeTo} writes. */
  long getSizeBytes();

  /** Writes the bytes. For a request this may be called twice, and must write the same bytes. */
  void writeTo(BodyWriter writer) throws IOException;

  /** Releases resources. The transport calls it once, whether or not the body was sent. */
  @Override
  default void close() throws IOException {}

  /** Returns a body of the remaining bytes of {@code buffers}, whose positions do not change. */
  static Body of(ByteBuffer... buffers) {
    return new Body() {
      @Override
      public long getSizeBytes() {
        long sizeBytes = 0;
        for (ByteBuffer buffer : buffers) {
          sizeBytes += buffer.remaining();
        }
        return sizeBytes;
      }

      @Override
      public void writeTo(BodyWriter writer) throws IOException {
        for (ByteBuffer buffer : buffers) {
          writer.write(buffer.duplicate());
        }
      }
    };
  }
}
