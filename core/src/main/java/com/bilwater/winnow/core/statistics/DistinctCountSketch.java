package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * A HyperLogLog sketch of 2^14 registers with Ertl's improved estimator, which needs no bias table.
 *
 * <p>The state depends only on the seed and the set of values. The relative standard error is at
 * most 0.82%, so the 6% margin of {@link #getUpperBound} is 6.9 standard errors: under the normal
 * approximation, for values that are independent of the seed, the bound fails with probability
 * below 1e-11. The additive margin covers register collisions in small sets.
 */
public final class DistinctCountSketch {
  private static final int INDEX_BITS = 14;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;
  private static final int MAX_SPARSE_REGISTERS = 512;
  private static final long HASH_PURPOSE = 2000;
  private static final long UNSEEDED_HASH_KEY = 0x5be0cd19137e2179L;
  private static final int HASH_GROUP_SIZE = 512;
  private static final double RELATIVE_MARGIN = 1.06;
  private static final int ADDITIVE_MARGIN = 16;

  /** Four standard errors, which an estimate exceeds for 1 in 30,000 seeds. */
  private static final double MAX_OVERESTIMATE = 1.033;

  /**
   * Over 14 standard errors. An overestimate needs a low mean of the registers' nonnegative terms,
   * whose lower tail is sub-Gaussian, so the probability of a larger one is below 1e-30.
   */
  private static final double MAX_POSSIBLE_OVERESTIMATE = 1.12;

  private final byte[] registers = new byte[REGISTER_COUNT];
  private final long[] hashes = new long[HASH_GROUP_SIZE];
  private final long hashKey;

  private DistinctCountSketch(long hashKey) {
    this.hashKey = hashKey;
  }

  static DistinctCountSketch createSeeded(long seed) {
    return new DistinctCountSketch(Hashing.deriveKey(seed, HASH_PURPOSE));
  }

  /** Returns a sketch with a fixed key, whose bound fails for values that are selected by it. */
  static DistinctCountSketch createUnseeded() {
    return new DistinctCountSketch(UNSEEDED_HASH_KEY);
  }

  /** Hashes in a loop of its own, which the compiler vectorizes. */
  void addLongs(long[] values, int count) {
    for (int start = 0; start < count; start += HASH_GROUP_SIZE) {
      int groupSize = Math.min(HASH_GROUP_SIZE, count - start);
      System.arraycopy(values, start, hashes, 0, groupSize);
      hashGroup(groupSize);
      addGroup(groupSize);
    }
  }

  private void hashGroup(int count) {
    long key = hashKey;
    for (int index = 0; index < count; index++) {
      hashes[index] = Hashing.hashLong(key, hashes[index]);
    }
  }

  private void addGroup(int count) {
    for (int index = 0; index < count; index++) {
      addHash(hashes[index]);
    }
  }

  void addStrings(StringColumn values, int count) {
    for (int row = 0; row < count; row++) {
      addHash(
          Hashing.hashBytes(
              hashKey, values.getBytes(), values.getOffset(row), values.getLength(row)));
    }
  }

  private void addHash(long hash) {
    int index = (int) hash & (registers.length - 1);
    int rank = Long.numberOfLeadingZeros(hash | (REGISTER_COUNT - 1)) + 1;
    if (rank > registers[index]) {
      registers[index] = (byte) rank;
    }
  }

  /**
   * Encodes the count of nonzero registers, then those registers if they are few, and otherwise all
   * registers with a Huffman code, which takes about 3 bits each. A driver receives a state from
   * every worker at once.
   */
  byte[] encodeState() {
    int usedCount = 0;
    for (byte rank : registers) {
      usedCount += Integer.signum(rank);
    }
    ByteBuffer state = ByteBuffer.allocate(2 * REGISTER_COUNT).putShort((short) usedCount);
    if (usedCount > MAX_SPARSE_REGISTERS) {
      try (Deflater deflater = new Deflater()) {
        deflater.setStrategy(Deflater.HUFFMAN_ONLY);
        deflater.setInput(registers);
        deflater.finish();
        while (!deflater.finished()) {
          deflater.deflate(state);
        }
      }
    } else {
      for (int index = 0; index < REGISTER_COUNT; index++) {
        if (registers[index] != 0) {
          state.putShort((short) index).put(registers[index]);
        }
      }
    }
    return Arrays.copyOf(state.array(), state.position());
  }

  void mergeState(ByteBuffer state) {
    int usedCount = state.getShort();
    if (usedCount > MAX_SPARSE_REGISTERS) {
      byte[] ranks = inflateRegisters(state);
      for (int index = 0; index < REGISTER_COUNT; index++) {
        registers[index] = (byte) Math.max(registers[index], ranks[index]);
      }
    } else {
      for (int entry = 0; entry < usedCount; entry++) {
        int index = state.getShort();
        registers[index] = (byte) Math.max(registers[index], state.get());
      }
    }
  }

  private static byte[] inflateRegisters(ByteBuffer state) {
    // The spare byte lets one call consume the end of the stream too.
    byte[] ranks = new byte[REGISTER_COUNT + 1];
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(state);
      if (inflater.inflate(ranks) != REGISTER_COUNT || !inflater.finished()) {
        throw new DataFormatException("Expected " + REGISTER_COUNT + " registers");
      }
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("The state of a sketch is malformed", e);
    }
    return ranks;
  }

  long getUpperBound() {
    int emptyCount = 0;
    double harmonicSum = 0;
    for (byte rank : registers) {
      if (rank == 0) {
        emptyCount++;
      } else {
        harmonicSum += 1.0 / (double) (1L << rank);
      }
    }
    if (emptyCount == REGISTER_COUNT) {
      return 0;
    }
    harmonicSum += REGISTER_COUNT * computeSigma((double) emptyCount / REGISTER_COUNT);
    double estimate =
        (double) REGISTER_COUNT * REGISTER_COUNT / (2 * StrictMath.log(2) * harmonicSum);
    return addMargin(estimate);
  }

  /**
   * Returns the highest bound that a sketch of {@code distinctCount} values is expected to give.
   */
  public static long predictUpperBound(long distinctCount) {
    return addMargin((double) distinctCount * MAX_OVERESTIMATE);
  }

  /**
   * Returns a lower bound on the distinct values of a sketch whose {@link #getUpperBound} is at
   * least {@code upperBound}.
   */
  public static long computeLowerBound(long upperBound) {
    double estimate = (double) (upperBound - ADDITIVE_MARGIN) / RELATIVE_MARGIN;
    return Math.max(Math.min(upperBound, 1), (long) (estimate / MAX_POSSIBLE_OVERESTIMATE));
  }

  private static long addMargin(double estimate) {
    return (long) (estimate * RELATIVE_MARGIN + ADDITIVE_MARGIN);
  }

  /** Returns x + the sum over k >= 1 of x^(2^k) 2^(k-1), the correction for empty registers. */
  private static double computeSigma(double emptyFraction) {
    double sum = emptyFraction;
    double factor = 1;
    for (double power = emptyFraction * emptyFraction; power > 0; power *= power) {
      sum += power * factor;
      factor *= 2;
    }
    return sum;
  }
}
