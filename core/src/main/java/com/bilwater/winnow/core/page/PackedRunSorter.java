package com.bilwater.winnow.core.page;

import static com.bilwater.winnow.core.page.WeightSorter.GROUP_ROWS;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stable radix sort in two passes, for edges with small ids and short decimal weights. The high
 * bits of a weight's significand select its bucket, and its low bits share one word with both ids.
 * So a row takes half the memory traffic of {@link GeneralRunSorter}, and no comparison. Not
 * thread-safe.
 */
final class PackedRunSorter {
  private static final int SAMPLE_ROWS = 1024;

  /** The second pass has a counter for every significand. */
  private static final int MAX_COUNTERS_PER_ROW = 8;

  /** Long chunks are read faster. Shorter ones allow more buckets, and so wider ids. */
  private static final int MAX_CHUNK_ROWS = 512;

  private static final int MIN_CHUNK_ROWS = 128;

  private final int chunkRows;
  private final int exponent;
  private final int lowBitCount;
  private final int idBitCount;

  /** The last bucket has a placeholder for each row with at least {@link #weightLimit}. */
  private final int heavyBucket;

  private final double weightLimit;
  private final MemorySegment chunks;
  private final MemorySegment scratch;
  private final RecordBatch output;
  private final ChunkLists.Pool pool;
  private final double[] decodedWeights = new double[GROUP_ROWS];
  private final long[] significands = new long[GROUP_ROWS];
  private final long[] words = new long[GROUP_ROWS];
  private final int[] targets = new int[GROUP_ROWS];
  private final int[] positions;
  private ChunkLists buckets;

  /** A significand has {@code bucketBitCount + lowBitCount} bits. */
  private record Layout(int exponent, int bucketBitCount, int lowBitCount, int chunkRows) {}

  private PackedRunSorter(
      Layout layout, MemorySegment chunks, MemorySegment scratch, RecordBatch output) {
    exponent = layout.exponent();
    lowBitCount = layout.lowBitCount();
    chunkRows = layout.chunkRows();
    this.chunks = chunks;
    this.scratch = scratch;
    this.output = output;
    idBitCount = (Long.SIZE - Math.max(1, lowBitCount)) / 2;
    heavyBucket = 1 << layout.bucketBitCount();
    weightLimit = (heavyBucket << lowBitCount) / DecimalEncoding.getScale(exponent);
    positions = new int[1 << lowBitCount];
    pool = new ChunkLists.Pool((int) (chunks.byteSize() / Long.BYTES / chunkRows), chunkRows);
    buckets = createBuckets();
  }

  /**
   * Returns a sorter for rows like the first {@code count}, or null if those do not fit a word.
   *
   * @param chunks has a word for each of {@code runRows} rows, and spare chunks for the buckets
   * @param scratch ends with a free word for each row that is not heavy
   */
  static @Nullable PackedRunSorter tryCreate(
      RecordBatch batch,
      int count,
      int runRows,
      MemorySegment chunks,
      MemorySegment scratch,
      RecordBatch output) {
    double[] sample = Arrays.copyOf(batch.getDoubles(2), Math.min(count, SAMPLE_ROWS));
    Arrays.sort(sample);
    int finiteCount = sample.length;
    while (finiteCount > 1 && !Double.isFinite(sample[finiteCount - 1])) {
      finiteCount--;
    }
    int exponent = DecimalEncoding.chooseExponent(sample, finiteCount);
    if (exponent == DecimalEncoding.NO_EXPONENT) {
      return null;
    }
    double maxSignificand =
        Math.rint(sample[finiteCount - 1 - finiteCount / 256] * DecimalEncoding.getScale(exponent));
    if (!(maxSignificand >= 0 && maxSignificand < (double) MAX_COUNTERS_PER_ROW * runRows)) {
      return null;
    }
    int bitCount = BitPacker.getBitWidth((long) maxSignificand);
    long idUnion = 0;
    for (int row = 0; row < sample.length; row++) {
      idUnion |= batch.getLongs(0)[row] | batch.getLongs(1)[row];
    }
    int maxLowBitCount = Long.SIZE - 2 * BitPacker.getBitWidth(idUnion);
    long spareRows = chunks.byteSize() / Long.BYTES - runRows;
    for (int chunkRows = MAX_CHUNK_ROWS; chunkRows >= MIN_CHUNK_ROWS; chunkRows /= 2) {
      int maxBucketBitCount = BitPacker.getBitWidth(spareRows / chunkRows - 2) - 1;
      int lowBitCount = Math.max(0, bitCount - maxBucketBitCount);
      if (lowBitCount <= maxLowBitCount) {
        Layout layout = new Layout(exponent, bitCount - lowBitCount, lowBitCount, chunkRows);
        return new PackedRunSorter(layout, chunks, scratch, output);
      }
    }
    return null;
  }

