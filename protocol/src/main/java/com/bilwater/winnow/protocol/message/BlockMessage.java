package com.bilwater.winnow.protocol.message;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Requests to a worker's block store, and their replies. A request's {@code checksum} is the
 * expected {@link BlockInfo#checksum}, if that is known. A file with another one counts as absent.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface BlockMessage extends Message {
  /** Fences lower epochs, cancels their tasks, and asks for the job's complete blocks. */
  record ListBlocks(JobLease lease) implements BlockMessage {}

  /**
   * The reply to {@link ListBlocks}.
   *
   * @param blocks has no checksum for a file that this process has yet to read, or that another
   *     catalog may have written; see {@link CheckBlock}
   * @param durableIds those with a checksum that this process has verified and fsynced
   * @param unreadableIds the blocks with a file that could not be read, and is tried again
   * @param unusableRecordsByBlockId the capped records in files that exist but are no replicas,
   *     because a read or an unlink has failed, or they are quarantined; 0 if the worker does not
   *     know the count
   * @param quarantinedIds the blocks with a file that only an operator deletes
   */
  record BlockList(
      List<BlockInfo> blocks,
      Set<Long> durableIds,
      Set<Long> unreadableIds,
      Map<Long, Long> unusableRecordsByBlockId,
      Set<Long> quarantinedIds)
      implements BlockMessage {
    public BlockList(
        List<BlockInfo> blocks,
        Set<Long> durableIds,
        Set<Long> unreadableIds,
        Map<Long, Long> unusableRecordsByBlockId) {
      this(blocks, durableIds, unreadableIds, unusableRecordsByBlockId, Set.of());
    }

    public BlockList(List<BlockInfo> blocks, Set<Long> durableIds) {
      this(blocks, durableIds, Set.of(), Map.of());
    }
  }

  /**
   * Makes the worker hold a block. If it has no replica, it copies one from the first of {@code
   * sourceAddresses} that works, and verifies its checksums.
   *
   * @param durable whether the replica and its directory entry are fsynced before the reply
   * @param sequence grows with each store or deletion that a driver of the job sends; for each
   *     block, the request with the highest one prevails
   * @param share null in the repair of a published result, whose leader keeps the cap
   * @param cappedRecords the block's records that count against the input-fraction cap
   */
  record StoreBlock(
      JobLease lease,
      long blockId,
      List<String> sourceAddresses,
      boolean durable,
      long sequence,
      int checksum,
      @Nullable CapShare share,
      long cappedRecords,
      CopyPriority priority)
      implements BlockMessage {
    public StoreBlock(
        JobLease lease,
        long blockId,
        List<String> sourceAddresses,
        boolean durable,
        long sequence,
        int checksum) {
      this(
          lease,
          blockId,
          sourceAddresses,
          durable,
          sequence,
          checksum,
          null,
          0,
          CopyPriority.REPAIR);
    }

    public StoreBlock(
        JobLease lease,
        long blockId,
        List<String> sourceAddresses,
        boolean durable,
        long sequence) {
      this(lease, blockId, sourceAddresses, durable, sequence, BlockInfo.UNKNOWN_CHECKSUM);
    }
  }

  /** Orders the copies that share a connection. The reads of tasks precede all of them. */
  enum CopyPriority {
    /** A commit waits for the replica. */
    COMMIT,
    /** A further failure would lose a committed block. */
    REPAIR,
    /** Nothing waits for the replica. */
    BACKGROUND
  }

  /**
   * The reply to {@link StoreBlock}, unless the worker's own disk failed or is full.
   *
   * @param refused whether the worker's share had no room for the block
   */
  record StoreOutcome(boolean stored, List<ReplicaFailure> replicaFailures, boolean refused)
      implements BlockMessage {
    public static final StoreOutcome REFUSED = new StoreOutcome(false, List.of(), true);

    public StoreOutcome(boolean stored, List<ReplicaFailure> replicaFailures) {
      this(stored, replicaFailures, false);
    }
  }

  /** Lowers a worker's share in favor of the other workers of its machine. */
  record SetShare(JobLease lease, CapShare share) implements BlockMessage {}

  /** The reply to {@link SetShare}, with the records that the worker holds or has admitted. */
  record ShareApplied(long chargedRecords) implements BlockMessage {}

  /**
   * Opens a stream that writes a block from {@code firstRecord} on. The worker reserves its records
   * and sends {@link WriteAccepted}, or resets the stream with {@code INPUT_FRACTION_EXCEEDED}.
   * Each further credit confirms the earlier pages, and the trailer is {@link BlockStored}. A reset
   * with {@code CANCELLED} deletes the block; after any other one, a new stream can continue it.
   *
   * @param workerIncarnation another incarnation refuses the block, because {@code share} is not
   *     its own
   * @param minRecords 0 for a block that does not count against the input-fraction cap
   */
  record OpenWrite(
      JobLease lease,
      long workerIncarnation,
      long blockId,
      CapShare share,
      long minRecords,
      long maxRecords,
      long firstRecord)
      implements BlockMessage {
    public OpenWrite withFirstRecord(long record) {
      return new OpenWrite(
          lease, workerIncarnation, blockId, share, minRecords, maxRecords, record);
    }
  }

  /** The first header of a write stream, with the most records that the block may have. */
  record WriteAccepted(long reservedRecords) implements BlockMessage {}

  /** The header before the last pages of a write stream, which may be none. */
  record EndWrite(JobLease lease, long blockId, BlockKind kind) implements BlockMessage {}

  /** The trailer of a write stream. The block is readable, but not fsynced. */
  record BlockStored(BlockInfo block) implements BlockMessage {}

  /**
   * Deletes blocks, and aborts writes and copies of them that are in progress or arrive late.
   *
   * @param irreplaceableIds those of {@code blockIds} that the job still needs, and that are not
   *     proven surplus. The worker keeps a complete or unreadable file of one. The reply is a
   *     {@link BlockList} of the files of {@code blockIds} that remain, or {@link Message.Ack} if
   *     there is none.
   */
  record DeleteBlocks(
      JobLease lease, List<Long> blockIds, List<Long> irreplaceableIds, long sequence)
      implements BlockMessage {}

  /** Stores a raw block of at most 8 MiB, without fsync. */
  record PutRawBlock(JobLease lease, long blockId, byte[] bytes) implements BlockMessage {}

  /** Reads a raw block. An absent or corrupt one gives {@code BLOCK_UNAVAILABLE}. */
  record GetRawBlock(long jobId, long blockId) implements BlockMessage {}

  /** The reply to {@link GetRawBlock}. */
  record RawBlock(byte[] bytes) implements BlockMessage {}

  /** What a block holds. The "records" of a raw block are its bytes. */
  enum BlockKind {
    RAW,
    UNCAPPED,
    CAPPED
  }

  /**
   * Opens a stream of the pages that hold {@code recordCount} records from {@code firstRecord} on,
   * or all that the block has. The holder answers each credit with a {@link PageRange} and its
   * pages, and ends the stream after the last. An absent or corrupt block gives {@code
   * BLOCK_UNAVAILABLE}.
   */
  record OpenRead(long jobId, long blockId, long firstRecord, long recordCount, int checksum)
      implements BlockMessage {}

  /**
   * As many whole pages as fit a credit. If the first page alone exceeds it, this describes that
   * page, and no pages follow.
   */
  record PageRange(
      BlockKind kind, long firstRecord, long recordCount, long byteCount, long blockRecordCount)
      implements BlockMessage {
    public boolean isWithinLimits(long maxBytes, long maxRecords) {
      return byteCount <= maxBytes && recordCount <= maxRecords;
    }

    public long getEndRecord() {
      return firstRecord + recordCount;
    }
  }

  /**
   * Makes the worker verify its replica, and answer {@link BlockVerified}. If it is absent or
   * corrupt, the worker deletes it and answers {@code BLOCK_UNAVAILABLE}. It gives that answer too
   * after it has quarantined a file with another checksum.
   */
  record VerifyBlock(long jobId, long blockId, int checksum) implements BlockMessage {}

  /** Like {@link VerifyBlock}, but the worker reads no file whose checksum it has computed. */
  record CheckBlock(long jobId, long blockId, int checksum) implements BlockMessage {}

  /** The reply to {@link VerifyBlock} and {@link CheckBlock}, with the checksum of the file. */
  record BlockVerified(int checksum) implements BlockMessage {}

  /** Makes the worker delete all its quarantined files. */
  record PurgeQuarantine() implements BlockMessage {}

  /** The reply to {@link PurgeQuarantine}. */
  record QuarantinePurged(long fileCount, long byteCount) implements BlockMessage {}

  /**
   * Makes the worker cache a broadcast block, which it gets from the first responsive one of {@code
   * relays}, or else from {@code sourceAddresses}.
   */
  record RelayBlock(JobLease lease, long blockId, List<String> relays, List<String> sourceAddresses)
      implements BlockMessage {}

  /** The reply to {@link RelayBlock} while the block is still in transit; the caller asks again. */
  record RelayPending() implements BlockMessage {}

  /**
   * Makes the worker verify the job's durable replicas with ids below {@code blockIdLimit}, in
   * descending order, for about a second. The reply is {@link ReplicasVerified}.
   */
  record VerifyReplicas(long jobId, long blockIdLimit) implements BlockMessage {}

  /**
   * The reply to {@link VerifyReplicas}.
   *
   * @param nextBlockIdLimit the limit for the next request, or 0 if no replica remains
   * @param damageCount the worker's count of {@link DiskView.Fault} after the verification
   */
  record ReplicasVerified(
      int intactReplicaCount, int damagedReplicaCount, long nextBlockIdLimit, long damageCount)
      implements BlockMessage {}
}
