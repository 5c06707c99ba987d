package com.bilwater.winnow.core.memory;

/**
 * What a {@link HeapAccount} grants heap for. The limit of a use keeps it from displacing the
 * others of its level, and guarantees nothing.
 */
public enum HeapUse {
  /** The state of a driver that loads its job, until it stops. */
  LOADING_DRIVERS(HeapLevel.LOADS, 0.36),

  /** The state of a driver that has taken over an accepted job. */
  RECOVERED_DRIVERS(HeapLevel.RECOVERIES, 0.36),

  /**
   * The row groups and ranges that downloads buffer for speed. They fit beside the loading drivers,
   * and precede the level that a wide attempt needs for itself.
   */
  OPTIONAL_DOWNLOAD_BUFFERS(HeapLevel.RECOVERIES, 1 / 12.0),

  /** A coordinator's jobs. The process reserves all of it, and the leader admits jobs within it. */
  CATALOG(HeapLevel.RECOVERIES, 3 / 7.0),

  /** The chunks of the HTTP request bodies that a coordinator has read. */
  API_BODIES(HeapLevel.REQUESTS, 1 / 16.0),

  /** The lists of jobs or workers that a coordinator is sending. */
  API_LISTINGS(HeapLevel.SCHEMAS, 1 / 8.0),

  /** The values of the HTTP requests that wait for a commit. */
  API_ACTIONS(HeapLevel.DECODING, 1 / 16.0),

  /** The columns of queued and running attempts, which come from any number of drivers. */
  ATTEMPTS(HeapLevel.REQUESTS, 1 / 5.0),

  /** The listings that exceed the small size, in files or in the metadata of a table. */
  LISTINGS(HeapLevel.REQUESTS, 1 / 6.0),

  /** The columns, blocks and row groups of the results that are being downloaded. */
  DOWNLOADS(HeapLevel.REQUESTS, 1 / 6.0),

  /** The connection and one batch of each download. Further downloads are refused. */
  DOWNLOAD_BUFFERS(HeapLevel.REQUESTS, 0.42),

  /** The footers of wide Parquet files, for as long as they are read. */
  FOOTERS(HeapLevel.SCHEMAS, 1 / 6.0),

  /** The analysis of a wide header, a large metadata value or a result manifest, without waits. */
  METADATA(HeapLevel.DECODING, 3 / 32.0),

  /** The input manifest that a recovering driver reads before it knows its demand. */
  MANIFEST_READS(HeapLevel.DECODING, 1 / 16.0),

  /** The buffers from which other workers are sent input parts. */
  PART_BUFFERS(HeapLevel.OUTBOUND, 1 / 9.0),

  /** The pages that pass through this worker, because the direct path is broken. */
  FORWARDED_PAGES(HeapLevel.OUTBOUND, 1 / 6.0, 6 << 20),

  /** Output that a full socket has refused. Without it, a connection writes one record at once. */
  UNWRITTEN_OUTPUT(HeapLevel.OUTBOUND, 1 / 18.0),

  /** One-way messages that wait for their connection. Without it, they are dropped. */
  QUEUED_MESSAGES(HeapLevel.OUTBOUND, 1 / 4.0, 9 << 20),

  /** The requests for input parts that wait for a buffer. */
  PART_REQUESTS(HeapLevel.INBOUND, 1 / 18.0),

  /** Large frames and their decoded form. They wait at their senders. */
  LARGE_FRAMES(HeapLevel.INBOUND, 1 / 4.0, 32 << 20),

  /** One-way messages whose handlers are running. Their senders do not wait for them. */
  RECEIVED_MESSAGES(HeapLevel.INBOUND, 1 / 4.0, 8 << 20),

  /** The reports that wait for the drivers' thread. */
  REPORTS(HeapLevel.INBOUND, 1 / 12.0),

  /** The reports that wait for that thread without their outputs. */
  REPORT_SUMMARIES(HeapLevel.INBOUND, 1 / 12.0);

  final HeapLevel level;
  private final double maxFraction;
  private final long maxBytes;

  HeapUse(HeapLevel level, double maxFraction) {
    this(level, maxFraction, Long.MAX_VALUE);
  }

  HeapUse(HeapLevel level, double maxFraction, long maxBytes) {
    this.level = level;
    this.maxFraction = maxFraction;
    this.maxBytes = maxBytes;
  }

  long getMaxBytes(long heapBytes) {
    return Math.min(maxBytes, (long) (maxFraction * heapBytes));
  }

  /** Later frames pass one that does not fit, because a paused sender may hold what it lacks. */
  boolean isGrantedInOrder() {
    return this != LARGE_FRAMES;
  }
}
