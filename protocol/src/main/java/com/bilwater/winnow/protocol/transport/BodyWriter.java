package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The destination of a {@link Body}. */
public interface BodyWriter {
  /** Writes all remaining bytes of {@code source}. */
  void write(ByteBuffer source) throws IOException;
}
