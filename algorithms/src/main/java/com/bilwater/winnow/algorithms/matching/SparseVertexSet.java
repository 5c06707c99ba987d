package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.HashInverse;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * An ordered linear-probing table (Amble, Knuth 1974) of 12 bytes per vertex.
 *
 * <p>Cells hold bijective hashes of the ids, in ascending unsigned order. So the layout does not
 * depend on the insertion order, and loading a written set is one sequential pass. Its state is the
 * list of hashes. A probe starts at a cache line; see {@link ProbeBatch}.
 */
final class SparseVertexSet extends VertexSet {
  /** The largest hash. Its membership is stored in {@link #hasLargestHash}. */
  private static final long EMPTY = -1;

  /** Probing does not wrap. At load 2/3 it passes this many extra cells with probability 1e-80. */
  private static final int OVERFLOW_CELL_COUNT = 256;

  private final MemorySegment cells;
  private final long lineCount;
  private final long hashKey;
  private final ProbeBatch probes;
  private final ProbeBatch partnerProbes;
  private final RowSelection absentRows = new RowSelection(ProbeBatch.CAPACITY);
  private long memberCount;
  private long usedCellCount;
  private boolean hasLargestHash;

  SparseVertexSet(TaskMemory memory, long capacity, long hashKey) {
    cells = memory.allocateBytes("vertex set", getRequiredBytes(capacity)).fill((byte) EMPTY);
    lineCount =
        Math.ceilDiv(cells.byteSize() / Long.BYTES - OVERFLOW_CELL_COUNT, ProbeBatch.LINE_CELLS);
    probes = new ProbeBatch(cells, lineCount);
    partnerProbes = new ProbeBatch(cells, lineCount);
    this.hashKey = hashKey;
  }

  static long getRequiredBytes(long capacity) {
    return (capacity + capacity / 2 + OVERFLOW_CELL_COUNT) * Long.BYTES;
  }

  private long getCell(long index) {
    return cells.get(JAVA_LONG_UNALIGNED, index * Long.BYTES);
  }

  /** Searches for the ids from {@code start} on that fit in {@code batch}; returns how many. */
  private int findIds(ProbeBatch batch, long[] ids, int start, int end) {
    int count = batch.copyValues(ids, start, end);
    batch.hashValues(hashKey);
    batch.findCells();
    return count;
  }

  private void flagAbsentRows(ProbeBatch batch, byte[] flags) {
    batch.flagAbsentHashes(hasLargestHash ? 0 : 1, flags);
  }

  @Override
  VertexLookup createLookup() {
    ProbeBatch batch = new ProbeBatch(cells, lineCount);
    byte[] batchFlags = new byte[ProbeBatch.CAPACITY];
    return (ids, count, flags) -> probeIds(batch, batchFlags, ids, count, flags);
  }

  @Override
  public void flagAbsentIds(long[] ids, int count, byte[] flags) {
    probeIds(probes, absentRows.getFlags(), ids, count, flags);
  }

  private void probeIds(ProbeBatch batch, byte[] batchFlags, long[] ids, int count, byte[] flags) {
    for (int start = 0; start < count; start += ProbeBatch.CAPACITY) {
      int probeCount = findIds(batch, ids, start, count);
      flagAbsentRows(batch, batchFlags);
      System.arraycopy(batchFlags, 0, flags, start, probeCount);
    }
  }

  @Override
  void addIds(long[] ids, int count) {
    for (int start = 0; start < count; start += ProbeBatch.CAPACITY) {
      addProbedHashes(findIds(probes, ids, start, count));
    }
  }

  private void addProbedHashes(int probeCount) {
    flagAbsentRows(probes, absentRows.getFlags());
    int absentCount = absentRows.selectFlaggedRows(probeCount);
    for (int index = 0; index < absentCount; index++) {
      int row = absentRows.getRow(index);
      long hash = probes.getHash(row);
      long position = ProbeBatch.findCell(cells, probes.getPosition(row), hash);
      if (isAbsent(position, hash)) {
        insertHash(position, hash);
      }
    }
  }

