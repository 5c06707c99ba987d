package com.bilwater.winnow.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusteringCheckerTest {
  /** The points are 0, 1 and 2, and the centers are 0, 2 and 2. */
  private static final List<double[]> TIED_POINTS =
      List.of(new double[] {0}, new double[] {1}, new double[] {2});

  private static ClusteringChecker.Report checkCenters(
      BatchInput input, List<double[]> centers, int k, long[] counts, double[]... distances) {
    double[][] coordinates =
        IntStream.range(0, centers.getFirst().length)
            .mapToObj(axis -> centers.stream().mapToDouble(center -> center[axis]).toArray())
            .toArray(double[][]::new);
    ClusteringChecker checker =
        new ClusteringChecker(
            new CenterTable(coordinates, counts, distances, new double[0]), k, input.getSchema());
    return checker.finishCheck(checker.scanInput(input));
  }

  /** Covers the grid, the tree and the scan, with heavy tails that reach outside the grid. */
  @ParameterizedTest
  @CsvSource({
    "1, 100, 1",
    "2, 300, 1",
    "3, 300, 1",
    "4, 600, 1",
    "33, 50, 1",
    "2, 20, 1e200",
    "5, 20, 1e-200"
  })
  void agreesWithExhaustiveSearch(int dimensionCount, int k, double scale) {
    SplittableRandom random = new SplittableRandom(dimensionCount);
    List<double[]> points =
        Stream.generate(
                () ->
                    random
                        .doubles(dimensionCount)
                        .map(value -> Math.tan(Math.PI * value) * scale)
                        .toArray())
            .limit(30_000)
            .toList();
    long[] counts = new long[k];
    double[] means = new double[k];
    double[] maxima = new double[k];
    double expectedCost = 0;
    for (double[] point : points) {
      int nearest = 0;
      double minimum = Double.POSITIVE_INFINITY;
      for (int center = 0; center < k; center++) {
        double squaredDistance = 0;
        for (int axis = 0; axis < dimensionCount; axis++) {
          squaredDistance += Math.pow((point[axis] - points.get(center)[axis]) / scale, 2);
        }
        nearest = squaredDistance < minimum ? center : nearest;
        minimum = Math.min(minimum, squaredDistance);
      }
      means[nearest] += (Math.sqrt(minimum) * scale - means[nearest]) / (double) ++counts[nearest];
      maxima[nearest] = Math.max(maxima[nearest], Math.sqrt(minimum) * scale);
      expectedCost += 2.5 * minimum;
    }
    BatchInput input = ListInput.ofPoints(points, 2.5, false);
    List<double[]> centers = points.subList(0, k);
    assertThat(checkCenters(input, centers, k, counts, means, maxima).cost())
        .isCloseTo(expectedCost * scale * scale, withinPercentage(1e-7));

    counts[0]++;
    counts[1]--;
    assertThatThrownBy(() -> checkCenters(input, centers, k, counts))
        .hasMessageContaining("has point_count");
  }

  @Test
  void convertsDegreesAsExactlyAsTheMathLibrary() {
    SplittableRandom random = new SplittableRandom(1);
    double[] point = new double[3];
    for (int index = 0; index < 10_000; index++) {
      double latitude = random.nextDouble(-90, 90);
      double longitude = random.nextDouble(-180, 180);
      EarthCoordinates.convertToCartesian(latitude, longitude, point);
      double radius = 6371 * Math.cos(Math.toRadians(latitude));
      double[] expected = {
        radius * Math.cos(Math.toRadians(longitude)),
        radius * Math.sin(Math.toRadians(longitude)),
        6371 * Math.sin(Math.toRadians(latitude))
      };
      assertThat(point).containsExactly(expected, within(1e-11));
    }
  }

  @Test
  void measuresGeographicDistanceAcrossAntimeridian() {
    BatchInput input = ListInput.ofPoints(List.of(new double[] {0, 179.5}), 1, true);
    List<double[]> centers = List.of(new double[] {0, 170}, new double[] {0, -179.5});
    double[] distances = {0, 6371 * Math.PI / 180};
    assertThat(
            Math.sqrt(
                checkCenters(input, centers, 2, new long[] {0, 1}, distances, distances).cost()))
        .isCloseTo(111.19, within(0.01));
    assertThatThrownBy(() -> checkCenters(input, List.of(new double[] {100, 0}), 1, new long[] {1}))
        .hasMessageContaining("latitude 100");
  }

  private static ClusteringChecker.Report checkCounts(int k, long[] counts, double[]... distances) {
    List<double[]> centers = List.of(TIED_POINTS.get(0), TIED_POINTS.get(2), TIED_POINTS.get(2));
    return checkCenters(ListInput.ofPoints(TIED_POINTS, 1, false), centers, k, counts, distances);
  }

  @Test
  void acceptsEitherSideOfTie() {
    assertThat(
            checkCounts(3, new long[] {2, 1, 0}, new double[] {0.5, 0, 0}, new double[] {1, 0, 0})
                .cost())
        .isEqualTo(1);
    assertThat(
            checkCounts(3, new long[] {1, 2, 0}, new double[] {0, 0.5, 0}, new double[] {0, 1, 0})
                .cost())
        .isEqualTo(1);
  }

  @Test
  void rejectsWrongCountsAndDistances() {
    long[] counts = {2, 1, 0};
    assertThatThrownBy(() -> checkCounts(4, counts)).hasMessageContaining("3 centers but k is 4");
    assertThatThrownBy(() -> checkCounts(3, new long[] {2, 2, 0}))
        .hasMessageContaining("sums to 4");
    assertThatThrownBy(() -> checkCounts(3, new long[] {3, 0, 0}))
        .hasMessageContaining("Center 0 has point_count 3");
    assertThatThrownBy(() -> checkCounts(3, new long[] {1, 1, 1}))
        .hasMessageContaining("Center 2 has point_count 1");
    assertThatThrownBy(
            () -> checkCounts(3, counts, new double[] {999, 0, 0}, new double[] {1, 0, 0}))
        .hasMessageContaining("mean distance 999");
    assertThatThrownBy(
            () -> checkCounts(3, counts, new double[] {0.5, 0, 0}, new double[] {-7, 0, 0}))
        .hasMessageContaining("maximum distance -7");
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e200, -Double.MAX_VALUE})
  void rejectsWrongCountsBesideANoDataValue(double outlier) {
    List<double[]> points =
        DoubleStream.of(outlier, 0, 10, 11).mapToObj(value -> new double[] {value}).toList();
    BatchInput input = ListInput.ofPoints(points, 1, false);

    assertThatThrownBy(() -> checkCenters(input, points.subList(0, 3), 3, new long[] {1, 3, 0}))
        .isInstanceOf(InvalidResultException.class);
  }
}
