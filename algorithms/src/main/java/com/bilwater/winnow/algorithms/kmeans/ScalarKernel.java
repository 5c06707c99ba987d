package com.bilwater.winnow.algorithms.kmeans;

import java.util.Arrays;

/** The kernel for small tasks, which would end before the Vector API is compiled. */
final class ScalarKernel implements DistanceKernel {
  @Override
  public void measurePoints(DoubleArray nodes, long offset, double[] point, double[] distances) {
    Arrays.fill(distances, 0);
    for (int dimension = 0; dimension < point.length; dimension++) {
      long row = offset + (long) dimension * WIDTH;
      double coordinate = point[dimension];
      for (int entry = 0; entry < WIDTH; entry++) {
        double difference = coordinate - nodes.get(row + entry);
        distances[entry] = Math.fma(difference, difference, distances[entry]);
      }
    }
  }

  @Override
  public void measureBoxes(DoubleArray nodes, long offset, double[] point, double[] distances) {
    Arrays.fill(distances, 0);
    for (int dimension = 0; dimension < point.length; dimension++) {
      long row = offset + 2L * dimension * WIDTH;
      double coordinate = point[dimension];
      for (int entry = 0; entry < WIDTH; entry++) {
        double below = nodes.get(row + entry) - coordinate;
        double above = coordinate - nodes.get(row + WIDTH + entry);
        // Exactly max(below, above, 0), without a branch.
        double gap = ((below + Math.abs(below)) + (above + Math.abs(above))) * 0.5;
        distances[entry] = Math.fma(gap, gap, distances[entry]);
      }
    }
  }

  @Override
  public int selectEntries(double[] distances, double bound) {
    int mask = 0;
    for (int entry = 0; entry < WIDTH; entry++) {
      mask |= (int) (~Double.doubleToRawLongBits(bound - distances[entry]) >>> 63) << entry;
    }
    return mask;
  }

  @Override
  public int findSmallestEntry(double[] distances) {
    long smallest = Long.MAX_VALUE;
    for (int entry = 0; entry < WIDTH; entry++) {
      smallest =
          Math.min(smallest, (Double.doubleToRawLongBits(distances[entry]) & -WIDTH) | entry);
    }
    return (int) smallest & (WIDTH - 1);
  }
}
