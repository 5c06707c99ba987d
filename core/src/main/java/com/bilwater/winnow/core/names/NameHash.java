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
    long hash =
        Hashing.hashBytes(key, names.getBytes(), names.getOffset(row), names.getLength(row)) & mask;
    return Ipv4Addresses.isAddress(hash) ? hash + Ipv4Addresses.ADDRESS_COUNT : hash;
  }

  /** Returns the number of an address, or the hash of any other string id. */
  public long computeId(StringColumn values, int row) {
    long address = Ipv4Addresses.parseAddress(values, row);
    return address == Ipv4Addresses.NO_ADDRESS ? hashName(values, row) : address;
  }
}
