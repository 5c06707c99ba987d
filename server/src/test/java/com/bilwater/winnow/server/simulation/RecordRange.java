package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.hash.Hashing;
import java.util.Objects;

/**
 * Stands for consecutive records of the stream {@code streamKey}, so that a task takes constant
 * time per range. The checksums of adjacent ranges add up to the checksum of their union.
 */
record RecordRange(long streamKey, long offset, long recordCount) {
  long getChecksum() {
    return Hashing.hashLong(streamKey, offset + recordCount) - Hashing.hashLong(streamKey, offset);
  }

  RecordRange sliceRange(long start, long count) {
    Objects.checkFromIndexSize(start, count, recordCount);
    return new RecordRange(streamKey, offset + start, count);
  }
}
