package com.bilwater.winnow.protocol.message;

/**
 * An immutable block of one job.
 *
 * @param blockId the allocating epoch in the upper 32 bits, and a sequence number
 * @param recordCount 0 for a raw block, which holds a manifest or an uploaded chunk
 * @param capped whether the records count against the input-fraction cap
 * @param checksum identifies the contents of all pages, or is {@link #UNKNOWN_CHECKSUM}
 */
public record BlockInfo(
    long blockId, long recordCount, long byteCount, boolean capped, int checksum) {
  /** What releases before 4.0.0 have stored. No block has this checksum. */
  public static final int UNKNOWN_CHECKSUM = 0;

  public BlockInfo(long blockId, long recordCount, long byteCount, boolean capped) {
    this(blockId, recordCount, byteCount, capped, UNKNOWN_CHECKSUM);
  }

  public boolean hasChecksum() {
    return checksum != UNKNOWN_CHECKSUM;
  }

  public BlockInfo withChecksum(int newChecksum) {
    return new BlockInfo(blockId, recordCount, byteCount, capped, newChecksum);
  }
}
