package com.bilwater.winnow.algorithms.kmeans.totals;

import com.bilwater.winnow.algorithms.kmeans.points.LongArray;
import com.bilwater.winnow.algorithms.kmeans.points.Rounding;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * A row count and a vector sum per cell, independent of the order and grouping of the terms.
 *
 * <p>The exponent range is cut into fixed bins of b bits (Demmel and Nguyen 2013). A cell keeps one
 * integer for the bin of its largest term and one for the bin below. There are no carries, so each
 * integer is an exact sum of the terms' digits in its bin. Each term is thus rounded by at most
 * 2^-b of the largest term of its own cell, whatever other cells hold. Up to 2^(63 - b) terms fit.
 */
public final class BinnedSums {
  public static final int MAX_BIN_BITS = 50;

  private static final int HEADER_LENGTH = 2;
  private static final int MIN_EXPONENT = -960;

  /** The unit of the lowest bin. A much smaller term is rounded to 0. */
  static final double MIN_TERM = Math.scalb(1.0, MIN_EXPONENT);

  /** Per cell: the row count, the bin, then a high and a low integer per component. */
  private final LongArray fields;

  private final int fieldCount;
  private final int binBits;
  private final double binRatio;

  /** The reciprocal of the unit of each bin. */
  private final double[] scales;

  BinnedSums(TaskMemory memory, int cellCount, int componentCount, int binBits) {
    fieldCount = getFieldCount(componentCount);
    fields = LongArray.allocate(memory, "sums", (long) cellCount * fieldCount);
    this.binBits = binBits;
    binRatio = Math.scalb(1.0, binBits);
    scales = new double[-2 * MIN_EXPONENT / binBits];
    for (int bin = 0; bin < scales.length; bin++) {
      scales[bin] = Math.scalb(1.0, -MIN_EXPONENT - bin * binBits);
    }
  }

  /** Returns the number of 64-bit fields of one cell, in memory and in a shuffle. */
  static int getFieldCount(int componentCount) {
    return HEADER_LENGTH + 2 * componentCount;
  }

  /**
   * Adds {@code terms[component][row]} to cell {@code cells[row]}, and overwrites {@code bounds}.
   *
   * @param bounds for each row, a bound on the magnitudes of its terms that depends only on the row
   */
  void addRows(int[] cells, double[][] terms, double[] bounds, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long index = (long) cells[row] * fieldCount;
      fields.set(index, fields.get(index) + 1);
    }
    if (terms.length > 0) {
      addTerms(cells, terms, bounds, rowCount);
    }
  }

  private void addTerms(int[] cells, double[][] terms, double[] bounds, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long start = (long) cells[row] * fieldCount;

      if (bounds[row] * scales[(int) fields.get(start + 1)] >= binRatio / 2) {
        raiseBin(start, (Math.getExponent(bounds[row]) + 1 - MIN_EXPONENT) / binBits);
      }
    }
    for (int row = 0; row < rowCount; row++) {
      bounds[row] = scales[(int) fields.get((long) cells[row] * fieldCount + 1)];
    }
    for (int component = 0; component < terms.length; component++) {
      addColumn(cells, HEADER_LENGTH + 2 * component, terms[component], bounds, rowCount);
    }
  }

  private void addColumn(int[] cells, int field, double[] terms, double[] rowScales, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double scaled = terms[row] * rowScales[row];
      long high = Rounding.roundToLong(scaled);
      long index = (long) cells[row] * fieldCount + field;
      long low = Rounding.roundToLong((scaled - (double) high) * binRatio);
      fields.set(index, fields.get(index) + high);
      fields.set(index + 1, fields.get(index + 1) + low);
    }
  }

  private void raiseBin(long start, long bin) {
    boolean adjacent = bin == fields.get(start + 1) + 1;
    fields.set(start + 1, bin);
    for (long index = start + HEADER_LENGTH; index < start + fieldCount; index += 2) {
      fields.set(index + 1, adjacent ? fields.get(index) : 0);
      fields.set(index, 0);
    }
  }

  /** Adds the cells [start, end) of {@code source}, which has the same layout. */
  void addCells(BinnedSums source, int start, int end) {
    for (long index = (long) start * fieldCount;
        index < (long) end * fieldCount;
        index += fieldCount) {
      long binDistance = addHeader(index, source.fields.get(index), source.fields.get(index + 1));
      for (long field = index + HEADER_LENGTH;
          binDistance < 2 && field < index + fieldCount;
          field += 2) {
        addToField(field + binDistance, source.fields.get(field));
        addToField(field + 1, (1 - binDistance) * source.fields.get(field + 1));
      }
    }
  }

  /** Adds the records that {@link #writePart} wrote, starting at {@code firstColumn}. */
  void mergeParts(int[] cells, int[] parts, int partLength, RecordBatch batch, int firstColumn) {
    long[] counts = batch.getLongs(firstColumn);
    long[] bins = batch.getLongs(firstColumn + 1);
    for (int row = 0; row < batch.getRowCount(); row++) {
      long start = (long) cells[row] * fieldCount;
      long binDistance = addHeader(start, counts[row], bins[row]);
      int offset = 2 * parts[row] * partLength;
      int end = Math.min(getFieldCount(partLength), fieldCount - offset);
      for (int field = HEADER_LENGTH; binDistance < 2 && field < end; field += 2) {
        long index = start + offset + field;
        addToField(index + binDistance, batch.getLongs(firstColumn + field)[row]);
        addToField(index + 1, (1 - binDistance) * batch.getLongs(firstColumn + field + 1)[row]);
      }
    }
  }

  /** Adds the header of a partial sum, and returns how far its bin is below that of the cell. */
  private long addHeader(long start, long rowCount, long bin) {
    addToField(start, rowCount);
    if (bin > fields.get(start + 1)) {
      raiseBin(start, bin);
    }
    return fields.get(start + 1) - bin;
  }

  /**
   * Writes the {@code partLength} components of a cell that start at {@code part * partLength}.
   * Only part 0 has the row count, and components beyond the last are 0.
   */
  void writePart(int cell, int part, int partLength, RowWriter writer, int firstColumn) {
    long start = (long) cell * fieldCount;
    int offset = 2 * part * partLength;
    writer.setLong(firstColumn, part == 0 ? fields.get(start) : 0);
    writer.setLong(firstColumn + 1, fields.get(start + 1));
    for (int field = HEADER_LENGTH; field < getFieldCount(partLength); field++) {
      writer.setLong(
          firstColumn + field,
          offset + field < fieldCount ? fields.get(start + offset + field) : 0);
    }
  }

  long getRowCount(int cell) {
    return fields.get((long) cell * fieldCount);
  }

  double getSum(int cell, int component) {
    long start = (long) cell * fieldCount;
    long index = start + HEADER_LENGTH + 2L * component;
    return ((double) fields.get(index) + (double) fields.get(index + 1) / binRatio)
        / scales[(int) fields.get(start + 1)];
  }

  private void addToField(long index, long value) {
    fields.set(index, fields.get(index) + value);
  }
}
