package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * A range of a block's records, and the addresses of the workers that hold the block.
 *
 * @param checksum the {@link BlockInfo#checksum} that a holder's file must have, if it is known
 */
public record BlockSlice(
    long blockId, long firstRecord, long recordCount, List<String> addresses, int checksum) {
  public BlockSlice(long blockId, long firstRecord, long recordCount, List<String> addresses) {
    this(blockId, firstRecord, recordCount, addresses, BlockInfo.UNKNOWN_CHECKSUM);
  }

  /** Returns this slice without its first {@code count} records. */
  public BlockSlice skipRecords(long count) {
    return count == 0
        ? this
        : new BlockSlice(blockId, firstRecord + count, recordCount - count, addresses, checksum);
  }

  /** Returns the same range of the file with {@code newChecksum} on {@code newAddresses}. */
  public BlockSlice withReplicas(List<String> newAddresses, int newChecksum) {
    return new BlockSlice(blockId, firstRecord, recordCount, newAddresses, newChecksum);
  }
}
