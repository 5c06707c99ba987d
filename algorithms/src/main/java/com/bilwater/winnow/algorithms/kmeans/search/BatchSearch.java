package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;

/** A fast exact nearest-center search that may leave some rows to the {@link PointTree}. */
interface BatchSearch {
  /**
   * Sets the nearest center and the squared distance of each row, or the center {@link
   * PointTree#NOT_FOUND}, and returns the number of rows that got the latter.
   */
  int findNearest(PointBatch batch);
}
