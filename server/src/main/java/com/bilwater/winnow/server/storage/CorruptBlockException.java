package com.bilwater.winnow.server.storage;

import java.io.IOException;

/** Bytes of a block failed verification. */
final class CorruptBlockException extends IOException {
  CorruptBlockException(String message) {
    super(message);
  }
}
