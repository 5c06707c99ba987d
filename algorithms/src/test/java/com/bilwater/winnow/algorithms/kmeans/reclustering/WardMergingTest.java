package com.bilwater.winnow.algorithms.kmeans.reclustering;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.kmeans.PointShape;
import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.testing.CheckedTaskContext;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WardMergingTest {
  private static final int POINT_COUNT = 200;

  @ParameterizedTest
  @CsvSource({"1,1,0", "2,17,0", "3,199,0", "6,2,0", "20,40,0", "7,30,1e9"})
  void equalsExhaustiveAgglomeration(int dimensionCount, int clusterCount, double offset) {
    double[][] coordinates =
        PointShape.CAUCHY.createPoints(POINT_COUNT, dimensionCount, clusterCount);
    Arrays.setAll(coordinates[0], row -> coordinates[0][row] + row % 2 * offset);
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(1 << 20, 1)) {
      PointSet points = PointShape.copyPoints(context, coordinates);
      for (int index = 0; index < POINT_COUNT; index++) {
        points.setWeight(index, 1 << (index % 11));
      }
      IntArray labels = IntArray.allocate(context.getMemory(), "labels", POINT_COUNT);
      WardMerging.labelPoints(context, points, clusterCount, labels);
      int[] expected = mergeExhaustively(points, clusterCount);
      for (int first = 0; first < POINT_COUNT; first++) {
        for (int second = 0; second < first; second++) {
          assertEquals(
              expected[first] == expected[second], labels.get(first) == labels.get(second));
        }
      }
    }
  }

  /** Single precision decides no search if the two halves of the points are 10^9 apart. */
  @ParameterizedTest
  @CsvSource({"2,0", "9,0", "9,1e9"})
  void labelsAreIndependentOfTheThreadCount(int dimensionCount, double offset) {
    double[][] coordinates = PointShape.CITIES.createPoints(2500, dimensionCount, 0);
    Arrays.setAll(coordinates[0], row -> coordinates[0][row] + row % 2 * offset);
    assertArrayEquals(computeLabels(coordinates, 1), computeLabels(coordinates, 4));
  }

  @ParameterizedTest
  @CsvSource({"one-hot, 300", "weighted one-hot, 300", "squares, 20000"})
  void searchesAreLinearInThePointCount(String shape, int pointCount) {
    double[][] coordinates = new double[shape.equals("squares") ? 1 : pointCount][pointCount];
    for (int row = 0; row < pointCount; row++) {
      coordinates[row % coordinates.length][row] = coordinates.length == 1 ? (double) row * row : 1;
    }
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(1 << 25, 1)) {
      PointSet points = PointShape.copyPoints(context, coordinates);
      if (shape.startsWith("weighted")) {
        IntStream.range(0, pointCount)
            .forEach(row -> points.setWeight(row, Math.ceilDiv(2000, row + 1)));
      }
      IntArray labels = IntArray.allocate(context.getMemory(), "labels", pointCount);
      long searchCount = WardMerging.labelPoints(context, points, pointCount / 5, labels);
      assertTrue(searchCount <= 40L * pointCount, searchCount + " searches");
    }
  }

  private static int[] computeLabels(double[][] coordinates, int threadCount) {
    try (CheckedTaskContext context =
        CheckedTaskContext.createWithoutInputs(1 << 21, threadCount)) {
      IntArray labels = IntArray.allocate(context.getMemory(), "labels", coordinates[0].length);
      WardMerging.labelPoints(context, PointShape.copyPoints(context, coordinates), 300, labels);
      return IntStream.range(0, coordinates[0].length).map(labels::get).toArray();
    }
  }

  private static int[] mergeExhaustively(PointSet clusters, int clusterCount) {
    int[] labels = IntStream.range(0, POINT_COUNT).toArray();
    double[] point = new double[clusters.getDimensionCount()];
    for (int count = POINT_COUNT; count > clusterCount; count--) {
      int[] live = Arrays.stream(labels).distinct().toArray();
      int[] pair = new int[2];
      double smallest = Double.POSITIVE_INFINITY;
      for (int first : live) {
        for (int second : live) {
          double cost =
              first < second
                  ? clusters.computeMergeCost(
                      first, clusters.getPoint(second, point), clusters.getWeight(second))
                  : smallest;
          if (cost < smallest) {
            smallest = cost;
            pair[0] = first;
            pair[1] = second;
          }
        }
      }
      clusters.mergePoint(pair[0], clusters.getPoint(pair[1], point), clusters.getWeight(pair[1]));
      Arrays.setAll(labels, index -> labels[index] == pair[1] ? pair[0] : labels[index]);
    }
    return labels;
  }
}
