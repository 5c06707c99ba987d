package com.bilwater.winnow.algorithms.kmeans.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.kmeans.PointShape;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.testing.CheckedTaskContext;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubsetTreeTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "9, 1, 1", "3000, 1, 1", "3000, 4, 0.5", "3000, 6, 0.01", "3000, 90, 0.9"})
  void findsTheLowestIndexesAmongRepeatedPoints(int pointCount, int gridSide, double memberShare) {
    SplittableRandom random = new SplittableRandom(pointCount + gridSide);
    double[][] columns = {
      random.ints(pointCount, 0, gridSide).asDoubleStream().toArray(),
      random.ints(pointCount, 0, gridSide).asDoubleStream().toArray()
    };
    long byteCount =
        PointSet.getRequiredBytes(2, pointCount) + 192 + SubsetTree.getRequiredBytes(pointCount);
    try (CheckedTaskContext context = CheckedTaskContext.createWithoutInputs(byteCount, 1)) {
      PointSet points = PointShape.copyPoints(context, columns);
      SubsetTree tree = new SubsetTree(context, points);
      List<Integer> members =
          IntStream.range(0, pointCount)
              .filter(_ -> random.nextDouble() < memberShare)
              .boxed()
              .toList();
      members.forEach(index -> tree.setReach(index, 0));
      SubsetTree.Search search = tree.createSearch(3);

      for (int trial = 0; trial < 200; trial++) {
        double[] query = random.ints(2, -2, 2 * gridSide).mapToDouble(step -> step / 2.0).toArray();
        int excluded = random.nextInt(Math.min(pointCount, 30));
        search.findNearest(query, excluded);

        assertThat(IntStream.range(0, 3).map(search::getIndex).filter(index -> index >= 0))
            .containsExactlyElementsOf(
                members.stream()
                    .filter(index -> index != excluded)
                    .sorted(
                        Comparator.comparingDouble(
                            index -> points.computeSquaredDistance(index, query)))
                    .limit(3)
                    .toList());
      }
    }
  }
}
