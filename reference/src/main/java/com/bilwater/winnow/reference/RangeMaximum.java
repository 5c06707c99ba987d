package com.bilwater.winnow.reference;

/**
 * Range-maximum queries in constant time. A sparse table holds the maxima of runs of whole blocks,
 * and the ends of a range are scanned.
 */
final class RangeMaximum {
  private final int blockShift;
  private final int[] values;

  /** Element [level][block] is the maximum of 2^level blocks. */
  private final int[][] blockMaxima;

  /** A block has 2^{@code blockShift} elements. No element of {@code values} may be negative. */
  RangeMaximum(int[] values, int blockShift) {
    this.blockShift = blockShift;
    this.values = values;
    int blockCount = (values.length >> blockShift) + 1;
    blockMaxima = new int[Integer.SIZE - Integer.numberOfLeadingZeros(blockCount)][];
    blockMaxima[0] = new int[blockCount];
    int[] firstLevel = blockMaxima[0];
    ParallelScan.forEachRange(
        blockCount,
        (start, end) -> {
          for (int block = start; block < end; block++) {
            firstLevel[block] =
                scanRange(block << blockShift, Math.min(values.length, (block + 1) << blockShift));
          }
        });
    for (int level = 1; level < blockMaxima.length; level++) {
      int[] halves = blockMaxima[level - 1];
      int halfLength = 1 << (level - 1);
      blockMaxima[level] = new int[halves.length - halfLength];
      for (int block = 0; block < blockMaxima[level].length; block++) {
        blockMaxima[level][block] = Math.max(halves[block], halves[block + halfLength]);
      }
    }
  }

  /** Returns the maximum of the blocks from that of {@code first} to that of {@code last}. */
  int getUpperBound(int first, int last) {
    return getBlockMaximum(first >> blockShift, last >> blockShift);
  }

  /** Returns the maximum from {@code start} to {@code end}, exclusive. */
  int getMaximum(int start, int end) {
    int firstBlock = (start >> blockShift) + 1;
    int endBlock = end >> blockShift;
    if (firstBlock >= endBlock) {
      return scanRange(start, end);
    }
    return Math.max(
        getBlockMaximum(firstBlock, endBlock - 1),
        Math.max(
            scanRange(start, firstBlock << blockShift), scanRange(endBlock << blockShift, end)));
  }

  private int getBlockMaximum(int firstBlock, int lastBlock) {
    int level = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(lastBlock - firstBlock + 1);
    int[] maxima = blockMaxima[level];
    return Math.max(maxima[firstBlock], maxima[lastBlock + 1 - (1 << level)]);
  }

  private int scanRange(int start, int end) {
    int maximum = 0;
    for (int index = start; index < end; index++) {
      maximum = Math.max(maximum, values[index]);
    }
    return maximum;
  }
}
