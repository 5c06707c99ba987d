package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/** Weighted points in task memory, stored by row: candidates, clusters or centers. */
public final class PointSet {
  private final int dimensionCount;
  private final DoubleArray coordinates;
  private final DoubleArray weights;
  private int count;

  public PointSet(TaskMemory memory, int dimensionCount, int capacity) {
    this.dimensionCount = dimensionCount;
    coordinates = DoubleArray.allocate(memory, "coordinates", (long) capacity * dimensionCount);
    weights = DoubleArray.allocate(memory, "weights", capacity);
  }

  public static long getRequiredBytes(int dimensionCount, long capacity) {
    return capacity * (dimensionCount + 1) * Double.BYTES;
  }

  public PointSet createCopy(TaskMemory memory) {
    PointSet copy = new PointSet(memory, dimensionCount, count);
    MemorySegment.copy(
        coordinates.segment(),
        0,
        copy.coordinates.segment(),
        0,
        copy.coordinates.segment().byteSize());
    MemorySegment.copy(
        weights.segment(), 0, copy.weights.segment(), 0, copy.weights.segment().byteSize());
    copy.count = count;
    return copy;
  }

  public int getDimensionCount() {
    return dimensionCount;
  }

  public int getCount() {
    return count;
  }

  public void setCount(int count) {
    this.count = count;
  }

  public double getCoordinate(int index, int dimension) {
    return coordinates.get((long) index * dimensionCount + dimension);
  }

  public double getWeight(int index) {
    return weights.get(index);
  }

  public void setWeight(int index, double weight) {
    weights.set(index, weight);
  }

  /** Copies the coordinates of point {@code index} to {@code point}, and returns that array. */
  public double[] getPoint(int index, double[] point) {
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      point[dimension] = getCoordinate(index, dimension);
    }
    return point;
  }

  public void setPoint(int index, double[] point, double weight) {
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      coordinates.set((long) index * dimensionCount + dimension, point[dimension]);
    }
    weights.set(index, weight);
  }

  public void addPoint(double[] point, double weight) {
    setPoint(count++, point, weight);
  }

  /**
   * Replaces point {@code index} with the centroid of itself and {@code point}. A negative {@code
   * weight} removes a point that was merged before. The total weight must stay positive.
   */
  public void mergePoint(int index, double[] point, double weight) {
    double previousWeight = weights.get(index);
    double totalWeight = previousWeight + weight;
    // Interpolating from the heavier end keeps its precision when the other end is an outlier.
    boolean fromPoint = weight > previousWeight;
    double share = (fromPoint ? -previousWeight : weight) / totalWeight;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      double previous = getCoordinate(index, dimension);
      double start = fromPoint ? point[dimension] : previous;
      coordinates.set(
          (long) index * dimensionCount + dimension, start + (point[dimension] - previous) * share);
    }
    weights.set(index, totalWeight);
  }

  /** Copies one coordinate of the first {@code count} {@code indexes} to {@code column}. */
  public void gatherCoordinates(int[] indexes, int count, int dimension, double[] column) {
    for (int position = 0; position < count; position++) {
      column[position] = getCoordinate(indexes[position], dimension);
    }
  }

  /** Returns the lowest index of a point nearest to {@code point}, by a linear scan. */
  public int findNearest(double[] point) {
    double smallest = Double.POSITIVE_INFINITY;
    int nearest = 0;
    for (int index = 0; index < count; index++) {
      double distance = computeSquaredDistance(index, point, smallest);
      if (distance < smallest) {
        smallest = distance;
        nearest = index;
      }
    }
    return nearest;
  }

  /** Returns the squared distance to the nearest point other than {@code excluded}, by a scan. */
  public double computeMinDistance(double[] point, int excluded) {
    double smallest = Double.POSITIVE_INFINITY;
    for (int index = 0; index < count; index++) {
      if (index != excluded) {
        smallest = Math.min(smallest, computeSquaredDistance(index, point, smallest));
      }
    }
    return smallest;
  }

  /** The definition of distance. Every search reproduces its rounding exactly. */
  public double computeSquaredDistance(int index, double[] point) {
    return computeSquaredDistance(index, point, Double.POSITIVE_INFINITY);
  }

  /** Returns the squared distance, or a partial sum of it that exceeds {@code bound}. */
  public double computeSquaredDistance(int index, double[] point, double bound) {
    double sum = 0;
    int dimension = 0;
    do {
      double difference = point[dimension] - getCoordinate(index, dimension);
      sum = Math.fma(difference, difference, sum);
    } while (++dimension < dimensionCount && ((dimension & 3) != 0 || sum <= bound));
    return sum;
  }

  /** Returns how much {@link #mergePoint} would add to the k-means cost. */
  public double computeMergeCost(int index, double[] point, double weight) {
    return computeSquaredDistance(index, point) / (1 / weight + 1 / getWeight(index));
  }

  /** Compares the coordinates of point {@code index} with {@code point} lexicographically. */
  public int comparePoint(int index, double[] point) {
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      double coordinate = getCoordinate(index, dimension);
      if (coordinate != point[dimension]) {
        return coordinate < point[dimension] ? -1 : 1;
      }
    }
    return 0;
  }
}
