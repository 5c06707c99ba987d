package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A k-d tree that finds the nearest center and every center that rounding could make as near.
 *
 * <p>The tree is implicit: the median of a range of {@code order} splits it along the widest axis.
 * A query visits O(log k) centers in low dimensions and all k in the worst case. Of identical
 * centers only the first is indexed, because ties go to the lowest index.
 */
final class CenterTree {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private final double[][] centers;
  private final double absoluteTolerance;
  private final int[] order;
  private final int[] axes;

  /** Distances that differ by up to {@code absoluteTolerance} count as a tie. */
  CenterTree(double[][] centers, double absoluteTolerance) {
    this.centers = centers;
    this.absoluteTolerance = absoluteTolerance;
    Set<double[]> distinctCenters = new TreeSet<>(Arrays::compare);
    Integer[] indexes =
        IntStream.range(0, centers.length)
            .filter(index -> distinctCenters.add(centers[index]))
            .boxed()
            .toArray(Integer[]::new);
    axes = new int[indexes.length];
    buildSubtree(indexes, 0, indexes.length);
    order = Arrays.stream(indexes).mapToInt(Integer::intValue).toArray();
  }

  private void buildSubtree(Integer[] indexes, int start, int end) {
    if (end - start < 2) {
      return;
    }
    int axis = findWidestAxis(indexes, start, end);
    Arrays.sort(indexes, start, end, Comparator.comparingDouble(index -> centers[index][axis]));
    int middle = (start + end) >>> 1;
    axes[middle] = axis;
    buildSubtree(indexes, start, middle);
    buildSubtree(indexes, middle + 1, end);
  }

  private int findWidestAxis(Integer[] indexes, int start, int end) {
    int widestAxis = 0;
    double maxWidth = 0;
    for (int axis = 0; axis < centers[0].length; axis++) {
      double minimum = Double.POSITIVE_INFINITY;
      double maximum = Double.NEGATIVE_INFINITY;
      for (int position = start; position < end; position++) {
        minimum = Math.min(minimum, centers[indexes[position]][axis]);
        maximum = Math.max(maximum, centers[indexes[position]][axis]);
      }
      if (maximum - minimum > maxWidth) {
        maxWidth = maximum - minimum;
        widestAxis = axis;
      }
    }
    return widestAxis;
  }

  /** The reusable query state of one thread. */
  final class Query {
    private final int[] tiedCenters = new int[order.length];
    private final double[] tiedSquaredDistances = new double[order.length];
    private int tiedCount;
    private double minSquaredDistance;
    private double squaredTieRadius;

    void findNearestCenters(double[] point) {
      tiedCount = 0;
      minSquaredDistance = Double.POSITIVE_INFINITY;
      squaredTieRadius = Double.POSITIVE_INFINITY;
      searchSubtree(point, 0, order.length);
      int keptCount = 0;
      for (int index = 0; index < tiedCount; index++) {
        if (tiedSquaredDistances[index] <= squaredTieRadius) {
          tiedCenters[keptCount++] = tiedCenters[index];
        }
      }
      tiedCount = keptCount;
    }

    double getSquaredDistance() {
      return minSquaredDistance;
    }

    int getTiedCount() {
      return tiedCount;
    }

    int getTiedCenter(int index) {
      return tiedCenters[index];
    }

    private void searchSubtree(double[] point, int start, int end) {
      while (start < end) {
        int middle = (start + end) >>> 1;
        double offset = point[axes[middle]] - centers[order[middle]][axes[middle]];
        if (offset < 0) {
          searchSubtree(point, start, middle);
          start = middle + 1;
        } else {
          searchSubtree(point, middle + 1, end);
          end = middle;
        }
        if (offset * offset > squaredTieRadius) {
          return;
        }
        visitCenter(point, order[middle]);
      }
    }

    private void visitCenter(double[] point, int centerIndex) {
      double[] center = centers[centerIndex];
      double squaredDistance = 0;
      for (int axis = 0; axis < center.length; axis++) {
        double offset = point[axis] - center[axis];
        squaredDistance += offset * offset;
        if (squaredDistance > squaredTieRadius) {
          return;
        }
      }
      tiedCenters[tiedCount] = centerIndex;
      tiedSquaredDistances[tiedCount++] = squaredDistance;
      if (squaredDistance < minSquaredDistance) {
        minSquaredDistance = squaredDistance;
        double radius = Math.sqrt(squaredDistance) * (1 + RELATIVE_TOLERANCE) + absoluteTolerance;
        squaredTieRadius = Math.max(squaredDistance, radius * radius);
      }
    }
  }
}
