package com.bilwater.winnow.server.storage.store;

import java.io.IOException;

/** Bytes of a block failed verification. */
public final class CorruptBlockException extends IOException {
  CorruptBlockException(String message) {
    super(message);
  }
}
