package com.bilwater.winnow.core.names;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.Ipv4Parser;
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

  /**
   * Stores the id of each of the first {@code count} values: the number of an address, or the hash
   * of any other string.
   *
   * @return the bitwise OR of the ids
   */
  public long computeIds(Ipv4Parser parser, StringColumn values, int count, long[] ids) {
    parser.parseAddresses(values, count, ids);
    long union = 0;
    for (int row = 0; row < count; row++) {
      if (ids[row] == Ipv4Addresses.NO_ADDRESS) {
        ids[row] = hashName(values, row);
      }
      union |= ids[row];
    }
    return union;
  }
}
