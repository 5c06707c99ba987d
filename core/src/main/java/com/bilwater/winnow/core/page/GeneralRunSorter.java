package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.WeightSorter.GROUP_ROWS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort of edges by weight, for any ids and weights.
 *
 * <p>Arriving rows are partitioned by their keys into buckets, which are lists of chunks in task
 * memory. A bucket is then counting-sorted in the CPU cache. One that is too large or too uneven is
 * partitioned again by its own range, so the time is linear for any weights. Not thread-safe.
 */
final class GeneralRunSorter {
  static final int CHUNK_ROWS = 128;

  private static final int MAX_SORTED_ROWS = 2 * GROUP_ROWS;
  private static final int MAX_MOVES_PER_ROW = 8;
  private static final int MEAN_BUCKET_ROWS = 1024;
  private static final int NESTED_BUCKET_COUNT = 32;

  /** Each nested level removes 5 bits from the range of the keys. */
  private static final int MAX_NESTED_LEVELS = 13;

  /** A key, and the low halves of both ids. */
  private static final long ROW_BYTES = 2 * Long.BYTES;

  private static final long LOW_HALF = 0xffffffffL;

  private final int runRows;
  private final MemorySegment rows;

  /** The high halves of both ids of each row, once {@link #hasWideIds} is set. */
  private final MemorySegment highHalves;

  private final RecordBatch output;
  private final ChunkLists.Pool pool;
  private final long[] keys = new long[GROUP_ROWS];
  private final long[] lows = new long[GROUP_ROWS];
  private final int[] digits = new int[MAX_SORTED_ROWS];
  private final char[] order = new char[MAX_SORTED_ROWS];
  private final char[] positions = new char[MAX_SORTED_ROWS];
  private final long[] loadedRows = new long[2 * MAX_SORTED_ROWS];
  private long[] highs = new long[0];
  private boolean hasWideIds;
  private @Nullable Buckets buckets;

  /** The segments have two words and one word for each row of {@link #getChunkCount} chunks. */
  GeneralRunSorter(int runRows, MemorySegment rows, MemorySegment highHalves, RecordBatch output) {
    this.runRows = runRows;
    this.rows = rows;
    this.highHalves = highHalves;
    this.output = output;
    pool = new ChunkLists.Pool(getChunkCount(runRows), CHUNK_ROWS);
  }

  /** The last chunk of every bucket of every level may be empty. */
  static int getChunkCount(int runRows) {
    return runRows / CHUNK_ROWS
        + getBucketCount(runRows)
        + MAX_NESTED_LEVELS * NESTED_BUCKET_COUNT
        + 1;
  }

  private static int getBucketCount(int runRows) {
    return Math.max(NESTED_BUCKET_COUNT, runRows / MEAN_BUCKET_ROWS);
  }

  /**
   * Adds the first {@code count} rows. It accesses {@code highHalves} only for ids of over 32 bits.
   */
  void addRows(RecordBatch batch, int count) {
    MemorySegment.copy(MemorySegment.ofArray(batch.getDoubles(2)), JAVA_LONG, 0, keys, 0, count);
    reverseNegatives(keys, count);
    joinIds(batch.getLongs(0), batch.getLongs(1), count);
    if (buckets == null) {
      buckets = createFirstLevel(count);
    }
    buckets.addRows(count);
  }

  /** Writes and removes all rows, and leaves the last ones in the output batch. */
  void drainRows(RecordWriter run) {
    if (buckets != null) {
      buckets.drainRows(run);
      buckets = null;
    }
  }

  /** Covers the range of the first rows without their extremes, such as a weight of 0. */
  private Buckets createFirstLevel(int count) {
    pool.releaseAllChunks();
    long[] sample = Arrays.copyOf(keys, Math.min(count, MEAN_BUCKET_ROWS));
    Arrays.sort(sample);
    int margin = sample.length / 256;
    return new Buckets(getBucketCount(runRows), sample[margin], sample[sample.length - 1 - margin]);
  }

  /** Converts the bits of doubles to signed integers of the same order, and back. */
  private static void reverseNegatives(long[] values, int count) {
    for (int row = 0; row < count; row++) {
      values[row] ^= (values[row] >> 63) >>> 1;
    }
  }

  private void joinIds(long[] first, long[] second, int count) {
    if (joinLowHalves(first, second, count, lows) >>> Integer.SIZE != 0 && !hasWideIds) {
      hasWideIds = true;
      highs = new long[MAX_SORTED_ROWS];
      if (buckets != null) {
        highHalves.fill((byte) 0);
      }
    }
    if (hasWideIds) {
      joinHighHalves(first, second, count, highs);
    }
  }

