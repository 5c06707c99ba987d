package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockRequestOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The model of a worker's block service. Reads check reachability instead of sending messages. */
final class SimulatedStorage {
  static final long READ_TIMEOUT_MILLIS = 2000;
  private static final long BYTES_PER_MILLI = 400_000;

  final Set<Long> damagedJobIds = new TreeSet<>();
  long damageCount;
  private final SimulatedWorker worker;
  private final SimulatedCluster cluster;
  private final SimulatedDisk disk;
  private final Map<Long, BlockRequestOrder> requestOrders = new HashMap<>();

  /** The admitted blocks that have no file yet. */
  private final Map<BlockKey, JobLease> openBlocks = new HashMap<>();

  SimulatedStorage(SimulatedWorker worker) {
    this.worker = worker;
    cluster = worker.cluster;
    disk = worker.disk;
    disk.resetLedger();
  }

  void handleRequest(BlockMessage request, Consumer<Message> onReply) {
    switch (request) {
      case BlockMessage.ListBlocks list -> onReply.accept(listBlocks(list.lease()));
      case BlockMessage.StoreBlock store -> storeBlock(store, onReply);
      case BlockMessage.DeleteBlocks delete -> {
        SimulatedJob job = checkLease(delete.lease());
        BlockRequestOrder order = getRequestOrder(job);
        BlockMessage.BlockList keptBlocks =
            describeBlocks(delete.irreplaceableIds().stream().map(job.blocks::get).toList());
        List<Long> deletedIds = new ArrayList<>(delete.blockIds());
        for (BlockInfo kept : keptBlocks.blocks()) {
          deletedIds.remove(Long.valueOf(kept.blockId()));
          order.recordStore(kept.blockId(), delete.sequence());
        }
        order.recordDeletions(deletedIds, delete.sequence());
        abortOpenBlocks((key, _) -> key.jobId() == job.id && order.isDeleted(key.blockId()));
        deletedIds.stream()
            .filter(order::isDeleted)
            .map(job.blocks::get)
            .filter(Objects::nonNull)
            .forEach(disk::deleteReplica);
        onReply.accept(keptBlocks.blocks().isEmpty() ? new Message.Ack() : keptBlocks);
      }
      case BlockMessage.SetShare(JobLease lease, CapShare share) -> {
        disk.ledger.applyShare(checkLease(lease).id, share);
        onReply.accept(new BlockMessage.ShareApplied(disk.ledger.getChargedRecords(lease.jobId())));
      }
      case BlockMessage.OpenWrite open ->
          onReply.accept(new BlockMessage.WriteAccepted(openBlock(open)));
      case BlockMessage.EndWrite write -> {
        SimulatedBlock block = checkLease(write.lease()).blocks.get(write.blockId());
        if (openBlocks.containsKey(new BlockKey(block.job.id, write.blockId()))
            || block.replicas.containsKey(disk)) {
          writeBlock(write.lease(), write.blockId(), onReply);
        } else {
          onReply.accept(createUnavailableFailure(block));
        }
      }
      case BlockMessage.PutRawBlock put -> {
        checkLease(put.lease())
                .defineBlock(
                    new BlockInfo(put.blockId(), 0, put.bytes().length, false),
                    new RecordRange(0, 0, 0),
                    0)
                .manifestBytes =
            put.bytes();
        writeBlock(put.lease(), put.blockId(), onReply);
      }
      case BlockMessage.GetRawBlock get -> {
        SimulatedBlock block = cluster.getJob(get.jobId()).blocks.get(get.blockId());
        onReply.accept(
            verifyReplica(block)
                ? new BlockMessage.RawBlock(block.manifestBytes)
                : createUnavailableFailure(block));
      }
      case BlockMessage.VerifyBlock verify -> {
        SimulatedBlock block = cluster.getJob(verify.jobId()).blocks.get(verify.blockId());
        requireChecksum(block, verify.checksum());
        onReply.accept(
            verifyReplica(block)
                ? new BlockMessage.BlockVerified(block.info.checksum())
                : createUnavailableFailure(block));
      }
      case BlockMessage.VerifyReplicas verify -> onReply.accept(verifyReplicas(verify));
      default -> throw new AssertionError("The model does not handle " + request);
    }
  }

