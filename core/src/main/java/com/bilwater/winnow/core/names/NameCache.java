package com.bilwater.winnow.core.names;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * An off-heap cache of the latest name of each id, which empties itself when it is full. A lookup
 * is exact, and takes one cache miss, because names are stored in the slots.
 *
 * <p>A slot holds the name's 64-bit hash, then its words except the first, with its length in the
 * last 2 bytes. The hash is a bijection of the first word when the length and the other words are
 * given, so equal slots mean equal names. With linear probing, the first slot whose hash has the
 * same id is the id's only entry, so a name that collides with an earlier one always replaces it.
 *
 * <p>All slots have one width. A longer name is never found, and slots widen once such names have
 * missed more often than the entries would after emptying the cache.
 */
final class NameCache {
  private static final int LENGTH_BYTES = 2;
  private static final int LENGTH_SHIFT = Long.SIZE - LENGTH_BYTES * Byte.SIZE;
  private static final int MIN_SLOT_WORDS = 2;
  private static final long EMPTY = 0;

  /** The longest names of a group, which do not determine the width of the slots. */
  private static final int OUTLIER_RATIO = 64;

  private final MemorySegment slots;

  /** Hashes that have the same id are equal in these bits. */
  private final long keyMask;

  private final long[] offsets = new long[NameGroup.MAX_SIZE];
  private final long[] differences = new long[NameGroup.MAX_SIZE];
  private final int[] pendingIndexes = new int[NameGroup.MAX_SIZE];
  private int slotWords;
  private long slotBytes;
  private long slotCount;
  private long entryCount;
  private long overlongCount;
  private long generation;

  /** Uses {@code slots}, which it does not touch before {@link #chooseSlotWords}. */
  NameCache(MemorySegment slots, NameHash hash) {
    this.slots = slots;
    keyMask = hash.mask() & ~Ipv4Addresses.ADDRESS_COUNT;
  }

  /** Widens the slots if that is due, and returns the words to load for the names of the groups. */
  int chooseSlotWords(List<NameGroup> groups) {
    if (slotWords == 0 || overlongCount > entryCount) {
      long[] lengths =
          groups.stream()
              .flatMapToLong(group -> Arrays.stream(group.getLengths(), 0, group.getSize()))
              .sorted()
              .toArray();
      long length = lengths[(lengths.length - 1) - lengths.length / OUTLIER_RATIO];
      int wordCount =
          Math.max(MIN_SLOT_WORDS, (int) Math.ceilDiv(length + LENGTH_BYTES, Long.BYTES));
      overlongCount = 0;
      // If the long names are rare, these groups do not show their length.
      slotWords = wordCount > slotWords ? wordCount : 2 * slotWords;
      slotBytes = (long) slotWords * Long.BYTES;
      slotCount = slots.byteSize() / slotBytes;
      clearEntries();
    }
    return slotWords;
  }

  private void clearEntries() {
    slots.fill((byte) 0);
    entryCount = 0;
    generation++;
  }

  /** Returns a number that changes whenever a name that was found may have been removed. */
  long getGeneration() {
    return generation;
  }

  /**
   * Lists the indexes of the names that the cache lacks, and counts them. Loads have loops of their
   * own, so that the cache misses overlap, and no loop has an unpredictable branch.
   */
  int findMisses(NameGroup group, int[] missIndexes) {
    int count = group.getSize();
    long[] hashes = group.getHashes();
    computeHomes(hashes, count);
    loadHashes(count);
    for (int pendingCount = selectDisplaced(hashes, count); pendingCount > 0; ) {
      loadNextHashes(pendingCount);
      pendingCount = keepDisplaced(hashes, pendingCount);
    }
    combineHashes(hashes, count);
    for (int word = 1; word < slotWords - 1; word++) {
      compareWords(group.getWords(word), word * Long.BYTES, count);
    }
    return selectMisses(group.getWords(slotWords - 1), group.getLengths(), count, missIndexes);
  }

