package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.ResultManifest.Replicas;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.repair.ReplicaInventory.Holder;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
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
 * <p>A file is a replica only if it has the catalog's checksum. A block that the migration has not
 * given one is unavailable, and its files are neither copied nor deleted.
 */
final class ResultRepair {
  private static final int MAX_CONCURRENT_BLOCKS = 8;
  private static final int MAX_TARGETS_PER_BLOCK = 8;

  /** Bounds the time for which the unchanged blocks of a large result hold up the leader. */
  private static final int MAX_BLOCKS_PER_STEP = 4096;

  static final int MIN_REPLICA_COUNT = 2;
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

  private final JobLease lease;
  private final Mode mode;
  private final RepairCap cap;
  private final Topology topology;
  private final LeaderEnvironment environment;
  private final ReplicaTargets targets;
  private final Executor laterSteps;
  private final Consumer<RepairOutcome> onOutcome;
  private final Map<String, Holder> holdersById = new LinkedHashMap<>();
  private final List<Replicas> blocks;
  private final ReplicaInventory inventory;
  private final List<Replicas> changedBlocks = new ArrayList<>();
  private @Nullable Replicas unavailableBlock;

  /** Runs over the blocks twice: first for those with at most one replica, then for the rest. */
  private int scanPosition;

  private final BitSet startedBlocks = new BitSet();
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
   * @param laterSteps runs an action on the leader, after the requests that are waiting
   */
  ResultRepair(
      JobLease lease,
      ResultManifest manifest,
      Mode mode,
      List<StoppedWorker> stoppedWorkers,
      LeaderEnvironment environment,
      ReplicaTargets targets,
      Executor laterSteps,
      Consumer<RepairOutcome> onOutcome) {
    this.lease = lease;
    this.mode = mode;
    this.environment = environment;
    this.targets = targets;
    this.laterSteps = laterSteps;
    this.onOutcome = onOutcome;
    topology = targets.createTopology();
    blocks = manifest.blocks();
    inventory = new ReplicaInventory(manifest);
    cap =
        new RepairCap(manifest.maxStoredRecords(), stoppedWorkers, targets, inventory, holdersById);
    lastSequence = (long) lease.epoch() << Integer.SIZE;
  }

  /** Starts with the replicas of {@code workerIds}. */
  void startRepair(Collection<String> workerIds) {
    listReplicas(
        workerIds.stream().map(targets::findAnsweringWorker).filter(Objects::nonNull).toList(),
        () -> {
          copyingToDegraded = mode == Mode.FALLBACK && inventory.hasAllFiles(blocks);
          startBlocks();
        });
  }

  /** Ends a fallback repair with the blocks that it has finished, and ignores later replies. */
  void stopRepair() {
    finishRepair(Set.of());
  }

