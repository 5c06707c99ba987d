package com.bilwater.winnow.stores.source;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Random access to the bytes of one input file. Used by one thread. */
public interface ByteSource extends Closeable {
  /** The largest gap between reads that costs less to read through than another request. */
  int MAX_GAP_BYTES = 64 * 1024;

  /**
   * Reads at least one byte at {@code position} into {@code target}, and advances the target.
   *
   * @return the number of bytes read, or -1 at the end of the file
   */
  int readBytes(long position, ByteBuffer target) throws IOException;

  /**
   * Hints that {@code ranges} are read next, each sequentially, and that they are started in this
   * order. It replaces the previous hint.
   */
  default void announceRanges(List<ByteRange> ranges) {}

  /** Throws {@code INPUT_CHANGED} if the file differs from the version that was listed. */
  default void checkUnchanged() throws IOException {}
}
