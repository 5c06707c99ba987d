package com.bilwater.winnow.algorithms.kmeans;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The SIMD kernel. Each lane is one row, so no result depends on the vector width. The method stays
 * small, because vectors are boxed wherever the compiler runs out of its inlining budget.
 */
final class VectorKernel implements DistanceKernel {
  private static final VectorSpecies<Float> SPECIES =
      FloatVector.SPECIES_PREFERRED.length() > ROW_ALIGNMENT
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_PREFERRED;

  @Override
  public void computeDistances(
      float[][] points, int rowCount, float[] centers, float[][] distances) {
    for (int row = 0; row < rowCount; row += SPECIES.length()) {
      FloatVector sum0 = FloatVector.zero(SPECIES);
      FloatVector sum1 = sum0;
      FloatVector sum2 = sum0;
      FloatVector sum3 = sum0;
      for (int dimension = 0; dimension < points.length; dimension++) {
        FloatVector coordinates = FloatVector.fromArray(SPECIES, points[dimension], row);
        FloatVector difference0 = coordinates.sub(centers[CENTER_COUNT * dimension]);
        FloatVector difference1 = coordinates.sub(centers[CENTER_COUNT * dimension + 1]);
        FloatVector difference2 = coordinates.sub(centers[CENTER_COUNT * dimension + 2]);
        FloatVector difference3 = coordinates.sub(centers[CENTER_COUNT * dimension + 3]);
        sum0 = difference0.fma(difference0, sum0);
        sum1 = difference1.fma(difference1, sum1);
        sum2 = difference2.fma(difference2, sum2);
        sum3 = difference3.fma(difference3, sum3);
      }
      sum0.intoArray(distances[0], row);
      sum1.intoArray(distances[1], row);
      sum2.intoArray(distances[2], row);
      sum3.intoArray(distances[3], row);
    }
  }
}