  private void finishRepair(Set<WorkerProcess> drainingProcesses) {
    if (!finished) {
      finished = true;
      onOutcome.accept(
          new RepairOutcome(
              changedBlocks,
              unavailableBlock,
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
      Holder holder =
          holdersById.computeIfAbsent(worker.id(), _ -> new Holder(worker, holdersById.size()));
      if (holder.listed) {
        countDown.run();
      } else if (holder.listingCallbacks.add(countDown) && holder.listingCallbacks.size() == 1) {
        callWorker(
            worker,
            new BlockMessage.ListBlocks(lease),
            Timeouts.INVENTORY_MILLIS,
            reply -> applyListing(holder, reply));
      }
    }
    countDown.run();
  }

  private void applyListing(Holder holder, Message reply) {
    holder.listed = true;
    if (reply instanceof BlockMessage.BlockList listing) {
      inventory.addListing(holder, listing);
    } else {
      holder.failed = true;
    }
    holder.listingCallbacks.forEach(Runnable::run);
  }

  private void startBlocks() {
    startingBlocks = true;
    int startedCount = 0;
    while (!finished && scanPosition < 2 * blocks.size()) {
      if (startedCount == MAX_BLOCKS_PER_STEP) {
        // startingBlocks stays set until the next step, so that no reply starts blocks meanwhile.
        laterSteps.execute(this::startBlocks);
        return;
      }
      int index = scanPosition % blocks.size();
      if (scanPosition < blocks.size() ? inventory.hasLastFile(index) : !startedBlocks.get(index)) {
        if (!canStartBlock(index)) {
          break;
        }
        startedBlocks.set(index);
        startedCount++;
        activeBlockCount++;
        activeByteCount += blocks.get(index).block().byteCount();
        new BlockRepair(index).startRepair();
      }
      scanPosition++;
    }
    startingBlocks = false;
    if (activeBlockCount == 0) {
      finishRepair(
          holdersById.values().stream()
              .filter(holder -> isAnswering(holder) && targets.isDraining(holder.info.id()))
              .filter(holder -> !holder.awaited)
              .map(holder -> new WorkerProcess(holder.info.id(), holder.info.incarnation()))
              .collect(Collectors.toSet()));
    }
  }

  /** Concurrent large copies over the slow link of a degraded worker would all time out. */
  private boolean canStartBlock(int blockIndex) {
    long byteCount = activeByteCount + blocks.get(blockIndex).block().byteCount();
    return activeBlockCount < MAX_CONCURRENT_BLOCKS
        && (mode != Mode.FALLBACK || activeBlockCount == 0 || byteCount <= WriteGrant.BLOCK_BYTES);
  }

  private List<WorkerInfo> selectUnlistedWorkers(List<WorkerInfo> workers) {
    return workers.stream()
        .filter(worker -> targets.findAnsweringWorker(worker.id()) != null)
        .filter(worker -> !isListed(worker))
        .toList();
  }

  private boolean isSilentMember(String workerId) {
    Holder holder = holdersById.get(workerId);
    return targets.isMember(workerId) && (holder == null || !isAnswering(holder));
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

  /** The steps for one block, with one request at a time. */
  private final class BlockRepair {
    private final int blockIndex;
    private final BlockInfo block;
    private final List<String> previousIds;
    private final Set<Holder> verifiedHolders = new HashSet<>();

    private final Set<Holder> suspectHolders = new HashSet<>();
    private final Set<Holder> syncedHolders = new HashSet<>();
    private final List<Holder> keptHolders = new ArrayList<>();
    private final List<Holder> deletedHolders = new ArrayList<>();
    private final Set<String> triedTargetIds = new HashSet<>();

    /** Their verification has failed, and only a new listing shows whether they keep the file. */
    private final List<Holder> damagedHolders = new ArrayList<>();

    /**
     * Whether the last replica must be outside the zone or rack of the others, until no target
     * remains.
     */
    private boolean spreadRequired =
        mode != Mode.FALLBACK && (topology.hasSeveralZones() || topology.hasSeveralRacks());

    /** Whether the replicas have been compared with the manifest. */
    private boolean compared;

    BlockRepair(int blockIndex) {
      this.blockIndex = blockIndex;
      block = blocks.get(blockIndex).block();
      previousIds = blocks.get(blockIndex).workerIds();
    }

    void startRepair() {
      if (block.hasChecksum()) {
        advanceRepair();
        return;
      }
      List<Holder> holders =
          inventory.streamAllHolders(blockIndex).filter(ResultRepair.this::isAnswering).toList();
      List<String> workerIds = listSilentIds(holders);
      workerIds.removeIf(workerId -> !targets.isMember(workerId));
      recordUnavailableBlock(workerIds, holders);
      holders.stream().filter(this::wasDurable).forEach(holder -> workerIds.add(holder.info.id()));
      finishBlock(workerIds);
    }

    private boolean matchesManifest(List<Holder> sources) {
      sources.stream().filter(this::wasDurable).forEach(this::keepReplica);
      boolean matching =
          keptHolders.size() == sources.size()
              && sources.size() == previousIds.size()
              && hasEnoughReplicas();
      keptHolders.clear();
      return matching;
    }

    /**
     * Returns the workers that have the block, the preferred ones first. The fullest disks lose the
     * surplus replicas, or a worker that has returned would be emptied.
     */
    private List<Holder> listSources() {
      List<Holder> holders = inventory.getHolders(blockIndex);
      boolean surplus = holders.size() > StoredResult.TARGET_REPLICA_COUNT;
      return holders.stream()
          .filter(ResultRepair.this::isAnswering)
          .sorted(
              Comparator.comparing((Holder holder) -> !isRetaining(holder))
                  .thenComparing(holder -> !targets.isRetaining(holder.info.id()))
                  .thenComparingInt(holder -> surplus ? targets.getFillLevel(holder.info.id()) : 0)
                  .thenComparing(holder -> !wasDurable(holder))
                  .thenComparingInt(holder -> holder.rank))
          .toList();
    }

    private boolean wasDurable(Holder holder) {
      return previousIds.contains(holder.info.id());
    }

    private boolean canKeep(WorkerInfo worker) {
      return keptHolders.size() < StoredResult.TARGET_REPLICA_COUNT
          && keptHolders.stream()
              .noneMatch(kept -> kept.info.machineId().equals(worker.machineId()))
          && !(spreadRequired && confinesBlock(worker));
    }

    /**
     * Returns whether a replica on {@code worker} would be the last one, in the others' zone or
     * rack.
     */
    private boolean confinesBlock(WorkerInfo worker) {
      return keptHolders.size() == StoredResult.TARGET_REPLICA_COUNT - 1
          && ReplicaPlanner.isConfined(
              topology, List.of(keptHolders.getFirst().info, keptHolders.getLast().info, worker));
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
      for (Holder holder : inventory.getUncheckedHolders(blockIndex)) {
        if (isAnswering(holder)) {
          checkReplica(
              holder,
              new BlockMessage.CheckBlock(lease.jobId(), block.blockId(), block.checksum()));
          return;
        }
      }
      List<Holder> sources = listSources();
      for (Holder holder : sources) {
        if (wasDurable(holder)
            && !holder.failingSyncs
            && targets.isRetaining(holder.info.id())
            && inventory.removeUnsyncedHolder(holder, blockIndex)) {
          syncReplica(holder);
          return;
        }
      }
      if (!compared && mode != Mode.AUDIT && matchesManifest(sources)) {
        finishBlock(previousIds);
        return;
      }
      compared = true;
      keptHolders.removeIf(holder -> !sources.contains(holder));
      if (!damagedHolders.isEmpty()) {
        listUnreadableBlocks(damagedHolders.removeLast());
        return;
      }
      // Without a silent holder to wait for, the loss is reported at once. The block may have moved
      // since the manifest was written, as after a restore.
      if (sources.isEmpty() && previousIds.stream().noneMatch(ResultRepair.this::isSilentMember)) {
        List<WorkerInfo> unlistedWorkers = selectUnlistedWorkers(targets.listUpWorkers());
        if (!unlistedWorkers.isEmpty()) {
          listReplicas(unlistedWorkers, this::advanceRepair);
          return;
        }
      }
      for (Holder holder : sources) {
        if (!verifiedHolders.contains(holder) && requiresVerification(holder)) {
          verifiedHolders.add(holder);
          checkReplica(
              holder,
              new BlockMessage.VerifyBlock(lease.jobId(), block.blockId(), block.checksum()));
          return;
        }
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
      if (spreadRequired) {
        spreadRequired = false;
        advanceRepair();
        return;
      }
      // A draining holder that was silent during an earlier repair has left the manifest.
      for (Holder holder :
          mode == Mode.FALLBACK || hasEnoughReplicas() ? List.<Holder>of() : sources) {
        if (targets.isDraining(holder.info.id()) && !wasDurable(holder) && canKeep(holder.info)) {
          if (triedTargetIds.add(holder.info.id())) {
            storeReplica(holder, sources);
            return;
          }
          holder.awaited |= !syncedHolders.contains(holder);
        }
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

    /** The other holders may be slow, and a copy from one verifies its pages and its checksum. */
    private boolean requiresVerification(Holder holder) {
      return mode == Mode.AUDIT || isRetaining(holder) || suspectHolders.contains(holder);
    }

    private void checkReplica(Holder holder, BlockMessage request) {
      callHolder(
          holder,
          request,
          reply -> {
            if (reply instanceof BlockMessage.BlockVerified) {
              inventory.addReplica(holder, blockIndex);
              verifiedReplicaCount += request instanceof BlockMessage.VerifyBlock ? 1 : 0;
            } else if (reply instanceof Message.Failure(Reason reason)
                && reason.code() == ErrorCode.BLOCK_UNAVAILABLE) {
              inventory.removeReplica(holder, blockIndex);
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
                || listing.blocks().stream().anyMatch(file -> file.blockId() == block.blockId())) {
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
          spreadRequired ? topology : topology.withoutZones(),
          sources.getFirst().info,
          keptHolders.stream().map(holder -> holder.info).toList(),
          block.byteCount(),
          degraded,
          worker -> {
            Holder holder = holdersById.get(worker.id());
            return canKeep(worker)
                && (!spreadRequired
                    || sources.stream()
                        .anyMatch(source -> targets.isReachable(source.info, worker)))
                && !triedTargetIds.contains(worker.id())
                && (holder == null
                    || !holder.listed
                    || (isAnswering(holder) && !holder.rejectingCopies))
                && cap.fitsCap(worker, block, ResultRepair.this::isAnswering);
          });
    }

    /** Lists the target's machine first, which may hold this block or others under the cap. */
    private void copyReplica(WorkerInfo target, List<Holder> sources) {
      List<WorkerInfo> unlistedWorkers =
          selectUnlistedWorkers(targets.listWorkersOfMachine(target));
      if (unlistedWorkers.isEmpty()) {
        triedTargetIds.add(target.id());
        storeReplica(Objects.requireNonNull(holdersById.get(target.id())), sources);
      } else {
        listReplicas(unlistedWorkers, this::advanceRepair);
      }
    }

    private void storeReplica(Holder holder, List<Holder> sources) {
      // The replica counts against the cap from now on.
      boolean copying = inventory.addReplica(holder, blockIndex);
      callHolder(
          holder,
          createStoreRequest(sources),
          reply -> {
            if (reply instanceof BlockMessage.StoreOutcome outcome) {
              applyStoreOutcome(holder, sources, outcome);
            } else if (reply instanceof Message.Failure) {
              holder.rejectingCopies = true;
              if (copying) {
                inventory.removeReplica(holder, blockIndex);
              }
            } else {
              holder.failed = true;
            }
          });
    }

    /**
     * A listed holder's file may be a new copy, whose repair ended before the fsync. After a
     * failure the holder stays listed, because its file may as well be the last durable one.
     */
    private void syncReplica(Holder holder) {
      callHolder(
          holder,
          createStoreRequest(List.of(holder)),
          reply -> holder.failingSyncs |= !(reply instanceof BlockMessage.StoreOutcome));
    }

    private BlockMessage.StoreBlock createStoreRequest(List<Holder> sources) {
      List<String> addresses = sources.stream().map(source -> source.info.address()).toList();
      return new BlockMessage.StoreBlock(
          lease, block.blockId(), addresses, true, ++lastSequence, block.checksum());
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
        inventory.addReplica(holder, blockIndex);
        verifiedHolders.add(holder);
        syncedHolders.add(holder);
        keepReplica(holder);
      } else {
        inventory.removeReplica(holder, blockIndex);
      }
    }

    private void deleteReplica(Holder holder) {
      deletedHolders.add(holder);
      callHolder(
          holder,
          new BlockMessage.DeleteBlocks(lease, List.of(block.blockId()), List.of(), ++lastSequence),
          reply -> {
            if (reply instanceof Message.Ack) {
              inventory.removeReplica(holder, blockIndex);
            } else if (reply instanceof BlockMessage.BlockList remainingFiles) {
              inventory.removeReplica(holder, blockIndex);
              holder.unusableRecordsByBlockId.putAll(remainingFiles.unusableRecordsByBlockId());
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

    /** Returns the former holders that do not answer, and counts those that lack the block. */
    private List<String> listSilentIds(List<Holder> sources) {
      List<String> silentIds = new ArrayList<>();
      for (String workerId : previousIds) {
        Holder holder = holdersById.get(workerId);
        if (holder == null || !isAnswering(holder)) {
          silentIds.add(workerId);
        } else if (!sources.contains(holder) && !deletedHolders.contains(holder)) {
          damagedReplicaCount++;
        }
      }
      return silentIds;
    }

    /** A draining worker stays in the manifest, and so is not drained, until others suffice. */
    private List<String> listFinalHolderIds(List<Holder> sources) {
      List<String> silentIds = listSilentIds(sources);
      if (sources.isEmpty()) {
        silentIds.removeIf(workerId -> !targets.isMember(workerId));
        recordUnavailableBlock(silentIds, List.of());
        return silentIds;
      }
      boolean sufficient = hasEnoughReplicas();
      for (Holder holder : sources) {
        if (canKeep(holder.info)
            && (keptHolders.isEmpty()
                || ((wasDurable(holder) || syncedHolders.contains(holder))
                    && !(sufficient && targets.isDraining(holder.info.id()))))) {
          keptHolders.add(holder);
        }
      }
      return keptHolders.stream().map(holder -> holder.info.id()).sorted().toList();
    }

    private void recordUnavailableBlock(List<String> silentIds, List<Holder> uncheckedHolders) {
      List<String> awaitedIds = new ArrayList<>(silentIds);
      for (Holder holder : holdersById.values()) {
        if ((holder.unreadableIds.contains(block.blockId()) || uncheckedHolders.contains(holder))
            && isAnswering(holder)) {
          holder.awaited = true;
          awaitedIds.add(holder.info.id());
        }
      }
      if (unavailableBlock == null || awaitedIds.isEmpty()) {
        unavailableBlock = new Replicas(block, awaitedIds);
      }
    }

    private void finishBlock(List<String> workerIds) {
      if (!Set.copyOf(workerIds).equals(Set.copyOf(previousIds))) {
        changedBlocks.add(new Replicas(block, workerIds));
      }
      activeBlockCount--;
      activeByteCount -= block.byteCount();
      if (!startingBlocks) {
        startBlocks();
      }
    }
  }
}
