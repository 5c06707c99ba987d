package com.bilwater.winnow.formats.source;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Random access to the bytes of one input file. Used by one thread. */
public interface ByteSource extends Closeable {
  /**
   * Reads at least one byte at {@code position} into {@code target}, and advances the target.
   *
   * @return the number of bytes read, or -1 at the end of the file
   */
  int readBytes(long position, ByteBuffer target) throws IOException;

  /** Throws {@code INPUT_CHANGED} if the file differs from the version that was listed. */
  default void checkUnchanged() throws IOException {}
}
