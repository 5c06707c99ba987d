package com.bilwater.winnow.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.data.StringColumn;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers byte strings from 0 in order of addition. Lookups are thread-safe between additions. */
final class NameIndex {
  private static final int ABSENT = -1;

  private static final int GROUP_SIZE = 256;

  /** The words of a record that a lookup loads ahead, which may lie in two cache lines. */
  private static final int PREFETCHED_WORD_COUNT = 5;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Open addressing; an entry is a name's 32-bit hash and the index of its record, or 0. */
  private long[] entries = new long[16];

  /** A record is a word with the name's number and length, and then its bytes, padded with 0. */
  private long[] records = new long[16];

  private int[] recordIndexes = new int[16];
  private int recordEnd = 1;
  private int nameCount;

  /** Adds the new ones of the first {@code count} names. */
  void addNames(StringColumn names, int count) {
    visitNames(names, count, (_, bytes, start, end, hash) -> addName(bytes, start, end, hash));
  }

  /**
   * Stores the numbers of the first {@code count} names from an offset on. An absent name gets a
   * negative hash.
   */
  void findNames(StringColumn names, int count, long[] numbers, int offset) {
    visitNames(
        names,
        count,
        (row, bytes, start, end, hash) -> {
          int number = findName(bytes, start, end, hash);
          numbers[offset + row] = number == ABSENT ? ~Integer.toUnsignedLong(hash) : number;
        });
  }

  private interface NameVisitor {
    void visitName(int row, byte[] bytes, int start, int end, int hash);
  }

  /**
   * Loads the entries and records of a group in loops of their own, so the cache misses overlap.
   */
  private void visitNames(StringColumn names, int count, NameVisitor visitor) {
    byte[] bytes = names.getPaddedBytes(count, Long.BYTES);
    int[] bounds = new int[GROUP_SIZE + 1];
    int[] hashes = new int[GROUP_SIZE];
    long[] loadedWords = new long[GROUP_SIZE];
    for (int firstRow = 0; firstRow < count; firstRow += GROUP_SIZE) {
      int groupSize = Math.min(GROUP_SIZE, count - firstRow);
      names.copyOffsets(firstRow, groupSize + 1, bounds);
      for (int index = 0; index < groupSize; index++) {
        hashes[index] = hashName(bytes, bounds[index], bounds[index + 1]);
      }
      prefetchRecords(hashes, groupSize, loadedWords);
      for (int index = 0; index < groupSize; index++) {
        visitor.visitName(firstRow + index, bytes, bounds[index], bounds[index + 1], hashes[index]);
      }
    }
  }

  private void prefetchRecords(int[] hashes, int count, long[] loadedWords) {
    for (int index = 0; index < count; index++) {
      loadedWords[index] = entries[hashes[index] & (entries.length - 1)];
    }
    for (int index = 0; index < count; index++) {
      loadedWords[index] = entries[findSlot(hashes[index], hashes[index])];
    }
    for (int index = 0; index < count; index++) {
      int record = (int) loadedWords[index];
      loadedWords[index] = records[record] ^ records[record + PREFETCHED_WORD_COUNT - 1];
    }
  }

  private int addName(byte[] bytes, int start, int end, int hash) {
    int number = findName(bytes, start, end, hash);
    if (number != ABSENT) {
      return number;
    }
    reserveRecord(1 + Math.ceilDiv(end - start, Long.BYTES));
    insertEntry((long) hash << Integer.SIZE | recordEnd);
    recordIndexes[nameCount] = recordEnd;
    records[recordEnd++] = (long) nameCount << Integer.SIZE | (end - start);
    for (int offset = start; offset < end; offset += Long.BYTES) {
      records[recordEnd++] = loadWord(bytes, offset, end);
    }
    return nameCount++;
  }

  private void reserveRecord(int wordCount) {
    int minLength = Math.addExact(recordEnd, wordCount + PREFETCHED_WORD_COUNT);
    if (minLength > records.length) {
      records = Arrays.copyOf(records, (int) Math.min(2L * minLength, Integer.MAX_VALUE - 8));
    }
    if (2 * nameCount >= entries.length) {
      long[] oldEntries = entries;
      entries = new long[2 * oldEntries.length];
      recordIndexes = Arrays.copyOf(recordIndexes, oldEntries.length);
      for (long entry : oldEntries) {
        if (entry != 0) {
          insertEntry(entry);
        }
      }
    }
  }

  private int findName(byte[] bytes, int start, int end, int hash) {
    for (int slot = findSlot(hash, hash); entries[slot] != 0; slot = findSlot(hash, slot + 1)) {
      int record = (int) entries[slot];
      if (hasName(record, bytes, start, end)) {
        return (int) (records[record] >> Integer.SIZE);
      }
    }
    return ABSENT;
  }

  /** Returns the first slot from {@code firstSlot} on that has {@code hash} or is empty. */
  private int findSlot(int hash, int firstSlot) {
    int mask = entries.length - 1;
    int slot = firstSlot & mask;
    while ((int) (entries[slot] >> Integer.SIZE) != hash && entries[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean hasName(int record, byte[] bytes, int start, int end) {
    boolean equal = (int) records[record] == end - start;
    for (int offset = start, word = record + 1; equal && offset < end; offset += Long.BYTES) {
      equal = records[word++] == loadWord(bytes, offset, end);
    }
    return equal;
  }

  int getNameCount() {
    return nameCount;
  }

  String getName(int number) {
    int record = recordIndexes[number];
    int length = (int) records[record];
    byte[] bytes = new byte[length + Long.BYTES];
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      WORDS.set(bytes, offset, records[++record]);
    }
    return new String(bytes, 0, length, UTF_8);
  }

  private void insertEntry(long entry) {
    int mask = entries.length - 1;
    int slot = (int) (entry >> Integer.SIZE) & mask;
    while (entries[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    entries[slot] = entry;
  }

  private static int hashName(byte[] bytes, int start, int end) {
    long hash = (long) end - start;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      hash = VertexIndex.hashId(hash ^ loadWord(bytes, offset, end));
    }
    return (int) (hash >> Integer.SIZE);
  }

  /** Returns the word at {@code offset}, without the bytes from {@code end} on. */
  private static long loadWord(byte[] bytes, int offset, int end) {
    int excessBytes = Math.max(0, offset + Long.BYTES - end);
    return (long) WORDS.get(bytes, offset) & (-1L >>> (Byte.SIZE * excessBytes));
  }
}