  private ChunkLists createBuckets() {
    pool.releaseAllChunks();
    return new ChunkLists(pool, heavyBucket + 1);
  }

  int getHeavyRowCount() {
    return buckets.getRowCount(heavyBucket);
  }

  /**
   * Adds the first {@code count} rows, except for those that are heavier than all that it can hold,
   * which go to {@code heavyWriter}. Returns false and adds none if any other row does not fit.
   */
  boolean tryAddRows(RecordBatch batch, int count, RecordWriter heavyWriter) {
    double[] weights = output.getDoubles(2);
    limitWeights(batch.getDoubles(2), count, weightLimit, weights);
    boolean narrow = DecimalEncoding.encodeValues(weights, count, exponent, significands);
    DecimalEncoding.decodeValues(significands, count, narrow, exponent, decodedWeights);
    if (!Arrays.equals(weights, 0, count, decodedWeights, 0, count)
        || packRows(batch.getLongs(0), batch.getLongs(1), count) >>> idBitCount != 0) {
      return false;
    }
    int previousHeavyCount = getHeavyRowCount();
    selectBuckets(significands, count, lowBitCount, targets);
    buckets.assignRows(targets, count);
    ChunkLists.scatterWords(words, targets, count, chunks);
    if (getHeavyRowCount() > previousHeavyCount) {
      copyHeavyRows(batch, count);
      WeightSorter.flushBatch(output, heavyWriter);
    }
    return true;
  }

  private static void limitWeights(double[] weights, int count, double limit, double[] limited) {
    for (int row = 0; row < count; row++) {
      limited[row] = Math.min(weights[row], limit);
    }
  }

  /** Returns the union of the bits of all ids, with the sign bit of any significand. */
  private long packRows(long[] sourceIds, long[] targetIds, int count) {
    long[] keys = significands;
    long[] packed = words;
    long lowMask = positions.length - 1L;
    int idShift = idBitCount;
    long union = 0;
    for (int row = 0; row < count; row++) {
      union |= sourceIds[row] | targetIds[row] | (keys[row] & Long.MIN_VALUE);
      packed[row] =
          ((((keys[row] & lowMask) << idShift) | sourceIds[row]) << idShift) | targetIds[row];
    }
    return union;
  }

  private static void selectBuckets(long[] significands, int count, int shift, int[] buckets) {
    for (int row = 0; row < count; row++) {
      buckets[row] = (int) (significands[row] >>> shift);
    }
  }

  private void copyHeavyRows(RecordBatch batch, int count) {
    double[] weights = batch.getDoubles(2);
    double limit = weightLimit;
    int heavyCount = 0;
    for (int row = 0; row < count; row++) {
      if (weights[row] >= limit) {
        targets[heavyCount++] = row;
      }
    }
    for (int index = 0; index < heavyCount; index++) {
      output.getLongs(0)[index] = batch.getLongs(0)[targets[index]];
      output.getLongs(1)[index] = batch.getLongs(1)[targets[index]];
      output.getDoubles(2)[index] = weights[targets[index]];
    }
    output.setRowCount(heavyCount);
  }

  /**
   * Writes and removes all rows. Equal weights keep their order.
   *
   * @param sorted whether to sort the rows, which overwrites the scratch memory and leaves the last
   *     ones in the output batch
   */
  void drainRows(RecordWriter writer, boolean sorted) {
    for (int bucket = 0; bucket < heavyBucket; bucket++) {
      int count = buckets.getRowCount(bucket);
      int chunk = buckets.getFirstChunk(bucket);
      if (sorted && count > 0) {
        appendRows(bucket, sortBucket(chunk, count), writer);
      }
      for (; !sorted && count > 0; count -= chunkRows, chunk = pool.getNextChunk(chunk)) {
        long offset = (long) chunk * chunkRows * Long.BYTES;
        long byteCount = (long) Math.min(count, chunkRows) * Long.BYTES;
        appendRows(bucket, chunks.asSlice(offset, byteCount), writer);
      }
    }
    unpackRows();
    if (!sorted) {
      WeightSorter.flushBatch(output, writer);
    }
    buckets = createBuckets();
  }

