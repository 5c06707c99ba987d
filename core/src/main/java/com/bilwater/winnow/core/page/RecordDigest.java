package com.bilwater.winnow.core.page;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.stream.LongStream;

/**
 * Hashes records so that a rerun of a task can be compared with its first attempt. The digest of a
 * stream is the sum, over all values, of a hash of the value, its column and its record offset, so
 * it does not depend on batch boundaries. It is not cryptographic.
 */
public final class RecordDigest {
  private static final long ROW_KEY_INCREMENT = 0xd1b54a32d192ed03L;
  private static final int GROUP_ROWS = 4096;
  private static final long[] ROW_KEYS =
      LongStream.range(0, GROUP_ROWS).map(row -> row * ROW_KEY_INCREMENT).toArray();
  private static final ThreadLocal<long[]> GROUP =
      ThreadLocal.withInitial(() -> new long[GROUP_ROWS]);

  private RecordDigest() {}

  /** Returns the summand of {@code batch}, which starts at {@code offset} of a stream. */
  public static long hashBatch(RecordBatch batch, int streamIndex, long offset) {
    long sum = 0;
    int rowCount = batch.getRowCount();
    for (int column = 0; column < batch.getTypes().size(); column++) {
      long key = Hashing.deriveKey(streamIndex, column) + offset * ROW_KEY_INCREMENT;
      sum +=
          switch (batch.getTypes().get(column)) {
            case INT64 -> hashLongs(batch.getLongs(column), rowCount, key);
            case FLOAT64 ->
                hashWords(MemorySegment.ofArray(batch.getDoubles(column)), rowCount, key);
            case STRING -> hashStrings(batch.getStrings(column), rowCount, key);
          };
    }
    return sum;
  }

  private static long hashLongs(long[] values, int rowCount, long firstKey) {
    return rowCount <= GROUP_ROWS
        ? hashGroup(values, rowCount, firstKey)
        : hashWords(MemorySegment.ofArray(values), rowCount, firstKey);
  }

  private static long hashWords(MemorySegment values, int rowCount, long firstKey) {
    long[] group = GROUP.get();
    long sum = 0;
    for (int start = 0; start < rowCount; start += GROUP_ROWS) {
      int count = Math.min(GROUP_ROWS, rowCount - start);
      MemorySegment.copy(values, ValueLayout.JAVA_LONG, (long) start * Long.BYTES, group, 0, count);
      sum += hashGroup(group, count, firstKey + start * ROW_KEY_INCREMENT);
    }
    return sum;
  }

  /** C2 vectorizes neither a 64-bit induction variable nor the conversion of a double to bits. */
  private static long hashGroup(long[] words, int count, long firstKey) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += Hashing.mixBits(firstKey + ROW_KEYS[row] + words[row]);
    }
    return sum;
  }

  private static long hashStrings(StringColumn values, int rowCount, long firstKey) {
    long sum = 0;
    long key = firstKey;
    for (int row = 0; row < rowCount; row++, key += ROW_KEY_INCREMENT) {
      sum +=
          Hashing.hashBytes(key, values.getBytes(), values.getOffset(row), values.getLength(row));
    }
    return sum;
  }
}
