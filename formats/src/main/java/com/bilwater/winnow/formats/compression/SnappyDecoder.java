package com.bilwater.winnow.formats.compression;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.airlift.compress.v3.MalformedInputException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * Decompresses a raw Snappy block.
 *
 * <p>A column of numbers compresses to short copies, of which some follow a short literal, in no
 * predictable order. Each step therefore decodes a literal that may be empty and then a copy,
 * without a branch. See journal/input-read-path.md.
 */
public final class SnappyDecoder {
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int SHORT_BYTES = 64;

  /** The inner loops access whole words, and so stop this far before the ends. */
  private static final long MARGIN_BYTES = 2L * SHORT_BYTES;

  private static final int FIRST_EXTENDED_LITERAL = 60;

  /** Bounds one call of the inner loop, which C2 compiles only after several calls. */
  private static final int STEP_BYTES = 4096;

  /**
   * Per tag, the mask of the distance bytes, then the distance bits of the tag, then the length.
   */
  private static final int[] ELEMENTS =
      IntStream.range(0, 256).map(SnappyDecoder::describeElement).toArray();

  /** As {@link #ELEMENTS}, but a length of more than a word exceeds every distance. */
  private static final long[] WORD_COPIES =
      IntStream.of(ELEMENTS).mapToLong(SnappyDecoder::describeWordCopy).toArray();

  /** Text leaves {@link #decodeWords} after fewer input bytes, and is faster without it. */
  private static final int MIN_MEAN_WORD_BYTES = 64;

  private final MemorySegment memory;
  private final long inputEnd;
  private final long outputStart;
  private final long outputEnd;
  private long inputPosition;
  private long outputPosition;

  private SnappyDecoder(MemorySegment memory, MemorySegment input, MemorySegment output) {
    this.memory = memory;
    inputPosition = input.address() - memory.address();
    inputEnd = inputPosition + input.byteSize();
    outputStart = output.address() - memory.address();
    outputPosition = outputStart;
    outputEnd = outputStart + output.byteSize();
  }

  /** A literal, or a copy with a longer header than 3 bytes, gets a length that is not short. */
  private static int describeElement(int tag) {
    int length = (tag >>> 2) + 1;
    return switch (tag & 3) {
      case 1 -> 0xff0000 | ((tag >>> 5) << Byte.SIZE) | (4 + ((tag >>> 2) & 7));
      case 2 -> 0xffff0000 | length;
      default -> 0xff;
    };
  }

  private static long describeWordCopy(int element) {
    long length = (element & 0xff) > Long.BYTES ? 1L << Short.SIZE : element & 0xff;
    return ((long) (element >>> 16) << Integer.SIZE) | (length << 11) | (element & 0x700);
  }

  /**
   * Fills {@code output} from the elements in {@code input}, which follow the block's length. Both
   * are slices of {@code memory}.
   *
   * @throws MalformedInputException unless the elements are valid and have the size of the output
   */
  static void decodeElements(MemorySegment memory, MemorySegment input, MemorySegment output) {
    new SnappyDecoder(memory, input, output).decodeElements();
  }

  /** As {@link #decodeElements}, for a whole block. */
  public static void decodeBlock(MemorySegment memory, MemorySegment input, MemorySegment output) {
    SnappyDecoder decoder = new SnappyDecoder(memory, input, output);
    long length = 0;
    for (long value = 0x80, shift = 0; value >= 0x80 && shift < Integer.SIZE; shift += 7) {
      value = decoder.readInteger(1);
      length |= (value & 0x7f) << shift;
    }
    decoder.checkFormat(length == output.byteSize(), "does not have its declared size");
    decoder.decodeElements();
  }

  private void decodeElements() {
    long meanWordBytes = 0;
    while (inputPosition < inputEnd) {
      decodeElement();
      long start = inputPosition;
      decodeWords(Math.min(inputEnd - MARGIN_BYTES, start + STEP_BYTES));
      meanWordBytes += (inputPosition - start - meanWordBytes) >> 2;
      decodeShortElements(
          Math.min(
              inputEnd - MARGIN_BYTES,
              inputPosition + (meanWordBytes < MIN_MEAN_WORD_BYTES ? STEP_BYTES : 1)),
          outputEnd - MARGIN_BYTES);
    }
    checkFormat(outputPosition == outputEnd, "does not have its declared size");
  }