  @Override
  void addDisjointPairs(long[] firstIds, long[] secondIds, int count, byte[] flags) {
    for (int start = 0; start < count; start += ProbeBatch.CAPACITY) {
      findIds(partnerProbes, secondIds, start, count);
      addProbedPairs(findIds(probes, firstIds, start, count), flags, start);
    }
  }

  private void addProbedPairs(int pairCount, byte[] flags, int firstFlag) {
    for (int index = 0; index < pairCount; index++) {
      long first = probes.getHash(index);
      long second = partnerProbes.getHash(index);
      long firstPosition = ProbeBatch.findCell(cells, probes.getPosition(index), first);
      long secondPosition = ProbeBatch.findCell(cells, partnerProbes.getPosition(index), second);
      boolean disjoint = isAbsent(firstPosition, first) && isAbsent(secondPosition, second);
      flags[firstFlag + index] = (byte) (disjoint ? 1 : 0);
      if (disjoint) {
        insertHash(firstPosition, first);
        insertHash(ProbeBatch.findCell(cells, secondPosition, second), second);
      }
    }
  }

  private boolean isAbsent(long position, long hash) {
    return hash == EMPTY ? !hasLargestHash : getCell(position) != hash;
  }

  /** Inserts an absent {@code hash} before the larger ones, which start at {@code position}. */
  private void insertHash(long position, long hash) {
    MemorySegment table = cells;
    long index = position;
    for (long inserted = hash; inserted != EMPTY; index++) {
      long displaced = table.get(JAVA_LONG_UNALIGNED, index * Long.BYTES);
      table.set(JAVA_LONG_UNALIGNED, index * Long.BYTES, inserted);
      inserted = displaced;
    }
    hasLargestHash |= hash == EMPTY;
    usedCellCount = Math.max(usedCellCount, index);
    memberCount++;
  }

  @Override
  long countMembers() {
    return memberCount;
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
      long cell = getCell(start + index);
      target[hashCount] = cell;
      hashCount += (int) ProbeBatch.countBelow(cell, EMPTY);
    }
    return hashCount;
  }

  private long findPartitionStart(int partition, int partitionCount) {
    long minHash = Long.divideUnsigned(EMPTY, partitionCount) * partition;
    return ProbeBatch.findCell(cells, ProbeBatch.getHome(minHash, lineCount), minHash);
  }

  @Override
  void mergeState(RecordReader reader, long maxMemberCount) {
    RecordBatch page = new RecordBatch(ID_TYPES);
    long[] values = page.getLongs(0);
    while (memberCount < maxMemberCount && reader.readBatch(page)) {
      int count = page.getRowCount();
      boolean followsMembers =
          usedCellCount == 0 || Long.compareUnsigned(getCell(usedCellCount - 1), values[0]) < 0;
      if (followsMembers && values[count - 1] != EMPTY) {
        appendHashes(values, count);
      } else {
        addHashes(values, count);
      }
    }
  }

  private void addHashes(long[] values, int count) {
    for (int start = 0; start < count; start += ProbeBatch.CAPACITY) {
      int probeCount = probes.copyValues(values, start, count);
      probes.findCells();
      addProbedHashes(probeCount);
    }
  }

  /** Adds ascending hashes that are larger than every stored one. */
  private void appendHashes(long[] values, int count) {
    MemorySegment table = cells;
    long tableLineCount = lineCount;
    long next = usedCellCount;
    for (int row = 0; row < count; row++) {
      next = Math.max(next, ProbeBatch.getHome(values[row], tableLineCount));
      table.set(JAVA_LONG_UNALIGNED, next++ * Long.BYTES, values[row]);
    }
    usedCellCount = next;
    memberCount += count;
  }
}
