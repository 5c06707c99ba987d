package com.bilwater.winnow.core.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Copies and compares names between arrays and off-heap text by words. For names of 8 to 32 bytes,
 * four overlapping words take a fraction of the time of the JDK's bulk methods.
 */
public final class NameWords {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private NameWords() {}

  private static boolean fitsFourWords(int length) {
    return length >= Long.BYTES && length <= 4 * Long.BYTES;
  }

  /** Returns whether {@code length} bytes of {@code text} and of {@code bytes} are equal. */
  public static boolean isEqual(
      MemorySegment text, long offset, byte[] bytes, int start, int length) {
    if (!fitsFourWords(length)) {
      return MemorySegment.mismatch(
              text,
              offset,
              offset + length,
              MemorySegment.ofArray(bytes),
              start,
              (long) start + length)
          < 0;
    }
    long differences = 0;
    for (int word = 0; word < 4; word++) {
      int index = Math.min(word * Long.BYTES, length - Long.BYTES);
      differences |=
          text.get(JAVA_LONG_UNALIGNED, offset + index) ^ (long) WORDS.get(bytes, start + index);
    }
    return differences == 0;
  }

  public static void writeName(
      MemorySegment text, long offset, byte[] bytes, int start, int length) {
    if (!fitsFourWords(length)) {
      MemorySegment.copy(bytes, start, text, JAVA_BYTE, offset, length);
      return;
    }
    for (int word = 0; word < 4; word++) {
      int index = Math.min(word * Long.BYTES, length - Long.BYTES);
      text.set(JAVA_LONG_UNALIGNED, offset + index, (long) WORDS.get(bytes, start + index));
    }
  }

  public static void readName(MemorySegment text, long offset, byte[] target, int length) {
    if (!fitsFourWords(length)) {
      MemorySegment.copy(text, JAVA_BYTE, offset, target, 0, length);
      return;
    }
    for (int word = 0; word < 4; word++) {
      int index = Math.min(word * Long.BYTES, length - Long.BYTES);
      WORDS.set(target, index, text.get(JAVA_LONG_UNALIGNED, offset + index));
    }
  }
}
