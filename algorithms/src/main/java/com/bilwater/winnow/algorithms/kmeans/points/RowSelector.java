package com.bilwater.winnow.algorithms.kmeans.points;

/** Chooses the input rows that a {@link PointReader} converts and returns. */
public interface RowSelector {
  /**
   * Writes the ascending indexes of the selected rows of {@code batch} to {@code rows}, and returns
   * their count. It may replace the weights. Geographic coordinates are still in degrees.
   *
   * @param firstRow the row number, in the whole input, of the first row of the batch
   */
  int selectRows(PointBatch batch, long firstRow, int[] rows);
}
