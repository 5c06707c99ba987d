package com.bilwater.winnow.core.codec;

/** Reads what {@link ByteWriter} wrote, checking every length against the remaining input. */
final class ByteReader {
  static final int NULL_LENGTH = -1;
  private static final int MAX_NESTING_DEPTH = 64;

  private final Class<?> rootType;
  private final byte[] bytes;
  private int position;
  private int limit;
  private int nestingDepth;

  ByteReader(Class<?> rootType, byte[] bytes) {
    this.rootType = rootType;
    this.bytes = bytes;
    this.limit = bytes.length;
  }

  int getRemainingBytes() {
    return limit - position;
  }

  long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      requireBytes(1);
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw createError("a varint is longer than 10 bytes");
  }

  long readSigned() {
    long zigzag = readUnsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  int readSignedInt() {
    long value = readSigned();
    if (value != (int) value) {
      throw createError(value + " is outside the range of int");
    }
    return (int) value;
  }

  long readFixed(int byteCount) {
    requireBytes(byteCount);
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= (bytes[position++] & 0xFFL) << (8 * index);
    }
    return value;
  }

  byte[] readBytes(int byteCount) {
    requireBytes(byteCount);
    byte[] result = new byte[byteCount];
    System.arraycopy(bytes, position, result, 0, byteCount);
    position += byteCount;
    return result;
  }

  /** Returns {@link #NULL_LENGTH} or a count of elements, each of which takes at least 1 byte. */
  int readLength() {
    long length = readUnsigned() - 1;
    if (length < NULL_LENGTH || length > getRemainingBytes()) {
      throw createError("length " + length + " exceeds the " + getRemainingBytes() + " bytes left");
    }
    return (int) length;
  }

  /** Restricts reading to the next {@code length} bytes; returns the enclosing limit. */
  int beginSection(int length) {
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw createError("records are nested deeper than " + MAX_NESTING_DEPTH + " levels");
    }
    int enclosingLimit = limit;
    limit = position + length;
    return enclosingLimit;
  }

  /** Skips the rest of the current section. */
  void endSection(int enclosingLimit) {
    nestingDepth--;
    position = limit;
    limit = enclosingLimit;
  }

  MalformedRecordException createError(String problem) {
    return new MalformedRecordException(describeProblem(problem));
  }

  String describeProblem(String problem) {
    return "Malformed %s at offset %d of %d bytes: %s"
        .formatted(rootType.getSimpleName(), position, bytes.length, problem);
  }

  void requireBytes(long byteCount) {
    if (byteCount > limit - position) {
      throw createError("the input is truncated");
    }
  }
}
