package com.bilwater.winnow.core.memory;

/**
 * The lock order of heap reservations. A holder may wait for a later level, directly or through
 * other nodes, and never for its own or an earlier one. The reservations of a level and all earlier
 * ones stay below that level's ceiling, so earlier levels always leave room for it.
 */
public enum HeapLevel {
  /** These drivers may wait for the disk space of an accepted job, and so for its recovery. */
  LOADS(0.36),
  RECOVERIES(0.45),
  REQUESTS(0.54),
  SCHEMAS(0.61),
  DECODING(0.63),
  OUTBOUND(0.665),
  INBOUND(0.7);

  private final double ceilingFraction;

  HeapLevel(double ceilingFraction) {
    this.ceilingFraction = ceilingFraction;
  }

  long getCeilingBytes(long heapBytes) {
    return (long) (ceilingFraction * heapBytes);
  }
}
