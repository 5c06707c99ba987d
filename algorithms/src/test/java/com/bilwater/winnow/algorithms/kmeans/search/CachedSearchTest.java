package com.bilwater.winnow.algorithms.kmeans.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.algorithms.kmeans.PointShape;
import com.bilwater.winnow.algorithms.kmeans.SequentialKMeans;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.testing.CheckedTaskContext;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CachedSearchTest {
  private static final int ROW_COUNT = 5000;
  private static final int BATCH_ROWS = 97;

  private int hitCount;

  @ParameterizedTest
  @EnumSource
  void passesEachRowOnceWithTheResultOfExhaustiveSearch(PointShape shape) {
    for (int dimensionCount : new int[] {4, 13, 20}) {
      for (int centerCount : new int[] {1, 2, 37, 200}) {
        assertExactSearch(shape.createPoints(ROW_COUNT, dimensionCount, centerCount), centerCount);
      }
    }
  }

  @Test
  void rowMidwayBetweenTwoCentersGoesToTheFirst() {
    double[] positions = {0, 2, 1.001, 1};
    double[][] points = new double[4][ROW_COUNT];
    Arrays.setAll(points[0], row -> positions[row % positions.length]);
    assertExactSearch(points, 2);
    assertThat(hitCount).isBetween(ROW_COUNT / 2, ROW_COUNT * 3 / 4);
  }

  /** The centers are the first points, and each row's weight is its index. */
  private void assertExactSearch(double[][] points, int centerCount) {
    double[][] centers =
        Arrays.stream(points)
            .map(column -> Arrays.copyOf(column, centerCount))
            .toArray(double[][]::new);
    PointBatch batch =
        new PointBatch(new double[points.length][BATCH_ROWS], new double[BATCH_ROWS]);
    int[] visitCounts = new int[ROW_COUNT];
    Consumer<PointBatch> checker =
        searched -> {
          hitCount += searched.equals(batch) ? searched.rowCount : 0;
          for (int row = 0; row < searched.rowCount; row++) {
            int index = (int) searched.weights[row];
            int expected = SequentialKMeans.findNearest(points, index, centers);
            visitCounts[index]++;
            assertEquals(points[3][index], searched.coordinates[3][row]);
            assertEquals(expected, searched.nearestCenters[row]);
            assertEquals(
                SequentialKMeans.computeSquaredDistance(points, index, centers, expected),
                searched.squaredDistances[row]);
          }
        };
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(1 << 20, 1)) {
      PointSet centerSet = PointShape.copyPoints(context, centers);
      CachedSearch search =
          new CachedSearch(
              new CenterCache(context, centerSet),
              new CenterIndex(context, centerSet, false, 1 << 18).createSearch(context),
              BATCH_ROWS,
              checker);
      for (int start = 0; start < ROW_COUNT; start += BATCH_ROWS) {
        int firstRow = start;
        batch.rowCount = Math.min(BATCH_ROWS, ROW_COUNT - start);
        Arrays.setAll(batch.weights, row -> firstRow + row);
        for (int dimension = 0; dimension < points.length; dimension++) {
          System.arraycopy(
              points[dimension], start, batch.coordinates[dimension], 0, batch.rowCount);
        }
        search.searchBatch(batch);
      }
      search.flushMisses();
    }
    assertThat(visitCounts).containsOnly(1);
  }
}
