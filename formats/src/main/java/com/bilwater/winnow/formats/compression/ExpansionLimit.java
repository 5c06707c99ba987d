package com.bilwater.winnow.formats.compression;

import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;

/** Bounds the bytes that one read of a file decompresses, by the size of the file. */
public final class ExpansionLimit {
  /** About the ratio of gzip for one repeated byte. */
  private static final int MAX_RATIO = 1000;

  private static final long MIN_LIMIT_BYTES = 256L << 20;

  private final OpenFile file;
  private final long limitBytes;
  private long decompressedBytes;

  public ExpansionLimit(OpenFile file) {
    this.file = file;
    limitBytes = Math.max(MIN_LIMIT_BYTES, MAX_RATIO * file.getSizeBytes());
  }

  /** Counts decompressed bytes, and refuses the file once they exceed the limit. */
  public void addBytes(long byteCount) {
    decompressedBytes += byteCount;
    if (decompressedBytes > limitBytes) {
      throw InputErrors.createLimitExceeded(
          file.getLocation(),
          "its %d bytes decompress to more than the limit of %d bytes; if that is intended, store it uncompressed or as several parts"
              .formatted(file.getSizeBytes(), limitBytes));
    }
  }
}
