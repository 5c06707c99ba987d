package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.StringIdHasher;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The one-to-one map from a job's string ids to integers: {@link StringIdHasher}, except that names
 * that share a hash are numbered -1, -2 and so on, in sorted order.
 */
final class NameIds {
  static final List<ColumnType> NAME_TYPES = List.of(ColumnType.STRING);

  /** Tasks keep colliding names on the heap. 10^9 names are expected to have 0.1 of them. */
  static final int MAX_COLLIDING_NAMES = 256;

  private final NameHash hash;
  private final List<ByteBuffer> collidingNames = new ArrayList<>();

  /** Reads the colliding names: the task's broadcast runs from {@code firstRun} on. */
  NameIds(NameHash hash, TaskContext context, int firstRun) {
    this.hash = hash;
    if (firstRun == context.getBroadcast().size()) {
      return;
    }
    RecordBatch batch = new RecordBatch(NAME_TYPES, 1);
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader =
        context.openBroadcast(
            firstRun, context.getBroadcast().size(), TaskContext.MIN_READ_BUFFER_BYTES)) {
      while (reader.readBatch(batch)) {
        StringColumn names = batch.getStrings(0);
        collidingNames.add(ByteBuffer.wrap(Arrays.copyOf(names.getBytes(), names.getLength(0))));
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
    Collections.sort(collidingNames);
  }

  /** Returns the id of a value that is not an address. */
  long getId(StringColumn names, int row) {
    int index = findCollidingName(names, row);
    return index >= 0 ? -1L - index : hash.hashName(names, row);
  }

  /** Stores the ids of the first {@code count} values, which may be addresses. */
  void computeIds(StringIdHasher hasher, StringColumn values, int count, long[] ids) {
    hasher.computeIds(values, count, ids);
    for (int row = 0; row < count && !collidingNames.isEmpty(); row++) {
      int index = findCollidingName(values, row);
      ids[row] = index >= 0 ? -1L - index : ids[row];
    }
  }

  private int findCollidingName(StringColumn names, int row) {
    return collidingNames.isEmpty()
        ? -1
        : Collections.binarySearch(
            collidingNames,
            ByteBuffer.wrap(names.getBytes(), names.getOffset(row), names.getLength(row)));
  }

  /** Returns the failure of a job that has more colliding names than chance can explain. */
  static WinnowException createCollisionError() {
    return new WinnowException(
        ErrorCode.INPUT_LIMIT_EXCEEDED,
        "Vertex names with colliding hashes exceed the task memory or the limit of %d names; submit the job with another --seed"
            .formatted(MAX_COLLIDING_NAMES));
  }
}
