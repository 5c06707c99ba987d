package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A blocking byte stream in both directions, plaintext or encrypted, used by one thread at once.
 */
interface ByteStream extends BodyWriter {
  void readFully(ByteBuffer destination) throws IOException;

  /** Sends buffered output. */
  void flush() throws IOException;

  /** Gives up buffers that hold no data; returns whether input remains buffered. */
  boolean releaseBuffers();
}
