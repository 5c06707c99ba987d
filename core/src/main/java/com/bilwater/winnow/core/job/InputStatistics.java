package com.bilwater.winnow.core.job;

import java.util.List;

/**
 * What loading learns about an input. It is independent of how the input was split.
 *
 * @param byteCount the size of the source files; for admission, that of the loaded blocks if it is
 *     larger
 * @param minId the smallest value of the INT64 columns, or 0 if there is none
 * @param maxId the largest value of the INT64 columns, or 0 if there is none
 * @param maxVertexCount an upper bound on the distinct values of the INT64 and STRING columns,
 *     which fails with probability below 1e-9
 * @param minValues the minimum of each FLOAT64 column, in column order; 0 for an empty input
 * @param maxValues the maximum of each FLOAT64 column
 * @param unseededVertexCount like {@code maxVertexCount}, but from a fixed hash key, so it is too
 *     low for some inputs; 0 unless {@link SketchOptions} requests it
 */
public record InputStatistics(
    InputSchema schema,
    long recordCount,
    long byteCount,
    long minId,
    long maxId,
    long maxVertexCount,
    List<Double> minValues,
    List<Double> maxValues,
    long unseededVertexCount) {
  public InputStatistics(
      InputSchema schema,
      long recordCount,
      long byteCount,
      long minId,
      long maxId,
      long maxVertexCount,
      List<Double> minValues,
      List<Double> maxValues) {
    this(schema, recordCount, byteCount, minId, maxId, maxVertexCount, minValues, maxValues, 0);
  }
}
