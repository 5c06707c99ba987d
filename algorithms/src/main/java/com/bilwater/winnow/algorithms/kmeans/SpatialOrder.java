package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;

/**
 * Orders points as the leaves of a k-d tree, so that every aligned range whose length is a power of
 * two is a compact region. It takes O(n log n) expected time.
 */
final class SpatialOrder {
  private static final int MIN_RANGE_LENGTH = 8;
  private static final int MAX_SAMPLE_COUNT = 32;

  private final PointSet points;
  private final KeyedIndexes order;
  private final TaskContext context;
  private final double[] lowerBounds;
  private final double[] upperBounds;

  private SpatialOrder(TaskContext context, PointSet points) {
    this.context = context;
    this.points = points;
    order = new KeyedIndexes(context.getMemory(), points.getCount());
    lowerBounds = new double[points.getDimensionCount()];
    upperBounds = new double[points.getDimensionCount()];
  }

  /** Allocates and returns the indexes of {@code points} in spatial order. */
  static KeyedIndexes orderPoints(TaskContext context, PointSet points) {
    SpatialOrder builder = new SpatialOrder(context, points);
    for (int index = 0; index < points.getCount(); index++) {
      builder.order.setEntry(index, 0, index);
    }
    builder.splitRange(0, points.getCount());
    return builder.order;
  }

  /** Commits {@code points} in spatial order, which gives their readers cache locality. */
  static void writePoints(TaskContext context, PointSet points) {
    CenterRuns.writePoints(context, points, orderPoints(context, points)::getIndex);
  }

  private void splitRange(int from, int to) {
    if (to - from <= MIN_RANGE_LENGTH) {
      return;
    }
    context.checkCancellation();
    int dimension = findWidestDimension(from, to);
    for (int position = from; position < to; position++) {
      int index = order.getIndex(position);
      order.setEntry(position, points.getCoordinate(index, dimension), index);
    }
    int middle = from + Integer.highestOneBit(to - from - 1);
    order.partitionAt(from, to, middle);
    splitRange(from, middle);
    splitRange(middle, to);
  }

  private int findWidestDimension(int from, int to) {
    points.getPoint(order.getIndex(from), lowerBounds);
    System.arraycopy(lowerBounds, 0, upperBounds, 0, lowerBounds.length);
    int step = Math.ceilDiv(to - from, MAX_SAMPLE_COUNT);
    for (int position = from + step; position < to; position += step) {
      int index = order.getIndex(position);
      for (int dimension = 0; dimension < lowerBounds.length; dimension++) {
        double coordinate = points.getCoordinate(index, dimension);
        lowerBounds[dimension] = Math.min(lowerBounds[dimension], coordinate);
        upperBounds[dimension] = Math.max(upperBounds[dimension], coordinate);
      }
    }
    int widest = 0;
    for (int dimension = 1; dimension < lowerBounds.length; dimension++) {
      if (upperBounds[dimension] - lowerBounds[dimension]
          > upperBounds[widest] - lowerBounds[widest]) {
        widest = dimension;
      }
    }
    return widest;
  }
}