  /** Returns the records that the real ledger admits for a new block. */
  long openBlock(BlockMessage.OpenWrite request) {
    SimulatedJob job = checkLease(request.lease());
    SimulatedBlock block = job.blocks.get(request.blockId());
    if (request.workerIncarnation() != worker.info.incarnation()
        || (block != null && block.replicas.containsKey(disk))) {
      return 0;
    }
    getRequestOrder(job).requireWritable(request.blockId());
    disk.ledger.applyShare(job.id, request.share());
    long recordCount =
        request.minRecords() == 0
            ? request.maxRecords()
            : disk.ledger.reserveRecords(
                job.id, request.blockId(), request.minRecords(), request.maxRecords());
    if (recordCount > 0) {
      openBlocks.put(new BlockKey(job.id, request.blockId()), request.lease());
    }
    return recordCount;
  }

  private void abortOpenBlocks(BiPredicate<BlockKey, JobLease> filter) {
    for (Map.Entry<BlockKey, JobLease> entry : Map.copyOf(openBlocks).entrySet()) {
      BlockKey key = entry.getKey();
      if (filter.test(key, entry.getValue())) {
        openBlocks.remove(key);
        disk.ledger.setCharge(key.jobId(), key.blockId(), 0);
      }
    }
  }

  /** Verifies one replica per request. */
  private Message verifyReplicas(BlockMessage.VerifyReplicas request) {
    SimulatedBlock block =
        disk.listBlocks(replica -> replica.durable).stream()
            .filter(candidate -> candidate.job.id == request.jobId())
            .filter(candidate -> candidate.info.blockId() < request.blockIdLimit())
            .max(Comparator.comparingLong(candidate -> candidate.info.blockId()))
            .orElse(null);
    if (block == null) {
      return new BlockMessage.ReplicasVerified(0, 0, 0, damageCount);
    }
    int intactCount = verifyReplica(block) ? 1 : 0;
    return new BlockMessage.ReplicasVerified(
        intactCount, 1 - intactCount, block.info.blockId(), damageCount);
  }

  /** A request without the checksum of {@code block} would accept a file of another catalog. */
  static void requireChecksum(@Nullable SimulatedBlock block, int requestedChecksum) {
    InvariantChecker.checkInvariant(
        block == null || block.info.checksum() == requestedChecksum,
        "A request names checksum %d for %s",
        requestedChecksum,
        block);
  }

  private BlockRequestOrder getRequestOrder(SimulatedJob job) {
    return requestOrders.computeIfAbsent(job.id, _ -> new BlockRequestOrder());
  }

  private SimulatedJob checkLease(JobLease lease) {
    worker.checkLease(lease);
    return cluster.getJob(lease.jobId());
  }

  private static Message createUnavailableFailure(SimulatedBlock block) {
    return new Message.Failure(new Reason(ErrorCode.BLOCK_UNAVAILABLE, block + " is absent"));
  }

  void transferWriters(JobLease lease, List<AdoptionMessage.RunningAttempt> attempts) {
    attempts.stream()
        .flatMap(attempt -> attempt.ranges().stream())
        .filter(range -> range.target().getAddress().equals(worker.address))
        .flatMapToLong(
            range ->
                LongStream.range(range.firstBlockId(), range.firstBlockId() + range.blockCount()))
        .mapToObj(cluster.getJob(lease.jobId()).blocks::get)
        .filter(block -> block != null && block.replicas.containsKey(disk))
        .forEach(block -> block.replicas.get(disk).writerEpoch = lease.epoch());
  }

  private Message listBlocks(JobLease lease) {
    SimulatedJob job = checkLease(lease);
    abortOpenBlocks((key, writer) -> key.jobId() == job.id && writer.epoch() < lease.epoch());
    disk.listBlocks(replica -> !replica.complete && replica.writerEpoch < lease.epoch()).stream()
        .filter(block -> block.job.equals(job))
        .forEach(disk::removeReplica);
    return describeBlocks(
        disk.listBlocks(_ -> true).stream().filter(block -> block.job.equals(job)).toList());
  }

