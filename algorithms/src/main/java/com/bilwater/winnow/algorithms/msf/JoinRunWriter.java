package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.RecordWriter;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link JoinRuns} of a sorted run.
 *
 * <p>It sorts one word per edge: up to 32 leading bits of the higher id, or its position in the
 * {@link JoinOrder}, and the edge's rank in the sorted run. Each join run is then the edges whose
 * ranks are below its size.
 */
final class JoinRunWriter {
  /**
   * Allows for a share with fewer light edges than others, whose run would pass its range's start.
   */
  private static final double SIZE_MARGIN = 0.99;

  private static final int DIGIT_COUNT = 3;
  private static final int BATCH_ROWS = 1024;

  private final VertexDomain domain;

  /** Present if the runs are tiled, which needs dense ids. */
  private final @Nullable JoinOrder order;

  private final int pageRows;
  private final Supplier<RecordWriter> runFactory;
  private final Runnable cancellationCheck;
  private final EdgeBatch batch = new EdgeBatch(BATCH_ROWS);
  private final long[] words = new long[BATCH_ROWS];
  private final int[] indexes = new int[BATCH_ROWS];

  /** The trailing bits of a higher id that its word lacks. */
  private final int droppedBitCount;

  private final int digitBitCount;

  JoinRunWriter(
      VertexDomain domain,
      boolean tiled,
      int pageRows,
      Supplier<RecordWriter> runFactory,
      Runnable cancellationCheck) {
    this.domain = domain;
    order = tiled ? new JoinOrder(domain) : null;
    this.pageRows = pageRows;
    this.runFactory = runFactory;
    this.cancellationCheck = cancellationCheck;
    int idBitCount = Long.SIZE - Long.numberOfLeadingZeros(domain.maxId() - domain.minId());
    droppedBitCount = Math.max(0, idBitCount - Integer.SIZE);
    digitBitCount = Math.ceilDiv(idBitCount - droppedBitCount, DIGIT_COUNT);
  }

  /**
   * Writes the join runs of the sorted {@code edges}. Each ends at a quantile, so that the driver
   * can tell which positions follow it.
   *
   * @param maxSizes the most edges of each run, in ascending order
   * @param scratch has as many bytes as {@code edges} take
   */
  void writeRuns(EdgeBuffer edges, List<Long> maxSizes, long quantileStep, MemorySegment scratch) {
    int[] sizes =
        maxSizes.stream()
            .mapToLong(size -> Math.min(edges.getSize() - 1, (long) (SIZE_MARGIN * size)))
            .mapToInt(size -> Math.toIntExact(size - size % quantileStep))
            .filter(size -> size > 0)
            .distinct()
            .toArray();
    if (sizes.length == 0) {
      return;
    }
    int edgeCount = sizes[sizes.length - 1];
    long columnBytes = (long) edgeCount * Long.BYTES;
    Columns columns =
        new Columns(
            scratch.asSlice(0, columnBytes),
            scratch.asSlice(columnBytes, columnBytes),
            scratch.asSlice(2 * columnBytes, droppedBitCount == 0 ? 0 : columnBytes));
    sortWords(edges, edgeCount, columns.lowerIds(), columns.words());
    gatherIds(edges, edgeCount, columns);
    EdgeWriter writer = new EdgeWriter(false, pageRows);
    for (int index = sizes.length - 1; index >= 0; index--) {
      writeRun(columns, edgeCount, sizes[index], writer);
    }
  }

  /** No page of a tiled run spans two stripes, which would widen both of its columns. */
  private void writeRun(Columns columns, int edgeCount, int size, EdgeWriter writer) {
    RecordWriter run = runFactory.get();
    for (long start = 0; start < edgeCount; ) {
      cancellationCheck.run();
      int maxCount = countBatchRows(start, edgeCount);
      int count = order == null ? maxCount : countStripeRows(order, columns, start, maxCount);
      loadMembers(columns, start, count, size);
      writer.writeEdges(batch, run);
      start += count;
      if (start == edgeCount
          || (order != null
              && getStripe(order, columns, start) != getStripe(order, columns, start - 1))) {
        writer.flushPage(run);
      }
    }
  }

  private int countStripeRows(JoinOrder stripes, Columns columns, long start, int maxCount) {
    long stripe = getStripe(stripes, columns, start);
    int count = maxCount;
    while (getStripe(stripes, columns, start + count - 1) != stripe) {
      count--;
    }
    return count;
  }

  private long getStripe(JoinOrder stripes, Columns columns, long position) {
    long word = columns.words().get(JAVA_LONG_UNALIGNED, position * Long.BYTES);
    return stripes.getStripe(domain.minId() + (word >>> Integer.SIZE));
  }

  /** The edges in the order of their words. {@code higherIds} is empty if the words have them. */
  private record Columns(MemorySegment words, MemorySegment lowerIds, MemorySegment higherIds) {}

  private static int countBatchRows(long start, int edgeCount) {
    return (int) Math.min(BATCH_ROWS, edgeCount - start);
  }

