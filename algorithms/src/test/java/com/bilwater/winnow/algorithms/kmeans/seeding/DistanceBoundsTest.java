package com.bilwater.winnow.algorithms.kmeans.seeding;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.algorithms.kmeans.PointShape;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.Sphere;
import com.bilwater.winnow.algorithms.kmeans.points.UnderflowCheck;
import com.bilwater.winnow.algorithms.kmeans.search.CenterIndex;
import com.bilwater.winnow.algorithms.testing.CheckedTaskContext;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A bound that is too low would make the sample depend on how rows are split into tasks. */
class DistanceBoundsTest {
  private static final int BATCH_ROWS = 512;
  private static final int ROW_COUNT = 20 * BATCH_ROWS;

  @ParameterizedTest
  @EnumSource
  void euclideanBoundsHold(PointShape shape) {
    for (int dimensionCount : new int[] {1, 2, 3, 7}) {
      double[][] points = shape.createPoints(ROW_COUNT, dimensionCount, 0);
      for (double threshold : new double[] {0, 1e-12, 1, 1e4, 1e40}) {
        assertValidBounds(points, points, threshold);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0,0,90", "0,180,90", "89,0,1", "48,180,1e-3", "33,-118,1e-12"})
  void geographicBoundsHold(double latitude, double longitude, double radius) {
    SplittableRandom random = new SplittableRandom(0);
    double[][] positions = {
      random.doubles(ROW_COUNT, -1, 1).map(offset -> latitude + radius * offset).toArray(),
      random.doubles(ROW_COUNT, -2, 2).map(offset -> longitude + radius * offset).toArray()
    };
    double[][] points = new double[Sphere.DIMENSION_COUNT][ROW_COUNT];
    Sphere.convertToVectors(positions[0], positions[1], ROW_COUNT, points);
    for (double share : new double[] {0, 1e-5, 1e-3, 1}) {
      assertValidBounds(points, positions, share * radius * radius);
    }
  }

  @Test
  void mostBoundsAreFarBelowAHighThreshold() {
    double[][] points = PointShape.CITIES.createPoints(ROW_COUNT, 2, 0);
    int lowCount = assertValidBounds(points, points, 1e5);
    assertTrue(lowCount > 0.8 * ROW_COUNT, "low bounds: " + lowCount);
  }

  /** Returns the number of bounds below a tenth of {@code threshold}. */
  private static int assertValidBounds(double[][] points, double[][] positions, double threshold) {
    boolean geographic = points.length != positions.length;
    int lowCount = 0;
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(1 << 20, 1)) {
      PointSet candidates = PointShape.copyPoints(context, PointShape.sliceRows(points, 0, 100));
      DistinctSample sample =
          new DistinctSample(context.getMemory(), points.length, 1, threshold, false);
      DistanceBounds bounds =
          DistanceBounds.createSupplier(
                  new PointSpace(points.length, geographic, false, 0, 0, null, UnderflowCheck.UNIT),
                  candidates,
                  sample)
              .get();
      CenterIndex.Search index =
          new CenterIndex(context, candidates, geographic, 1 << 19).createSearch(context);
      for (int start = 0; start < ROW_COUNT; start += BATCH_ROWS) {
        PointBatch batch =
            new PointBatch(
                PointShape.sliceRows(points, start, BATCH_ROWS),
                PointShape.sliceRows(positions, start, BATCH_ROWS),
                new double[BATCH_ROWS]);
        batch.rowCount = BATCH_ROWS;
        bounds.computeBounds(batch);
        double[] actual = Arrays.copyOf(batch.squaredDistances, BATCH_ROWS);
        index.findNearest(batch);
        for (int row = 0; row < BATCH_ROWS; row++) {
          assertTrue(
              actual[row] >= batch.squaredDistances[row],
              () -> points.length + " dimensions, threshold " + threshold);
          lowCount += actual[row] < threshold / 10 ? 1 : 0;
        }
        bounds.recordNearestCandidates(batch);
      }
    }
    return lowCount;
  }
}
