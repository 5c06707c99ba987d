package com.bilwater.winnow.generator;

import java.util.stream.LongStream;

/**
 * The part files that one of {@code machineCount} machines writes. Consecutive parts go to
 * consecutive machines, and the {@code copyCount} copies of a part are evenly spaced over the
 * machines, so they are in different racks if racks are ranges of machine indexes.
 */
public record PartSelection(int machineIndex, int machineCount, int copyCount) {
  public static final PartSelection ALL = new PartSelection(0, 1, 1);

  public PartSelection {
    Parameters.checkRange("--machine-count", machineCount, 1, Integer.MAX_VALUE);
    Parameters.checkRange("--machine-index", machineIndex, 0, machineCount - 1);
    Parameters.checkRange("--copies", copyCount, 1, machineCount);
  }

  /** Returns whether this machine writes the part with sequence number {@code partNumber}. */
  public boolean includesPart(long partNumber) {
    return LongStream.range(0, copyCount)
        .anyMatch(
            copy ->
                (partNumber + copy * (machineCount / copyCount)) % machineCount == machineIndex);
  }
}
