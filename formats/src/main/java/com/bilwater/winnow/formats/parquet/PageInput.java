package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.airlift.compress.v3.MalformedInputException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A cursor over the decompressed bytes of a page, which are in memory or come from a stream. */
final class PageInput {
  /** The buffer size for a stream, which is also the largest size of one read. */
  static final int BUFFER_BYTES = 8 * 1024;

  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  static final String TRUNCATED = "a page has fewer bytes than its values need";

  private final MemorySegment buffer;

  /** A view of the buffer, whose short copies are faster than those of a segment. */
  private final ByteBuffer bytes;

  private final @Nullable InputStream stream;
  private final byte[] scratch;
  private long position;
  private long limit;
  private long bufferOffset;

  /**
   * Reads the page in {@code buffer} or, if there is a {@code stream}, through that buffer.
   *
   * @param scratch at least {@link #BUFFER_BYTES} bytes, shared by all cursors of a thread
   */
  PageInput(MemorySegment buffer, @Nullable InputStream stream, byte[] scratch) {
    this.buffer = buffer;
    bytes = buffer.asByteBuffer();
    this.stream = stream;
    this.scratch = scratch;
    limit = stream == null ? buffer.byteSize() : 0;
  }

  /** Returns the offset in the page of the next byte. */
  long getOffset() {
    return bufferOffset + position;
  }

  int readByte() {
    return buffer.get(JAVA_BYTE, consumeBytes(1)) & 0xff;
  }

  int readInt() {
    return buffer.get(INT, consumeBytes(Integer.BYTES));
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7fL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new ParquetException("a variable-length integer exceeds 64 bits");
  }

  long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  void readBytes(byte[] target, int offset, int length) {
    bytes.get((int) consumeBytes(length), target, offset, length);
  }

  void readSegment(MemorySegment target) {
    for (long offset = 0; offset < target.byteSize(); offset += BUFFER_BYTES) {
      int length = (int) Math.min(BUFFER_BYTES, target.byteSize() - offset);
      MemorySegment.copy(buffer, consumeBytes(length), target, offset, length);
    }
  }

  /** Reads little-endian values of 2, 4 or 8 bytes into {@code target[0, count)}. */
  void readWords(int valueBytes, long[] target, int count) {
    long start = consumeBytes(valueBytes * count);
    if (valueBytes == Long.BYTES) {
      MemorySegment.copy(buffer, LONG, start, target, 0, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      target[index] = getWord(buffer, start + (long) valueBytes * index, valueBytes);
    }
  }

  static long getWord(MemorySegment values, long offset, int valueBytes) {
    return switch (valueBytes) {
      case Long.BYTES -> values.get(LONG, offset);
      case Integer.BYTES -> values.get(INT, offset);
      default -> values.get(SHORT, offset);
    };
  }

  /**
   * Reads a multiple of 8, at most 512, of values of {@code bitWidth} bits, lowest bit first. Some
   * writers omit the padding after a page's last value.
   *
   * @return the number of values that the page has; those after them are undefined
   */
  int readPackedValues(int bitWidth, long[] target, int offset, int count) {
    int paddedBytes = count / Byte.SIZE * bitWidth;
    if (stream != null && paddedBytes > limit - position) {
      fillBuffer();
    }
    int byteCount = (int) Math.min(paddedBytes, limit - position);
    readBytes(scratch, 0, byteCount);
    ByteBuffer packed = ByteBuffer.wrap(scratch).order(ByteOrder.LITTLE_ENDIAN);
    long mask = bitWidth == 0 ? 0 : -1L >>> -bitWidth;
    for (int index = 0; index < count; index++) {
      int bit = index * bitWidth;
      long value = packed.getLong(bit >>> 3) >>> (bit & 7);
      if (bitWidth > Long.SIZE - Byte.SIZE) {
        value |= (long) scratch[(bit >>> 3) + Long.BYTES] << 1 << (Long.SIZE - 1 - (bit & 7));
      }
      target[offset + index] = value & mask;
    }
    return byteCount == paddedBytes ? count : byteCount * Byte.SIZE / bitWidth;
  }

  void skipBytes(long byteCount) {
    checkFormat(byteCount >= 0, TRUNCATED);
    for (long remaining = byteCount; remaining > 0; remaining -= BUFFER_BYTES) {
      consumeBytes((int) Math.min(remaining, BUFFER_BYTES));
    }
  }

  /** Reads to the end of the stream, which must be at {@code endOffset}. */
  void skipToEnd(long endOffset) {
    skipBytes(endOffset - getOffset());
    fillBuffer();
    checkFormat(limit == 0, "a page exceeds its declared size");
  }

  /** Returns the position in the buffer of the next {@code byteCount} bytes, and advances. */
  private long consumeBytes(int byteCount) {
    if (byteCount > limit - position) {
      fillBuffer();
      checkFormat(byteCount <= limit, TRUNCATED);
    }
    position += byteCount;
    return position - byteCount;
  }

  private void fillBuffer() {
    if (stream == null) {
      throw new ParquetException(TRUNCATED);
    }
    limit -= position;
    MemorySegment.copy(buffer, position, buffer, 0, limit);
    bufferOffset += position;
    position = 0;
    try {
      int byteCount = stream.readNBytes(scratch, 0, (int) (BUFFER_BYTES - limit));
      MemorySegment.copy(scratch, 0, buffer, JAVA_BYTE, limit, byteCount);
      limit += byteCount;
    } catch (IOException | IllegalArgumentException | MalformedInputException e) {
      throw new ParquetException(e);
    }
  }
}