  /** Lists those of {@code blocks} that are complete on this disk. */
  private BlockMessage.BlockList describeBlocks(List<SimulatedBlock> blocks) {
    List<SimulatedBlock> completeBlocks =
        blocks.stream()
            .filter(block -> block.replicas.containsKey(disk) && block.replicas.get(disk).complete)
            .toList();
    return new BlockMessage.BlockList(
        completeBlocks.stream().map(block -> block.info).toList(),
        completeBlocks.stream()
            .filter(block -> block.replicas.get(disk).durable)
            .map(block -> block.info.blockId())
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  /** Writes a replica without fsync. The write fails if the replica is deleted before its end. */
  void writeBlock(JobLease lease, long blockId, Consumer<Message> onReply) {
    SimulatedBlock block = checkLease(lease).blocks.get(blockId);
    getRequestOrder(block.job).requireWritable(blockId);
    if (openBlocks.remove(new BlockKey(block.job.id, blockId)) != null
        && !block.replicas.containsKey(disk)) {
      disk.ledger.setCharge(block.job.id, blockId, 0);
    }
    SimulatedBlock.Replica replica = disk.openReplica(block, lease.epoch());
    worker.scheduleWork(
        1 + block.info.byteCount() / BYTES_PER_MILLI,
        () -> {
          block.completeReplica(replica);
          onReply.accept(
              replica.equals(block.replicas.get(disk))
                  ? new Message.Ack()
                  : createUnavailableFailure(block));
        });
  }

  private void storeBlock(BlockMessage.StoreBlock request, Consumer<Message> onReply) {
    SimulatedJob job = checkLease(request.lease());
    SimulatedBlock block = job.blocks.get(request.blockId());
    requireChecksum(block, request.checksum());
    getRequestOrder(job).recordStore(request.blockId(), request.sequence());
    Set<ReplicaFailure> failures = new LinkedHashSet<>();
    Runnable replySender =
        () -> {
          boolean stored = verifyReplica(block);
          if (stored && request.durable()) {
            disk.syncReplica(block.replicas.get(disk));
          }
          onReply.accept(new BlockMessage.StoreOutcome(stored, List.copyOf(failures)));
        };
    long syncMillis = request.durable() ? cluster.loop.drawLogUniform(2, 60) : 0;
    if (verifyReplica(block)) {
      worker.scheduleWork(syncMillis, replySender);
    } else if (!isAdmitted(request, block)) {
      onReply.accept(BlockMessage.StoreOutcome.REFUSED);
    } else if (readBlock(job, request.blockId(), request.sourceAddresses(), failures)) {
      failures.removeIf(failure -> failure.address().equals(worker.address));
      writeBlock(
          request.lease(), request.blockId(), _ -> worker.scheduleWork(syncMillis, replySender));
    } else {
      worker.scheduleAction(getReadDelayMillis(failures), replySender);
    }
  }

  /** The copy that follows is charged when it creates its file. */
  private boolean isAdmitted(BlockMessage.StoreBlock request, SimulatedBlock block) {
    if (request.share() == null
        || request.cappedRecords() == 0
        || block.replicas.containsKey(disk)) {
      return true;
    }
    disk.ledger.applyShare(block.job.id, request.share());
    long recordCount =
        disk.ledger.reserveRecords(
            block.job.id, request, request.cappedRecords(), request.cappedRecords());
    disk.ledger.setCharge(block.job.id, request, 0);
    return recordCount > 0;
  }

  /**
   * Returns whether one of {@code addresses} serves a block, and adds the others to {@code
   * failures}.
   */
  boolean readBlock(
      SimulatedJob job, long blockId, List<String> addresses, Set<ReplicaFailure> failures) {
    SimulatedBlock block = job.blocks.get(blockId);
    for (String address :
        addresses.stream().sorted(Comparator.comparing(worker.health::isAvoided)).toList()) {
      boolean reachable =
          cluster.network.canTransfer(worker.address, address)
              && worker.health.readBytes(
                  cluster.getWorker(address).health, block == null ? 0 : block.info.byteCount());
      if (reachable && cluster.getWorker(address).storage.verifyReplica(block)) {
        return true;
      }
      failures.add(new ReplicaFailure(blockId, address, reachable));
    }
    return false;
  }

  /**
   * Returns the time that {@code failures} took: none for a refused connection or an absent block.
   */
  long getReadDelayMillis(Set<ReplicaFailure> failures) {
    return failures.stream()
            .anyMatch(
                failure -> !failure.missing() && cluster.getWorker(failure.address()).isAlive())
        ? READ_TIMEOUT_MILLIS
        : 0;
  }

  /** Returns whether this worker has an intact replica, and discards a corrupt one. */
  boolean verifyReplica(@Nullable SimulatedBlock block) {
    SimulatedBlock.Replica replica = block == null ? null : block.replicas.get(disk);
    if (replica != null && worker.health.diskFailing) {
      block.corruptReplica(disk);
    }
    if (replica != null && replica.corrupt) {
      disk.removeReplica(block);
      damagedJobIds.add(block.job.id);
      damageCount++;
    }
    return replica != null && replica.isIntact();
  }
}
