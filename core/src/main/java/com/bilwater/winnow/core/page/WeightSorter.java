package com.bilwater.winnow.core.page;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a stream of weighted edges into runs of a fixed row count, and sorts each by weight. The
 * sort is stable, so the output depends only on the records and that count.
 *
 * <p>A sorted weight takes about 2 bits of a page, and a scan for light edges reads only the start
 * of each run. See journal/sorted-input.md.
 *
 * <p>Arriving rows are partitioned by their keys into buckets, which are lists of chunks in task
 * memory. A bucket is then counting-sorted in the CPU cache. One that is too large or too uneven is
 * partitioned again by its own range, so the time is linear for any weights. Not thread-safe.
 */
public final class WeightSorter implements RecordWriter {
  public static final List<ColumnType> TYPES =
      List.of(ColumnType.INT64, ColumnType.INT64, ColumnType.FLOAT64);

  private static final int GROUP_ROWS = RecordBatch.getMaxCapacity(TYPES.size());
  private static final int MAX_SORTED_ROWS = 2 * GROUP_ROWS;
  private static final int MAX_MOVES_PER_ROW = 8;
  private static final int CHUNK_ROWS = 128;
  private static final int MEAN_BUCKET_ROWS = 1024;
  private static final int NESTED_BUCKET_COUNT = 32;

  /** Each nested level removes 5 bits from the range of the keys. */
  private static final int MAX_NESTED_LEVELS = 13;

  /** A key, and the low halves of both ids. */
  private static final long ROW_BYTES = 2 * Long.BYTES;

  private static final long LOW_HALF = 0xffffffffL;

  private final int runRows;
  private final Supplier<RecordWriter> runFactory;
  private final MemorySegment rows;

  /** The high halves of both ids of each row, once {@link #hasWideIds} is set. */
  private final MemorySegment highHalves;

  /** For each chunk, the next one of its bucket or of the free list. */
  private final int[] nextChunks;

  private final long[] keys = new long[GROUP_ROWS];
  private final long[] lows = new long[GROUP_ROWS];
  private final int[] digits = new int[MAX_SORTED_ROWS];
  private final char[] order = new char[MAX_SORTED_ROWS];
  private final char[] positions = new char[MAX_SORTED_ROWS];
  private final long[] loadedRows = new long[2 * MAX_SORTED_ROWS];
  private final RecordBatch output = new RecordBatch(TYPES);
  private long[] highs = new long[0];
  private boolean hasWideIds;
  private int freeChunk;
  private int bufferedCount;
  private @Nullable Buckets buckets;

  /**
   * Allocates {@link #getRequiredBytes} from {@code memory}.
   *
   * @param runFactory starts the next run
   */
  public WeightSorter(TaskMemory memory, int runRows, Supplier<RecordWriter> runFactory) {
    this.runRows = runRows;
    this.runFactory = runFactory;
    nextChunks = new int[getChunkCount(runRows)];
    long capacity = (long) nextChunks.length * CHUNK_ROWS;
    rows = memory.allocateBytes("sorted rows", capacity * ROW_BYTES);
    highHalves = memory.allocateBytes("sorted ids", capacity * Long.BYTES);
  }

  public static long getRequiredBytes(int runRows) {
    return (long) getChunkCount(runRows) * CHUNK_ROWS * (ROW_BYTES + Long.BYTES);
  }

  /** The last chunk of every bucket of every level may be empty. */
  private static int getChunkCount(int runRows) {
    return runRows / CHUNK_ROWS
        + getBucketCount(runRows)
        + MAX_NESTED_LEVELS * NESTED_BUCKET_COUNT
        + 1;
  }

  private static int getBucketCount(int runRows) {
    return Math.max(NESTED_BUCKET_COUNT, runRows / MEAN_BUCKET_ROWS);
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    for (int row = 0; row < batch.getRowCount(); ) {
      int count =
          Math.min(GROUP_ROWS, Math.min(batch.getRowCount() - row, runRows - bufferedCount));
      MemorySegment.copy(
          MemorySegment.ofArray(batch.getDoubles(2)),
          JAVA_LONG,
          (long) row * Long.BYTES,
          keys,
          0,
          count);
      reverseNegatives(keys, count);
      joinIds(batch.getLongs(0), batch.getLongs(1), row, count);
      if (buckets == null) {
        buckets = createFirstLevel(count);
      }
      buckets.addRows(count);
      row += count;
      bufferedCount += count;
      if (bufferedCount == runRows) {
        finishRun();
      }
    }
  }

