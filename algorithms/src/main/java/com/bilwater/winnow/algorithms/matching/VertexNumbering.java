package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * Numbers vertices from 1: by their offset in the id range, or by their cell in a linear-probing
 * table of id hashes. The numbers depend only on the graph and on the order in which ids are seen.
 */
final class VertexNumbering {
  /** The hash 0 marks an empty cell, so its id has this number instead of a cell. */
  private static final int ZERO_HASH_NUMBER = 1;

  private final MatchingGraph graph;
  private final long hashKey;
  private final long numberCount;
  private final MemorySegment cells;

  /** Keeps the compiler from removing the loads that fill the cache. */
  private long prefetchedBits;

  VertexNumbering(TaskMemory memory, MatchingGraph graph) {
    this.graph = graph;
    hashKey = Hashing.deriveKey(graph.seed(), 2);
    numberCount = countNumbers(graph.domain());
    cells = memory.allocateBytes("vertex numbers", getRequiredBytes(graph.domain())).fill((byte) 0);
  }

  private static long countCells(VertexDomain domain) {
    return ZERO_HASH_NUMBER + 2 + domain.maxVertexCount() * 5 / 4;
  }

  /** A cell and its {@link NeighborTable} record take 3/2 of the memory of a record alone. */
  private static boolean usesOffsets(VertexDomain domain) {
    return domain.getIdCount() <= countCells(domain) * 3 / 2;
  }

  /** Returns an exclusive upper bound on the numbers. */
  static long countNumbers(VertexDomain domain) {
    return usesOffsets(domain) ? domain.getIdCount() + 1 : countCells(domain);
  }

  static long getRequiredBytes(VertexDomain domain) {
    return usesOffsets(domain) ? 0 : TaskMemory.alignSize(countCells(domain) * Long.BYTES);
  }

  /**
   * Finds or assigns the numbers of both endpoints, row by row, so that batch boundaries do not
   * matter. Threads may find known ids at once.
   */
  void findNumbers(
      long[] firstIds, long[] secondIds, int count, int[] firstNumbers, int[] secondNumbers) {
    computeHomes(firstIds, count, firstNumbers);
    computeHomes(secondIds, count, secondNumbers);
    for (int index = 0; index < count && cells.byteSize() > 0; index++) {
      firstNumbers[index] = findCell(firstNumbers[index], firstIds[index]);
      secondNumbers[index] = findCell(secondNumbers[index], secondIds[index]);
    }
  }

  /** Computes each id's offset, or else the first cell to probe, which it loads into the cache. */
  private void computeHomes(long[] ids, int count, int[] numbers) {
    if (cells.byteSize() == 0) {
      long firstId = graph.domain().minId();
      for (int index = 0; index < count; index++) {
        numbers[index] = (int) (ids[index] - firstId) + 1;
      }
      return;
    }
    long homeCount = numberCount - ZERO_HASH_NUMBER - 1;
    for (int index = 0; index < count; index++) {
      long fraction = Hashing.hashLong(hashKey, ids[index]) >>> Integer.SIZE;
      numbers[index] = ZERO_HASH_NUMBER + 1 + (int) ((fraction * homeCount) >>> Integer.SIZE);
    }
    long bits = prefetchedBits;
    for (int index = 0; index < count; index++) {
      bits ^= getCell(numbers[index]);
    }
    prefetchedBits = bits;
  }

  private long getCell(int number) {
    return cells.get(JAVA_LONG_UNALIGNED, (long) number * Long.BYTES);
  }

  private int findCell(int home, long id) {
    long hash = Hashing.hashLong(hashKey, id);
    if (hash == 0) {
      return ZERO_HASH_NUMBER;
    }
    int number = home;
    for (long cell = getCell(number); cell != hash; cell = getCell(number)) {
      if (cell == 0) {
        cells.set(JAVA_LONG_UNALIGNED, (long) number * Long.BYTES, hash);
        break;
      }
      number = number + 1 < numberCount ? number + 1 : ZERO_HASH_NUMBER + 1;
      if (number == home) {
        throw new IllegalStateException(
            "The input has more than its bound of %d vertices"
                .formatted(graph.domain().maxVertexCount()));
      }
    }
    return number;
  }
}
