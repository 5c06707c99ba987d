package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * Lets an attempt write blocks without a request to its driver. The driver has charged {@code
 * recordCount} to the machine of the target and of every successor.
 *
 * @param firstBlockId the first of {@code blockCount} consecutive ids, which also identifies the
 *     quota
 * @param target stores the first replica of each block; normally the attempt's own worker
 * @param recordCount the capped records of all blocks together
 * @param maxBlockRecords the limit for one block of capped records
 * @param maxPageRecords the limit for one page of capped records
 * @param successors workers on distinct other machines, one of which gets a copy of each block of
 *     round output. If there is none, the driver orders the copies.
 * @param durable whether two replicas of each such block are fsynced
 * @param deferrable whether their copies may wait for idle cores
 */
public record BlockQuota(
    long firstBlockId,
    int blockCount,
    Holder target,
    long recordCount,
    long maxBlockRecords,
    int maxPageRecords,
    List<Holder> successors,
    boolean durable,
    boolean deferrable) {
  /** The size at which a writer ends a block. */
  public static final long BLOCK_BYTES = 8 << 20;

  /** Well below the time after which a driver takes over the copies of a quota. */
  public static final long MAX_DEFERRAL_MILLIS = 40_000;

  public boolean containsBlock(long blockId) {
    return blockId >= firstBlockId && blockId < firstBlockId + blockCount;
  }
}
