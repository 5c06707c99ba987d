package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

/** Decodes DELTA_BINARY_PACKED integers, 32 at a time. */
final class DeltaDecoder implements ValueDecoder.Words {
  private static final int GROUP_SIZE = 32;
  private static final int MAX_BLOCK_SIZE = 1 << 16;

  private final PageInput input;
  private final byte[] bitWidths;
  private final int groupsPerMiniblock;
  private final long[] group = new long[GROUP_SIZE];
  private int groupPosition = GROUP_SIZE - 1;
  private int groupLength = GROUP_SIZE;
  private int groupIndex;
  private long minDelta;
  private long remainingCount;

  DeltaDecoder(PageInput input) {
    this.input = input;
    long blockSize = input.readVarint();
    long miniblockCount = input.readVarint();
    checkFormat(
        miniblockCount > 0
            && miniblockCount <= blockSize
            && blockSize <= MAX_BLOCK_SIZE
            && blockSize % (miniblockCount * GROUP_SIZE) == 0,
        "a delta block has an invalid size");
    bitWidths = new byte[(int) miniblockCount];
    groupsPerMiniblock = (int) (blockSize / miniblockCount / GROUP_SIZE);
    remainingCount = input.readVarint();
    checkFormat(remainingCount >>> 31 == 0, "a delta page has an invalid value count");
    group[groupPosition] = input.readSignedVarint();
  }

  long readValue() {
    checkFormat(remainingCount-- > 0, "a delta page has too few values");
    if (groupPosition == GROUP_SIZE) {
      readGroup();
    }
    checkFormat(groupPosition < groupLength, PageInput.TRUNCATED);
    return group[groupPosition++];
  }

  @Override
  public void readWords(long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = readValue();
    }
  }

  /** Consumes all values and the padding of the last miniblock; returns the page offset there. */
  long skipValues() {
    while (remainingCount > 0) {
      readValue();
    }
    while (groupIndex % groupsPerMiniblock != 0) {
      readGroup();
    }
    return input.getOffset();
  }

  private void readGroup() {
    if (groupIndex == 0) {
      minDelta = input.readSignedVarint();
      input.readBytes(bitWidths, 0, bitWidths.length);
    }
    int bitWidth = bitWidths[groupIndex / groupsPerMiniblock] & 0xff;
    checkFormat(bitWidth <= Long.SIZE, "a bit width exceeds 64");
    long value = group[GROUP_SIZE - 1];
    groupLength = input.readPackedValues(bitWidth, group, 0, GROUP_SIZE);
    for (int index = 0; index < GROUP_SIZE; index++) {
      value += group[index] + minDelta;
      group[index] = value;
    }
    groupIndex = (groupIndex + 1) % (groupsPerMiniblock * bitWidths.length);
    groupPosition = 0;
  }
}
