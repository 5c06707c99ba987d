package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.core.job.RecordCap;

/**
 * The ids and capped records of a quota, and the limits for each of its capped blocks and pages.
 */
public record QuotaSize(
    int blockCount, long recordCount, long maxBlockRecords, int maxPageRecords) {
  /** Keeps the reservation of an open block near the size at which its writer ends it. */
  private static final long MAX_BLOCK_RECORDS = 1 << 22;

  private static final int PAGES_PER_BUFFER = 8;

  public static QuotaSize create(RecordCap cap, int blockCount, long recordCount) {
    return new QuotaSize(
        blockCount,
        recordCount,
        getMaxBlockRecords(cap),
        Math.clamp(cap.bufferedRecords() / PAGES_PER_BUFFER, 1, Integer.MAX_VALUE));
  }

  public static long getMaxBlockRecords(RecordCap cap) {
    return Math.min(MAX_BLOCK_RECORDS, cap.blockRecords());
  }
}
