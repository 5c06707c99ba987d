package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.KeyedIndexes;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * The at most l distinct points of highest priority, where a repeated point has the highest
 * priority of its occurrences.
 *
 * <p>The threshold is the (l + 1)-th highest such priority, or 0, and the sample is the points
 * strictly above it. It therefore never exceeds l points, and depends neither on the order of the
 * offers nor on how partial samples are merged. An offer takes amortized constant time. Several
 * threads may compute priorities and offer batches at once.
 *
 * <p>In a coarse sample, points count as repeats if they share a cell whose side is 1/8 to 1/4 of
 * their distance to the nearest candidate. A group that has no candidate yet then takes a few
 * points, however high its cost, and leaves the rest to other groups. The lowest bits of a priority
 * are the exponent of that side.
 */
public final class DistinctSample {
  private static final int CELL_BITS = 2;
  private static final int FRACTION_BITS = 52;
  private static final long EXPONENT_MASK = 0x7ff;

  private final boolean coarse;
  private final int limit;
  private final int capacity;

  /** The weight of each point is its priority. */
  private final PointSet points;

  private final KeyedIndexes order;

  /** An open-addressing table of point indexes plus 1. */
  private final IntArray table;

  private final int tableLength;
  private final double[] scratchPoint;
  private volatile double threshold;

  /** Creates a sample that ignores priorities up to {@code threshold}. */
  public DistinctSample(
      TaskMemory memory, int dimensionCount, int limit, double threshold, boolean coarse) {
    this.coarse = coarse;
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

  public static long getRequiredBytes(int dimensionCount, long limit) {
    return PointSet.getRequiredBytes(dimensionCount, 2 * limit)
        + 2 * limit * (KeyedIndexes.ENTRY_BYTES + 4 * Integer.BYTES);
  }

  /** Returns a lower bound on the final threshold, which is exact after {@link #trimPoints}. */
  public double getThreshold() {
    return threshold;
  }

  /** Replaces each weight of a searched batch with its priority: weight x squared distance. */
  public void computePriorities(PointBatch batch) {
    for (int row = 0; row < batch.rowCount; row++) {
      double priority = batch.weights[row] * batch.squaredDistances[row];
      batch.weights[row] =
          coarse && priority > threshold
              ? encodeCellSide(priority, batch.squaredDistances[row])
              : priority;
    }
  }

  /** Returns at most {@code priority}, so that its upper bounds remain valid. */
  private static double encodeCellSide(double priority, double squaredDistance) {
    long scaleExponent =
        Double.MAX_EXPONENT + CELL_BITS - (long) (Math.getExponent(squaredDistance) >> 1);
    long bits = Math.max(0, Double.doubleToRawLongBits(priority) - EXPONENT_MASK);
    return Math.min(priority, Double.longBitsToDouble((bits & ~EXPONENT_MASK) | scaleExponent));
  }

  /** Offers each row with its weight as the priority; {@code point} is a buffer. */
  public synchronized void offerBatch(PointBatch batch, double[] point) {
    for (int row = 0; row < batch.rowCount; row++) {
      if (batch.weights[row] > threshold) {
        offerPoint(batch.getPoint(row, point), batch.weights[row]);
      }
    }
  }

  /** Returns a value that is equal for the coordinates of repeats. */
  private long computeKey(double coordinate, double priority) {
    if (!coarse) {
      return Double.doubleToRawLongBits(coordinate + 0.0);
    }
    double scale =
        Double.longBitsToDouble(
            (Double.doubleToRawLongBits(priority) & EXPONENT_MASK) << FRACTION_BITS);
    double corner = Math.floor(coordinate * scale) / scale;
    return Double.doubleToRawLongBits((Double.isFinite(corner) ? corner : coordinate) + 0.0);
  }

  private boolean isRepeat(int index, double[] point, double priority) {
    for (int dimension = 0; dimension < point.length; dimension++) {
      if (computeKey(points.getCoordinate(index, dimension), points.getWeight(index))
          != computeKey(point[dimension], priority)) {
        return false;
      }
    }
    return true;
  }

  private void offerPoint(double[] point, double priority) {
    long hash = 0;
    for (double coordinate : point) {
      hash = Hashing.hashLong(hash, computeKey(coordinate, priority));
    }
    int slot = (int) (((hash >>> 32) * tableLength) >>> 32);
    for (int index = table.get(slot) - 1; index >= 0; index = table.get(slot) - 1) {
      if (isRepeat(index, point, priority)) {
        if (priority > points.getWeight(index)
            || (priority == points.getWeight(index) && points.comparePoint(index, point) > 0)) {
          points.setPoint(index, point, priority);
        }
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
  public void trimPoints() {
    int count = points.getCount();
    if (count <= limit) {
      return;
    }
    loadPriorities();
    order.partitionAt(0, count, limit);
    double maxDroppedPriority = threshold;
    for (int position = limit; position < count; position++) {
      maxDroppedPriority = Math.max(maxDroppedPriority, -order.getKey(position));
    }
    threshold = maxDroppedPriority;
    table.segment().fill((byte) 0);
    points.setCount(0);
    for (int index = 0; index < count; index++) {
      if (points.getWeight(index) > maxDroppedPriority) {
        offerPoint(points.getPoint(index, scratchPoint), points.getWeight(index));
      }
    }
  }

  /** Returns the points; each weight is a priority. */
  public PointSet getPoints() {
    return points;
  }

  /** Completes the sample, and returns its indexes by descending priority, then by coordinates. */
  public KeyedIndexes sortPoints() {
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
