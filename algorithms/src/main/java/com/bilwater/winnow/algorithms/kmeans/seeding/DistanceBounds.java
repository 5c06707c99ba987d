package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.CenterGrid;
import java.util.Arrays;
import java.util.function.Supplier;

/** Upper bounds on the squared distance to the nearest candidate, which need no search. */
public interface DistanceBounds {
  /**
   * Returns a supplier of one thread's bounds that suit {@code space}. Without candidates, every
   * distance is 1.
   */
  static Supplier<DistanceBounds> createSupplier(
      PointSpace space, PointSet candidates, DistinctSample sample) {
    if (candidates.getCount() == 0) {
      return () -> batch -> Arrays.fill(batch.squaredDistances, 1);
    }
    if (space.dimensionCount() > CenterGrid.MAX_DIMENSION_COUNT) {
      PivotBounds bounds = new PivotBounds(candidates);
      return () -> bounds;
    }
    CandidatePositions positions = CandidatePositions.create(candidates, space.geographic());
    return () -> new CellBounds(positions, sample);
  }

  /** Sets the squared distances of {@code batch} to the bounds of its positions. */
  void computeBounds(PointBatch batch);

  /** Tightens later bounds with the nearest candidates of a searched {@code batch}. */
  default void recordNearestCandidates(PointBatch batch) {}
}
