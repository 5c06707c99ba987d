package com.bilwater.winnow.algorithms.kmeans.search;

import static com.bilwater.winnow.algorithms.kmeans.PointShape.sliceRows;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.algorithms.kmeans.PointShape;
import com.bilwater.winnow.algorithms.kmeans.SequentialKMeans;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.Sphere;
import com.bilwater.winnow.algorithms.testing.CheckedTaskContext;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CenterIndexTest {
  private static final int QUERY_COUNT = 512;

  /** The three budgets select the tree, a grid that runs out of cells, and the preferred search. */
  @ParameterizedTest
  @EnumSource
  void everySearchEqualsExhaustiveSearch(PointShape shape) {
    for (int dimensionCount : new int[] {1, 2, 3, 4, 13}) {
      for (int centerCount : new int[] {1, 2, 37, 2101}) {
        double[][] points =
            shape.createPoints(centerCount + QUERY_COUNT, dimensionCount, centerCount);
        double[][] centers = sliceRows(points, 0, centerCount);
        PointBatch batch =
            new PointBatch(
                sliceRows(points, centerCount - 1, QUERY_COUNT), new double[QUERY_COUNT]);
        batch.rowCount = QUERY_COUNT;
        int[] expected = searchExhaustively(batch, centers);
        for (long optionalBytes :
            new long[] {0, GridCells.getMinBytes(centerCount) + 20_000, 4 << 20}) {
          assertNearestCenters(expected, centers, batch, optionalBytes);
        }
      }
    }
  }

  private static void assertNearestCenters(
      int[] expected, double[][] centers, PointBatch batch, long optionalBytes) {
    int centerCount = centers[0].length;
    double[] distances =
        IntStream.range(0, QUERY_COUNT)
            .mapToDouble(
                row ->
                    SequentialKMeans.computeSquaredDistance(
                        batch.coordinates, row, centers, expected[row]))
            .toArray();
    long byteCount =
        PointSet.getRequiredBytes(centers.length, centerCount)
            + 192
            + CenterIndex.getRequiredBytes(centerCount)
            + optionalBytes;
    String label =
        "%d centers, %d dimensions, %d bytes".formatted(centerCount, centers.length, byteCount);
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(byteCount, 1)) {
      CenterIndex.Search index =
          new CenterIndex(context, PointShape.copyPoints(context, centers), false, optionalBytes)
              .createSearch(context);
      // Repeated queries refine a grid down to its smallest cells.
      int repeatCount =
          optionalBytes > 0 && centers.length <= CenterGrid.MAX_DIMENSION_COUNT
              ? 4000 / (centerCount + 20) + 2
              : 2;
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        index.findNearest(batch);
        assertArrayEquals(expected, batch.nearestCenters, label);
        assertArrayEquals(distances, batch.squaredDistances, label);
      }
    }
  }

  /** The search checks for a cancellation at each row that the grid leaves to the tree. */
  @Test
  void gridResolvesRowsAmongRepeatedCenters() {
    double[][] positions = PointShape.CITIES.createPoints(20, 2, 0);
    double[][] centers = new double[2][10_000];
    for (int axis = 0; axis < centers.length; axis++) {
      double[] column = positions[axis];
      Arrays.setAll(centers[axis], center -> column[center % column.length]);
    }
    PointBatch batch = new PointBatch(sliceRows(centers, 77, QUERY_COUNT), new double[QUERY_COUNT]);
    batch.rowCount = QUERY_COUNT;
    int[] expected = searchExhaustively(batch, centers);
    assertNearestCenters(expected, centers, batch, 0);

    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(8 << 20, 1)) {
      TaskContext withoutTree =
          new DelegatingTaskContext(context) {
            @Override
            public TaskContext withMemory(TaskMemory memory) {
              return context.withMemory(memory);
            }

            @Override
            public void checkCancellation() {
              throw new AssertionError("The grid has left a row to the tree");
            }
          };
      new CenterIndex(context, PointShape.copyPoints(context, centers), false, 4 << 20)
          .createSearch(withoutTree)
          .findNearest(batch);
    }

    assertArrayEquals(expected, batch.nearestCenters);
  }

  @Test
  void gridReadsManyCentersFromTaskMemory() {
    double[][] centers = PointShape.CITIES.createPoints(50_000, 2, 0);
    PointBatch batch =
        new PointBatch(PointShape.CAUCHY.createPoints(QUERY_COUNT, 2, 0), new double[QUERY_COUNT]);
    batch.rowCount = QUERY_COUNT;
    assertNearestCenters(searchExhaustively(batch, centers), centers, batch, 16 << 20);
  }

  @ParameterizedTest
  @CsvSource({"CITIES,1", "CITIES,2", "MULTISCALE,2", "CAUCHY,3"})
  void threadsThatRefineOneGridAgreeWithATree(PointShape shape, int dimensionCount) {
    int batchCount = 100;
    double[][] points = shape.createPoints(batchCount * QUERY_COUNT, dimensionCount, 0);
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(8 << 20, 4)) {
      PointSet centers = PointShape.copyPoints(context, sliceRows(points, 0, 2000));
      PointTree tree = new PointTree(context, centers);
      CenterIndex index = new CenterIndex(context, centers, false, 4 << 20);
      context.runInParallel(
          4,
          thread -> {
            CenterIndex.Search search = index.createSearch(context);
            PointTree.Search reference = tree.createSearch();
            double[] point = new double[dimensionCount];
            for (int start = 0; start < points[0].length; start += QUERY_COUNT) {
              PointBatch batch =
                  new PointBatch(sliceRows(points, start, QUERY_COUNT), new double[QUERY_COUNT]);
              batch.rowCount = QUERY_COUNT;
              search.findNearest(batch);
              for (int row = thread; row < QUERY_COUNT; row += 4) {
                assertEquals(
                    reference.findNearest(batch.getPoint(row, point)), batch.nearestCenters[row]);
              }
            }
          });
    }
  }

  /** The regions include the poles, the antimeridian and longitudes above 180 degrees. */
  @ParameterizedTest
  @CsvSource({
    "0,0,90",
    "0,180,90",
    "0,0,1",
    "0,0,1e-4",
    "0,0,1e-9",
    "89,0,1",
    "-60,180,30",
    "48,180,1e-3",
    "-89.9999,77,1e-4",
    "33,-118,1e-7"
  })
  void sphericalGridEqualsExhaustiveSearch(double latitude, double longitude, double radius) {
    int centerCount = 300;
    int rowCount = centerCount + 100 * QUERY_COUNT;
    SplittableRandom random = new SplittableRandom(0);
    double[][] positions = {
      random.doubles(rowCount, latitude - radius, latitude + radius).toArray(),
      random.doubles(rowCount, longitude - 2 * radius, longitude + 2 * radius).toArray()
    };
    for (int row = 0; row < rowCount; row += 100) {
      positions[0][row] = random.nextDouble(-90, 90);
      positions[1][row] = random.nextDouble(-180, 360);
    }
    double[][] points = new double[Sphere.DIMENSION_COUNT][rowCount];
    Sphere.convertToVectors(positions[0], positions[1], rowCount, points);
    double[][] centers = sliceRows(points, 0, centerCount);
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(4 << 20, 1)) {
      CenterIndex.Search index =
          new CenterIndex(context, PointShape.copyPoints(context, centers), true, 3 << 20)
              .createSearch(context);
      for (int start = centerCount; start < rowCount; start += QUERY_COUNT) {
        PointBatch batch =
            new PointBatch(
                sliceRows(points, start, QUERY_COUNT),
                sliceRows(positions, start, QUERY_COUNT),
                new double[QUERY_COUNT]);
        batch.rowCount = QUERY_COUNT;
        index.findNearest(batch);
        assertArrayEquals(searchExhaustively(batch, centers), batch.nearestCenters);
      }
    }
  }

  private static int[] searchExhaustively(PointBatch batch, double[][] centers) {
    return IntStream.range(0, QUERY_COUNT)
        .map(row -> SequentialKMeans.findNearest(batch.coordinates, row, centers))
        .toArray();
  }

  /** The calls are numerous enough for the JIT compiler to vectorize the kernel partway. */
  @Test
  void kernelEqualsScalarArithmeticBitForBit() {
    SplittableRandom random = new SplittableRandom(0);
    float[][] points = new float[3 * DistanceKernel.DIMENSION_ALIGNMENT][];
    Arrays.setAll(points, _ -> createFloats(QUERY_COUNT, random));
    float[][] distances = new float[DistanceKernel.CENTER_COUNT][QUERY_COUNT];
    for (int call = 0; call < 30_000; call++) {
      float[] centers = createFloats(DistanceKernel.CENTER_COUNT * points.length, random);
      int rowCount = random.nextInt(1, QUERY_COUNT + 1);
      DistanceKernel.computeDistances(points, rowCount, centers, distances);
      int row = random.nextInt(rowCount);
      int center = call % DistanceKernel.CENTER_COUNT;
      float expected = 0;
      for (int dimension = 0; dimension < points.length; dimension++) {
        float difference =
            points[dimension][row] - centers[dimension * DistanceKernel.CENTER_COUNT + center];
        expected = Math.fma(difference, difference, expected);
      }
      assertEquals(expected, distances[center][row]);
    }
  }

  private static float[] createFloats(int length, SplittableRandom random) {
    float[] values = new float[length];
    for (int index = 0; index < length; index++) {
      values[index] = Math.scalb(random.nextFloat(-1, 1), random.nextInt(-10, 10));
    }
    return values;
  }
}
