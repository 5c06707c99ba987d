package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.StringIdHasher;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The one-to-one map from a job's string ids to integers: {@link StringIdHasher}, except that names
 * that share a hash are numbered -1, -2 and so on, in sorted order.
 */
final class NameIds {
  static final List<ColumnType> NAME_TYPES = List.of(ColumnType.STRING);

  /** Tasks keep colliding names on the heap. 10^9 names are expected to have 0.1 of them. */
  static final int MAX_COLLIDING_NAMES = 256;

  private final NameHash hash;
  private final List<CollidingName> collidingNames;
  private final long[] sortedHashes;

  NameIds(NameHash hash, List<CollidingName> collidingNames) {
    this.hash = hash;
    this.collidingNames = collidingNames;
    sortedHashes = collidingNames.stream().mapToLong(CollidingName::hash).sorted().toArray();
  }

  /** Returns the id of a value that is not an address. */
  long getId(StringColumn names, int row) {
    return convertHash(hash.hashName(names, row), names, row);
  }

  /** Stores the ids of the first {@code count} values, which may be addresses. */
  void computeIds(StringIdHasher hasher, StringColumn values, int count, long[] ids) {
    hasher.computeIds(values, count, ids);
    for (int row = 0; row < count && !collidingNames.isEmpty(); row++) {
      ids[row] = convertHash(ids[row], values, row);
    }
  }

  boolean hasCollision(long nameHash) {
    return Arrays.binarySearch(sortedHashes, nameHash) >= 0;
  }

  private long convertHash(long nameHash, StringColumn names, int row) {
    if (!hasCollision(nameHash)) {
      return nameHash;
    }
    long fingerprint =
        CollidingName.computeFingerprint(
            names.getBytes(), names.getOffset(row), names.getLength(row));
    int index = collidingNames.indexOf(new CollidingName(nameHash, fingerprint));
    return -1L - Objects.checkIndex(index, collidingNames.size());
  }

  /** Returns the failure of a job that has more colliding names than chance can explain. */
  static WinnowException createCollisionError() {
    return new WinnowException(
        ErrorCode.INPUT_LIMIT_EXCEEDED,
        "Vertex names with colliding hashes exceed the task memory or the limit of %d names; submit the job with another --seed"
            .formatted(MAX_COLLIDING_NAMES));
  }
}
