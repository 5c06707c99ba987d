package com.bilwater.winnow.algorithms.msf;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * One bit per dense slot, of which few are set. A bitmap that exceeds a core's cache also has a
 * summary of one bit per byte, which answers most lookups. The summary must have a bit for every
 * byte that is not 0, and may have others. See journal/msf-range-tasks.md.
 */
final class VertexBitmap {
  /** The words of the bitmap that one word of the summary covers. */
  private static final int SUMMARIZED_WORDS = Byte.SIZE;

  private static final long MAX_CACHED_WORDS = 512 * 1024;

  /** With more set bits, two fifths of the lookups would read both levels. */
  private static final int MIN_SLOTS_PER_SUMMARIZED_BIT = 16;

  private static final VarHandle WORDS = JAVA_INT.varHandle();

  private final MemorySegment words;
  private final MemorySegment summary;
  private final int wordCount;

  /** Uses the first {@link #getRequiredBytes} of {@code memory}, whose contents it keeps. */
  VertexBitmap(MemorySegment memory, long slotCount) {
    wordCount = (int) Math.ceilDiv(slotCount, Integer.SIZE);
    long wordBytes = (long) wordCount * Integer.BYTES;
    words = memory.asSlice(0, wordBytes);
    summary = memory.asSlice(wordBytes, getRequiredBytes(slotCount) - wordBytes);
  }

  static long getRequiredBytes(long slotCount) {
    long wordCount = Math.ceilDiv(slotCount, Integer.SIZE);
    return Integer.BYTES
        * (wordCount
            + (wordCount > MAX_CACHED_WORDS ? Math.ceilDiv(wordCount, SUMMARIZED_WORDS) : 0));
  }

  int getWordCount() {
    return wordCount;
  }

  boolean hasSummary() {
    return summary.byteSize() > 0;
  }

  int getWord(int index) {
    return words.get(JAVA_INT_UNALIGNED, (long) index * Integer.BYTES);
  }

  /**
   * Lists those of {@code count} consecutive slots whose bits are set, and returns their count.
   * {@code firstSlot} is a multiple of 32.
   */
  int listSetBits(int firstSlot, int count, int[] slots) {
    return listBits(firstSlot, count, 0, slots);
  }

  /** As {@link #listSetBits}, for the other slots. */
  int listClearBits(int firstSlot, int count, int[] slots) {
    return listBits(firstSlot, count, -1, slots);
  }

  private int listBits(int firstSlot, int count, int invertedBits, int[] slots) {
    int setCount = 0;
    for (int offset = 0; offset < count; offset += Integer.SIZE) {
      int bits = getWord((firstSlot + offset) >>> 5) ^ invertedBits;
      for (bits &= -1 >>> Math.max(0, offset + Integer.SIZE - count); bits != 0; bits &= bits - 1) {
        slots[setCount++] = firstSlot + offset + Integer.numberOfTrailingZeros(bits);
      }
    }
    return setCount;
  }

  void setAllBits() {
    words.fill((byte) -1);
    summary.fill((byte) -1);
  }

  /** Overwrites {@code count} words from {@code firstWord} on, but not their summary. */
  void setWords(int firstWord, int count, int[] source) {
    MemorySegment.copy(
        source, 0, words, JAVA_INT_UNALIGNED, (long) firstWord * Integer.BYTES, count);
  }

  /** Not atomic: a concurrent call on the same word may leave a bit set. */
  void clearBits(int[] slots, int count) {
    for (int index = 0; index < count; index++) {
      int word = slots[index] >>> 5;
      words.set(
          JAVA_INT_UNALIGNED, (long) word * Integer.BYTES, getWord(word) & ~(1 << slots[index]));
    }
  }

  /** Loses no bit to concurrent calls. */
  void clearBitsAtomically(int[] slots, int count) {
    for (int index = 0; index < count; index++) {
      clearWordBits(slots[index] >>> 5, 1 << slots[index]);
    }
  }

  /** Atomically clears those bits of a word that are set in {@code bits}. */
  void clearWordBits(int index, int bits) {
    int _ = (int) WORDS.getAndBitwiseAnd(words, (long) index * Integer.BYTES, ~bits);
  }

  /** Recomputes the summary of {@code count} words. {@code firstWord} is a multiple of 8. */
  void summarizeWords(int firstWord, int count) {
    for (int start = firstWord;
        summary.byteSize() > 0 && start < firstWord + count;
        start += SUMMARIZED_WORDS) {
      int bits = 0;
      for (int word = start; word < Math.min(wordCount, start + SUMMARIZED_WORDS); word++) {
        bits |= markNonzeroBytes(getWord(word)) << (Integer.BYTES * (word - start));
      }
      summary.set(JAVA_INT_UNALIGNED, (long) (start / SUMMARIZED_WORDS) * Integer.BYTES, bits);
    }
  }

  /** Returns one bit per byte; the multiplication gathers them in the highest four. */
  private static int markNonzeroBytes(int word) {
    int highBits = (((word & 0x7f7f7f7f) + 0x7f7f7f7f) | word) & 0x80808080;
    return (highBits * 0x00204081) >>> 28;
  }

  /**
   * Reads the bits of {@code count} slots.
   *
   * @param setBitCount about how many bits are set
   * @param scratch has room for {@code count} values
   */
  void getBits(int[] slots, int count, int[] bits, long setBitCount, int[] scratch) {
    if (summary.byteSize() == 0
        || setBitCount * MIN_SLOTS_PER_SUMMARIZED_BIT > (long) wordCount * Integer.SIZE) {
      loadBits(words, 0, slots, count, bits);
    } else {
      loadBits(summary, 3, slots, count, bits);
      loadSelectedBits(slots, scratch, selectSetBits(bits, count, scratch), bits);
    }
  }

  /** Reads the bits of {@code count} slots without the summary. */
  void getBits(int[] slots, int count, int[] bits) {
    loadBits(words, 0, slots, count, bits);
  }

  private static void loadBits(MemorySegment level, int shift, int[] slots, int count, int[] bits) {
    for (int index = 0; index < count; index++) {
      int bit = slots[index] >>> shift;
      bits[index] = (level.get(JAVA_INT_UNALIGNED, (long) (bit >>> 5) * Integer.BYTES) >>> bit) & 1;
    }
  }

  private static int selectSetBits(int[] bits, int count, int[] indexes) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      indexes[selectedCount] = index;
      selectedCount += bits[index];
    }
    return selectedCount;
  }

  private void loadSelectedBits(int[] slots, int[] indexes, int count, int[] bits) {
    for (int position = 0; position < count; position++) {
      int slot = slots[indexes[position]];
      bits[indexes[position]] = (getWord(slot >>> 5) >>> slot) & 1;
    }
  }
}
