package com.bilwater.winnow.runtime;

import java.nio.file.Path;

/** A simulated file system implements this in place of {@code posix_fadvise}. */
public interface PageCacheModel {
  /**
   * Drops the clean cached pages of a range. A {@code byteCount} of 0 extends to the file's end.
   */
  void evictRange(Path file, long offset, long byteCount);
}