  private void computeHomes(long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      offsets[index] = getHome(hashes[index]);
    }
  }

  private void loadHashes(int count) {
    for (int index = 0; index < count; index++) {
      differences[index] = getWord(offsets[index]);
    }
  }

  private int selectDisplaced(long[] hashes, int count) {
    int pendingCount = 0;
    for (int index = 0; index < count; index++) {
      pendingIndexes[pendingCount] = index;
      pendingCount += countOtherId(differences[index], hashes[index]);
    }
    return pendingCount;
  }

  private void loadNextHashes(int pendingCount) {
    for (int pending = 0; pending < pendingCount; pending++) {
      int index = pendingIndexes[pending];
      long offset = getNextOffset(offsets[index]);
      offsets[index] = offset;
      differences[index] = getWord(offset);
    }
  }

  private int keepDisplaced(long[] hashes, int pendingCount) {
    int keptCount = 0;
    for (int pending = 0; pending < pendingCount; pending++) {
      int index = pendingIndexes[pending];
      pendingIndexes[keptCount] = index;
      keptCount += countOtherId(differences[index], hashes[index]);
    }
    return keptCount;
  }

  /** Returns 1 if a slot with {@code storedHash} belongs to another id, and otherwise 0. */
  private int countOtherId(long storedHash, long hash) {
    return (int) ((-((storedHash ^ hash) & keyMask) & (storedHash | -storedHash)) >>> 63);
  }

  private void combineHashes(long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      differences[index] ^= hashes[index];
    }
  }

  private void compareWords(long[] words, int wordOffset, int count) {
    for (int index = 0; index < count; index++) {
      differences[index] |= getWord(offsets[index] + wordOffset) ^ words[index];
    }
  }

  private int selectMisses(long[] lastWords, long[] lengths, int count, int[] missIndexes) {
    long wordOffset = slotBytes - Long.BYTES;
    long maxLength = slotBytes - LENGTH_BYTES;
    int missCount = 0;
    for (int index = 0; index < count; index++) {
      long difference =
          differences[index]
              | (getWord(offsets[index] + wordOffset)
                  ^ addLength(lastWords[index], lengths[index]));
      missIndexes[missCount] = index;
      missCount += (int) ((difference | -difference | (maxLength - lengths[index])) >>> 63);
    }
    return missCount;
  }

  /** The result is never 0, so no name equals an empty or invalidated slot. */
  private static long addLength(long lastWord, long length) {
    return lastWord | (length + 1) << LENGTH_SHIFT;
  }

  /** Makes a name of {@code group} the latest one of its id; returns false if it already was. */
  boolean putName(NameGroup group, int index) {
    long hash = group.getHashes()[index];
    long offset = findSlot(hash);
    boolean occupied = getWord(offset) != EMPTY;
    if (group.getLengths()[index] > slotBytes - LENGTH_BYTES || hash == EMPTY) {
      overlongCount += hash == EMPTY ? 0 : 1;
      if (occupied) {
        setWord(offset + slotBytes - Long.BYTES, 0);
        generation++;
      }
      return true;
    }
    if (!occupied && 4 * ++entryCount > 3 * slotCount) {
      clearEntries();
      return putName(group, index);
    }
    long changedBits = replaceWord(offset, hash);
    for (int word = 1; word < slotWords - 1; word++) {
      changedBits |= replaceWord(offset + (long) word * Long.BYTES, group.getWords(word)[index]);
    }
    changedBits |=
        replaceWord(
            offset + slotBytes - Long.BYTES,
            addLength(group.getWords(slotWords - 1)[index], group.getLengths()[index]));
    generation += occupied && changedBits != 0 ? 1 : 0;
    return changedBits != 0;
  }

  /** Returns the offset of the slot of {@code hash}, or of the empty slot where it belongs. */
  private long findSlot(long hash) {
    long offset = getHome(hash);
    while (countOtherId(getWord(offset), hash) > 0) {
      offset = getNextOffset(offset);
    }
    return offset;
  }

  private long getHome(long hash) {
    long key = hash & keyMask;
    // Pairs of slots start together, so that the second probe is often in the same cache line.
    return (((((key ^ (key >>> 31)) & 0xffffffffL) * slotCount) >>> Integer.SIZE) & -2) * slotBytes;
  }

  private long getNextOffset(long offset) {
    long nextOffset = offset + slotBytes;
    return nextOffset == slotCount * slotBytes ? 0 : nextOffset;
  }

  /** Returns the bits that changed. */
  private long replaceWord(long offset, long word) {
    long previousWord = getWord(offset);
    setWord(offset, word);
    return previousWord ^ word;
  }

  private long getWord(long offset) {
    return slots.get(JAVA_LONG_UNALIGNED, offset);
  }

  private void setWord(long offset, long word) {
    slots.set(JAVA_LONG_UNALIGNED, offset, word);
  }
}
