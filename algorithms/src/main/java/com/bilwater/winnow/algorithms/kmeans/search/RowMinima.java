package com.bilwater.winnow.algorithms.kmeans.search;

import java.util.Arrays;

/** The two smallest values of each row of a matrix that arrives by column. */
public final class RowMinima {
  /** A float holds every index below this exactly. */
  static final int MAX_COLUMN_COUNT = 1 << 24;

  private final float[] smallest;
  private final float[] secondSmallest;

  /** Floats, because the compiler vectorizes neither comparisons nor reinterpreted bits. */
  private final float[] smallestColumns;

  public RowMinima(int capacity) {
    smallest = new float[capacity];
    secondSmallest = new float[capacity];
    smallestColumns = new float[capacity];
  }

  public void resetRows() {
    Arrays.fill(smallest, Float.MAX_VALUE);
    Arrays.fill(secondSmallest, Float.MAX_VALUE);
    Arrays.fill(smallestColumns, 0);
  }

  /** Adds a column whose {@code index} is above those added before. */
  public void addColumn(float[] values, int index, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      secondSmallest[row] = Math.min(secondSmallest[row], Math.max(values[row], smallest[row]));
    }
    float column = index;
    for (int row = 0; row < rowCount; row++) {
      smallestColumns[row] =
          Math.max(
              smallestColumns[row], Math.min(column, (smallest[row] - values[row]) * 0x1p127f));
    }
    for (int row = 0; row < rowCount; row++) {
      smallest[row] = Math.min(smallest[row], values[row]);
    }
  }

  float getSmallest(int row) {
    return smallest[row];
  }

  float getSecondSmallest(int row) {
    return secondSmallest[row];
  }

  /** Returns the column of the smallest value, provided that the second exceeds it by 2^-100. */
  public int getSmallestColumn(int row) {
    return (int) smallestColumns[row];
  }
}
