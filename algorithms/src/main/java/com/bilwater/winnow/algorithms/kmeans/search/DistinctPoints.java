package com.bilwater.winnow.algorithms.kmeans.search;

import com.bilwater.winnow.algorithms.kmeans.points.IntArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;

/**
 * The first point at each position. Ties go to the lowest index, so a search needs no other point,
 * and no bound could prune one.
 */
final class DistinctPoints {
  private static final int EMPTY = -1;

  private final IntArray bits;

  /** Allocates {@link #getRequiredBytes}, and temporarily 8 bytes per point. */
  DistinctPoints(TaskMemory memory, PointSet points) {
    bits = IntArray.allocate(memory, "distinct points", getWordCount(points.getCount()));
    bits.segment().fill((byte) 0);
    long allocatedBytes = memory.getAllocatedBytes();
    long slotCount = 2L * points.getCount();
    IntArray slots = IntArray.allocate(memory, "point positions", slotCount);
    slots.segment().fill((byte) EMPTY);
    double[] point = new double[points.getDimensionCount()];
    for (int index = 0; index < points.getCount(); index++) {
      long hash = 0;
      for (double coordinate : points.getPoint(index, point)) {
        hash = Hashing.hashLong(hash, Double.doubleToRawLongBits(coordinate + 0.0));
      }
      long slot = Math.unsignedMultiplyHigh(hash, slotCount);
      while (slots.get(slot) != EMPTY && points.comparePoint(slots.get(slot), point) != 0) {
        slot = (slot + 1) % slotCount;
      }
      if (slots.get(slot) == EMPTY) {
        slots.set(slot, index);
        bits.set(index / Integer.SIZE, bits.get(index / Integer.SIZE) | (1 << index));
      }
    }
    memory.releaseTo(allocatedBytes);
  }

  private static long getWordCount(int pointCount) {
    return Math.ceilDiv(pointCount, Integer.SIZE);
  }

  static long getRequiredBytes(int pointCount) {
    return TaskMemory.alignSize(getWordCount(pointCount) * Integer.BYTES);
  }

  boolean containsPoint(int index) {
    return (bits.get(index / Integer.SIZE) & (1 << index)) != 0;
  }
}
