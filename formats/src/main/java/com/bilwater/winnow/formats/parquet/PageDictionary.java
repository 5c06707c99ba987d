package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.formats.compression.Workspace;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** The dictionary of a column chunk: its PLAIN values and, for byte arrays, their offsets. */
final class PageDictionary {
  private static final String TRUNCATED = "a dictionary has fewer bytes than its values need";

  private final ParquetColumn column;
  private final MemorySegment values;
  private final ByteBuffer valueView;
  private final MemorySegment offsets;
  private final int valueCount;
  private final int valueBytes;

  PageDictionary(ParquetColumn column, MemorySegment values, int valueCount, Workspace workspace) {
    this.column = column;
    this.values = values;
    valueView = values.asByteBuffer();
    this.valueCount = valueCount;
    valueBytes = column.getValueBytes();
    checkFormat(
        valueCount >= 0
            && (long) valueCount * (valueBytes == 0 ? Integer.BYTES : valueBytes)
                <= values.byteSize(),
        TRUNCATED);
    offsets = workspace.allocateBytes(valueBytes == 0 ? (long) Integer.BYTES * valueCount : 0);
    long offset = 0;
    for (int index = 0; valueBytes == 0 && index < valueCount; index++) {
      checkFormat(offset + Integer.BYTES <= values.byteSize(), TRUNCATED);
      offsets.setAtIndex(PageInput.INT, index, (int) offset);
      offset += Integer.BYTES + Integer.toUnsignedLong(values.get(PageInput.INT, offset));
    }
    checkFormat(offset <= values.byteSize(), TRUNCATED);
  }

  /** Returns a decoder of the dictionary indexes at {@code input}. */
  ValueDecoder createDecoder(PageInput input) {
    RunLengthDecoder indexes = new RunLengthDecoder(input, input.readByte());
    if (column.isBinary()) {
      long[] index = new long[1];
      return (ValueDecoder.Binaries)
          target -> {
            indexes.readWords(index, 1);
            return copyBinary(checkIndex(index[0]), target);
          };
    }
    return (ValueDecoder.Words)
        (target, count) -> {
          indexes.readWords(target, count);
          checkIndex(findMaximum(target, count));
          if (valueBytes == Long.BYTES) {
            lookUpLongs(values, target, count);
          } else if (valueBytes == Integer.BYTES) {
            lookUpInts(values, target, count);
          } else {
            for (int row = 0; row < count; row++) {
              target[row] = PageInput.getWord(values, target[row] * valueBytes, valueBytes);
            }
          }
        };
  }

  private static long findMaximum(long[] indexes, int count) {
    long maximum = -1;
    for (int row = 0; row < count; row++) {
      maximum = Math.max(maximum, indexes[row]);
    }
    return maximum;
  }

  private static void lookUpLongs(MemorySegment values, long[] indexes, int count) {
    for (int row = 0; row < count; row++) {
      indexes[row] = values.get(PageInput.LONG, indexes[row] * Long.BYTES);
    }
  }

  private static void lookUpInts(MemorySegment values, long[] indexes, int count) {
    for (int row = 0; row < count; row++) {
      indexes[row] = values.get(PageInput.INT, indexes[row] * Integer.BYTES);
    }
  }

  private long checkIndex(long index) {
    checkFormat(index < valueCount, "an index exceeds its dictionary");
    return index;
  }

  private int copyBinary(long index, byte[] target) {
    long offset = index * valueBytes;
    int length = valueBytes;
    if (valueBytes == 0) {
      offset = (long) offsets.getAtIndex(PageInput.INT, index) + Integer.BYTES;
      length = values.get(PageInput.INT, offset - Integer.BYTES);
    }
    valueView.get((int) offset, target, 0, Math.min(length, target.length));
    return length;
  }
}
