package com.bilwater.winnow.algorithms.kmeans;

import java.util.Arrays;
import java.util.SplittableRandom;

/** k-means++ with Lloyd iterations, by exhaustive search. Arrays are indexed by dimension first. */
public final class SequentialKMeans {
  private static final int ITERATION_COUNT = 40;

  private SequentialKMeans() {}

  public static double computeSquaredDistance(
      double[][] points, int row, double[][] centers, int center) {
    double sum = 0;
    for (int dimension = 0; dimension < points.length; dimension++) {
      double difference = points[dimension][row] - centers[dimension][center];
      sum = Math.fma(difference, difference, sum);
    }
    return sum;
  }

  public static int findNearest(double[][] points, int row, double[][] centers) {
    int nearest = 0;
    double smallest = Double.POSITIVE_INFINITY;
    for (int center = 0; center < centers[0].length; center++) {
      double distance = computeSquaredDistance(points, row, centers, center);
      if (distance < smallest) {
        smallest = distance;
        nearest = center;
      }
    }
    return nearest;
  }

  static double computeCost(double[][] points, int centerCount, long seed) {
    double[][] centers = seedCenters(points, centerCount, new SplittableRandom(seed));
    double cost = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      cost = moveCenters(points, centers);
    }
    return cost;
  }

  /** The same method in one dimension, where a Lloyd iteration merges two sorted arrays. */
  static double computeLineCost(double[] values, int centerCount, long seed) {
    double[] sorted = values.clone();
    Arrays.sort(sorted);
    double[] centers =
        seedCenters(new double[][] {sorted}, centerCount, new SplittableRandom(seed))[0];
    Arrays.sort(centers);
    double cost = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      cost = moveSortedCenters(sorted, centers);
    }
    return cost;
  }

  private static double moveSortedCenters(double[] values, double[] centers) {
    double cost = 0;
    int row = 0;
    for (int center = 0; center < centers.length; center++) {
      double maxOffset =
          center + 1 < centers.length
              ? (centers[center + 1] - centers[center]) / 2
              : Double.POSITIVE_INFINITY;
      int firstRow = row;
      double offsetSum = 0;
      for (; row < values.length && values[row] - centers[center] <= maxOffset; row++) {
        double offset = values[row] - centers[center];
        offsetSum += offset;
        cost += offset * offset;
      }
      centers[center] += offsetSum / Math.max(1, row - firstRow);
    }
    return cost;
  }

  private static double[][] seedCenters(
      double[][] points, int centerCount, SplittableRandom random) {
    double[][] centers = new double[points.length][centerCount];
    double[] distances = new double[points[0].length];
    Arrays.fill(distances, 1e200);
    double total = 1e200 * distances.length;
    for (int center = 0; center < centerCount; center++) {
      double remaining = random.nextDouble() * total;
      int chosen = 0;
      while (chosen < distances.length - 1 && remaining >= distances[chosen]) {
        remaining -= distances[chosen++];
      }
      for (int dimension = 0; dimension < points.length; dimension++) {
        centers[dimension][center] = points[dimension][chosen];
      }
      total = 0;
      for (int row = 0; row < distances.length; row++) {
        distances[row] =
            Math.min(distances[row], computeSquaredDistance(points, row, centers, center));
        total += distances[row];
      }
    }
    return centers;
  }

  /** Runs one Lloyd iteration, and returns the cost before it. */
  private static double moveCenters(double[][] points, double[][] centers) {
    double[][] offsets = new double[points.length][centers[0].length];
    int[] counts = new int[centers[0].length];
    double cost = 0;
    for (int row = 0; row < points[0].length; row++) {
      int center = findNearest(points, row, centers);
      cost += computeSquaredDistance(points, row, centers, center);
      counts[center]++;
      for (int dimension = 0; dimension < points.length; dimension++) {
        offsets[dimension][center] += points[dimension][row] - centers[dimension][center];
      }
    }
    for (int dimension = 0; dimension < points.length; dimension++) {
      for (int center = 0; center < counts.length; center++) {
        centers[dimension][center] += offsets[dimension][center] / Math.max(1, counts[center]);
      }
    }
    return cost;
  }
}
