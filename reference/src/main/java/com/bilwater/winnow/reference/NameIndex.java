package com.bilwater.winnow.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers byte strings from 0 in order of addition. Lookups are thread-safe between additions. */
final class NameIndex {
  static final int ABSENT = -1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final List<byte[]> names = new ArrayList<>();

  /** Open addressing; an entry is a name's 32-bit hash and its number plus 1, or 0 if empty. */
  private long[] entries = new long[16];

  /** Returns the number of the name, which is added if it is new. */
  int addName(byte[] bytes, int start, int end) {
    int number = findName(bytes, start, end);
    if (number != ABSENT) {
      return number;
    }
    if (2 * names.size() >= entries.length) {
      long[] oldEntries = entries;
      entries = new long[2 * oldEntries.length];
      Arrays.stream(oldEntries).filter(entry -> entry != 0).forEach(this::insertEntry);
    }
    names.add(Arrays.copyOfRange(bytes, start, end));
    insertEntry((long) hashName(bytes, start, end) << Integer.SIZE | names.size());
    return names.size() - 1;
  }

  /** Returns the number of the name, or {@link #ABSENT}. */
  int findName(byte[] bytes, int start, int end) {
    int hash = hashName(bytes, start, end);
    int mask = entries.length - 1;
    for (int slot = hash & mask; entries[slot] != 0; slot = (slot + 1) & mask) {
      if ((int) (entries[slot] >> Integer.SIZE) == hash) {
        int number = (int) entries[slot] - 1;
        byte[] name = names.get(number);
        if (Arrays.equals(name, 0, name.length, bytes, start, end)) {
          return number;
        }
      }
    }
    return ABSENT;
  }

  String getName(int number) {
    return new String(names.get(number), UTF_8);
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
    int offset = start;
    for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
      hash = VertexIndex.hashId(hash ^ (long) WORDS.get(bytes, offset));
    }
    long tail = 0;
    for (; offset < end; offset++) {
      tail = tail << Byte.SIZE | (bytes[offset] & 0xff);
    }
    return (int) (VertexIndex.hashId(hash ^ tail) >> Integer.SIZE);
  }
}
