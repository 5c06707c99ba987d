package com.bilwater.winnow.algorithms.kmeans;

import java.nio.ByteOrder;
import java.util.stream.LongStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The SIMD kernel. Each lane is one entry, so no result depends on the vector width. */
final class VectorKernel implements DistanceKernel {
  private static final VectorSpecies<Double> SPECIES =
      DoubleVector.SPECIES_PREFERRED.length() > WIDTH
          ? DoubleVector.SPECIES_512
          : DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONG_SPECIES = SPECIES.withLanes(long.class);
  private static final int LANE_COUNT = SPECIES.length();
  private static final long[] ENTRIES = LongStream.range(0, WIDTH).toArray();

  @Override
  public void measurePoints(DoubleArray nodes, long offset, double[] point, double[] distances) {
    for (int entry = 0; entry < WIDTH; entry += LANE_COUNT) {
      DoubleVector sum = DoubleVector.zero(SPECIES);
      for (int dimension = 0; dimension < point.length; dimension++) {
        DoubleVector difference =
            loadVector(nodes, offset + entry + (long) dimension * WIDTH).sub(point[dimension]);
        sum = difference.fma(difference, sum);
      }
      sum.intoArray(distances, entry);
    }
  }

  @Override
  public void measureBoxes(DoubleArray nodes, long offset, double[] point, double[] distances) {
    for (int entry = 0; entry < WIDTH; entry += LANE_COUNT) {
      DoubleVector sum = DoubleVector.zero(SPECIES);
      for (int dimension = 0; dimension < point.length; dimension++) {
        long row = offset + entry + 2L * dimension * WIDTH;
        DoubleVector coordinate = DoubleVector.broadcast(SPECIES, point[dimension]);
        DoubleVector lower = loadVector(nodes, row);
        DoubleVector upper = loadVector(nodes, row + WIDTH);
        DoubleVector gap =
            coordinate
                .blend(lower, coordinate.lt(lower))
                .blend(upper, upper.lt(coordinate))
                .sub(coordinate);
        sum = gap.fma(gap, sum);
      }
      sum.intoArray(distances, entry);
    }
  }

  @Override
  public int selectEntries(double[] distances, double bound) {
    int mask = 0;
    for (int entry = 0; entry < WIDTH; entry += LANE_COUNT) {
      mask |=
          (int)
                  DoubleVector.fromArray(SPECIES, distances, entry)
                      .compare(VectorOperators.LE, bound)
                      .toLong()
              << entry;
    }
    return mask;
  }

  @Override
  public int findSmallestEntry(double[] distances) {
    LongVector smallest = LongVector.broadcast(LONG_SPECIES, Long.MAX_VALUE);
    for (int entry = 0; entry < WIDTH; entry += LANE_COUNT) {
      LongVector bits = DoubleVector.fromArray(SPECIES, distances, entry).reinterpretAsLongs();
      smallest =
          smallest.min(bits.and(-WIDTH).or(LongVector.fromArray(LONG_SPECIES, ENTRIES, entry)));
    }
    return (int) smallest.reduceLanes(VectorOperators.MIN) & (WIDTH - 1);
  }

  private static DoubleVector loadVector(DoubleArray array, long index) {
    return DoubleVector.fromMemorySegment(
        SPECIES, array.segment(), index * Double.BYTES, ByteOrder.nativeOrder());
  }
}
