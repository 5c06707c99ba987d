package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import java.util.Arrays;

/** Decodes the hybrid of runs and bit-packed groups that holds levels and dictionary indexes. */
final class RunLengthDecoder implements ValueDecoder.Words {
  private static final int GROUP_SIZE = 8;

  private final PageInput input;
  private final int bitWidth;
  private final long[] group = new long[GROUP_SIZE];
  private int groupLength;
  private long remainingCount;
  private long runValue;
  private boolean packed;

  RunLengthDecoder(PageInput input, int bitWidth) {
    checkFormat(bitWidth <= Integer.SIZE, "a bit width exceeds 32");
    this.input = input;
    this.bitWidth = bitWidth;
  }

  /**
   * Returns a decoder of single bits that are packed without a run header, as PLAIN booleans are.
   */
  static RunLengthDecoder createBitReader(PageInput input) {
    RunLengthDecoder decoder = new RunLengthDecoder(input, 1);
    decoder.packed = true;
    decoder.remainingCount = Long.MAX_VALUE & -GROUP_SIZE;
    return decoder;
  }

  /** Consumes the remaining repetitions of the last value, and returns their count. */
  long skipRun() {
    long skippedCount = packed ? 0 : remainingCount;
    remainingCount -= skippedCount;
    return skippedCount;
  }

  @Override
  public void readWords(long[] target, int count) {
    for (int index = 0; index < count; ) {
      while (remainingCount == 0) {
        readRunHeader();
      }
      int length = (int) Math.min((long) count - index, remainingCount);
      int groupPosition = (int) -remainingCount & (GROUP_SIZE - 1);
      if (!packed) {
        Arrays.fill(target, index, index + length, runValue);
      } else if (groupPosition == 0 && length >= GROUP_SIZE) {
        length -= length % GROUP_SIZE;
        checkFormat(
            input.readPackedValues(bitWidth, target, index, length) == length, PageInput.TRUNCATED);
      } else {
        if (groupPosition == 0) {
          groupLength = input.readPackedValues(bitWidth, group, 0, GROUP_SIZE);
        }
        length = Math.min(length, GROUP_SIZE - groupPosition);
        checkFormat(groupPosition + length <= groupLength, PageInput.TRUNCATED);
        System.arraycopy(group, groupPosition, target, index, length);
      }
      index += length;
      remainingCount -= length;
    }
  }

  private void readRunHeader() {
    long header = input.readVarint();
    checkFormat(header >>> Integer.SIZE == 0, "a run length exceeds 32 bits");
    packed = (header & 1) != 0;
    remainingCount = (header >>> 1) * (packed ? GROUP_SIZE : 1);
    runValue = 0;
    for (int shift = 0; !packed && shift < bitWidth; shift += Byte.SIZE) {
      runValue |= (long) input.readByte() << shift;
    }
  }
}
