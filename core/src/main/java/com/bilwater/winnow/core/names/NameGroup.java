package com.bilwater.winnow.core.names;

import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Consecutive names of a column, transposed to one vector per word, and their {@link
 * Hashing#hashBytes}. Only loading the words is scalar; C2 vectorizes the other loops.
 */
final class NameGroup {
  static final int MAX_SIZE = 256;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long key;
  private final int[] starts = new int[MAX_SIZE + 1];
  private final long[] lengths = new long[MAX_SIZE];

  /** Selects the bytes of each name's last word, if that is partial. */
  private final long[] tailMasks = new long[MAX_SIZE];

  private final long[] hashes = new long[MAX_SIZE];
  private final long[] previousHashes = new long[MAX_SIZE];
  private long[][] words = new long[0][];
  private int size;
  private int minLength;
  private int maxLength;

  NameGroup(long key) {
    this.key = key;
  }

  /** Selects {@code count} names, whose lengths are then known. */
  void selectNames(StringColumn names, int startRow, int count) {
    size = count;
    names.copyOffsets(startRow, count + 1, starts);
    int min = Integer.MAX_VALUE;
    int max = 0;
    for (int index = 0; index < count; index++) {
      int length = starts[index + 1] - starts[index];
      lengths[index] = length;
      tailMasks[index] = (1L << (Byte.SIZE * length)) - 1;
      min = Math.min(min, length);
      max = Math.max(max, length);
    }
    minLength = min;
    maxLength = max;
  }

  /**
   * Loads {@code wordCount} words of each selected name, with zeros after its end, and hashes the
   * names. {@code bytes} needs that many words after the last name.
   */
  void hashNames(byte[] bytes, int wordCount) {
    if (words.length < wordCount) {
      words = new long[wordCount][MAX_SIZE];
    }
    hashLengths();
    for (int word = 0; word < wordCount; word++) {
      int offset = word * Long.BYTES;
      loadWords(bytes, offset, words[word]);
      if (minLength < offset + Long.BYTES) {
        clearTails(offset, words[word]);
      }
      if (minLength > offset) {
        hashWords(words[word]);
      } else if (maxLength > offset) {
        System.arraycopy(hashes, 0, previousHashes, 0, size);
        hashWords(words[word]);
        restoreEndedHashes(offset);
      }
    }
    if (maxLength > wordCount * Long.BYTES) {
      hashLongNames(bytes, wordCount * Long.BYTES);
    }
  }

  private void hashLengths() {
    if (minLength == maxLength) {
      Arrays.fill(hashes, Hashing.hashLong(key, minLength));
    } else {
      Arrays.fill(hashes, key);
      hashWords(lengths);
    }
  }

  private void loadWords(byte[] bytes, int offset, long[] target) {
    for (int index = 0; index < size; index++) {
      target[index] = (long) WORDS.get(bytes, starts[index] + offset);
    }
  }

  private void clearTails(long offset, long[] target) {
    for (int index = 0; index < size; index++) {
      long excess = offset - lengths[index];
      target[index] &= (((excess + Long.BYTES - 1) >> 63) | tailMasks[index]) & (excess >> 63);
    }
  }

  private void hashWords(long[] values) {
    for (int index = 0; index < size; index++) {
      hashes[index] = Hashing.hashLong(hashes[index], values[index]);
    }
  }

  private void restoreEndedHashes(long offset) {
    for (int index = 0; index < size; index++) {
      long continues = (offset - lengths[index]) >> 63;
      hashes[index] = (hashes[index] & continues) | (previousHashes[index] & ~continues);
    }
  }

  private void hashLongNames(byte[] bytes, int hashedBytes) {
    for (int index = 0; index < size; index++) {
      if (lengths[index] > hashedBytes) {
        hashes[index] = Hashing.hashBytes(key, bytes, starts[index], (int) lengths[index]);
      }
    }
  }

  int getSize() {
    return size;
  }

  int getMaxLength() {
    return maxLength;
  }

  long[] getLengths() {
    return lengths;
  }

  long[] getHashes() {
    return hashes;
  }

  long[] getWords(int word) {
    return words[word];
  }
}
