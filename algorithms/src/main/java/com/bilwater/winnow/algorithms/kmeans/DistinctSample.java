package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * The at most l distinct points of highest priority, where a repeated point has the highest
 * priority of its occurrences.
 *
 * <p>The threshold is the (l + 1)-th highest such priority, or 0, and the sample is the points
 * strictly above it. It therefore never exceeds l points, and depends neither on the order of the
 * offers nor on how partial samples are merged. An offer takes amortized constant time.
 */
final class DistinctSample {
  private final int limit;
  private final int capacity;

  /** The weight of each point is its priority. */
  private final PointSet points;

  private final KeyedIndexes order;

  /** An open-addressing table of point indexes plus 1. */
  private final IntArray table;

  private final int tableLength;
  private final double[] scratchPoint;
  private double threshold;

  /** Creates a sample that ignores priorities up to {@code threshold}. */
  DistinctSample(TaskMemory memory, int dimensionCount, int limit, double threshold) {
    this.limit = limit;
    this.threshold = threshold;
    capacity = 2 * limit;
    points = new PointSet(memory, dimensionCount, capacity);
    order = new KeyedIndexes(memory, capacity);
    tableLength = 4 * capacity;
    table = IntArray.allocate(memory, "sample table", tableLength);
    table.segment().fill((byte) 0);
    scratchPoint = new double[dimensionCount];
  }

  static long getRequiredBytes(int dimensionCount, long limit) {
    return PointSet.getRequiredBytes(dimensionCount, 2 * limit)
        + 2 * limit * (KeyedIndexes.ENTRY_BYTES + 4 * Integer.BYTES);
  }

  /** Returns a lower bound on the final threshold, which is exact after {@link #trimPoints}. */
  double getThreshold() {
    return threshold;
  }

  /** Offers each row with the priority weight x squared distance; {@code point} is a buffer. */
  void offerBatch(PointBatch batch, double[] point) {
    for (int row = 0; row < batch.rowCount; row++) {
      double priority = batch.weights[row] * batch.squaredDistances[row];
      if (priority > threshold) {
        offerPoint(batch.getPoint(row, point), priority);
      }
    }
  }

  private void offerPoint(double[] point, double priority) {
    long hash = 0;
    for (double coordinate : point) {
      hash = Hashing.hashLong(hash, Double.doubleToRawLongBits(coordinate + 0.0));
    }
    int slot = (int) (((hash >>> 32) * tableLength) >>> 32);
    for (int entry = table.get(slot); entry != 0; entry = table.get(slot)) {
      if (points.comparePoint(entry - 1, point) == 0) {
        points.setWeight(entry - 1, Math.max(priority, points.getWeight(entry - 1)));
        return;
      }
      slot = slot + 1 == tableLength ? 0 : slot + 1;
    }
    points.addPoint(point, priority);
    table.set(slot, points.getCount());
    if (points.getCount() == capacity) {
      trimPoints();
    }
  }

  /** Drops the points beyond the limit. */
  void trimPoints() {
    int count = points.getCount();
    if (count <= limit) {
      return;
    }
    loadPriorities();
    order.partitionAt(0, count, limit);
    for (int position = limit; position < count; position++) {
      threshold = Math.max(threshold, -order.getKey(position));
    }
    table.segment().fill((byte) 0);
    points.setCount(0);
    for (int index = 0; index < count; index++) {
      if (points.getWeight(index) > threshold) {
        offerPoint(points.getPoint(index, scratchPoint), points.getWeight(index));
      }
    }
  }

  /** Returns the points; each weight is a priority. */
  PointSet getPoints() {
    return points;
  }

  /** Completes the sample, and returns its indexes by descending priority, then by coordinates. */
  KeyedIndexes sortPoints() {
    trimPoints();
    loadPriorities();
    order.sortRange(0, points.getCount());
    for (int end = 1; end < points.getCount(); end++) {
      for (int position = end; position > 0 && isMisorderedTie(position); position--) {
        order.swapEntries(position - 1, position);
      }
    }
    return order;
  }

  private boolean isMisorderedTie(int position) {
    return order.getKey(position - 1) == order.getKey(position)
        && points.comparePoint(
                order.getIndex(position - 1),
                points.getPoint(order.getIndex(position), scratchPoint))
            > 0;
  }

  private void loadPriorities() {
    for (int index = 0; index < points.getCount(); index++) {
      order.setEntry(index, -points.getWeight(index), index);
    }
  }
}
