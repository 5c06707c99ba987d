package com.bilwater.winnow.server.storage.store;

import java.io.IOException;

/** A worker has no replica of a block, possibly because it has just deleted a corrupt one. */
public final class MissingBlockException extends IOException {
  public MissingBlockException(BlockKey key) {
    super("The replica of " + key + " is absent or corrupt");
  }
}
