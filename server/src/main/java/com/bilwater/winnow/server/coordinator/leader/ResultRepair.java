package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.ResultManifest.Replicas;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One check and repair of a published result, under a lease that fences all earlier ones.
 *
 * <p>The possible holders list their replicas first. A block whose holders differ from the manifest
 * or are too few then has its replicas read and verified, the missing ones copied, and only after
 * that the surplus ones deleted. A worker that fails a request takes no further part.
 *
 * <p>Intact replicas differ if a worker runs on the directory of another catalog from before
 * release 3.0.0. Even a majority may be foreign, so none of them is listed, copied or deleted.
 */
final class ResultRepair {
  private static final int MAX_CONCURRENT_BLOCKS = 8;
  private static final int MAX_TARGETS_PER_BLOCK = 8;
  static final int MIN_REPLICA_COUNT = 2;
  private static final long LIST_TIMEOUT_MILLIS = 5_000;
  private static final long BLOCK_TIMEOUT_MILLIS = 30_000;
  private static final long FALLBACK_BLOCK_TIMEOUT_MILLIS = 60_000;

  /** The extent of a repair. */
  enum Mode {
    ORDINARY,
    /** Reads the replicas of unchanged blocks too. */
    AUDIT,
    /**
     * Copies to a degraded worker what no healthy one takes. It deletes nothing, so it can be
     * stopped at any time.
     */
    FALLBACK
  }

  /**
   * What a repair has found.
   *
   * @param blocks the holders that confirmed each block; for an unavailable block, the former
   *     holders that did not answer
   * @param unavailableBlock a block that no worker confirmed, if possible one without any holder.
   *     Its holders include those that cannot read it
   * @param conflict a block whose intact replicas differ. It has no holder in {@code blocks}
   * @param damagedReplicaCount the replicas of the previous manifest that were absent or corrupt
   * @param drainingProcesses the draining workers that answered every request, and have no
   *     unreadable file of an unavailable block, and no replica that differs from another
   */
  record Outcome(
      List<Replicas> blocks,
      @Nullable Replicas unavailableBlock,
      @Nullable Conflict conflict,
      long verifiedReplicaCount,
      long damagedReplicaCount,
      Set<WorkerProcess> drainingProcesses) {}

  /** The holders of a block, grouped by the contents of their replicas. */
  record Conflict(long blockId, List<List<String>> workerIdGroups) {}

  /** A worker process that was asked for its replicas. */
  private static final class Holder {
    final WorkerInfo info;
    final Map<Long, BlockInfo> blocksById = new HashMap<>();

    /** The blocks whose file may still prove intact when the worker reads it again. */
    final Set<Long> unreadableIds = new HashSet<>();

    /** The capped records in files that are no replicas, or 0 for a block's own count. */
    final Map<Long, Long> unusableRecordsByBlockId = new HashMap<>();

    final List<Runnable> listingCallbacks = new ArrayList<>();
    boolean listed;
    boolean failed;
    boolean rejectingCopies;
    boolean lastReplicaUnreadable;
    boolean conflicting;

    Holder(WorkerInfo info) {
      this.info = info;
    }
  }

  private final JobLease lease;
  private final ResultManifest manifest;
  private final Mode mode;
  private final List<StoppedWorker> stoppedWorkers;
  private final boolean racksAvailable;
  private final LeaderEnvironment environment;
  private final ReplicaTargets targets;
  private final Consumer<Outcome> onOutcome;
  private final Map<String, Holder> holdersById = new LinkedHashMap<>();
  private final List<Replicas> repairedBlocks;
  private @Nullable Replicas unavailableBlock;
  private @Nullable Conflict conflict;
  private int nextBlockIndex;
  private int activeBlockCount;
  private long activeByteCount;
  private boolean startingBlocks;
  private boolean finished;

  /** False if a listed replica is missing, because slow copies must not delay its replacement. */
  private boolean copyingToDegraded;

  private long lastSequence;
  private long verifiedReplicaCount;
  private long damagedReplicaCount;