  /** A least-significant-digit radix sort. Its odd number of passes ends in {@code sorted}. */
  private void sortWords(
      EdgeBuffer edges, int edgeCount, MemorySegment spare, MemorySegment sorted) {
    int[][] positions = new int[DIGIT_COUNT][1 << digitBitCount];
    for (long start = 0; start < edgeCount; start += BATCH_ROWS) {
      int count = countBatchRows(start, edgeCount);
      edges.readEdges(start, count, batch);
      if (order != null) {
        replaceByPositions(order, batch.getLowerIds(), batch.getHigherIds(), count);
      }
      createWords(batch.getHigherIds(), start, count);
      storeValues(words, count, spare, start);
      for (int digit = 0; digit < DIGIT_COUNT; digit++) {
        countDigits(words, count, getDigitShift(digit), positions[digit]);
      }
    }
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      computePositions(positions[digit]);
      for (long start = 0; start < edgeCount; start += BATCH_ROWS) {
        cancellationCheck.run();
        int count = countBatchRows(start, edgeCount);
        loadValues(digit % 2 == 0 ? spare : sorted, start, count, words);
        distributeWords(
            words, count, getDigitShift(digit), positions[digit], digit % 2 == 0 ? sorted : spare);
      }
    }
  }

  private int getDigitShift(int digit) {
    return Integer.SIZE + digit * digitBitCount;
  }

  private void replaceByPositions(JoinOrder stripes, long[] lowerIds, long[] higherIds, int count) {
    for (int index = 0; index < count; index++) {
      higherIds[index] = domain.minId() + stripes.getPosition(lowerIds[index], higherIds[index]);
    }
  }

  private void createWords(long[] higherIds, long firstRank, int count) {
    long minId = domain.minId();
    for (int index = 0; index < count; index++) {
      words[index] =
          (((higherIds[index] - minId) >>> droppedBitCount) << Integer.SIZE) | (firstRank + index);
    }
  }

  private static void countDigits(long[] words, int count, int shift, int[] counts) {
    for (int index = 0; index < count; index++) {
      counts[(int) (words[index] >>> shift) & (counts.length - 1)]++;
    }
  }

  /** Replaces the count of each digit with its first position. */
  private static void computePositions(int[] positions) {
    int sum = 0;
    for (int digit = 0; digit < positions.length; digit++) {
      int count = positions[digit];
      positions[digit] = sum;
      sum += count;
    }
  }

  private static void distributeWords(
      long[] words, int count, int shift, int[] positions, MemorySegment target) {
    for (int index = 0; index < count; index++) {
      long word = words[index];
      int position = positions[(int) (word >>> shift) & (positions.length - 1)]++;
      target.set(JAVA_LONG_UNALIGNED, (long) position * Long.BYTES, word);
    }
  }

  private void gatherIds(EdgeBuffer edges, int edgeCount, Columns columns) {
    for (long start = 0; start < edgeCount; start += BATCH_ROWS) {
      int count = countBatchRows(start, edgeCount);
      loadValues(columns.words(), start, count, words);
      extractRanks(words, count, indexes);
      edges.gatherIds(indexes, count, batch);
      storeValues(batch.getLowerIds(), count, columns.lowerIds(), start);
      if (droppedBitCount > 0) {
        storeValues(batch.getHigherIds(), count, columns.higherIds(), start);
      } else if (order != null) {
        restoreHigherIds(batch.getHigherIds(), count);
        storeValues(words, count, columns.words(), start);
      }
    }
  }

  private void restoreHigherIds(long[] higherIds, int count) {
    long minId = domain.minId();
    for (int index = 0; index < count; index++) {
      words[index] = ((higherIds[index] - minId) << Integer.SIZE) | indexes[index];
    }
  }

  private static void extractRanks(long[] words, int count, int[] ranks) {
    for (int index = 0; index < count; index++) {
      ranks[index] = (int) words[index];
    }
  }

  /** Loads those of {@code count} edges into {@link #batch} whose ranks are below {@code size}. */
  private void loadMembers(Columns columns, long start, int count, int size) {
    loadValues(columns.words(), start, count, words);
    loadValues(columns.lowerIds(), start, count, batch.getLowerIds());
    if (droppedBitCount > 0) {
      loadValues(columns.higherIds(), start, count, batch.getHigherIds());
    } else {
      extractHigherIds(words, count, domain.minId(), batch.getHigherIds());
    }
    batch.setSize(keepMembers(words, count, size, batch.getLowerIds(), batch.getHigherIds()));
  }

  private static void extractHigherIds(long[] words, int count, long minId, long[] higherIds) {
    for (int index = 0; index < count; index++) {
      higherIds[index] = minId + (words[index] >>> Integer.SIZE);
    }
  }

  private static int keepMembers(
      long[] words, int count, int size, long[] lowerIds, long[] higherIds) {
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      lowerIds[keptCount] = lowerIds[index];
      higherIds[keptCount] = higherIds[index];
      keptCount += ((int) words[index] - size) >>> 31;
    }
    return keptCount;
  }

  private static void loadValues(MemorySegment column, long start, int count, long[] values) {
    MemorySegment.copy(column, JAVA_LONG_UNALIGNED, start * Long.BYTES, values, 0, count);
  }

  private static void storeValues(long[] values, int count, MemorySegment column, long start) {
    MemorySegment.copy(values, 0, column, JAVA_LONG_UNALIGNED, start * Long.BYTES, count);
  }
}
