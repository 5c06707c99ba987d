package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

/**
 * The parameters of a {@link PointDataset}.
 *
 * @param geographic whether the 2 dimensions are latitude and longitude
 * @param repeatFraction the fraction of the rows that are drawn from a fixed set of points
 * @param repeatedPointCount the size of that set
 */
public record PointSpec(
    long seed,
    long pointCount,
    int dimensionCount,
    boolean geographic,
    Distribution distribution,
    int clusterCount,
    double repeatFraction,
    long repeatedPointCount) {
  /** The distribution of the coordinates. */
  public enum Distribution {
    /** Bell-shaped clusters with Zipf-distributed sizes and unequal radii. */
    CITIES,
    UNIFORM,
    /** Cities with Pareto-distributed distances from the center, of infinite variance. */
    HEAVY_TAILED,
    /** Cities in which one point in 10,000 is a million times farther from the center. */
    OUTLIERS,
    /** Cities with 10^9 added to each coordinate. */
    OFFSET,
    /**
     * Cities of a fiftieth of the radius, whose sizes fall with their rank to the power 1.5. With
     * about one center per city, a small city without a center dominates the cost.
     */
    UNEVEN_CITIES
  }

  public PointSpec {
    Parameters.checkRange("--points", (double) pointCount, 0, (double) Parameters.MAX_RECORD_COUNT);
    Parameters.checkRange("--dimensions", dimensionCount, 1, 1024);
    Parameters.checkRange("--clusters", clusterCount, 1, (1 << 22) / (double) dimensionCount);
    Parameters.checkRange("--repeat-fraction", repeatFraction, 0, 1);
    Parameters.checkRange(
        "--repeated-points", (double) repeatedPointCount, 1, (double) Parameters.MAX_RECORD_COUNT);
    if (geographic && dimensionCount != 2) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "--dimensions is %d but must be 2 with --geographic".formatted(dimensionCount));
    }
  }
}
