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
 * list of hashes.
 */
final class SparseVertexSet extends VertexSet {
  /** The largest hash. Its membership is stored in {@link #hasLargestHash}. */
  private static final long EMPTY = -1;

  /** Probing does not wrap. At load 2/3 it passes this many extra cells with probability 1e-80. */
  private static final int OVERFLOW_CELL_COUNT = 256;

  private static final int PROBE_GROUP_CELLS = 4;
  private static final int PREFETCH_COUNT = 256;

  private final MemorySegment cells;
  private final long homeCount;
  private final long hashKey;
  private final long[] hashes = new long[PREFETCH_COUNT];
  private final long[] probeStarts = new long[PREFETCH_COUNT];

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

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
    return Math.unsignedMultiplyHigh(hash, homeCount);
  }

  /** Returns 1 if cell {@code index} is smaller than {@code hash}, or else 0, without a branch. */
  private long countSmaller(long index, long hash) {
    long cell = getCell(index);
    return ((~cell & hash) | (~(cell ^ hash) & (cell - hash))) >>> 63;
  }

  /** Returns the first cell from {@code start} that is not smaller than {@code hash}. */
  private long findCell(long start, long hash) {
    // From the home cell on, the smaller cells are consecutive, so they can be counted in groups.
    long index = start;
    long smallerCount;
    do {
      smallerCount =
          countSmaller(index, hash)
              + countSmaller(index + 1, hash)
              + countSmaller(index + 2, hash)
              + countSmaller(index + 3, hash);
      index += smallerCount;
    } while (smallerCount == PROBE_GROUP_CELLS);
    return index;
  }

  @Override
  boolean containsId(long id) {
    long hash = Hashing.hashLong(hashKey, id);
    return countAbsent(getHome(hash), hash) == 0;
  }

  private int countAbsent(long probeStart, long hash) {
    if (hash == EMPTY) {
      return hasLargestHash ? 0 : 1;
    }
    long difference = getCell(findCell(probeStart, hash)) ^ hash;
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
      prefetchCells(ids, rows, start, count);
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
    long index = findCell(getHome(hash), hash);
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
      prefetchCells(ids, rows, start, count);
      for (int index = 0; index < count; index++) {
        selected[selectedCount] = rows[start + index];
        selectedCount += countAbsent(probeStarts[index], hashes[index]);
      }
    }
    return selectedCount;
  }

  /** Loads the one or two cache lines of {@code count} probe groups, so that the misses overlap. */
  private void prefetchCells(long[] ids, int[] rows, int start, int count) {
    for (int index = 0; index < count; index++) {
      hashes[index] = Hashing.hashLong(hashKey, ids[rows[start + index]]);
      probeStarts[index] = getHome(hashes[index]);
    }
    long loadedBits = 0;
    for (int index = 0; index < count; index++) {
      loadedBits ^= getCell(probeStarts[index]) ^ getCell(probeStarts[index] + PROBE_GROUP_CELLS);
    }
    prefetchedBits ^= loadedBits;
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
    return findCell(getHome(minHash), minHash);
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
