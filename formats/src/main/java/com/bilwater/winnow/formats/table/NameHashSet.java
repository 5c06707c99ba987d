package com.bilwater.winnow.formats.table;

import com.bilwater.winnow.core.hash.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * A set of names that keeps only their 64-bit hashes. With the most names and lookups that a
 * listing allows, it confuses two names with a probability below 1e-6.
 */
final class NameHashSet {
  /** The most heap per name, which is reached while the table grows. */
  static final int BYTES_PER_NAME = 4 * Long.BYTES;

  private long[] hashes = new long[16];
  private int size;

  /** Returns false if the set had {@code name}. */
  boolean addName(String name) {
    return addHash(hashName(name));
  }

  void addAll(NameHashSet other) {
    for (long hash : other.hashes) {
      if (hash != 0) {
        addHash(hash);
      }
    }
  }

  boolean containsName(String name) {
    return hashes[findSlot(hashName(name))] != 0;
  }

  private boolean addHash(long hash) {
    int slot = findSlot(hash);
    if (hashes[slot] != 0) {
      return false;
    }
    hashes[slot] = hash;
    if (++size > hashes.length / 4 * 3) {
      long[] previous = hashes;
      hashes = new long[2 * previous.length];
      for (long other : previous) {
        hashes[findSlot(other)] = other;
      }
    }
    return true;
  }

  /** The start depends on the table's size, so that copying a set in slot order forms no runs. */
  private int findSlot(long hash) {
    int slot = (int) Hashing.hashLong(hashes.length, hash) & (hashes.length - 1);
    while (hashes[slot] != 0 && hashes[slot] != hash) {
      slot = (slot + 1) & (hashes.length - 1);
    }
    return slot;
  }

  private static long hashName(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    long hash = Hashing.hashBytes(0, bytes, 0, bytes.length);
    return hash == 0 ? 1 : hash;
  }
}
