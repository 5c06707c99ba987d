package com.bilwater.winnow.core.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Converts the canonical {@link Ipv4Addresses} of a string column to numbers. Not thread-safe.
 *
 * <p>Octet lengths are unpredictable, so no loop branches on them. Two loops load from the text.
 * The others are element-wise arithmetic, which C2 vectorizes as long as each stays short.
 */
public final class Ipv4Parser {
  private static final int GROUP_ROWS = 256;
  private static final int MIN_TEXT_BYTES = 7;

  /** The bytes that parsing may read from the start of a value. */
  private static final int READ_BYTES = 24;

  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7f * ONES;
  private static final long LANE_ONES = 0x0001000100010001L;
  private static final long GATHER_HIGH_BITS = 0x0002040810204081L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * The first 8 bytes of each value, then their dots, then the digits and the values of octets 1
   * and 3.
   */
  private final long[] first = new long[GROUP_ROWS];

  /** The next 8 bytes, then their dots, then the digits and the values of octets 2 and 4. */
  private final long[] second = new long[GROUP_ROWS];

  /** The length beyond the shortest address, or a larger number if the dots are wrong. */
  private final long[] extraDigits = new long[GROUP_ROWS];

  /** Not 0 where a value is no address. */
  private final long[] defects = new long[GROUP_ROWS];

  private final int[] starts = new int[GROUP_ROWS + 1];
  private int count;

  /**
   * Stores the number of each of the first {@code rowCount} values, or {@link
   * Ipv4Addresses#NO_ADDRESS} for any other text.
   */
  public void parseAddresses(StringColumn values, int rowCount, long[] target) {
    if (values.hasAddresses(rowCount)) {
      System.arraycopy(values.getAddresses(), 0, target, 0, rowCount);
      return;
    }
    byte[] bytes = values.getPaddedBytes(rowCount, READ_BYTES);
    for (int start = 0; start < rowCount; start += GROUP_ROWS) {
      count = Math.min(GROUP_ROWS, rowCount - start);
      values.copyOffsets(start, count + 1, starts);
      if (hasShortValue()) {
        parseGroup(bytes);
        System.arraycopy(first, 0, target, start, count);
      } else {
        Arrays.fill(target, start, start + count, Ipv4Addresses.NO_ADDRESS);
      }
    }
  }

  private boolean hasShortValue() {
    int minLength = Integer.MAX_VALUE;
    for (int row = 0; row < count; row++) {
      minLength = Math.min(minLength, starts[row + 1] - starts[row]);
    }
    return minLength <= Ipv4Addresses.MAX_TEXT_BYTES;
  }

  private void parseGroup(byte[] bytes) {
    loadWords(bytes);
    markDots(first);
    markDots(second);
    loadOctets(bytes);
    findNonDigits();
    combineDigits(first);
    combineDigits(second);
    joinOctets();
    subtractExtraDigits(10);
    subtractExtraDigits(100);
    packAddresses();
    markDefects();
  }

  private void loadWords(byte[] bytes) {
    for (int row = 0; row < count; row++) {
      int start = starts[row];
      first[row] = (long) LONGS.get(bytes, start);
      second[row] = (long) LONGS.get(bytes, start + Long.BYTES);
    }
  }

  /** Replaces each word with one bit per byte, which is set for a dot. */
  private void markDots(long[] words) {
    for (int row = 0; row < count; row++) {
      long differences = words[row] ^ ('.' * ONES);
      long matches = ~(((differences & LOW_BITS) + LOW_BITS) | differences | LOW_BITS);
      words[row] = (matches * GATHER_HIGH_BITS) >>> 56;
    }
  }

  /**
   * Splits each value at its first three dots. Dots after its end, which belong to the next value,
   * or the three that are assumed after 16 bytes, leave the last octet without digits.
   */
  private void loadOctets(byte[] bytes) {
    for (int row = 0; row < count; row++) {
      int start = starts[row];
      int length = starts[row + 1] - start;
      int dots = (int) (first[row] | second[row] << Long.BYTES) | 0x70000;
      int secondStart = Integer.numberOfTrailingZeros(dots) + 1;
      dots &= dots - 1;
      int thirdStart = Integer.numberOfTrailingZeros(dots) + 1;
      int fourthStart = Integer.numberOfTrailingZeros(dots & (dots - 1)) + 1;
      first[row] =
          loadDigits(bytes, start, secondStart - 1) << Integer.SIZE
              | loadDigits(bytes, start + thirdStart, fourthStart - thirdStart - 1);
      second[row] =
          loadDigits(bytes, start + secondStart, thirdStart - secondStart - 1) << Integer.SIZE
              | loadDigits(bytes, start + fourthStart, length - fourthStart);
      extraDigits[row] =
          Integer.toUnsignedLong((length - MIN_TEXT_BYTES) | ((length - fourthStart - 1) >> 31));
    }
  }

  /**
   * Returns the digit values of an octet with its units in byte 3. For {@code length} 0, byte 0 is
   * the next character.
   */
  private static long loadDigits(byte[] bytes, int start, int length) {
    return Integer.toUnsignedLong(
        ((int) INTS.get(bytes, start) ^ 0x30303030) << (-Byte.SIZE * length));
  }

  private void findNonDigits() {
    for (int row = 0; row < count; row++) {
      defects[row] =
          ((first[row] + 0x76 * ONES) | first[row] | (second[row] + 0x76 * ONES) | second[row])
              & ~LOW_BITS;
    }
  }

  /** Converts the last three digits of each half of a word. */
  private void combineDigits(long[] words) {
    long lowBytes = 0xff000000ffL;
    for (int row = 0; row < count; row++) {
      long digits = words[row];
      words[row] =
          ((digits >>> 8) & lowBytes) * 100
              + ((digits >>> 16) & lowBytes) * 10
              + ((digits >>> 24) & lowBytes);
    }
  }

  /** Leaves the four octets in lanes of 16 bits. */
  private void joinOctets() {
    for (int row = 0; row < count; row++) {
      long octets = first[row] << Short.SIZE | second[row];
      first[row] = octets;
      defects[row] |= octets & ((0xff * LANE_ONES) << Byte.SIZE);
    }
  }

  /**
   * Subtracts the number of octets from {@code minValue} on. No octet is empty or shorter than its
   * canonical form, so what remains shows any longer one.
   */
  private void subtractExtraDigits(int minValue) {
    long bias = (0x8000 - minValue) * LANE_ONES;
    for (int row = 0; row < count; row++) {
      extraDigits[row] -= ((((first[row] + bias) >>> 15) & LANE_ONES) * LANE_ONES) >>> 48;
    }
  }

  private void packAddresses() {
    for (int row = 0; row < count; row++) {
      long pairs = first[row] | first[row] >>> Byte.SIZE;
      first[row] = ((pairs >>> Short.SIZE) & 0xffff0000L) | (pairs & 0xffff);
    }
  }

  /** Sets every bit, which gives {@link Ipv4Addresses#NO_ADDRESS}, where a value has a defect. */
  private void markDefects() {
    for (int row = 0; row < count; row++) {
      long defect = defects[row] | extraDigits[row];
      first[row] |= (defect | -defect) >> 63;
    }
  }
}
