package com.bilwater.winnow.algorithms.matching;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.algorithms.graph.HashInverse;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;

/**
 * Numbers vertices from 1: by their offset in the id range, or by their cell in a linear-probing
 * table of id hashes. A greater hash displaces a lesser one (Amble, Knuth 1974), so the numbers do
 * not depend on the order in which ids are added.
 */
final class VertexNumbering {
  /** The hash 0 marks an empty cell, so its id has this number instead of a cell. */
  private static final int ZERO_HASH_NUMBER = 1;

  private final VertexDomain domain;
  private final long hashKey;
  private final long numberCount;
  private final MemorySegment cells;
  private long hashCount;

  /** Keeps the compiler from removing the loads that fill the cache. */
  private long prefetchedBits;

  VertexNumbering(TaskMemory memory, long seed, VertexDomain domain) {
    this.domain = domain;
    hashKey = Hashing.deriveKey(seed, 2);
    numberCount = countNumbers(domain);
    cells = memory.allocateBytes("vertex numbers", getRequiredBytes(domain)).fill((byte) 0);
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

  /** Returns whether ids must be added before any number is found. */
  boolean needsIds() {
    return cells.byteSize() > 0;
  }

  /** Adds {@code count} ids, and overwrites {@code scratch}. */
  void addIds(long[] ids, int count, int[] scratch) {
    computeHomes(ids, count, scratch);
    for (int index = 0; index < count; index++) {
      addHash(scratch[index], Hashing.hashLong(hashKey, ids[index]));
    }
  }

  /**
   * Finds the numbers of {@code count} ids in the range; 0 for one that had to be added but was
   * not.
   */
  void findNumbers(long[] ids, int count, int[] numbers) {
    computeHomes(ids, count, numbers);
    for (int index = 0; index < count && needsIds(); index++) {
      numbers[index] = findCell(numbers[index], Hashing.hashLong(hashKey, ids[index]));
    }
  }

  boolean isInRange(long id) {
    return id >= domain.minId() && id <= domain.maxId();
  }

  long getId(int number) {
    return needsIds()
        ? HashInverse.invertHash(hashKey, getCell(number))
        : domain.minId() + number - 1;
  }

  /** Computes each id's offset, or else the first cell to probe, which it loads into the cache. */
  private void computeHomes(long[] ids, int count, int[] numbers) {
    if (!needsIds()) {
      long firstId = domain.minId();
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

  private int getNextCell(int number) {
    return number + 1 < numberCount ? number + 1 : ZERO_HASH_NUMBER + 1;
  }

  private void addHash(int home, long addedHash) {
    long hash = addedHash;
    for (int number = home; hash != 0 && getCell(number) != hash; number = getNextCell(number)) {
      long cell = getCell(number);
      if (cell == 0 && ++hashCount > domain.maxVertexCount()) {
        throw new IllegalStateException(
            "The input has more than its bound of %d vertices".formatted(domain.maxVertexCount()));
      }
      if (Long.compareUnsigned(cell, hash) < 0) {
        cells.set(JAVA_LONG_UNALIGNED, (long) number * Long.BYTES, hash);
        hash = cell;
      }
    }
  }

  private int findCell(int home, long hash) {
    if (hash == 0) {
      return ZERO_HASH_NUMBER;
    }
    int number = home;
    for (long cell = getCell(number); cell != hash; cell = getCell(number)) {
      if (cell == 0) {
        return 0;
      }
      number = getNextCell(number);
    }
    return number;
  }
}
