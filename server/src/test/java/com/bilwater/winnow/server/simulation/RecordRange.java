package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.hash.Hashing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands for consecutive records of the stream {@code streamKey}, so that a task takes constant
 * time per range. The checksums of adjacent ranges add up to the checksum of their union.
 *
 * @param tail the last of the {@code recordCount} records, if those are from elsewhere
 */
record RecordRange(long streamKey, long offset, long recordCount, @Nullable RecordRange tail) {
  RecordRange(long streamKey, long offset, long recordCount) {
    this(streamKey, offset, recordCount, null);
  }

  private long countHeadRecords() {
    return recordCount - (tail == null ? 0 : tail.recordCount);
  }

  long getChecksum() {
    return Hashing.hashLong(streamKey, offset + countHeadRecords())
        - Hashing.hashLong(streamKey, offset)
        + (tail == null ? 0 : tail.getChecksum());
  }

  RecordRange appendRange(RecordRange next) {
    boolean adjacent =
        tail == null && streamKey == next.streamKey && offset + recordCount == next.offset;
    return new RecordRange(
        streamKey,
        offset,
        recordCount + next.recordCount,
        adjacent ? next.tail : tail == null ? next : tail.appendRange(next));
  }

  RecordRange sliceRange(long start, long count) {
    Objects.checkFromIndexSize(start, count, recordCount);
    long headCount = countHeadRecords();
    if (tail == null || start + count <= headCount) {
      return new RecordRange(streamKey, offset + start, count);
    }
    return start >= headCount
        ? tail.sliceRange(start - headCount, count)
        : new RecordRange(
            streamKey, offset + start, count, tail.sliceRange(0, start + count - headCount));
  }
}
