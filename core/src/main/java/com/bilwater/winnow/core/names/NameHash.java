package com.bilwater.winnow.core.names;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;

/**
 * A seeded hash of vertex names to ids from 2^32 on; smaller ids are {@link Ipv4Addresses}. Tests
 * clear bits of {@code mask} to cause collisions.
 */
public record NameHash(long key, long mask) {
  public static final int BIT_COUNT = Long.SIZE - 1;

  private static final long HASH_PURPOSE = 1000;

  /** Returns the hash of a job, which keeps its first {@code bitCount} bits. */
  public static NameHash createHash(long seed, int bitCount) {
    return new NameHash(
        Hashing.deriveKey(seed, HASH_PURPOSE), Long.MAX_VALUE ^ (Long.MAX_VALUE >>> bitCount));
  }

  public long hashName(StringColumn names, int row) {
    return convertToId(
        Hashing.hashBytes(key, names.getBytes(), names.getOffset(row), names.getLength(row)));
  }

  /** Returns the id of a name with the 64-bit {@code hash}. */
  long convertToId(long hash) {
    long id = hash & mask;
    return id | (((id - Ipv4Addresses.ADDRESS_COUNT) >> 63) & Ipv4Addresses.ADDRESS_COUNT);
  }

  /** Stores the ids of the names of {@code group} where {@code ids} has no address. */
  void storeIds(NameGroup group, long[] ids, int startRow) {
    long[] hashes = group.getHashes();
    for (int index = 0; index < group.getSize(); index++) {
      long address = ids[startRow + index];
      ids[startRow + index] = address ^ ((address ^ convertToId(hashes[index])) & (address >> 63));
    }
  }
}
