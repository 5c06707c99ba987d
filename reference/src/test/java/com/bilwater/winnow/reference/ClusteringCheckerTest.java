package com.bilwater.winnow.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.bilwater.winnow.reference.ClusteringChecker.Center;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusteringCheckerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 32})
  void agreesWithExhaustiveSearch(int dimensionCount) {
    SplittableRandom random = new SplittableRandom(dimensionCount);
    List<double[]> points =
        Stream.generate(() -> random.doubles(dimensionCount).toArray()).limit(3000).toList();
    int k = 100;
    long[] counts = new long[k];
    double expectedCost = 0;
    for (double[] point : points) {
      List<Double> distances =
          points.subList(0, k).stream()
              .map(
                  center ->
                      IntStream.range(0, dimensionCount)
                          .mapToDouble(axis -> Math.pow(point[axis] - center[axis], 2))
                          .sum())
              .toList();
      double minimum = Collections.min(distances);
      counts[distances.indexOf(minimum)]++;
      expectedCost += 2.5 * minimum;
    }
    List<Center> centers =
        IntStream.range(0, k)
            .mapToObj(index -> new Center(points.get(index), counts[index]))
            .toList();
    assertThat(
            ClusteringChecker.checkCenters(ListSource.ofPoints(points, 2.5), centers, k, false)
                .cost())
        .isCloseTo(expectedCost, within(1e-9 * expectedCost));
  }

  @Test
  void measuresGeographicDistanceAcrossAntimeridian() {
    RecordSource<PointConsumer> input = ListSource.ofPoints(List.of(new double[] {0, 179.5}), 1);
    List<Center> centers =
        List.of(new Center(new double[] {0, 170}, 0), new Center(new double[] {0, -179.5}, 1));
    assertThat(Math.sqrt(ClusteringChecker.checkCenters(input, centers, 2, true).cost()))
        .isCloseTo(111.19, within(0.01));
  }

  /** The points are 0, 1 and 2, and the centers are 0, 2 and 2. */
  private static ClusteringChecker.Report checkCounts(int k, long... counts) {
    List<double[]> points = List.of(new double[] {0}, new double[] {1}, new double[] {2});
    List<Center> centers =
        List.of(
            new Center(points.get(0), counts[0]),
            new Center(points.get(2), counts[1]),
            new Center(points.get(2), counts[2]));
    return ClusteringChecker.checkCenters(ListSource.ofPoints(points, 1), centers, k, false);
  }

  @Test
  void acceptsEitherSideOfTie() {
    assertThat(checkCounts(3, 2, 1, 0).cost()).isEqualTo(1);
    assertThat(checkCounts(3, 1, 2, 0).cost()).isEqualTo(1);
  }

  @Test
  void rejectsWrongCounts() {
    assertThatThrownBy(() -> checkCounts(4, 2, 1, 0)).hasMessageContaining("3 centers but k is 4");
    assertThatThrownBy(() -> checkCounts(3, 2, 2, 0)).hasMessageContaining("sums to 4");
    assertThatThrownBy(() -> checkCounts(3, 3, 0, 0))
        .hasMessageContaining("Center 0 has point_count 3");
    assertThatThrownBy(() -> checkCounts(3, 1, 1, 1))
        .hasMessageContaining("Center 2 has point_count 1");
  }
}
