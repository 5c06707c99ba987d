package com.bilwater.winnow.server.storage;

import java.io.IOException;

/** The operating system failed a read of an open block file, possibly only for a while. */
final class UnreadableBlockException extends IOException {
  UnreadableBlockException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
