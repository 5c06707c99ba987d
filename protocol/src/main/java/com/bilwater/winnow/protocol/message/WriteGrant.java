package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * Lets an attempt write and copy blocks without a request to its driver. The targets are advice:
 * each of them admits only what its {@link CapShare} allows.
 *
 * @param grantId below the sequence number of every deletion of its blocks
 * @param share the share of the attempt's own worker
 * @param ranges in the order of their use; each block takes the first range whose target admits it
 * @param minBlockRecords the fewest capped records for which a block is opened
 * @param maxBlockRecords the limit for one block of capped records
 * @param maxPageRecords the limit for one page of capped records
 * @param writeBufferRecords the most capped records of the attempt that may wait for a remote write
 * @param durable whether two replicas of each block of round output are fsynced
 * @param deferrable whether the copies wait for workers that the job leaves idle
 */
public record WriteGrant(
    long grantId,
    CapShare share,
    List<Range> ranges,
    long minBlockRecords,
    long maxBlockRecords,
    int maxPageRecords,
    long writeBufferRecords,
    boolean durable,
    boolean deferrable) {
  /** The size at which a writer ends a block. */
  public static final long BLOCK_BYTES = 8 << 20;

  /** A worker process that may store a block, and its share. */
  public record Target(Holder holder, CapShare share) {
    public String getAddress() {
      return holder.address();
    }
  }

  /**
   * Consecutive block ids whose first replicas go to {@code target}.
   *
   * @param copyTargets workers on distinct other machines, one of which gets a copy of each block
   *     of round output. If there is none, the driver orders the copies.
   */
  public record Range(long firstBlockId, int blockCount, Target target, List<Target> copyTargets) {}
}
