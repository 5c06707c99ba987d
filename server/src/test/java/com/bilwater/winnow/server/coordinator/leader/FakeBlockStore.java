package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The replicas of one worker, which has at most the one block of each job's result. */
public final class FakeBlockStore {
  public final Map<Long, BlockInfo> blocksByJobId = new TreeMap<>();
  public final Set<Long> corruptJobIds = new HashSet<>();

  /** The jobs whose next read fails, which moves their block to {@link #unreadableByJobId}. */
  public final Set<Long> failingJobIds = new HashSet<>();

  final Map<Long, BlockInfo> unreadableByJobId = new TreeMap<>();

  public final Map<Long, BlockInfo> quarantinedByJobId = new TreeMap<>();

  /** Whether the input fraction leaves room for no block beside a quarantined file. */
  boolean capTight;

  Message handleRequest(BlockMessage request, Function<String, FakeBlockStore> storesByAddress) {
    return switch (request) {
      case BlockMessage.ListBlocks(JobLease lease) ->
          new BlockMessage.BlockList(
              Stream.ofNullable(blocksByJobId.get(lease.jobId())).toList(),
              Stream.ofNullable(blocksByJobId.get(lease.jobId()))
                  .map(BlockInfo::blockId)
                  .collect(Collectors.toSet()),
              Stream.ofNullable(unreadableByJobId.get(lease.jobId()))
                  .map(BlockInfo::blockId)
                  .collect(Collectors.toSet()),
              Stream.ofNullable(unreadableByJobId.get(lease.jobId()))
                  .collect(Collectors.toMap(BlockInfo::blockId, BlockInfo::recordCount)));
      case BlockMessage.VerifyBlock verify -> {
        readBlock(verify.jobId());
        yield checkBlock(verify.jobId(), verify.checksum());
      }
      case BlockMessage.CheckBlock check -> checkBlock(check.jobId(), check.checksum());
      case BlockMessage.PurgeQuarantine _ -> {
        var purged =
            new BlockMessage.QuarantinePurged(
                quarantinedByJobId.size(),
                quarantinedByJobId.values().stream().mapToLong(BlockInfo::byteCount).sum());
        quarantinedByJobId.clear();
        yield purged;
      }
      case BlockMessage.VerifyReplicas _ -> new BlockMessage.ReplicasVerified(0, 0, 0, 0);
      case BlockMessage.StoreBlock _ when capTight && !quarantinedByJobId.isEmpty() ->
          new BlockMessage.StoreOutcome(false, List.of());
      case BlockMessage.StoreBlock store -> {
        long jobId = store.lease().jobId();
        store.sourceAddresses().stream()
            .map(address -> storesByAddress.apply(address).readBlock(jobId))
            .filter(block -> block != null && block.checksum() == store.checksum())
            .findFirst()
            .ifPresent(block -> blocksByJobId.put(jobId, block));
        yield new BlockMessage.StoreOutcome(blocksByJobId.containsKey(jobId), List.of());
      }
      case BlockMessage.DeleteBlocks delete -> {
        blocksByJobId.remove(delete.lease().jobId());
        yield new Message.Ack();
      }
      default -> throw new AssertionError("A repair does not send " + request);
    };
  }

  public boolean hasIntactReplica(long jobId) {
    return blocksByJobId.containsKey(jobId)
        && blocksByJobId.get(jobId).checksum() == CoordinatorFixtures.CHECKSUM
        && !corruptJobIds.contains(jobId);
  }

  /** Replaces the replica with a file of another catalog that has equal ids and an equal size. */
  public void storeForeignFile(long jobId) {
    blocksByJobId.compute(
        jobId, (_, block) -> block.withChecksum(CoordinatorFixtures.CHECKSUM + 1));
  }

  private Message checkBlock(long jobId, int checksum) {
    if (blocksByJobId.containsKey(jobId) && blocksByJobId.get(jobId).checksum() != checksum) {
      quarantinedByJobId.put(jobId, blocksByJobId.remove(jobId));
    }
    return blocksByJobId.containsKey(jobId)
        ? new BlockMessage.BlockVerified(checksum)
        : new Message.Failure(new Reason(ErrorCode.BLOCK_UNAVAILABLE, "absent"));
  }

  public void restoreUnreadableBlocks() {
    blocksByJobId.putAll(unreadableByJobId);
    unreadableByJobId.clear();
  }

  private BlockInfo readBlock(long jobId) {
    if (failingJobIds.remove(jobId)) {
      unreadableByJobId.put(jobId, blocksByJobId.remove(jobId));
    }
    if (corruptJobIds.remove(jobId)) {
      blocksByJobId.remove(jobId);
    }
    return blocksByJobId.get(jobId);
  }
}
