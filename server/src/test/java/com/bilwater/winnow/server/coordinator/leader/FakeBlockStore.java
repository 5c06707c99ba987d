package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The replicas of one worker, which has at most the one block of each job's result. */
final class FakeBlockStore {
  final Map<Long, BlockInfo> blocksByJobId = new TreeMap<>();
  final Set<Long> corruptJobIds = new HashSet<>();

  /** The jobs whose next read fails, which moves their block to {@link #unreadableByJobId}. */
  final Set<Long> failingJobIds = new HashSet<>();

  final Map<Long, BlockInfo> unreadableByJobId = new TreeMap<>();

  /** Differs from 0 if the blocks are those of another catalog with equal ids and sizes. */
  long checksum;

  Message handleRequest(BlockMessage request, Function<String, FakeBlockStore> storesByAddress) {
    return switch (request) {
      case BlockMessage.ListBlocks(JobLease lease) ->
          new BlockMessage.BlockList(
              Stream.ofNullable(blocksByJobId.get(lease.jobId())).toList(),
              Set.of(),
              Stream.ofNullable(unreadableByJobId.get(lease.jobId()))
                  .map(BlockInfo::blockId)
                  .collect(Collectors.toSet()),
              Stream.ofNullable(unreadableByJobId.get(lease.jobId()))
                  .collect(Collectors.toMap(BlockInfo::blockId, BlockInfo::recordCount)));
      case BlockMessage.VerifyBlock verify ->
          readBlock(verify.jobId()) == null
              ? new Message.Failure(new Reason(ErrorCode.BLOCK_UNAVAILABLE, "absent"))
              : new BlockMessage.BlockVerified(checksum);
      case BlockMessage.VerifyReplicas _ -> new BlockMessage.ReplicasVerified(0, 0, 0, 0);
      case BlockMessage.StoreBlock store -> {
        long jobId = store.lease().jobId();
        store.sourceAddresses().stream()
            .map(address -> storesByAddress.apply(address).readBlock(jobId))
            .filter(Objects::nonNull)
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

  boolean hasIntactReplica(long jobId) {
    return blocksByJobId.containsKey(jobId) && !corruptJobIds.contains(jobId);
  }

  void restoreUnreadableBlocks() {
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
