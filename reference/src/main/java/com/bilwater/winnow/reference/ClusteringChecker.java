package com.bilwater.winnow.reference;

import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * Checks that a result has exactly k centers with the right point counts, and recomputes its cost.
 *
 * <p>The cost is the weighted sum of squared distances to the nearest center; for geographic input,
 * of squared chord lengths in km. A point that is equally near to several distinct centers, up to
 * rounding, may count for any of them. One pass; O(k) memory per thread.
 */
public final class ClusteringChecker {
  /** A result row. Geographic coordinates are latitude and longitude in degrees. */
  public record Center(double[] coordinates, long pointCount) {}

  /** Statistics of a valid result. */
  public record Report(long inputPointCount, long centerCount, double cost) {}

  private static final double EARTH_RADIUS_KM = 6371;

  /** Covers the rounding of a center to degrees and back. */
  private static final double GEOGRAPHIC_TOLERANCE_KM = 1e-9;

  private ClusteringChecker() {}

  /** Returns the statistics of {@code centers}, or throws {@link InvalidResultException}. */
  public static Report checkCenters(
      RecordSource<PointConsumer> input, List<Center> centers, long k, boolean geographic) {
    if (centers.size() != k || centers.isEmpty()) {
      throw new InvalidResultException(
          "The result has %d centers but k is %d".formatted(centers.size(), k));
    }
    double[][] positions =
        centers.stream()
            .map(
                center ->
                    geographic ? convertToCartesian(center.coordinates()) : center.coordinates())
            .toArray(double[][]::new);
    CenterTree tree = new CenterTree(positions, geographic ? GEOGRAPHIC_TOLERANCE_KM : 0);
    List<Assignment> assignments =
        ParallelScan.scanRecords(
            input, () -> new Assignment(tree.new Query(), centers.size(), geographic));

    long inputPointCount = assignments.stream().mapToLong(part -> part.pointCount).sum();
    long resultPointCount = centers.stream().mapToLong(Center::pointCount).sum();
    if (resultPointCount != inputPointCount) {
      throw new InvalidResultException(
          "point_count sums to %d but the input has %d rows"
              .formatted(resultPointCount, inputPointCount));
    }
    for (int index = 0; index < centers.size(); index++) {
      checkPointCount(index, centers.get(index).pointCount(), assignments);
    }
    return new Report(
        inputPointCount,
        centers.size(),
        assignments.stream().mapToDouble(part -> part.costs.getSum()).sum());
  }

  private static void checkPointCount(
      int centerIndex, long pointCount, List<Assignment> assignments) {
    long uniqueCount = assignments.stream().mapToLong(part -> part.uniqueCounts[centerIndex]).sum();
    long tiedCount = assignments.stream().mapToLong(part -> part.tiedCounts[centerIndex]).sum();
    if (pointCount < uniqueCount || pointCount > uniqueCount + tiedCount) {
      throw new InvalidResultException(
          "Center %d has point_count %d, but it is nearest to %d points and tied for %d more"
              .formatted(centerIndex, pointCount, uniqueCount, tiedCount));
    }
  }

  private static double[] convertToCartesian(double[] degrees) {
    double latitude = Math.toRadians(degrees[0]);
    double longitude = Math.toRadians(degrees[1]);
    double parallelRadius = EARTH_RADIUS_KM * Math.cos(latitude);
    return new double[] {
      parallelRadius * Math.cos(longitude),
      parallelRadius * Math.sin(longitude),
      EARTH_RADIUS_KM * Math.sin(latitude)
    };
  }

  /** The totals of one thread. */
  private static final class Assignment implements PointConsumer {
    private final CenterTree.Query query;
    private final boolean geographic;
    private final long[] uniqueCounts;
    private final long[] tiedCounts;
    private final DoubleSummaryStatistics costs = new DoubleSummaryStatistics();
    private long pointCount;

    Assignment(CenterTree.Query query, int centerCount, boolean geographic) {
      this.query = query;
      this.geographic = geographic;
      uniqueCounts = new long[centerCount];
      tiedCounts = new long[centerCount];
    }

    @Override
    public void acceptPoint(double[] coordinates, double weight) {
      query.findNearestCenters(geographic ? convertToCartesian(coordinates) : coordinates);
      long[] counts = query.getTiedCount() == 1 ? uniqueCounts : tiedCounts;
      for (int index = 0; index < query.getTiedCount(); index++) {
        counts[query.getTiedCenter(index)]++;
      }
      costs.accept(weight * query.getSquaredDistance());
      pointCount++;
    }
  }
}
