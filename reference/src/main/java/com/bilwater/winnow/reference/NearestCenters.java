package com.bilwater.winnow.reference;

import java.util.Arrays;

/**
 * The centers offered for one point that are nearest to it, or that rounding could make as near.
 * One thread reuses it for all of its points.
 */
final class NearestCenters {
  static final double RELATIVE_TOLERANCE = 1e-9;

  private final double[][] centers;
  private final double absoluteTolerance;
  private final double squaredTieMargin;
  private int[] tiedCenters = new int[8];
  private double[] tiedSquaredDistances = new double[8];
  private int tiedCount;
  private double minSquaredDistance;
  private double squaredTieRadius;

  /** Distances that differ by up to {@code absoluteTolerance} count as a tie. */
  NearestCenters(double[][] centers, double absoluteTolerance) {
    this.centers = centers;
    this.absoluteTolerance = absoluteTolerance;
    squaredTieMargin = 2 * absoluteTolerance * absoluteTolerance / RELATIVE_TOLERANCE;
  }

  private static double computeSquaredDistance(double[] first, double[] second) {
    double squaredDistance = 0;
    for (int axis = 0; axis < first.length; axis++) {
      double offset = first[axis] - second[axis];
      squaredDistance += offset * offset;
    }
    return squaredDistance;
  }

  /** Returns false only if the second of two squared distances is not tied with the first. */
  boolean mayBeTied(double squaredDistance, double secondSquaredDistance) {
    // (a + t)^2 is at most a^2 (1 + e) + t^2 (1 + 1/e), which needs no square root.
    return secondSquaredDistance
        <= squaredDistance * (1 + 4 * RELATIVE_TOLERANCE) + squaredTieMargin;
  }

  void clearCenters() {
    tiedCount = 0;
    minSquaredDistance = Double.POSITIVE_INFINITY;
    squaredTieRadius = Double.POSITIVE_INFINITY;
  }

  void offerCenter(double[] point, int centerIndex) {
    double squaredDistance = computeSquaredDistance(point, centers[centerIndex]);
    if (squaredDistance > squaredTieRadius) {
      return;
    }
    if (squaredDistance < minSquaredDistance) {
      minSquaredDistance = squaredDistance;
      double radius = Math.sqrt(squaredDistance) * (1 + RELATIVE_TOLERANCE) + absoluteTolerance;
      squaredTieRadius = Math.max(squaredDistance, radius * radius);
      removeDistantCenters();
    }
    if (tiedCount == tiedCenters.length) {
      tiedCenters = Arrays.copyOf(tiedCenters, 2 * tiedCount);
      tiedSquaredDistances = Arrays.copyOf(tiedSquaredDistances, 2 * tiedCount);
    }
    tiedCenters[tiedCount] = centerIndex;
    tiedSquaredDistances[tiedCount++] = squaredDistance;
  }

  private void removeDistantCenters() {
    int keptCount = 0;
    for (int index = 0; index < tiedCount; index++) {
      if (tiedSquaredDistances[index] <= squaredTieRadius) {
        tiedCenters[keptCount] = tiedCenters[index];
        tiedSquaredDistances[keptCount++] = tiedSquaredDistances[index];
      }
    }
    tiedCount = keptCount;
  }

  double getSquaredDistance() {
    return minSquaredDistance;
  }

  /** Returns the squared distance beyond which offering a center changes nothing. */
  double getSquaredTieRadius() {
    return squaredTieRadius;
  }

  int getTiedCount() {
    return tiedCount;
  }

  int getTiedCenter(int index) {
    return tiedCenters[index];
  }
}
