package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.hash.Hashing;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Points with cluster centers in [0, 10,000) on each axis and 3 decimals, or latitudes and
 * longitudes with 5 decimals.
 */
public final class PointDataset implements Dataset {
  private static final long CLUSTER_RANGE = 1L << 32;
  private static final double AXIS_LENGTH = 10_000;
  private static final double OUTLIER_FRACTION = 1e-4;
  private static final double OUTLIER_SCALE = 1e6;
  private static final double COORDINATE_OFFSET = 1e9;
  private static final double UNEVEN_EXPONENT = 1.5;
  private static final double UNEVEN_RADIUS_SCALE = 0.02;

  private final PointSpec spec;
  private final int decimalCount;
  private final double fixedPointScale;
  private final long rowKey;
  private final ZipfRanges clusters;
  private final double[] centers;
  private final double[] radii;

  public PointDataset(PointSpec spec) {
    this.spec = spec;
    decimalCount = spec.geographic() ? 5 : 3;
    fixedPointScale = StrictMath.pow(10, decimalCount);
    rowKey = Hashing.deriveKey(spec.seed(), 200);
    boolean uneven = spec.distribution() == PointSpec.Distribution.UNEVEN_CITIES;
    clusters = new ZipfRanges(CLUSTER_RANGE, spec.clusterCount(), uneven ? UNEVEN_EXPONENT : 1);
    int dimensionCount = spec.dimensionCount();
    long centerKey = Hashing.deriveKey(spec.seed(), 201);
    centers = new double[spec.clusterCount() * dimensionCount];
    Arrays.setAll(
        centers,
        index -> sampleCoordinate(index % dimensionCount, Hashing.hashLong(centerKey, index)));
    double centerSpacing =
        (spec.geographic() ? 200 : AXIS_LENGTH)
            / StrictMath.pow(spec.clusterCount(), 1.0 / dimensionCount);
    long radiusKey = Hashing.deriveKey(spec.seed(), 202);
    radii = new double[spec.clusterCount()];
    Arrays.setAll(
        radii,
        cluster ->
            centerSpacing
                * (0.03 + 0.17 * Sampling.sampleUniform(Hashing.hashLong(radiusKey, cluster))));
  }

  /** Returns a uniform coordinate; latitudes are in the populated band [-55, 70). */
  private double sampleCoordinate(int dimension, long bits) {
    double uniform = Sampling.sampleUniform(bits);
    if (!spec.geographic()) {
      return AXIS_LENGTH * uniform;
    }
    return dimension == 0 ? 125 * uniform - 55 : 360 * uniform - 180;
  }

  @Override
  public long getRecordCount() {
    return spec.pointCount();
  }

  @Override
  public List<Field> getFields() {
    Stream<String> names =
        spec.geographic()
            ? Stream.of("latitude", "longitude")
            : IntStream.rangeClosed(1, spec.dimensionCount()).mapToObj(index -> "x" + index);
    return names.map(name -> new Field(name, Notation.DECIMAL, decimalCount)).toList();
  }

  @Override
  public void generateRecord(long row, long[] values) {
    long pointKey = Hashing.hashLong(rowKey, row);
    if (Sampling.sampleUniform(Hashing.hashLong(pointKey, -1)) < spec.repeatFraction()) {
      pointKey =
          Hashing.hashLong(rowKey, ~Sampling.sampleIndex(pointKey, spec.repeatedPointCount()));
    }
    int cluster = clusters.findRange(Sampling.sampleIndex(pointKey, CLUSTER_RANGE));
    double radius = radii[cluster] * sampleRadiusScale(Hashing.hashLong(pointKey, -2));
    double offset = spec.distribution() == PointSpec.Distribution.OFFSET ? COORDINATE_OFFSET : 0;
    int dimensionCount = spec.dimensionCount();
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      long bits = Hashing.hashLong(pointKey, dimension);
      double coordinate =
          spec.distribution() == PointSpec.Distribution.UNIFORM
              ? sampleCoordinate(dimension, bits)
              : offset
                  + centers[cluster * dimensionCount + dimension]
                  + radius * Sampling.sampleNormal(bits);
      if (spec.geographic()) {
        coordinate =
            dimension == 0
                ? Math.clamp(coordinate, -90.0, 90.0)
                : coordinate - 360 * Math.rint(coordinate / 360);
      }
      values[dimension] = Math.round(coordinate * fixedPointScale);
    }
  }

  private double sampleRadiusScale(long bits) {
    double uniform = Sampling.sampleUniform(bits);
    return switch (spec.distribution()) {
      case HEAVY_TAILED -> 1 / Math.sqrt(1 - uniform);
      case OUTLIERS -> uniform < OUTLIER_FRACTION ? OUTLIER_SCALE : 1;
      case UNEVEN_CITIES -> UNEVEN_RADIUS_SCALE;
      case CITIES, UNIFORM, OFFSET -> 1;
    };
  }
}
