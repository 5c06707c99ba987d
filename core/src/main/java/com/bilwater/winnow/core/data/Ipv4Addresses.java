package com.bilwater.winnow.core.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The numbers 0 to 2^32 - 1 as canonical IPv4 addresses: four decimal octets without leading zeros.
 * The map is one-to-one, so formatting returns the text that {@link Ipv4Parser} parsed.
 */
public final class Ipv4Addresses {
  public static final long ADDRESS_COUNT = 1L << Integer.SIZE;
  public static final long NO_ADDRESS = -1;
  public static final int MAX_TEXT_BYTES = 15;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The digits of each octet, the first in the lowest byte. */
  private static final long[] OCTET_TEXTS =
      IntStream.range(0, 256)
          .mapToObj(octet -> Integer.toString(octet).getBytes(StandardCharsets.US_ASCII))
          .mapToLong(digits -> (long) WORDS.get(Arrays.copyOf(digits, Long.BYTES), 0))
          .toArray();

  private Ipv4Addresses() {}

  public static boolean isAddress(long id) {
    return id >>> Integer.SIZE == 0;
  }

  /**
   * Writes the text of {@code address} at {@code position}, and returns its end. Overwrites up to 7
   * bytes after it.
   */
  public static int writeAddress(byte[] target, int position, long address) {

    int middle = writeWord(target, position, formatOctets((int) address >>> Short.SIZE, '.'));
    return writeWord(target, middle, formatOctets((int) address, 0));
  }

  private static int writeWord(byte[] target, int position, long characters) {
    WORDS.set(target, position, characters);
    return position + countCharacterBits(characters) / Byte.SIZE;
  }

  /**
   * Returns the characters of the lowest two octets, their dot and {@code suffix}, the first in the
   * lowest byte.
   */
  public static long formatOctets(int octets, long suffix) {
    long first = OCTET_TEXTS[(octets >>> Byte.SIZE) & 0xff];
    long second = OCTET_TEXTS[octets & 0xff];
    long rest = '.' | (second | suffix << countCharacterBits(second)) << Byte.SIZE;
    return first | rest << countCharacterBits(first);
  }

  private static int countCharacterBits(long characters) {
    return Long.SIZE - (Long.numberOfLeadingZeros(characters) & -Byte.SIZE);
  }
}
