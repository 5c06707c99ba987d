package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;

/**
 * Finds a column whose first values are distinct integers, as those of a key are. It throws {@link
 * ReadStoppedException} once further rows cannot change its verdict.
 */
final class KeyDetector implements RecordWriter {
  /** Each column takes 128 KiB of heap. */
  static final int MAX_COLUMN_COUNT = 32;

  /** The parts that a cluster's inspection is sure to receive. */
  static final int MAX_PART_COUNT = 256;

  /** Fewer measurements may be distinct by chance. */
  private static final int MIN_ROW_COUNT = 1000;

  /** Uniform integers below 10^7 have a duplicate in this many rows with probability 0.999998. */
  private static final int MAX_ROW_COUNT = 16_384;

  /** From this magnitude on, distinct integers may be equal as doubles. */
  private static final double MIN_ROUNDED_MAGNITUDE = 0x1p53;

  /** By column, its values so far in ascending order. */
  private final double[][] values;

  private final BitSet candidates = new BitSet();
  private int rowCount;

  KeyDetector(int columnCount) {
    values = new double[columnCount][MAX_ROW_COUNT];
    candidates.set(0, columnCount);
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    int addedCount = Math.min(batch.getRowCount(), MAX_ROW_COUNT - rowCount);
    for (int column : candidates.stream().toArray()) {
      System.arraycopy(batch.getDoubles(column), 0, values[column], rowCount, addedCount);
      Arrays.sort(values[column], 0, rowCount + addedCount);
      candidates.set(column, areDistinctIntegers(values[column], rowCount + addedCount));
    }
    rowCount += addedCount;
    if (candidates.isEmpty() || rowCount == MAX_ROW_COUNT) {
      throw new ReadStoppedException();
    }
  }

  private static boolean areDistinctIntegers(double[] sortedValues, int count) {
    for (int index = 0; index < count; index++) {
      double value = sortedValues[index];
      if (value != Math.rint(value)
          || (index > 0
              && value == sortedValues[index - 1]
              && Math.abs(value) < MIN_ROUNDED_MAGNITUDE)) {
        return false;
      }
    }
    return true;
  }

  int getRowCount() {
    return rowCount;
  }

  OptionalInt findKeyColumn() {
    return rowCount < MIN_ROW_COUNT ? OptionalInt.empty() : candidates.stream().findFirst();
  }
}