  /**
   * The steps of a column of numbers, whose literals and copies each fit a word. The position of
   * the next step follows from one load. Stops as {@link #decodeShortElements} does.
   */
  private void decodeWords(long inputLimit) {
    MemorySegment bytes = memory;
    long start = outputStart;
    long input = inputPosition;
    long output = outputPosition;
    // A step reads at least 2 bytes, and writes at most 4 times as many.
    long limit = Math.min(inputLimit, input + ((outputEnd - MARGIN_BYTES - output) >> 2));
    while (input < limit) {
      long word = bytes.get(WORD, input);
      long literalMask = ((word & 3) - 1) >> 63;
      long literalBits = (2 * (word & 0xfc) + Short.SIZE) & literalMask;
      if (literalBits >= Long.SIZE) {
        break;
      }
      bytes.set(WORD, output, word >>> Byte.SIZE);
      input += literalBits >>> 3;
      output += (literalBits >>> 3) + literalMask;

      long tag = word >>> literalBits;
      long element = WORD_COPIES[(int) tag & 0xff];
      long length = (element >>> 11) & 0x1ffff;
      long distance = (bytes.get(WORD, input + 1) & (element >>> Integer.SIZE)) | (element & 0x700);
      long source = output - distance;
      if (distance < length || source < start) {
        break;
      }
      bytes.set(WORD, output, bytes.get(WORD, source));
      output += length;
      input += (tag & 3) + 1;
    }
    inputPosition = input;
    outputPosition = output;
  }

  /**
   * Stops at a limit, or before an element that is long, invalid or overlaps its source in one
   * word.
   */
  private void decodeShortElements(long inputLimit, long outputLimit) {
    MemorySegment bytes = memory;
    long start = outputStart;
    long input = inputPosition;
    long output = outputPosition;
    while (input < inputLimit && output < outputLimit) {
      long tag = bytes.get(JAVA_BYTE, input) & 0xffL;
      long literalMask = ((tag & 3) - 1) >> 63;
      long literalBytes = ((tag >>> 2) + 1) & literalMask;
      if (literalBytes > FIRST_EXTENDED_LITERAL) {
        break;
      }
      // With != C2 makes no counted loops, whose set-up would cost more than these few iterations.
      long offset = 0;
      do {
        bytes.set(WORD, output + offset, bytes.get(WORD, input + 1 + offset));
        offset += Long.BYTES;
      } while (offset != (literalBytes & -Long.BYTES) + Long.BYTES);
      input += literalBytes - literalMask;
      output += literalBytes;

      long word = bytes.get(WORD, input);
      int element = ELEMENTS[(int) word & 0xff];
      long length = element & 0xff;
      long distance = ((word >>> Byte.SIZE) & (element >>> 16)) | (element & 0x700);
      long source = output - distance;
      long overlap = (distance - length) & (distance - Long.BYTES);
      if (((SHORT_BYTES - length) | (source - start) | overlap) < 0) {
        break;
      }
      offset = 0;
      do {
        bytes.set(WORD, output + offset, bytes.get(WORD, source + offset));
        offset += Long.BYTES;
      } while (offset != ((length + Long.BYTES - 1) & -Long.BYTES));
      output += length;
      input += (word & 3) + 1;
    }
    inputPosition = input;
    outputPosition = output;
  }

  private void decodeElement() {
    int tag = (int) readInteger(1);
    long length = (tag >>> 2) + 1L;
    switch (tag & 3) {
      case 0 ->
          copyLiteral(
              length > FIRST_EXTENDED_LITERAL
                  ? readInteger((int) length - FIRST_EXTENDED_LITERAL) + 1
                  : length);
      case 1 -> copyOutput((ELEMENTS[tag] & 0x700) | readInteger(1), ELEMENTS[tag] & 0xff);
      case 2 -> copyOutput(readInteger(Short.BYTES), length);
      default -> copyOutput(readInteger(Integer.BYTES), length);
    }
  }

  private long readInteger(int byteCount) {
    checkFormat(byteCount <= inputEnd - inputPosition, "is truncated");
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= (memory.get(JAVA_BYTE, inputPosition++) & 0xffL) << (Byte.SIZE * index);
    }
    return value;
  }

  private void copyLiteral(long length) {
    checkFormat(length <= inputEnd - inputPosition, "is truncated");
    appendBytes(inputPosition, length);
    inputPosition += length;
  }

  /** A copy that overlaps its source repeats it, so each step can copy twice as much. */
  private void copyOutput(long distance, long length) {
    long source = outputPosition - distance;
    checkFormat(distance > 0 && source >= outputStart, "copies bytes from before its start");
    for (long end = outputPosition + length; outputPosition < end; ) {
      appendBytes(source, Math.min(end - outputPosition, outputPosition - source));
    }
  }

  private void appendBytes(long source, long length) {
    checkFormat(length <= outputEnd - outputPosition, "exceeds its declared size");
    MemorySegment.copy(memory, source, memory, outputPosition, length);
    outputPosition += length;
  }

  private void checkFormat(boolean valid, String problem) {
    if (!valid) {
      throw new MalformedInputException(
          outputPosition - outputStart, "The Snappy block " + problem);
    }
  }
}
