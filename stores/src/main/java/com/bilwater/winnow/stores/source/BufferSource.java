package com.bilwater.winnow.stores.source;

import java.nio.ByteBuffer;

/** The bytes of {@code buffer} before its limit. */
public record BufferSource(ByteBuffer buffer) implements ByteSource {
  @Override
  public int readBytes(long position, ByteBuffer target) {
    if (position >= buffer.limit()) {
      return -1;
    }
    int byteCount = Math.min(target.remaining(), buffer.limit() - (int) position);
    target.put(buffer.slice((int) position, byteCount));
    return byteCount;
  }

  @Override
  public void close() {}
}
