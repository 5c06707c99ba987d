package com.bilwater.winnow.reference;

import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a scan of some input records leaves for {@link Checker#finishCheck}. Each checker defines
 * the meaning of the elements; the component decides how two parts are combined.
 *
 * @param recordCount the number of records scanned
 * @param counts combined by addition
 * @param sums combined by addition
 * @param maxima combined by their maximum
 * @param flags the words of a {@link BitSet}, combined by their union
 * @param leastEdge combined by their minimum
 */
@SuppressWarnings("ArrayRecordComponent")
public record Evidence(
    long recordCount,
    long[] counts,
    double[] sums,
    double[] maxima,
    long[] flags,
    @Nullable Edge leastEdge) {
  /** Returns the evidence of both parts, which the same checker must have produced. */
  public Evidence combineWith(Evidence other) {
    BitSet union = BitSet.valueOf(flags);
    union.or(BitSet.valueOf(other.flags));
    IntStream countIndexes = IntStream.range(0, counts.length);
    IntStream sumIndexes = IntStream.range(0, sums.length);
    IntStream maximumIndexes = IntStream.range(0, maxima.length);
    return new Evidence(
        recordCount + other.recordCount,
        countIndexes.mapToLong(index -> counts[index] + other.counts[index]).toArray(),
        sumIndexes.mapToDouble(index -> sums[index] + other.sums[index]).toArray(),
        maximumIndexes.mapToDouble(index -> Math.max(maxima[index], other.maxima[index])).toArray(),
        union.toLongArray(),
        leastEdge == null || (other.leastEdge != null && other.leastEdge.compareTo(leastEdge) < 0)
            ? other.leastEdge
            : leastEdge);
  }

  static Evidence combineAll(Stream<Evidence> parts) {
    return parts.reduce(Evidence::combineWith).orElseThrow();
  }

  /** Returns this evidence with a flag for each true element of {@code values}. */
  Evidence withFlags(boolean[] values) {
    long[] words = new long[Math.ceilDiv(values.length, Long.SIZE)];
    for (int index = 0; index < values.length; index++) {
      words[index / Long.SIZE] |= (values[index] ? 1L : 0L) << index;
    }
    return new Evidence(recordCount, counts, sums, maxima, words, leastEdge);
  }
}
