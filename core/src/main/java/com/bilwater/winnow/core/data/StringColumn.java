package com.bilwater.winnow.core.data;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * The UTF-8 values of one column of a batch, concatenated in row order.
 *
 * <p>A producer may set {@link Ipv4Addresses} as numbers. Their text is formatted when it is first
 * requested, which a consumer that checks {@link #hasAddresses} avoids. So even reading is not
 * thread-safe.
 */
public final class StringColumn {
  private static final int COPY_STEP_BYTES = 2 * Long.BYTES;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final int[] offsets;
  private byte[] bytes = new byte[256];
  private long[] addresses = new long[0];

  /** The rows that are in {@link #addresses} and have no text yet. If positive, no row has text. */
  private int addressCount;

  StringColumn(int capacity) {
    offsets = new int[capacity + 1];
  }

  /** Sets the value of {@code row}. Rows must be set in ascending order, starting at 0. */
  public void setValue(int row, byte[] source, int offset, int length) {
    formatAddresses(row);
    int start = offsets[row];
    ensureCapacity(start + length);
    System.arraycopy(source, offset, bytes, start, length);
    offsets[row + 1] = start + length;
  }

  /**
   * Sets {@code count} rows from {@code firstRow} on to ascending ranges of {@code source}, whose
   * starts and ends are in {@code bounds}. Short values are copied in whole words, so {@code
   * source} needs 16 bytes after each range.
   */
  public void setValues(
      int firstRow, int count, byte[] source, long[] bounds, int firstStart, int firstEnd) {
    formatAddresses(firstRow);
    int offset = offsets[firstRow];
    if (count > 0) {
      // The ranges ascend, so their span bounds their total length.
      ensureCapacity(
          offset + (int) (bounds[firstEnd + count - 1] - bounds[firstStart]) + COPY_STEP_BYTES);
    }
    byte[] target = bytes;
    for (int index = 0; index < count; index++) {
      int start = (int) bounds[firstStart + index];
      int length = (int) bounds[firstEnd + index] - start;
      copyStep(source, start, target, offset);
      if (length > COPY_STEP_BYTES) {
        copyStep(source, start + COPY_STEP_BYTES, target, offset + COPY_STEP_BYTES);
        if (length > 2 * COPY_STEP_BYTES) {
          System.arraycopy(source, start, target, offset, length);
        }
      }
      offset += length;
      offsets[firstRow + index + 1] = offset;
    }
  }

  private static void copyStep(byte[] source, int start, byte[] target, int offset) {
    WORDS.set(target, offset, (long) WORDS.get(source, start));
    WORDS.set(target, offset + Long.BYTES, (long) WORDS.get(source, start + Long.BYTES));
  }

  /** Returns whether the first {@code rowCount} rows are in {@link #getAddresses}. */
  public boolean hasAddresses(int rowCount) {
    return addressCount >= rowCount;
  }

  public long[] getAddresses() {
    return addresses;
  }

  /**
   * Sets {@code count} rows from {@code firstRow} on to the addresses at {@code sourceIndex}. It
   * requires {@code hasAddresses(firstRow)}.
   */
  public void setAddresses(int firstRow, int count, long[] source, int sourceIndex) {
    Objects.checkIndex(firstRow, addressCount + 1);
    if (addresses.length == 0) {
      addresses = new long[offsets.length - 1];
    }
    System.arraycopy(source, sourceIndex, addresses, firstRow, count);
    long union = 0;
    for (int row = firstRow; row < firstRow + count; row++) {
      union |= addresses[row];
    }
    if (!Ipv4Addresses.isAddress(union)) {
      throw new IllegalArgumentException(
          "Ids with the bits %x are not all IPv4 addresses".formatted(union));
    }
    addressCount = firstRow + count;
  }

  /** Converts the first {@code rowCount} addresses to text, and discards the others. */
  private void formatAddresses(int rowCount) {
    if (addressCount > 0) {
      addressCount = 0;
      ensureCapacity(rowCount * Ipv4Addresses.MAX_TEXT_BYTES + Long.BYTES);
      for (int row = 0; row < rowCount; row++) {
        offsets[row + 1] = Ipv4Addresses.writeAddress(bytes, offsets[row], addresses[row]);
      }
    }
  }

  /** Returns the backing array, with at least {@code paddingBytes} after {@code rowCount} rows. */
  public byte[] getPaddedBytes(int rowCount, int paddingBytes) {
    ensureCapacity(getOffset(rowCount) + paddingBytes);
    return bytes;
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(byteCount, 2 * bytes.length));
    }
  }

  /** Replaces all values with {@code rowCount} that are concatenated at {@code offset}. */
  public void setValues(long[] lengths, int rowCount, MemorySegment source, long offset) {
    addressCount = 0;
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = offsets[row] + (int) lengths[row];
    }
    if (offsets[rowCount] > bytes.length) {
      bytes = new byte[Math.max(offsets[rowCount], 2 * bytes.length)];
    }
    MemorySegment.copy(source, ValueLayout.JAVA_BYTE, offset, bytes, 0, offsets[rowCount]);
  }

  /** Returns the backing array, which {@link #setValue} may replace. */
  public byte[] getBytes() {
    formatAddresses(addressCount);
    return bytes;
  }

  /** Returns the start of {@code row}; the offset of the row count is the total length. */
  public int getOffset(int row) {
    formatAddresses(addressCount);
    return offsets[row];
  }

  public void copyOffsets(int firstRow, int count, int[] target) {
    formatAddresses(addressCount);
    System.arraycopy(offsets, firstRow, target, 0, count);
  }

  /**
   * Returns an upper bound on the length of the first {@code rowCount} rows, without formatting.
   */
  public int getMaxByteCount(int rowCount) {
    return hasAddresses(rowCount) ? rowCount * Ipv4Addresses.MAX_TEXT_BYTES : offsets[rowCount];
  }

  public boolean isEmpty(int row) {
    return !hasAddresses(row + 1) && getLength(row) == 0;
  }

  public int getLength(int row) {
    formatAddresses(addressCount);
    return offsets[row + 1] - offsets[row];
  }
}
