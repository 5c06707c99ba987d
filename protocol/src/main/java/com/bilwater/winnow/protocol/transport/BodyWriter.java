package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** The destination of a {@link Body}. */
public interface BodyWriter {
  /** Writes all remaining bytes of {@code source}; without TLS, a direct buffer is not copied. */
  void write(ByteBuffer source) throws IOException;

  /** Writes a range of {@code file}, with {@code sendfile} unless TLS is on. */
  void transferFrom(FileChannel file, long position, long byteCount) throws IOException;
}
