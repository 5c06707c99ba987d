package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * An ordered linear-probing table (Amble, Knuth 1974) of 12 bytes per vertex.
 *
 * <p>Cells hold bijective hashes of the ids, in ascending unsigned order. So the layout does not
 * depend on the insertion order, and loading a written set is one sequential pass. Its state is the
 * list of hashes. A probe starts at a cache line, and about 96% of them end in that line.
 */
final class SparseVertexSet extends VertexSet {
  /** The largest hash. Its membership is stored in {@link #hasLargestHash}. */
  private static final long EMPTY = -1;

  /** Probing does not wrap. At load 2/3 it passes this many extra cells with probability 1e-80. */
  private static final int OVERFLOW_CELL_COUNT = 256;

  private static final int LINE_CELLS = 8;
  private static final int PREFETCH_COUNT = 256;

  private final MemorySegment cells;
  private final long homeCount;
  private final long hashKey;
  private final long[] hashes = new long[PREFETCH_COUNT];
  private final long[] positions = new long[PREFETCH_COUNT];
  private final long[] pendingLines = new long[PREFETCH_COUNT];
  private final int[] pendingIndexes = new int[PREFETCH_COUNT];
  private final long[] lastCells = new long[PREFETCH_COUNT];

  private long storedCount;
  private long usedCellCount;
  private boolean hasLargestHash;

  SparseVertexSet(TaskMemory memory, long capacity, long hashKey) {
    cells = memory.allocateBytes("vertex set", getRequiredBytes(capacity)).fill((byte) EMPTY);
    homeCount = cells.byteSize() / Long.BYTES - OVERFLOW_CELL_COUNT;
    this.hashKey = hashKey;
  }

  static long getRequiredBytes(long capacity) {
    return (capacity + capacity / 2 + OVERFLOW_CELL_COUNT) * Long.BYTES;
  }

  private long getCell(long index) {
    return cells.get(JAVA_LONG_UNALIGNED, index * Long.BYTES);
  }

  private void setCell(long index, long hash) {
    cells.set(JAVA_LONG_UNALIGNED, index * Long.BYTES, hash);
  }

  private long getHome(long hash) {
    return Math.unsignedMultiplyHigh(hash, homeCount) & -LINE_CELLS;
  }

  /** Returns 1 if cell {@code index} is smaller than {@code hash}, or else 0, without a branch. */
  private long countSmaller(long index, long hash) {
    return countBelow(getCell(index), hash);
  }

  private static long countBelow(long cell, long hash) {
    return ((~cell & hash) | (~(cell ^ hash) & (cell - hash))) >>> 63;
  }

  /** Returns the start of the line that holds {@code hash}, or would after an insertion. */
  private long findLine(long hash) {
    long lineStart = getHome(hash);
    while (countSmaller(lineStart + LINE_CELLS - 1, hash) == 1) {
      lineStart += LINE_CELLS;
    }
    return lineStart;
  }

  /** Returns the first cell of {@link #findLine} that is not smaller than {@code hash}. */
  private long findCell(long lineStart, long hash) {
    long index = lineStart + 4 * countSmaller(lineStart + 3, hash);
    index += 2 * countSmaller(index + 1, hash);
    return index + countSmaller(index, hash);
  }

  @Override
  boolean containsId(long id) {
    long hash = Hashing.hashLong(hashKey, id);
    return countAbsent(findCell(findLine(hash), hash), hash) == 0;
  }

  private int countAbsent(long index, long hash) {
    if (hash == EMPTY) {
      return hasLargestHash ? 0 : 1;
    }
    long difference = getCell(index) ^ hash;
    return (int) ((difference | -difference) >>> 63);
  }

  @Override
  void addId(long id) {
    addHash(Hashing.hashLong(hashKey, id));
  }

  @Override
  void addIds(long[] ids, int[] rows, int rowCount) {
    for (int start = 0; start < rowCount; start += PREFETCH_COUNT) {
      int count = Math.min(PREFETCH_COUNT, rowCount - start);
      findLines(ids, rows, start, count);
      for (int index = 0; index < count; index++) {
        addHash(hashes[index]);
      }
    }
  }

  private void addHash(long hash) {
    if (hash == EMPTY) {
      hasLargestHash = true;
      return;
    }
    long index = findCell(findLine(hash), hash);
    if (getCell(index) == hash) {
      return;
    }
    for (long inserted = hash; inserted != EMPTY; index++) {
      long displaced = getCell(index);
      setCell(index, inserted);
      inserted = displaced;
    }
    usedCellCount = Math.max(usedCellCount, index);
    storedCount++;
  }

  @Override
  long countMembers() {
    return storedCount + (hasLargestHash ? 1 : 0);
  }

