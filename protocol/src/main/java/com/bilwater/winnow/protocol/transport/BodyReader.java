package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads the {@link Body} that follows a received message. */
public interface BodyReader {
  /** Returns the number of unread body bytes. */
  long getRemainingBytes();

  /**
   * Fills {@code destination} up to its limit.
   *
   * @throws IOException if the body is shorter than that, or the connection fails or times out
   */
  void readFully(ByteBuffer destination) throws IOException;
}
