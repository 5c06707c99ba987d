package com.bilwater.winnow.formats.compression;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses one raw Snappy block of any size in 144 KiB of workspace.
 *
 * <p>Snappy compressors encode each 64 KiB of their input independently. This class finds the end
 * of each such fragment from the element tags, and decodes each alone. A block that refers across
 * fragments is reported as corrupt.
 */
public final class SnappyInputStream extends BlockInputStream {
  private static final int FRAGMENT_BYTES = 64 * 1024;
  private static final int INPUT_BYTES = 80 * 1024;
  private static final int FIRST_EXTENDED_LITERAL = 60;

  /**
   * For each tag, the element's decoded size in the upper half and its encoded size in the lower.
   */
  private static final int[] ELEMENT_SIZES =
      IntStream.range(0, 256).map(SnappyInputStream::getElementSizes).toArray();

  private final SourceInputStream source;
  private final MemorySegment memory;
  private final MemorySegment input;
  private final MemorySegment output;
  private int inputLimit;
  private long remainingBytes;

  public SnappyInputStream(SourceInputStream source, Workspace workspace) {
    this.source = source;
    memory = workspace.getMemory();
    input = workspace.allocateBytes(INPUT_BYTES);
    output = workspace.allocateBytes(FRAGMENT_BYTES);
    int value = 0x80;
    for (int shift = 0; value >= 0x80 && shift < Integer.SIZE; shift += 7) {
      value = source.read();
      remainingBytes |= (value & 0x7fL) << shift;
    }
  }

  /** Returns 0 for a literal whose length follows the tag. */
  private static int getElementSizes(int tag) {
    int length = (tag >>> 2) + 1;
    return switch (tag & 3) {
      case 0 -> length > FIRST_EXTENDED_LITERAL ? 0 : (length << 16) | (length + 1);
      case 1 -> ((4 + ((tag >>> 2) & 7)) << 16) | 2;
      case 2 -> (length << 16) | 3;
      default -> (length << 16) | 5;
    };
  }

  @Override
  @Nullable MemorySegment decodeBlock() throws IOException {
    if (remainingBytes == 0) {
      return null;
    }
    int outputBytes = (int) Math.min(remainingBytes, FRAGMENT_BYTES);
    inputLimit += source.fillSegment(input.asSlice(inputLimit));
    int end = findFragmentEnd(outputBytes);
    MemorySegment block = output.asSlice(0, outputBytes);
    SnappyDecoder.decodeElements(memory, input.asSlice(0, end), block);
    MemorySegment.copy(input, end, input, 0, (long) inputLimit - end);
    inputLimit -= end;
    remainingBytes -= outputBytes;
    return block;
  }

  private int findFragmentEnd(int outputBytes) throws IOException {
    long position = 0;
    long decodedBytes = 0;
    while (decodedBytes < outputBytes && position < inputLimit) {
      int tag = input.get(JAVA_BYTE, position) & 0xff;
      int sizes = ELEMENT_SIZES[tag];
      position += sizes & 0xffff;
      decodedBytes += sizes >>> 16;
      if (sizes == 0) {
        long length = 1;
        for (int index = 0;
            index <= (tag >>> 2) - FIRST_EXTENDED_LITERAL && ++position < inputLimit;
            index++) {
          length += (input.get(JAVA_BYTE, position) & 0xffL) << (Byte.SIZE * index);
        }
        position += 1 + length;
        decodedBytes += length;
      }
    }
    if (decodedBytes != outputBytes || position > inputLimit) {
      throw new IOException("the Snappy data does not consist of 64 KiB fragments");
    }
    return (int) position;
  }
}