  @Override
  int selectAbsentRows(long[] ids, int[] rows, int rowCount, int[] selected) {
    int selectedCount = 0;
    for (int start = 0; start < rowCount; start += PREFETCH_COUNT) {
      int count = Math.min(PREFETCH_COUNT, rowCount - start);
      findLines(ids, rows, start, count);
      for (int step = LINE_CELLS / 2; step > 0; step /= 2) {
        advanceSearches(step, count);
      }
      selectedCount = appendAbsentRows(rows, start, count, selected, selectedCount);
    }
    return selectedCount;
  }

  /** Takes one step of {@code count} binary searches, which therefore overlap. */
  private void advanceSearches(long step, int count) {
    for (int index = 0; index < count; index++) {
      positions[index] += step & -countSmaller(positions[index] + step - 1, hashes[index]);
    }
  }

  private int appendAbsentRows(
      int[] rows, int start, int count, int[] selected, int selectedStart) {
    int selectedCount = selectedStart;
    for (int index = 0; index < count; index++) {
      selected[selectedCount] = rows[start + index];
      selectedCount += countAbsent(positions[index], hashes[index]);
    }
    return selectedCount;
  }

  /** Stores {@link #findLine} of {@code count} rows in {@link #positions}; the misses overlap. */
  private void findLines(long[] ids, int[] rows, int start, int count) {
    computeHomes(ids, rows, start, count);
    for (int pendingCount = count; pendingCount > 0; pendingCount = advanceLines(pendingCount)) {
      loadLastCells(pendingCount);
    }
  }

  private void computeHomes(long[] ids, int[] rows, int start, int count) {
    for (int index = 0; index < count; index++) {
      hashes[index] = Hashing.hashLong(hashKey, ids[rows[start + index]]);
      pendingLines[index] = getHome(hashes[index]);
      pendingIndexes[index] = index;
    }
  }

  private void loadLastCells(int pendingCount) {
    for (int pending = 0; pending < pendingCount; pending++) {
      lastCells[pending] = getCell(pendingLines[pending] + LINE_CELLS - 1);
    }
  }

  /** Moves the probes whose line has only smaller cells to the next line, and counts them. */
  private int advanceLines(int pendingCount) {
    int remainingCount = 0;
    for (int pending = 0; pending < pendingCount; pending++) {
      int index = pendingIndexes[pending];
      long lineStart = pendingLines[pending];
      positions[index] = lineStart;
      pendingIndexes[remainingCount] = index;
      pendingLines[remainingCount] = lineStart + LINE_CELLS;
      remainingCount += (int) countBelow(lastCells[pending], hashes[index]);
    }
    return remainingCount;
  }

  @Override
  void writeIds(RecordWriter writer) {
    writeState(
        0,
        1,
        page -> {
          long[] values = page.getLongs(0);
          for (int row = 0; row < page.getRowCount(); row++) {
            values[row] = HashInverse.invertHash(hashKey, values[row]);
          }
          writer.writeBatch(page);
        });
  }

  @Override
  void writeState(int partition, int partitionCount, RecordWriter writer) {
    RecordBatch page = new RecordBatch(ID_TYPES);
    boolean last = partition == partitionCount - 1;
    long end = last ? usedCellCount : findPartitionStart(partition + 1, partitionCount);
    for (long start = findPartitionStart(partition, partitionCount);
        start < end;
        start += page.getCapacity()) {
      page.setRowCount(
          copyHashes(start, (int) Math.min(page.getCapacity(), end - start), page.getLongs(0)));
      writer.writeBatch(page);
    }
    if (last && hasLargestHash) {
      page.getLongs(0)[0] = EMPTY;
      page.setRowCount(1);
      writer.writeBatch(page);
    }
  }

  private int copyHashes(long start, int cellCount, long[] target) {
    int hashCount = 0;
    for (int index = 0; index < cellCount; index++) {
      target[hashCount] = getCell(start + index);
      hashCount += (int) countSmaller(start + index, EMPTY);
    }
    return hashCount;
  }

  private long findPartitionStart(int partition, int partitionCount) {
    long minHash = Long.divideUnsigned(EMPTY, partitionCount) * partition;
    return findCell(findLine(minHash), minHash);
  }

  @Override
  void mergeState(RecordReader reader) {
    RecordBatch page = new RecordBatch(ID_TYPES);
    long[] values = page.getLongs(0);
    while (reader.readBatch(page)) {
      int count = page.getRowCount();
      boolean followsMembers =
          usedCellCount == 0 || countSmaller(usedCellCount - 1, values[0]) == 1;
      if (followsMembers && values[count - 1] != EMPTY) {
        appendHashes(values, count);
      } else {
        for (int row = 0; row < count; row++) {
          addHash(values[row]);
        }
      }
    }
  }

  /** Adds ascending hashes that are larger than every stored one. */
  private void appendHashes(long[] values, int count) {
    long next = usedCellCount;
    for (int row = 0; row < count; row++) {
      long gap = getHome(values[row]) - next;
      next += gap & ~(gap >> 63);
      setCell(next++, values[row]);
    }
    usedCellCount = next;
    storedCount += count;
  }
}