  /**
   * Prepares a repair.
   *
   * @param stoppedWorkers the record counts of the workers that stopped before the job ended
   */
  ResultRepair(
      JobLease lease,
      ResultManifest manifest,
      Mode mode,
      List<StoppedWorker> stoppedWorkers,
      LeaderEnvironment environment,
      ReplicaTargets targets,
      Consumer<Outcome> onOutcome) {
    this.lease = lease;
    this.manifest = manifest;
    this.mode = mode;
    this.stoppedWorkers = stoppedWorkers;
    this.environment = environment;
    this.targets = targets;
    this.onOutcome = onOutcome;
    racksAvailable = mode != Mode.FALLBACK && targets.canSpanRacks();
    repairedBlocks = new ArrayList<>(manifest.blocks());
    lastSequence = (long) lease.epoch() << Integer.SIZE;
  }

  /** Starts with the replicas of {@code workerIds}. */
  void startRepair(Collection<String> workerIds) {
    listReplicas(
        workerIds.stream().map(targets::findAnsweringWorker).filter(Objects::nonNull).toList(),
        () -> {
          copyingToDegraded =
              mode == Mode.FALLBACK && manifest.blocks().stream().allMatch(this::isConfirmed);
          startBlocks();
        });
  }

  private boolean isConfirmed(Replicas replicas) {
    return replicas.workerIds().stream()
        .map(holdersById::get)
        .allMatch(
            holder -> holder != null && holder.blocksById.containsKey(replicas.block().blockId()));
  }

  /** Ends a fallback repair with the blocks that it has finished, and ignores later replies. */
  void stopRepair() {
    finishRepair(Set.of());
  }

  private void finishRepair(Set<WorkerProcess> drainingProcesses) {
    if (!finished) {
      finished = true;
      onOutcome.accept(
          new Outcome(
              repairedBlocks,
              unavailableBlock,
              conflict,
              verifiedReplicaCount,
              damagedReplicaCount,
              drainingProcesses));
    }
  }

  private void callWorker(
      WorkerInfo worker, Message request, long timeoutMillis, Consumer<Message> onReply) {
    environment.callWorker(
        worker,
        request,
        timeoutMillis,
        reply -> {
          if (!finished) {
            onReply.accept(reply);
          }
        });
  }

  private void listReplicas(List<WorkerInfo> workers, Runnable onListed) {
    int[] pendingCount = {workers.size() + 1};
    Runnable countDown =
        () -> {
          if (--pendingCount[0] == 0) {
            onListed.run();
          }
        };
    for (WorkerInfo worker : workers) {
      Holder holder = holdersById.computeIfAbsent(worker.id(), _ -> new Holder(worker));
      if (holder.listed) {
        countDown.run();
      } else if (holder.listingCallbacks.add(countDown) && holder.listingCallbacks.size() == 1) {
        callWorker(
            worker,
            new BlockMessage.ListBlocks(lease),
            LIST_TIMEOUT_MILLIS,
            reply -> applyListing(holder, reply));
      }
    }
    countDown.run();
  }

  private static void applyListing(Holder holder, Message reply) {
    holder.listed = true;
    if (reply instanceof BlockMessage.BlockList listing) {
      listing.blocks().forEach(block -> holder.blocksById.put(block.blockId(), block));
      holder.unreadableIds.addAll(listing.unreadableIds());
      holder.unusableRecordsByBlockId.putAll(listing.unusableRecordsByBlockId());
    } else {
      holder.failed = true;
    }
    holder.listingCallbacks.forEach(Runnable::run);
  }

  private void startBlocks() {
    startingBlocks = true;
    while (nextBlockIndex < repairedBlocks.size() && canStartBlock()) {
      activeBlockCount++;
      activeByteCount += repairedBlocks.get(nextBlockIndex).block().byteCount();
      new BlockRepair(nextBlockIndex++).startRepair();
    }
    startingBlocks = false;
    if (activeBlockCount == 0) {
      finishRepair(
          holdersById.values().stream()
              .filter(holder -> isAnswering(holder) && targets.isDraining(holder.info.id()))
              .filter(holder -> !holder.lastReplicaUnreadable && !holder.conflicting)
              .map(holder -> new WorkerProcess(holder.info.id(), holder.info.incarnation()))
              .collect(Collectors.toSet()));
    }
  }

