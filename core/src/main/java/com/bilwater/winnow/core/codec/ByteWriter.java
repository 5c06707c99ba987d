package com.bilwater.winnow.core.codec;

import java.util.Arrays;

/** A growable array of varints and little-endian fixed-width values. */
final class ByteWriter {
  /** A larger array grows by a quarter, because both copies must fit a small heap. */
  private static final int MAX_DOUBLED_BYTES = 256 << 10;

  private byte[] bytes = new byte[128];
  private int position;

  void writeUnsigned(long value) {
    ensureCapacity(10);
    position = putUnsigned(position, value);
  }

  void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  void writeFixed(long value, int byteCount) {
    ensureCapacity(byteCount);
    for (int index = 0; index < byteCount; index++) {
      bytes[position++] = (byte) (value >>> (8 * index));
    }
  }

  void writeBytes(byte[] source) {
    ensureCapacity(source.length);
    System.arraycopy(source, 0, bytes, position, source.length);
    position += source.length;
  }

  /** Writes the prefix that every nullable value starts with, for null. */
  void writeNull() {
    writeUnsigned(0);
  }

  /** Writes the prefix of a non-null value that has {@code length} elements or bytes. */
  void writeLength(int length) {
    writeUnsigned(length + 1L);
  }

  /** Starts a section whose length prefix {@link #endSection} fills in; returns its offset. */
  int beginSection() {
    ensureCapacity(1);
    return ++position;
  }

  void endSection(int startOffset) {
    int length = position - startOffset;
    int extraPrefixBytes = (31 - Integer.numberOfLeadingZeros(length + 1)) / 7;
    if (extraPrefixBytes > 0) {
      ensureCapacity(extraPrefixBytes);
      System.arraycopy(bytes, startOffset, bytes, startOffset + extraPrefixBytes, length);
      position += extraPrefixBytes;
    }
    putUnsigned(startOffset - 1, length + 1L);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, position);
  }

  private int putUnsigned(int startOffset, long value) {
    int offset = startOffset;
    long remainingBits = value;
    while ((remainingBits & ~0x7FL) != 0) {
      bytes[offset++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    bytes[offset++] = (byte) remainingBits;
    return offset;
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > bytes.length - position) {
      int growthBytes = Math.min(position, Math.max(MAX_DOUBLED_BYTES, position / 4));
      bytes = Arrays.copyOf(bytes, Math.addExact(position, Math.max(byteCount + 64, growthBytes)));
    }
  }
}