  /** Returns the words of a bucket, ordered by a counting sort. */
  private MemorySegment sortBucket(int firstChunk, int count) {
    Arrays.fill(positions, 0);
    for (int start = 0, chunk = firstChunk; start < count; start += GROUP_ROWS) {
      int groupRows = Math.min(GROUP_ROWS, count - start);
      chunk = loadChunks(chunk, groupRows);
      countKeys(words, groupRows, 2 * idBitCount, positions);
    }
    computePositions(positions);
    MemorySegment sorted = scratch.asSlice(scratch.byteSize() - (long) count * Long.BYTES);
    for (int start = 0, chunk = firstChunk; start < count; start += GROUP_ROWS) {
      int groupRows = Math.min(GROUP_ROWS, count - start);
      chunk = count > GROUP_ROWS ? loadChunks(chunk, groupRows) : chunk;
      distributeWords(words, groupRows, 2 * idBitCount, positions, sorted);
    }
    return sorted;
  }

  /** Copies {@code count} rows to {@link #words}, and returns the chunk after them. */
  private int loadChunks(int firstChunk, int count) {
    int chunk = firstChunk;
    for (int start = 0; start < count; start += chunkRows) {
      long offset = (long) chunk * chunkRows * Long.BYTES;
      int length = Math.min(chunkRows, count - start);
      MemorySegment.copy(chunks, JAVA_LONG_UNALIGNED, offset, words, start, length);
      chunk = pool.getNextChunk(chunk);
    }
    return chunk;
  }

  /** The mask changes no key, and removes the bounds check. */
  private static void countKeys(long[] words, int count, int shift, int[] counts) {
    for (int row = 0; row < count; row++) {
      counts[(int) (words[row] >>> shift) & (counts.length - 1)]++;
    }
  }

  /** Replaces the count of each key with its first position. */
  private static void computePositions(int[] positions) {
    int sum = 0;
    for (int key = 0; key < positions.length; key++) {
      int rowCount = positions[key];
      positions[key] = sum;
      sum += rowCount;
    }
  }

  private static void distributeWords(
      long[] words, int count, int shift, int[] positions, MemorySegment sorted) {
    for (int row = 0; row < count; row++) {
      long word = words[row];
      int position = positions[(int) (word >>> shift) & (positions.length - 1)]++;
      sorted.set(JAVA_LONG_UNALIGNED, (long) position * Long.BYTES, word);
    }
  }

  /** Appends to the output, whose first column has the words until {@link #unpackRows}. */
  private void appendRows(int bucket, MemorySegment rows, RecordWriter writer) {
    for (long offset = 0; offset < rows.byteSize(); ) {
      int firstRow = output.getRowCount();
      int count = (int) Math.min((rows.byteSize() - offset) / Long.BYTES, GROUP_ROWS - firstRow);
      MemorySegment.copy(rows, JAVA_LONG_UNALIGNED, offset, output.getLongs(0), firstRow, count);
      Arrays.fill(targets, firstRow, firstRow + count, bucket << lowBitCount);
      output.setRowCount(firstRow + count);
      offset += (long) count * Long.BYTES;
      if (output.getRowCount() == GROUP_ROWS) {
        unpackRows();
        WeightSorter.flushBatch(output, writer);
      }
    }
  }

  private void unpackRows() {
    int count = output.getRowCount();
    restoreSignificands(output.getLongs(0), targets, count, 2 * idBitCount, significands);
    DecimalEncoding.decodeValues(significands, count, true, exponent, output.getDoubles(2));
    separateIds(output.getLongs(0), count, idBitCount, output.getLongs(1));
  }

  private static void restoreSignificands(
      long[] words, int[] bases, int count, int shift, long[] significands) {
    for (int row = 0; row < count; row++) {
      significands[row] = bases[row] + (words[row] >>> shift);
    }
  }

  /** Replaces each word with its source id. */
  private static void separateIds(long[] words, int count, int idBitCount, long[] targetIds) {
    long mask = (1L << idBitCount) - 1;
    for (int row = 0; row < count; row++) {
      long word = words[row];
      targetIds[row] = word & mask;
      words[row] = (word >>> idBitCount) & mask;
    }
  }
}
