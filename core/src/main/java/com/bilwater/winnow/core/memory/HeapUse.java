package com.bilwater.winnow.core.memory;

/**
 * What a {@link HeapAccount} grants heap for. The limit of a use keeps it from displacing the
 * others of its level, and guarantees nothing.
 */
public enum HeapUse {
  /** The columns of queued and running attempts, which come from any number of drivers. */
  ATTEMPTS(HeapLevel.REQUESTS, 1 / 5.0),

  /** The footers of wide Parquet files, for as long as they are read. */
  FOOTERS(HeapLevel.SCHEMAS, 1 / 6.0),

  /** The analysis of a wide header or a large metadata value, between two reads. */
  METADATA(HeapLevel.DECODING, 3 / 32.0),

  /** The buffers from which other workers are sent input parts. */
  PART_BUFFERS(HeapLevel.OUTBOUND, 1 / 9.0),

  /** The requests for input parts that wait for a buffer. */
  PART_REQUESTS(HeapLevel.INBOUND, 1 / 18.0);

  final HeapLevel level;
  private final double maxFraction;

  HeapUse(HeapLevel level, double maxFraction) {
    this.level = level;
    this.maxFraction = maxFraction;
  }

  long getMaxBytes(long heapBytes) {
    return (long) (maxFraction * heapBytes);
  }
}
