package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Computes the distance to every center, in loops over the centers that the compiler vectorizes.
 */
final class CenterScan implements CenterSearch {
  /** With more than this many centers per 2^d, a k-d tree prunes enough to be faster. */
  static final double MAX_CENTERS_PER_ORTHANT = 32;

  private final double[][] columns;
  private final int[] indexes;
  private final double[] squaredDistances;

  /** Creates one thread's search of the centers that {@link #transposeCenters} returned. */
  CenterScan(double[][] columns, int[] indexes) {
    this.columns = columns;
    this.indexes = indexes;
    squaredDistances = new double[indexes.length];
  }

  static double[][] transposeCenters(double[][] centers, int[] indexes) {
    return IntStream.range(0, centers[0].length)
        .mapToObj(
            axis -> Arrays.stream(indexes).mapToDouble(index -> centers[index][axis]).toArray())
        .toArray(double[][]::new);
  }

  @Override
  public void offerCenters(double[] point, NearestCenters nearest) {
    Arrays.fill(squaredDistances, 0);
    int axis = 0;
    for (; axis + 4 <= point.length; axis += 4) {
      addFourAxes(point, axis);
    }
    for (; axis < point.length; axis++) {
      addAxis(point[axis], columns[axis]);
    }
    for (int position = 0; position < indexes.length; position++) {
      if (squaredDistances[position] <= nearest.getSquaredTieRadius()) {
        nearest.offerDistance(indexes[position], squaredDistances[position]);
      }
    }
  }

  private void addFourAxes(double[] point, int axis) {
    double[] column0 = columns[axis];
    double[] column1 = columns[axis + 1];
    double[] column2 = columns[axis + 2];
    double[] column3 = columns[axis + 3];
    double value0 = point[axis];
    double value1 = point[axis + 1];
    double value2 = point[axis + 2];
    double value3 = point[axis + 3];
    double[] sums = squaredDistances;
    for (int position = 0; position < sums.length; position++) {
      double offset0 = column0[position] - value0;
      double offset1 = column1[position] - value1;
      double offset2 = column2[position] - value2;
      double offset3 = column3[position] - value3;
      sums[position] +=
          (offset0 * offset0 + offset1 * offset1) + (offset2 * offset2 + offset3 * offset3);
    }
  }

  private void addAxis(double value, double[] column) {
    double[] sums = squaredDistances;
    for (int position = 0; position < sums.length; position++) {
      sums[position] += (column[position] - value) * (column[position] - value);
    }
  }
}
