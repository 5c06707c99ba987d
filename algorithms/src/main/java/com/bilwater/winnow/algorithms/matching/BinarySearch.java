package com.bilwater.winnow.algorithms.matching;

import java.util.function.LongPredicate;

/** Searches a monotonic predicate. */
final class BinarySearch {
  private BinarySearch() {}

  /** Returns the largest value in [1, {@code limit}] that {@code fits}, or 0 if none does. */
  static long findLargest(long limit, LongPredicate fits) {
    long low = 0;
    long high = limit;
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (fits.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
