package com.bilwater.winnow.core.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Converts between the numbers 0 to 2^32 - 1 and canonical IPv4 addresses: four decimal octets
 * without leading zeros. The map is one-to-one, so formatting returns the text that was parsed.
 */
public final class Ipv4Addresses {
  public static final long ADDRESS_COUNT = 1L << Integer.SIZE;
  public static final long NO_ADDRESS = -1;
  public static final int MAX_TEXT_BYTES = 15;

  private static final int MIN_TEXT_BYTES = 7;

  /** The bytes that parsing reads from the start of a value. */
  private static final int READ_BYTES = MAX_TEXT_BYTES + Integer.BYTES;

  private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;
  private static final long DOTS = 0x2e2e2e2e2e2e2e2eL;
  private static final long GATHER_HIGH_BITS = 0x0002040810204081L;
  private static final long DIGIT_BIAS = 0x7676767676767676L;
  private static final long LANE_ONES = 0x0001000100010001L;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Ipv4Addresses() {}

  public static boolean isAddress(long id) {
    return id >>> Integer.SIZE == 0;
  }

  /** Returns the number of the value in {@code row}, or {@link #NO_ADDRESS} for any other text. */
  public static long parseAddress(StringColumn values, int row) {
    int length = values.getLength(row);
    if (length < MIN_TEXT_BYTES || length > MAX_TEXT_BYTES) {
      return NO_ADDRESS;
    }
    byte[] bytes = values.getBytes();
    int start = values.getOffset(row);
    if (start + READ_BYTES > bytes.length) {
      bytes = Arrays.copyOfRange(bytes, start, start + READ_BYTES);
      start = 0;
    }
    int dots =
        (markDots(bytes, start) | markDots(bytes, start + Long.BYTES) << Long.BYTES)
            & ((1 << length) - 1);
    if (Integer.bitCount(dots) != 3) {
      return NO_ADDRESS;
    }
    int firstDot = Integer.numberOfTrailingZeros(dots);
    int secondDot = Integer.numberOfTrailingZeros(dots & (dots - 1));
    int thirdDot = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(dots);
    long oddOctets =
        loadDigits(bytes, start, firstDot) << Integer.SIZE
            | loadDigits(bytes, start + secondDot + 1, thirdDot - secondDot - 1);
    long evenOctets =
        loadDigits(bytes, start + firstDot + 1, secondDot - firstDot - 1) << Integer.SIZE
            | loadDigits(bytes, start + thirdDot + 1, length - thirdDot - 1);
    // Octet lengths are unpredictable, so all four are checked at once, in lanes of 16 bits.
    long octets = combineDigits(oddOctets) << Short.SIZE | combineDigits(evenOctets);
    long nonDigits = (oddOctets + DIGIT_BIAS) | oddOctets | (evenOctets + DIGIT_BIAS) | evenOctets;
    long defects = (nonDigits & ~LOW_BITS) | (octets & ((0xff * LANE_ONES) << Byte.SIZE));
    // No octet is empty or shorter than its canonical form, so the total length shows any longer
    // one.
    int canonicalLength = MIN_TEXT_BYTES + countLanesFrom(octets, 10) + countLanesFrom(octets, 100);
    if (defects != 0 || length != canonicalLength || thirdDot + 1 == length) {
      return NO_ADDRESS;
    }
    long pairs = octets | octets >>> Byte.SIZE;
    return (pairs >>> Short.SIZE & 0xffff0000L) | (pairs & 0xffff);
  }

  /** Returns one bit for each of 8 bytes, which is set for a dot. */
  private static int markDots(byte[] bytes, int start) {
    long differences = (long) LONGS.get(bytes, start) ^ DOTS;
    long matches = ~(((differences & LOW_BITS) + LOW_BITS) | differences | LOW_BITS);
    return (int) ((matches * GATHER_HIGH_BITS) >>> 56);
  }

  /**
   * Returns the digit values of an octet with its units in byte 3. For {@code length} 0, byte 0 is
   * the next character.
   */
  private static long loadDigits(byte[] bytes, int start, int length) {
    return Integer.toUnsignedLong(
        ((int) INTS.get(bytes, start) ^ 0x30303030) << (-Byte.SIZE * length));
  }

  /** Converts the last three digits of each half of {@code digits}. */
  private static long combineDigits(long digits) {
    long lowBytes = 0xff000000ffL;
    return (digits >>> 8 & lowBytes) * 100
        + (digits >>> 16 & lowBytes) * 10
        + (digits >>> 24 & lowBytes);
  }

  private static int countLanesFrom(long lanes, int minValue) {
    return Long.bitCount((lanes + (0x8000 - minValue) * LANE_ONES) & (LANE_ONES << 15));
  }

  /**
   * Sets {@code row} of {@code values} to the text of {@code address}, using {@link
   * #MAX_TEXT_BYTES} of {@code scratch}.
   */
  public static void formatAddress(long address, byte[] scratch, StringColumn values, int row) {
    if (!isAddress(address)) {
      throw new IllegalArgumentException("The id %d is not an IPv4 address".formatted(address));
    }
    int length = 0;
    for (int shift = 24; shift >= 0; shift -= Byte.SIZE) {
      int octet = (int) (address >>> shift) & 0xff;
      scratch[length] = (byte) ('0' + octet / 100);
      length += (99 - octet) >>> 31;
      scratch[length] = (byte) ('0' + octet / 10 % 10);
      length += (9 - octet) >>> 31;
      scratch[length++] = (byte) ('0' + octet % 10);
      if (shift > 0) {
        scratch[length++] = '.';
      }
    }
    values.setValue(row, scratch, 0, length);
  }
}