  /** Writes the buffered rows, if there are any, as a run. */
  public void finishRun() {
    if (buckets != null) {
      RecordWriter run = runFactory.get();
      buckets.drainRows(run);
      flushOutput(run);
      buckets = null;
      bufferedCount = 0;
    }
  }

  /** Covers the range of the first rows without their extremes, such as a weight of 0. */
  private Buckets createFirstLevel(int count) {
    Arrays.setAll(nextChunks, chunk -> chunk + 1);
    freeChunk = 0;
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

  private void joinIds(long[] sources, long[] targets, int firstRow, int count) {
    long[] first =
        firstRow == 0 ? sources : Arrays.copyOfRange(sources, firstRow, firstRow + count);
    long[] second =
        firstRow == 0 ? targets : Arrays.copyOfRange(targets, firstRow, firstRow + count);
    if (joinLowHalves(first, second, count, lows) >>> Integer.SIZE != 0 && !hasWideIds) {
      hasWideIds = true;
      highs = new long[MAX_SORTED_ROWS];
      if (bufferedCount > 0) {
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

  private int allocateChunk() {
    int chunk = freeChunk;
    freeChunk = nextChunks[chunk];
    return chunk;
  }

  /** Frees {@code chunk}, and returns the next one of its bucket. */
  private int releaseChunk(int chunk) {
    int next = nextChunks[chunk];
    nextChunks[chunk] = freeChunk;
    freeChunk = chunk;
    return next;
  }

  /** One level of the partition. */
  private final class Buckets {
    private final long minKey;
    private final long maxKey;
    private final int shift;
    private final int[] firstChunks;

    /** The row that each bucket writes next. */
    private final int[] cursors;

    private final int[] fullChunkCounts;

    Buckets(int bucketCount, long minKey, long maxKey) {
      this.minKey = minKey;
      this.maxKey = maxKey;
      shift = getShift(maxKey - minKey, Integer.highestOneBit(bucketCount));
      firstChunks = new int[(int) ((maxKey - minKey) >>> shift) + 1];
      cursors = new int[firstChunks.length];
      fullChunkCounts = new int[firstChunks.length];
      for (int bucket = 0; bucket < cursors.length; bucket++) {
        firstChunks[bucket] = allocateChunk();
        cursors[bucket] = firstChunks[bucket] * CHUNK_ROWS;
      }
    }

    /** Adds the rows in {@code keys}, {@code lows} and {@code highs}. */
    void addRows(int count) {
      computeDigits(keys, count, minKey, maxKey, shift, digits);
      assignRows(digits, count);
      scatterRows(keys, lows, digits, count, rows);
      if (hasWideIds) {
        scatterWords(highs, digits, count, highHalves);
      }
    }

    /** Replaces each bucket index with the row to write. */
    private void assignRows(int[] indexes, int count) {
      int[] next = cursors;
      for (int index = 0; index < count; index++) {
        int bucket = indexes[index];
        int row = next[bucket]++;
        indexes[index] = row;
        if ((row & (CHUNK_ROWS - 1)) == CHUNK_ROWS - 1) {
          appendChunk(bucket, row / CHUNK_ROWS);
        }
      }
    }

    private void appendChunk(int bucket, int fullChunk) {
      int chunk = allocateChunk();
      nextChunks[fullChunk] = chunk;
      cursors[bucket] = chunk * CHUNK_ROWS;
      fullChunkCounts[bucket]++;
    }

    void drainRows(RecordWriter run) {
      for (int bucket = 0; bucket < cursors.length; bucket++) {
        int count = fullChunkCounts[bucket] * CHUNK_ROWS + cursors[bucket] % CHUNK_ROWS;
        long firstKey = minKey + ((long) bucket << shift);
        boolean inner = bucket > 0 && bucket < cursors.length - 1;
        if (!inner
            || !trySortBucket(
                firstChunks[bucket], count, firstKey, firstKey + (1L << shift) - 1, run)) {
          drainBucket(firstChunks[bucket], count, run);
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

  private static void scatterWords(long[] words, int[] targets, int count, MemorySegment memory) {
    for (int index = 0; index < count; index++) {
      memory.set(JAVA_LONG_UNALIGNED, (long) targets[index] * Long.BYTES, words[index]);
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
      chunk = releaseChunk(chunk);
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
      releaseChunk(chunk);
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
      chunk = releasesChunks ? releaseChunk(chunk) : nextChunks[chunk];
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
        flushOutput(run);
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

  private void flushOutput(RecordWriter run) {
    if (output.getRowCount() > 0) {
      run.writeBatch(output);
      output.setRowCount(0);
    }
  }
}
