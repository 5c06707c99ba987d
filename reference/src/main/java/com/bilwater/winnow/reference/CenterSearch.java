package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** An exact nearest-center search. */
interface CenterSearch {
  /** Offers at least every center that is nearest to {@code point} or tied with the nearest. */
  void offerCenters(double[] point, NearestCenters nearest);

  /**
   * Returns a factory of each thread's search. Of identical centers only the first is searched,
   * because ties go to the lowest index.
   */
  static Supplier<CenterSearch> createFactory(double[][] centers, double absoluteTolerance) {
    Set<double[]> distinctCenters = new TreeSet<>(Arrays::compare);
    int[] indexes =
        IntStream.range(0, centers.length)
            .filter(index -> distinctCenters.add(centers[index]))
            .toArray();
    int dimensionCount = centers[0].length;
    if (dimensionCount > CenterGrid.MAX_DIMENSION_COUNT
        && indexes.length < Math.scalb(CenterScan.MAX_CENTERS_PER_ORTHANT, dimensionCount)) {
      double[][] columns = CenterScan.transposeCenters(centers, indexes);
      return () -> new CenterScan(columns, indexes);
    }
    CenterSearch tree = new CenterTree(centers, indexes);
    return () ->
        dimensionCount > CenterGrid.MAX_DIMENSION_COUNT
            ? tree
            : new CenterGrid(centers, indexes, absoluteTolerance, tree);
  }
}
