package com.bilwater.winnow.server.storage.store;

import java.io.IOException;

/** The operating system failed a read of an open block file, possibly only for a while. */
public final class UnreadableBlockException extends IOException {
  UnreadableBlockException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
