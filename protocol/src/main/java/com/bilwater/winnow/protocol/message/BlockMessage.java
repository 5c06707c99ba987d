package com.bilwater.winnow.protocol.message;

import java.util.List;

/** Requests to a worker's block store, and their replies. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface BlockMessage extends Message {
  /** Fences lower epochs, cancels their tasks, and asks for the job's complete blocks. */
  record ListBlocks(JobLease lease) implements BlockMessage {}

  /** The reply to {@link ListBlocks}. */
  record BlockList(List<BlockInfo> blocks) implements BlockMessage {}

  /**
   * Makes the worker hold a block. If it has no replica, it copies one from the first of {@code
   * sourceAddresses} that works, and verifies its checksums.
   *
   * @param durable whether the replica and its directory entry are fsynced before the reply
   */
  record StoreBlock(JobLease lease, long blockId, List<String> sourceAddresses, boolean durable)
      implements BlockMessage {}

  /** The reply to {@link StoreBlock}, unless the worker's own disk failed or is full. */
  record StoreOutcome(boolean stored, List<ReplicaFailure> replicaFailures)
      implements BlockMessage {}

  /** Deletes blocks, and aborts writes and copies of them that are in progress. */
  record DeleteBlocks(JobLease lease, List<Long> blockIds) implements BlockMessage {}

  /** Stores a raw block of at most 8 MiB, without fsync. */
  record PutRawBlock(JobLease lease, long blockId, byte[] bytes) implements BlockMessage {}

  /** Reads a raw block. An absent or corrupt one gives {@code BLOCK_UNAVAILABLE}. */
  record GetRawBlock(long jobId, long blockId) implements BlockMessage {}

  /** The reply to {@link GetRawBlock}. */
  record RawBlock(byte[] bytes) implements BlockMessage {}
}