  /** Returns the union of the bits of all ids. */
  private static long joinLowHalves(long[] first, long[] second, int count, long[] pairs) {
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |= first[row] | second[row];
      pairs[row] = (first[row] << Integer.SIZE) | (second[row] & LOW_HALF);
    }
    return union;
  }

  private static void joinHighHalves(long[] first, long[] second, int count, long[] pairs) {
    for (int row = 0; row < count; row++) {
      pairs[row] = (first[row] & ~LOW_HALF) | (second[row] >>> Integer.SIZE);
    }
  }

  /** Returns the shift that maps the unsigned {@code range} below {@code digitCount}. */
  private static int getShift(long range, int digitCount) {
    return Math.max(
        0, Long.numberOfLeadingZeros(digitCount - 1L) - Long.numberOfLeadingZeros(range));
  }

  /** Keys outside the range get the first or the last digit. */
  private static void computeDigits(
      long[] keys, int count, long minKey, long maxKey, int shift, int[] digits) {
    for (int row = 0; row < count; row++) {
      digits[row] = (int) ((Math.min(Math.max(keys[row], minKey), maxKey) - minKey) >>> shift);
    }
  }

  /** One level of the partition. */
  private final class Buckets {
    private final long minKey;
    private final long maxKey;
    private final int shift;
    private final ChunkLists lists;

    Buckets(int bucketCount, long minKey, long maxKey) {
      this.minKey = minKey;
      this.maxKey = maxKey;
      shift = getShift(maxKey - minKey, Integer.highestOneBit(bucketCount));
      lists = new ChunkLists(pool, (int) ((maxKey - minKey) >>> shift) + 1);
    }

    /** Adds the rows in {@code keys}, {@code lows} and {@code highs}. */
    void addRows(int count) {
      computeDigits(keys, count, minKey, maxKey, shift, digits);
      lists.assignRows(digits, count);
      scatterRows(keys, lows, digits, count, rows);
      if (hasWideIds) {
        ChunkLists.scatterWords(highs, digits, count, highHalves);
      }
    }

    void drainRows(RecordWriter run) {
      for (int bucket = 0; bucket < lists.getBucketCount(); bucket++) {
        int count = lists.getRowCount(bucket);
        long firstKey = minKey + ((long) bucket << shift);
        boolean inner = bucket > 0 && bucket < lists.getBucketCount() - 1;
        if (!inner
            || !trySortBucket(
                lists.getFirstChunk(bucket), count, firstKey, firstKey + (1L << shift) - 1, run)) {
          drainBucket(lists.getFirstChunk(bucket), count, run);
        }
      }
    }
  }

  private static void scatterRows(
      long[] keys, long[] pairs, int[] targets, int count, MemorySegment rows) {
    for (int index = 0; index < count; index++) {
      long offset = targets[index] * ROW_BYTES;
      rows.set(JAVA_LONG_UNALIGNED, offset, keys[index]);
      rows.set(JAVA_LONG_UNALIGNED, offset + Long.BYTES, pairs[index]);
    }
  }

  /**
   * Writes the {@code count} rows of a bucket in their order and frees its chunks, unless they are
   * too many, or too uneven in the range of keys.
   */
  private boolean trySortBucket(
      int firstChunk, int count, long minKey, long maxKey, RecordWriter run) {
    if (count > MAX_SORTED_ROWS) {
      return false;
    }
    if (count > 0) {
      loadChunks(firstChunk, count, false);
      if (!sortRows(count, minKey, maxKey)) {
        return false;
      }
      writeRows(count, run);
    }
    for (int index = 0, chunk = firstChunk; index <= count / CHUNK_ROWS; index++) {
      chunk = pool.releaseChunk(chunk);
    }
    return true;
  }

  /** As {@link #trySortBucket}, for any bucket. */
  private void drainBucket(int firstChunk, int count, RecordWriter run) {
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    for (int start = 0, chunk = firstChunk; start < count; start += GROUP_ROWS) {
      int groupRows = Math.min(GROUP_ROWS, count - start);
      chunk = loadChunks(chunk, groupRows, false);
      for (int row = 0; row < groupRows; row++) {
        minKey = Math.min(minKey, loadedRows[2 * row]);
        maxKey = Math.max(maxKey, loadedRows[2 * row]);
      }
    }
    if (trySortBucket(firstChunk, count, minKey, maxKey, run)) {
      return;
    }
    int chunk = firstChunk;
    Buckets nested = minKey == maxKey ? null : new Buckets(NESTED_BUCKET_COUNT, minKey, maxKey);
    for (int start = 0; start < count; start += GROUP_ROWS) {
      int groupRows = Math.min(GROUP_ROWS, count - start);
      chunk = loadChunks(chunk, groupRows, true);
      if (nested == null) {
        sortRows(groupRows, minKey, maxKey);
        writeRows(groupRows, run);
      } else {
        separateRows(groupRows);
        nested.addRows(groupRows);
      }
    }
    if (count % CHUNK_ROWS == 0) {
      pool.releaseChunk(chunk);
    }
    if (nested != null) {
      nested.drainRows(run);
    }
  }

  /**
   * Copies {@code count} rows to {@link #loadedRows} and {@link #highs}. Returns the chunk after
   * them.
   */
  private int loadChunks(int firstChunk, int count, boolean releasesChunks) {
    int chunk = firstChunk;
    for (int start = 0; start < count; start += CHUNK_ROWS) {
      long row = (long) chunk * CHUNK_ROWS;
      int length = Math.min(CHUNK_ROWS, count - start);
      MemorySegment.copy(
          rows, JAVA_LONG_UNALIGNED, row * ROW_BYTES, loadedRows, 2 * start, 2 * length);
      if (hasWideIds) {
        MemorySegment.copy(highHalves, JAVA_LONG_UNALIGNED, row * Long.BYTES, highs, start, length);
      }
      chunk = releasesChunks ? pool.releaseChunk(chunk) : pool.getNextChunk(chunk);
    }
    return chunk;
  }

  private void separateRows(int count) {
    for (int row = 0; row < count; row++) {
      keys[row] = loadedRows[2 * row];
      lows[row] = loadedRows[2 * row + 1];
    }
  }

  /** Lists the loaded rows in {@link #order}; returns false if their keys are too uneven. */
  private boolean sortRows(int count, long minKey, long maxKey) {
    int shift =
        getShift(maxKey - minKey, Math.min(MAX_SORTED_ROWS, 2 * Integer.highestOneBit(count)));
    int digitCount = (int) ((maxKey - minKey) >>> shift) + 1;
    Arrays.fill(positions, 0, digitCount, (char) 0);
    countDigits(loadedRows, count, minKey, shift, digits, positions);
    computePositions(positions, digitCount);
    distributeRows(digits, count, positions, order);
    return sortByInsertion(loadedRows, order, count);
  }

  private static void countDigits(
      long[] rows, int count, long minKey, int shift, int[] digits, char[] counts) {
    for (int row = 0; row < count; row++) {
      int digit = (int) ((rows[2 * row] - minKey) >>> shift);
      digits[row] = digit;
      counts[digit]++;
    }
  }

  /** Replaces the count of each digit with its first position. */
  private static void computePositions(char[] positions, int digitCount) {
    int sum = 0;
    for (int digit = 0; digit < digitCount; digit++) {
      int rowCount = positions[digit];
      positions[digit] = (char) sum;
      sum += rowCount;
    }
  }

  private static void distributeRows(int[] digits, int count, char[] positions, char[] order) {
    for (int row = 0; row < count; row++) {
      order[positions[digits[row]]++] = (char) row;
    }
  }

  /** Orders the rows within each digit, unless that takes too many moves. */
  private static boolean sortByInsertion(long[] rows, char[] order, int count) {
    int remainingMoves = MAX_MOVES_PER_ROW * count + CHUNK_ROWS;
    long maxKey = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      char row = order[index];
      long key = rows[2 * row];
      if (key >= maxKey) {
        maxKey = key;
        continue;
      }
      int position = index;
      for (; position > 0 && rows[2 * order[position - 1]] > key; position--) {
        order[position] = order[position - 1];
      }
      order[position] = row;
      remainingMoves -= index - position;
      if (remainingMoves < 0) {
        return false;
      }
    }
    return true;
  }

  /** Appends the loaded rows to the output in {@link #order}. */
  private void writeRows(int count, RecordWriter run) {
    for (int start = 0; start < count; ) {
      int firstRow = output.getRowCount();
      int length = Math.min(count - start, GROUP_ROWS - firstRow);
      gatherRows(start, length, firstRow);
      if (hasWideIds) {
        gatherHighHalves(start, length, firstRow);
      }
      output.setRowCount(firstRow + length);
      start += length;
      if (output.getRowCount() == GROUP_ROWS) {
        WeightSorter.flushBatch(output, run);
      }
    }
  }

  private void gatherRows(int start, int count, int firstRow) {
    long[] sources = output.getLongs(0);
    long[] targets = output.getLongs(1);
    double[] weights = output.getDoubles(2);
    for (int index = 0; index < count; index++) {
      int row = 2 * order[start + index];
      long key = loadedRows[row];
      long pair = loadedRows[row + 1];
      sources[firstRow + index] = pair >>> Integer.SIZE;
      targets[firstRow + index] = pair & LOW_HALF;
      weights[firstRow + index] = Double.longBitsToDouble(key ^ ((key >> 63) >>> 1));
    }
  }

  private void gatherHighHalves(int start, int count, int firstRow) {
    long[] sources = output.getLongs(0);
    long[] targets = output.getLongs(1);
    for (int index = 0; index < count; index++) {
      long pair = highs[order[start + index]];
      sources[firstRow + index] |= pair & ~LOW_HALF;
      targets[firstRow + index] |= pair << Integer.SIZE;
    }
  }
}
