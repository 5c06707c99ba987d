package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;

/**
 * Hashes records so that a rerun of a task can be compared with its first attempt. The digest of a
 * stream is the sum, over all values, of a hash of the value, its column and its record offset, so
 * it does not depend on batch boundaries. It is not cryptographic.
 */
final class RecordDigest {
  private static final long ROW_KEY_INCREMENT = 0xd1b54a32d192ed03L;

  private RecordDigest() {}

  /** Returns the summand of {@code batch}, which starts at {@code offset} of a stream. */
  static long hashBatch(RecordBatch batch, int streamIndex, long offset) {
    long sum = 0;
    int rowCount = batch.getRowCount();
    for (int column = 0; column < batch.getTypes().size(); column++) {
      long key = Hashing.deriveKey(streamIndex, column) + offset * ROW_KEY_INCREMENT;
      sum +=
          switch (batch.getTypes().get(column)) {
            case INT64 -> hashLongs(batch.getLongs(column), rowCount, key);
            case FLOAT64 -> hashDoubles(batch.getDoubles(column), rowCount, key);
            case STRING -> hashStrings(batch.getStrings(column), rowCount, key);
          };
    }
    return sum;
  }

  private static long hashLongs(long[] values, int rowCount, long firstKey) {
    long sum = 0;
    long key = firstKey;
    for (int row = 0; row < rowCount; row++, key += ROW_KEY_INCREMENT) {
      sum += Hashing.mixBits(key + values[row]);
    }
    return sum;
  }

  private static long hashDoubles(double[] values, int rowCount, long firstKey) {
    long sum = 0;
    long key = firstKey;
    for (int row = 0; row < rowCount; row++, key += ROW_KEY_INCREMENT) {
      sum += Hashing.mixBits(key + Double.doubleToLongBits(values[row]));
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
