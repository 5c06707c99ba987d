package com.bilwater.winnow.runtime;

import java.io.Closeable;
import java.io.IOException;

/** A listening TCP port. Closing it, from any thread, fails a blocked {@link #acceptSocket}. */
public interface StreamListener extends Closeable {
  int getPort();

  boolean isOpen();

  /** Waits for a connection, and returns its connected socket. */
  StreamSocket acceptSocket() throws IOException;
}
