package com.bilwater.winnow.reference;

import java.util.Arrays;
import java.util.Comparator;

/**
 * An implicit k-d tree: the median of a range of {@code order} splits it along the widest axis. A
 * query visits O(log k) centers in low dimensions and all k in the worst case. Thread-safe.
 */
final class CenterTree {
  private final double[][] centers;
  private final int[] order;
  private final int[] axes;

  /** Indexes the centers at {@code centerIndexes}. */
  CenterTree(double[][] centers, int[] centerIndexes) {
    this.centers = centers;
    Integer[] indexes = Arrays.stream(centerIndexes).boxed().toArray(Integer[]::new);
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

  /** Offers at least every center that is nearest to {@code point} or tied with the nearest. */
  void offerCenters(double[] point, NearestCenters nearest) {
    searchSubtree(point, 0, order.length, nearest);
  }

  private void searchSubtree(double[] point, int start, int end, NearestCenters nearest) {
    while (start < end) {
      int middle = (start + end) >>> 1;
      double offset = point[axes[middle]] - centers[order[middle]][axes[middle]];
      if (offset < 0) {
        searchSubtree(point, start, middle, nearest);
        start = middle + 1;
      } else {
        searchSubtree(point, middle + 1, end, nearest);
        end = middle;
      }
      if (offset * offset > nearest.getSquaredTieRadius()) {
        return;
      }
      nearest.offerCenter(point, order[middle]);
    }
  }
}