  /** Concurrent large copies over the slow link of a degraded worker would all time out. */
  private boolean canStartBlock() {
    long byteCount = activeByteCount + repairedBlocks.get(nextBlockIndex).block().byteCount();
    return activeBlockCount < MAX_CONCURRENT_BLOCKS
        && (mode != Mode.FALLBACK || activeBlockCount == 0 || byteCount <= BlockQuota.BLOCK_BYTES);
  }

  private boolean isListed(WorkerInfo worker) {
    Holder holder = holdersById.get(worker.id());
    return holder != null && holder.listed;
  }

  /** Returns whether the process that listed its replicas is still registered and answers. */
  private boolean isAnswering(Holder holder) {
    return holder.listed && !holder.failed && targets.isLive(holder.info);
  }

  private boolean isRetaining(Holder holder) {
    return isAnswering(holder)
        && (mode == Mode.FALLBACK
            ? targets.canStore(holder.info.id())
            : targets.isRetaining(holder.info.id()));
  }

  /** Returns whether the machine of {@code worker} can take {@code block} within the job's cap. */
  private boolean fitsCap(WorkerInfo worker, BlockInfo block) {
    if (!block.capped() || manifest.maxStoredRecords() >= RecordCap.UNLIMITED.storedRecords()) {
      return true;
    }
    long recordCount = block.recordCount();
    for (WorkerInfo neighbor : targets.listWorkersOfMachine(worker)) {
      Holder holder = holdersById.get(neighbor.id());
      boolean listed = holder != null && isAnswering(holder);
      boolean silent =
          !listed && (isListed(neighbor) || targets.findAnsweringWorker(neighbor.id()) == null);
      OptionalLong loggedCount = StoppedWorker.findRecordCount(stoppedWorkers, neighbor);
      if (silent && loggedCount.isEmpty()) {
        // It may have stopped before it collected the job's other blocks.
        return false;
      }
      // Earlier repairs have removed a silent worker from the manifest, but not its files.
      Collection<BlockInfo> blocks =
          holder != null && listed
              ? holder.blocksById.values()
              : manifest.blocks().stream()
                  .filter(replicas -> silent || replicas.workerIds().contains(neighbor.id()))
                  .map(Replicas::block)
                  .toList();
      recordCount +=
          Math.max(
              blocks.stream().filter(BlockInfo::capped).mapToLong(BlockInfo::recordCount).sum(),
              silent ? loggedCount.orElseThrow() : 0);
      recordCount += holder != null && listed ? countUnusableRecords(holder) : 0;
    }
    return recordCount <= manifest.maxStoredRecords();
  }

