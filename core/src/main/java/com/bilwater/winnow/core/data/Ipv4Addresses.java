package com.bilwater.winnow.core.data;

/**
 * The numbers 0 to 2^32 - 1 as canonical IPv4 addresses: four decimal octets without leading zeros.
 * The map is one-to-one, so formatting returns the text that {@link Ipv4Parser} parsed.
 */
public final class Ipv4Addresses {
  public static final long ADDRESS_COUNT = 1L << Integer.SIZE;
  public static final long NO_ADDRESS = -1;
  public static final int MAX_TEXT_BYTES = 15;

  private Ipv4Addresses() {}

  public static boolean isAddress(long id) {
    return id >>> Integer.SIZE == 0;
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
