package com.bilwater.winnow.formats.compression;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/** A stream over a decoder that produces one off-heap block at a time. */
abstract class BlockInputStream extends InputStream {
  private MemorySegment block = MemorySegment.NULL;
  private long position;

  /** Returns the next block, which may be empty, or null at the end of the data. */
  abstract @Nullable MemorySegment decodeBlock() throws IOException;

  @Override
  public final int read() throws IOException {
    byte[] value = readNBytes(1);
    return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public final int read(byte[] target, int offset, int length) throws IOException {
    while (position == block.byteSize() && length > 0) {
      MemorySegment nextBlock = decodeBlock();
      if (nextBlock == null) {
        return -1;
      }
      block = nextBlock;
      position = 0;
    }
    int byteCount = (int) Math.min(length, block.byteSize() - position);
    MemorySegment.copy(block, ValueLayout.JAVA_BYTE, position, target, offset, byteCount);
    position += byteCount;
    return byteCount;
  }
}
