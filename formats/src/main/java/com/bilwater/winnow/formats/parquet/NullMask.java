package com.bilwater.winnow.formats.parquet;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.formats.compression.Workspace;
import java.lang.foreign.MemorySegment;

/** The nulls of one page, as one bit per value in the column's workspace. */
final class NullMask {
  private final MemorySegment words;
  private int nullCount;

  NullMask(Workspace workspace, int valueCount) {
    words =
        workspace
            .allocateBytes(Math.ceilDiv(valueCount, Long.SIZE) * (long) Long.BYTES)
            .fill((byte) 0);
  }

  void markNulls(int start, int count) {
    for (int index = start; index < start + count; index++) {
      words.setAtIndex(JAVA_LONG_UNALIGNED, index / Long.SIZE, getWord(index) | 1L << index);
    }
    nullCount += count;
  }

  int getNullCount() {
    return nullCount;
  }

  boolean isNull(int index) {
    return (getWord(index) >>> index & 1) != 0;
  }

  /**
   * Returns how many values from {@code start} on, at most {@code maxCount}, are like the first in
   * being null or not.
   */
  int measureRun(int start, int maxCount) {
    long inversion = isNull(start) ? -1 : 0;
    int index = start;
    while (index - start < maxCount) {
      long differences = (getWord(index) ^ inversion) >>> index;
      if (differences != 0) {
        index += Long.numberOfTrailingZeros(differences);
        break;
      }
      index += Long.SIZE - index % Long.SIZE;
    }
    return Math.min(maxCount, index - start);
  }

  private long getWord(int index) {
    return words.getAtIndex(JAVA_LONG_UNALIGNED, index / Long.SIZE);
  }
}
