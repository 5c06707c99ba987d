package com.bilwater.winnow.core.hash;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Stateless 64-bit hashes. Results depend on them, so they never change within a version. */
public final class Hashing {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Hashing() {}

  /** The SplitMix64 finalizer, a bijection with full avalanche. */
  public static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Hashes {@code value} under {@code key}; a bijection of {@code value} for each key. */
  public static long hashLong(long key, long value) {
    return mixBits(key + value * GOLDEN_GAMMA);
  }

  /** Derives an independent key for each {@code purpose}, such as a round, from a job's seed. */
  public static long deriveKey(long seed, long purpose) {
    return hashLong(mixBits(seed + GOLDEN_GAMMA), purpose + 1);
  }

  /** Hashes {@code length} bytes at {@code offset} under {@code key}. */
  public static long hashBytes(long key, byte[] bytes, int offset, int length) {
    long hash = hashLong(key, length);
    int start = 0;
    for (; start <= length - Long.BYTES; start += Long.BYTES) {
      hash = hashLong(hash, (long) WORDS.get(bytes, offset + start));
    }
    if (start < length) {
      hash = hashLong(hash, loadPartialWord(bytes, offset + start, length - start));
    }
    return hash;
  }

  /** Returns 1 to 7 bytes as a little-endian number. */
  private static long loadPartialWord(byte[] bytes, int offset, int length) {
    long word =
        offset + Long.BYTES <= bytes.length
            ? (long) WORDS.get(bytes, offset)
            : (long) WORDS.get(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
    return word & ((1L << (Byte.SIZE * length)) - 1);
  }
}
