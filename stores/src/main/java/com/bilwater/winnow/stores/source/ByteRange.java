package com.bilwater.winnow.stores.source;

/** The bytes [startByte, endByte) of a file. */
public record ByteRange(long startByte, long endByte) {
  public long getByteCount() {
    return endByte - startByte;
  }
}
