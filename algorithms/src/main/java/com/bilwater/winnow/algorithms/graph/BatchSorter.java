package com.bilwater.winnow.algorithms.graph;

import java.util.Arrays;

/**
 * Sorts one batch within the CPU cache.
 *
 * <p>Counting sorts, with more buckets than edges, split each range on the first column that varies
 * in it, until all ranges are short. One insertion sort finishes them. Ties cost one more level.
 */
final class BatchSorter {
  private static final int MAX_INSERTION_RANGE = 10;
  private static final int COLUMN_COUNT = 3;

  private final EdgeBatch scratch;
  private final int[] bucketOffsets;
  private final int[] pendingBounds;
  private int pendingCount;

  BatchSorter(int capacity) {
    scratch = new EdgeBatch(capacity);
    bucketOffsets = new int[1 << RadixDigit.countBits(capacity)];
    pendingBounds = new int[2 * (capacity / MAX_INSERTION_RANGE + 1)];
  }

  void sortBatch(EdgeBatch edges) {
    addRange(0, edges.getSize());
    while (pendingCount > 0) {
      pendingCount -= 2;
      splitRange(edges, pendingBounds[pendingCount], pendingBounds[pendingCount + 1]);
    }
    sortByInsertion(edges);
  }

  private void addRange(int start, int end) {
    if (end - start > MAX_INSERTION_RANGE) {
      pendingBounds[pendingCount++] = start;
      pendingBounds[pendingCount++] = end;
    }
  }

  private void splitRange(EdgeBatch edges, int start, int end) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      long[] values = getColumn(edges, column);
      RadixDigit digit = chooseDigit(column, values, start, end);
      if (digit.min() != digit.max()) {
        countBuckets(values, start, end, digit);
        computeOffsets(start, digit.getBucketCount());
        distributeEdges(edges, values, start, end, digit);
        return;
      }
    }
  }

  private static long[] getColumn(EdgeBatch edges, int column) {
    return column == 0 ? edges.getKeys() : column == 1 ? edges.getLowerIds() : edges.getHigherIds();
  }

  private static RadixDigit chooseDigit(int column, long[] values, int start, int end) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return RadixDigit.create(column, min, max, RadixDigit.countBits(end - start));
  }

  private void countBuckets(long[] values, int start, int end, RadixDigit digit) {
    Arrays.fill(bucketOffsets, 0, digit.getBucketCount(), 0);
    for (int index = start; index < end; index++) {
      bucketOffsets[digit.getBucket(values[index])]++;
    }
  }

  private void computeOffsets(int start, int bucketCount) {
    int offset = start;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int count = bucketOffsets[bucket];
      bucketOffsets[bucket] = offset;
      addRange(offset, offset + count);
      offset += count;
    }
  }

  private void distributeEdges(
      EdgeBatch edges, long[] values, int start, int end, RadixDigit digit) {
    for (int index = start; index < end; index++) {
      scratch.copyEdge(bucketOffsets[digit.getBucket(values[index])]++, edges, index);
    }
    for (int column = digit.word(); column < COLUMN_COUNT; column++) {
      System.arraycopy(
          getColumn(scratch, column), start, getColumn(edges, column), start, end - start);
    }
  }

  private static void sortByInsertion(EdgeBatch edges) {
    long[] keys = edges.getKeys();
    long[] lowerIds = edges.getLowerIds();
    long[] higherIds = edges.getHigherIds();
    for (int index = 1; index < edges.getSize(); index++) {
      long key = keys[index];
      long lowerId = lowerIds[index];
      long higherId = higherIds[index];
      int previous = index - 1;
      while (previous >= 0
          && (keys[previous] != key
              ? keys[previous] > key
              : lowerIds[previous] != lowerId
                  ? lowerIds[previous] > lowerId
                  : higherIds[previous] > higherId)) {
        edges.copyEdge(previous + 1, edges, previous);
        previous--;
      }
      keys[previous + 1] = key;
      lowerIds[previous + 1] = lowerId;
      higherIds[previous + 1] = higherId;
    }
  }
}
