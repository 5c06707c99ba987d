package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;

/** A seeded hash of vertex names to non-negative ids. Tests clear bits of {@code mask}. */
record NameHash(long key, long mask) {
  static final int BIT_COUNT = Long.SIZE - 1;

  /** Tasks keep colliding names on the heap. 10^9 names are expected to have 0.1 of them. */
  static final int MAX_COLLIDING_NAMES = 256;

  long hashName(StringColumn names, int row) {
    return Hashing.hashBytes(key, names.getBytes(), names.getOffset(row), names.getLength(row))
        & mask;
  }

  /** Returns the failure of a job that has more colliding names than chance can explain. */
  static WinnowException createCollisionError() {
    return new WinnowException(
        ErrorCode.INPUT_LIMIT_EXCEEDED,
        "Vertex names with colliding hashes exceed the task memory or the limit of %d names; submit the job with another --seed"
            .formatted(MAX_COLLIDING_NAMES));
  }
}