  private long countUnusableRecords(Holder holder) {
    Map<Long, Long> recordsByBlockId = new HashMap<>(holder.unusableRecordsByBlockId);
    if (recordsByBlockId.containsValue(0L)) {
      manifest.blocks().stream()
          .map(Replicas::block)
          .filter(BlockInfo::capped)
          .forEach(block -> recordsByBlockId.replace(block.blockId(), 0L, block.recordCount()));
    }
    return recordsByBlockId.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The steps for one block, with one request at a time. */
  private final class BlockRepair {
    private final int blockIndex;
    private final BlockInfo block;
    private final List<String> previousIds;
    private final Set<Holder> verifiedHolders = new HashSet<>();
    private final Map<String, Long> checksumsByWorkerId = new TreeMap<>();
    private final Set<Holder> suspectHolders = new HashSet<>();
    private final List<Holder> keptHolders = new ArrayList<>();
    private final List<Holder> deletedHolders = new ArrayList<>();
    private final Set<String> triedTargetIds = new HashSet<>();

    /** Their verification has failed, and only a new listing shows whether they keep the file. */
    private final List<Holder> damagedHolders = new ArrayList<>();

    /** Whether the last replica must be outside the rack of the others, until no target remains. */
    private boolean secondRackRequired = racksAvailable;

    BlockRepair(int blockIndex) {
      this.blockIndex = blockIndex;
      block = manifest.blocks().get(blockIndex).block();
      previousIds = manifest.blocks().get(blockIndex).workerIds();
    }

    void startRepair() {
      List<Holder> sources = listSources();
      sources.stream().filter(this::wasDurable).forEach(this::keepReplica);
      if (mode != Mode.AUDIT
          && keptHolders.size() == sources.size()
          && sources.size() == previousIds.size()
          && hasEnoughReplicas()) {
        finishBlock(previousIds);
      } else {
        keptHolders.clear();
        advanceRepair();
      }
    }

    /** Returns the workers that have the block, the preferred ones first. */
    private List<Holder> listSources() {
      return holdersById.values().stream()
          .filter(holder -> holder.blocksById.containsKey(block.blockId()) && isAnswering(holder))
          .sorted(
              Comparator.comparing((Holder holder) -> !isRetaining(holder))
                  .thenComparing(holder -> !targets.isRetaining(holder.info.id()))
                  .thenComparing(holder -> !wasDurable(holder)))
          .toList();
    }

    private boolean wasDurable(Holder holder) {
      return previousIds.contains(holder.info.id());
    }

    private boolean canKeep(WorkerInfo worker) {
      return keptHolders.size() < StoredResult.TARGET_REPLICA_COUNT
          && keptHolders.stream()
              .noneMatch(kept -> kept.info.machineId().equals(worker.machineId()))
          && !(secondRackRequired && completesOneRack(worker));
    }

    /** Returns whether a replica on {@code worker} would be the last one, in the others' rack. */
    private boolean completesOneRack(WorkerInfo worker) {
      return keptHolders.size() == StoredResult.TARGET_REPLICA_COUNT - 1
          && !worker.rack().isEmpty()
          && keptHolders.stream().allMatch(kept -> kept.info.rack().equals(worker.rack()));
    }

    private void keepReplica(Holder holder) {
      if (isRetaining(holder) && canKeep(holder.info)) {
        keptHolders.add(holder);
      }
    }

    private boolean hasEnoughReplicas() {
      int replicaCount =
          mode == Mode.FALLBACK
              ? targets.getFallbackReplicaCount()
              : targets.getReachableReplicaCount();
      return keptHolders.size() >= Math.max(MIN_REPLICA_COUNT, replicaCount);
    }

    private void advanceRepair() {
      List<Holder> sources = listSources();
      keptHolders.removeIf(holder -> !sources.contains(holder));
      if (!damagedHolders.isEmpty()) {
        listUnreadableBlocks(damagedHolders.removeLast());
        return;
      }
      for (Holder holder : sources) {
        if (!verifiedHolders.contains(holder) && requiresVerification(holder, sources.size())) {
          verifyReplica(holder);
          return;
        }
      }
      if (Set.copyOf(checksumsByWorkerId.values()).size() > 1) {
        recordConflict(sources);
        finishBlock(List.of());
        return;
      }
      for (Holder holder : sources) {
        if (isRetaining(holder) && canKeep(holder.info)) {
          if (wasDurable(holder)) {
            keptHolders.add(holder);
          } else if (triedTargetIds.add(holder.info.id())) {
            storeReplica(holder, sources);
            return;
          }
        }
      }
      WorkerInfo target =
          sources.isEmpty() || hasEnoughReplicas() || triedTargetIds.size() >= MAX_TARGETS_PER_BLOCK
              ? null
              : selectTarget(sources);
      if (target != null) {
        copyReplica(target, sources);
        return;
      }
      if (secondRackRequired) {
        secondRackRequired = false;
        advanceRepair();
        return;
      }
      for (Holder holder : sources) {
        if (mode != Mode.FALLBACK
            && hasEnoughReplicas()
            && isRetaining(holder)
            && !keptHolders.contains(holder)) {
          deleteReplica(holder);
          return;
        }
      }
      finishBlock(listFinalHolderIds(sources));
    }

    private boolean requiresVerification(Holder holder, int sourceCount) {
      if (mode == Mode.AUDIT || isRetaining(holder) || suspectHolders.contains(holder)) {
        return true;
      }
      // Other holders may be slow. They are read only after a possible conflict, or if a drain
      // would otherwise copy a replica without any comparison.
      return sourceCount > 1
          && (previousIds.isEmpty()
              || (targets.isDraining(holder.info.id()) && checksumsByWorkerId.size() < 2));
    }

    private void recordConflict(List<Holder> sources) {
      sources.forEach(holder -> holder.conflicting = true);
      Map<Long, List<String>> workerIdsByChecksum = new LinkedHashMap<>();
      checksumsByWorkerId.forEach(
          (workerId, checksum) ->
              workerIdsByChecksum.computeIfAbsent(checksum, _ -> new ArrayList<>()).add(workerId));
      // Repeated repairs report the same block, whatever the order of the replies.
      if (conflict == null || block.blockId() < conflict.blockId()) {
        conflict = new Conflict(block.blockId(), List.copyOf(workerIdsByChecksum.values()));
      }
    }

    private void verifyReplica(Holder holder) {
      callHolder(
          holder,
          new BlockMessage.VerifyBlock(lease.jobId(), block.blockId()),
          reply -> {
            verifiedHolders.add(holder);
            if (reply instanceof BlockMessage.BlockVerified(long checksum)) {
              checksumsByWorkerId.put(holder.info.id(), checksum);
              verifiedReplicaCount++;
            } else if (reply instanceof Message.Failure(Reason reason)
                && reason.code() == ErrorCode.BLOCK_UNAVAILABLE) {
              holder.blocksById.remove(block.blockId());
              // The file counts against the cap until the next listing shows otherwise.
              holder.unusableRecordsByBlockId.putIfAbsent(block.blockId(), 0L);
              damagedHolders.add(holder);
            } else {
              holder.failed = true;
            }
          });
    }

    private void listUnreadableBlocks(Holder holder) {
      callHolder(
          holder,
          new BlockMessage.ListBlocks(lease),
          reply -> {
            if (!(reply instanceof BlockMessage.BlockList listing)) {
              holder.failed = true;
              return;
            }
            holder.unusableRecordsByBlockId.compute(
                block.blockId(), (id, _) -> listing.unusableRecordsByBlockId().get(id));
            if (listing.unreadableIds().contains(block.blockId())
                || listing.blocks().contains(block)) {
              holder.unreadableIds.add(block.blockId());
            }
          });
    }

    private @Nullable WorkerInfo selectTarget(List<Holder> sources) {
      WorkerInfo target = selectTarget(sources, false);
      return target == null && copyingToDegraded ? selectTarget(sources, true) : target;
    }

    private @Nullable WorkerInfo selectTarget(List<Holder> sources, boolean degraded) {
      return targets.selectTarget(
          sources.getFirst().info,
          keptHolders.stream().map(holder -> holder.info).toList(),
          block.byteCount(),
          degraded,
          worker -> {
            Holder holder = holdersById.get(worker.id());
            return canKeep(worker)
                && (!secondRackRequired
                    || sources.stream()
                        .anyMatch(source -> targets.isReachable(source.info, worker)))
                && !triedTargetIds.contains(worker.id())
                && (holder == null
                    || !holder.listed
                    || (isAnswering(holder) && !holder.rejectingCopies))
                && fitsCap(worker, block);
          });
    }

    /** Lists the target's machine first, which may hold this block or others under the cap. */
    private void copyReplica(WorkerInfo target, List<Holder> sources) {
      List<WorkerInfo> unlistedWorkers =
          targets.listWorkersOfMachine(target).stream()
              .filter(worker -> targets.findAnsweringWorker(worker.id()) != null)
              .filter(worker -> !isListed(worker))
              .toList();
      if (unlistedWorkers.isEmpty()) {
        triedTargetIds.add(target.id());
        storeReplica(Objects.requireNonNull(holdersById.get(target.id())), sources);
      } else {
        listReplicas(unlistedWorkers, this::advanceRepair);
      }
    }

    private void storeReplica(Holder holder, List<Holder> sources) {
      List<String> addresses = sources.stream().map(source -> source.info.address()).toList();
      // The replica counts against the cap from now on.
      boolean copying = holder.blocksById.put(block.blockId(), block) == null;
      callHolder(
          holder,
          new BlockMessage.StoreBlock(lease, block.blockId(), addresses, true, ++lastSequence),
          reply -> {
            if (reply instanceof BlockMessage.StoreOutcome outcome) {
              applyStoreOutcome(holder, sources, outcome);
            } else if (reply instanceof Message.Failure) {
              holder.rejectingCopies = true;
              if (copying) {
                holder.blocksById.remove(block.blockId());
              }
            } else {
              holder.failed = true;
            }
          });
    }

    private void applyStoreOutcome(
        Holder holder, List<Holder> sources, BlockMessage.StoreOutcome outcome) {
      // Another process may have answered at the address, so the source itself is asked.
      for (ReplicaFailure failure : outcome.replicaFailures()) {
        for (Holder source : sources) {
          if (failure.missing() && source.info.address().equals(failure.address())) {
            verifiedHolders.remove(source);
            suspectHolders.add(source);
          }
        }
      }
      if (outcome.stored()) {
        holder.blocksById.put(block.blockId(), block);
        verifiedHolders.add(holder);
        keepReplica(holder);
      } else {
        holder.blocksById.remove(block.blockId());
      }
    }

    private void deleteReplica(Holder holder) {
      deletedHolders.add(holder);
      callHolder(
          holder,
          new BlockMessage.DeleteBlocks(lease, List.of(block.blockId()), List.of(), ++lastSequence),
          reply -> {
            if (reply instanceof Message.Ack) {
              holder.blocksById.remove(block.blockId());
            } else {
              holder.failed = true;
            }
          });
    }

    private void callHolder(Holder holder, Message request, Consumer<Message> onReply) {
      callWorker(
          holder.info,
          request,
          mode == Mode.FALLBACK ? FALLBACK_BLOCK_TIMEOUT_MILLIS : BLOCK_TIMEOUT_MILLIS,
          onReply.andThen(_ -> advanceRepair()));
    }

    /** A draining worker stays in the manifest, and so is not drained, until others suffice. */
    private List<String> listFinalHolderIds(List<Holder> sources) {
      List<String> silentIds = new ArrayList<>();
      for (String workerId : previousIds) {
        Holder holder = holdersById.get(workerId);
        if (holder == null || !isAnswering(holder)) {
          silentIds.add(workerId);
        } else if (!sources.contains(holder) && !deletedHolders.contains(holder)) {
          damagedReplicaCount++;
        }
      }
      if (sources.isEmpty()) {
        silentIds.removeIf(workerId -> !targets.isMember(workerId));
        recordUnavailableBlock(silentIds);
        return silentIds;
      }
      boolean sufficient = hasEnoughReplicas();
      for (Holder holder : sources) {
        if (canKeep(holder.info)
            && (keptHolders.isEmpty()
                || (wasDurable(holder) && !(sufficient && targets.isDraining(holder.info.id()))))) {
          keptHolders.add(holder);
        }
      }
      return keptHolders.stream().map(holder -> holder.info.id()).sorted().toList();
    }

    private void recordUnavailableBlock(List<String> silentIds) {
      List<String> awaitedIds = new ArrayList<>(silentIds);
      for (Holder holder : holdersById.values()) {
        if (isAnswering(holder) && holder.unreadableIds.contains(block.blockId())) {
          holder.lastReplicaUnreadable = true;
          awaitedIds.add(holder.info.id());
        }
      }
      if (unavailableBlock == null || awaitedIds.isEmpty()) {
        unavailableBlock = new Replicas(block, awaitedIds);
      }
    }

    private void finishBlock(List<String> workerIds) {
      if (!Set.copyOf(workerIds).equals(Set.copyOf(previousIds))) {
        repairedBlocks.set(blockIndex, new Replicas(block, workerIds));
      }
      activeBlockCount--;
      activeByteCount -= block.byteCount();
      if (!startingBlocks) {
        startBlocks();
      }
    }
  }
}
