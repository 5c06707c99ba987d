package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.CenterGrid;
import java.util.Arrays;

/** Upper bounds on the squared distance to the nearest candidate, which need no search. */
public interface DistanceBounds {
  /** Returns the bounds that suit {@code space}. Without candidates, every distance is 1. */
  static DistanceBounds create(PointSpace space, PointSet candidates, DistinctSample sample) {
    if (candidates.getCount() == 0) {
      return batch -> Arrays.fill(batch.squaredDistances, 1);
    }
    return space.dimensionCount() <= CenterGrid.MAX_DIMENSION_COUNT
        ? new CellBounds(space, candidates, sample)
        : new PivotBounds(candidates);
  }

  /** Sets the squared distances of {@code batch} to the bounds of its positions. */
  void computeBounds(PointBatch batch);

  /** Tightens later bounds with the exact squared distances of a searched {@code batch}. */
  default void recordDistances(PointBatch batch) {}
}
