package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.ResultManifest.Replicas;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the workers have listed during one {@link ResultRepair}, indexed like the manifest's blocks.
 * It takes about 70 bytes per block, however many workers there are.
 */
final class ReplicaInventory {
  /** A worker process that was asked for its replicas. */
  static final class Holder {
    final WorkerInfo info;

    /** The number of workers that were asked before this one. */
    final int rank;

    /** The blocks whose file may still prove intact when the worker reads it again. */
    final Set<Long> unreadableIds = new HashSet<>();

    /** The capped records in files that are no replicas, or 0 for a block's own count. */
    final Map<Long, Long> unusableRecordsByBlockId = new HashMap<>();

    final List<Runnable> listingCallbacks = new ArrayList<>();
    boolean listed;
    boolean failed;
    boolean rejectingCopies;
    boolean failingSyncs;

    /** Whether it has a file of an unavailable block, which may yet prove to be a replica. */
    boolean awaited;

    private long cappedRecordCount;

    Holder(WorkerInfo info, int rank) {
      this.info = info;
      this.rank = rank;
    }
  }

  /** Listings are in another order than the packed manifest, whose random access is slow. */
  private final long[] blockIds;

  private final long[] cappedRecordCounts;
  private final int[] checksums;

  /** The workers whose file has the catalog's checksum, or that are copying such a file. */
  private final List<List<Holder>> holdersByIndex;

  /** The workers whose listing has another checksum for the block, or none. */
  private final List<List<Holder>> uncheckedHoldersByIndex;

  /** The workers whose process has not fsynced the file that it listed. */
  private final List<List<Holder>> unsyncedHoldersByIndex;

  private final Map<String, Long> manifestRecordsByWorkerId = new HashMap<>();
  private long manifestRecordCount;

  ReplicaInventory(ResultManifest manifest) {
    List<Replicas> blocks = manifest.blocks();
    blockIds = new long[blocks.size()];
    cappedRecordCounts = new long[blocks.size()];
    checksums = new int[blocks.size()];
    holdersByIndex = new ArrayList<>(Collections.nCopies(blocks.size(), List.of()));
    uncheckedHoldersByIndex = new ArrayList<>(holdersByIndex);
    unsyncedHoldersByIndex = new ArrayList<>(holdersByIndex);
    for (int index = 0; index < blocks.size(); index++) {
      Replicas replicas = blocks.get(index);
      long recordCount = getCappedRecords(replicas.block());
      blockIds[index] = replicas.block().blockId();
      cappedRecordCounts[index] = recordCount;
      checksums[index] = replicas.block().checksum();
      manifestRecordCount += recordCount;
      replicas
          .workerIds()
          .forEach(workerId -> manifestRecordsByWorkerId.merge(workerId, recordCount, Long::sum));
    }
  }

  void addListing(Holder holder, BlockMessage.BlockList listing) {
    for (BlockInfo file : listing.blocks()) {
      int index = Arrays.binarySearch(blockIds, file.blockId());
      holder.cappedRecordCount += index < 0 ? getCappedRecords(file) : cappedRecordCounts[index];
      if (index >= 0) {
        addHolder(
            file.hasChecksum() && file.checksum() == checksums[index]
                ? holdersByIndex
                : uncheckedHoldersByIndex,
            index,
            holder);
        if (!listing.durableIds().contains(file.blockId())) {
          addHolder(unsyncedHoldersByIndex, index, holder);
        }
      }
    }
    holder.unreadableIds.addAll(listing.unreadableIds());
    holder.unusableRecordsByBlockId.putAll(listing.unusableRecordsByBlockId());
  }

  List<Holder> getHolders(int blockIndex) {
    return holdersByIndex.get(blockIndex);
  }

  List<Holder> getUncheckedHolders(int blockIndex) {
    return uncheckedHoldersByIndex.get(blockIndex);
  }

  /** Returns true, once, if {@code holder} has listed a file that its process has not fsynced. */
  boolean removeUnsyncedHolder(Holder holder, int blockIndex) {
    return !unsyncedHoldersByIndex.get(blockIndex).isEmpty()
        && removeHolder(unsyncedHoldersByIndex, blockIndex, holder);
  }

  /** Returns every worker with a file of the block, whatever its checksum. */
  Stream<Holder> streamAllHolders(int blockIndex) {
    return Stream.concat(getHolders(blockIndex).stream(), getUncheckedHolders(blockIndex).stream());
  }

  /** Returns whether every holder in the manifest's {@code blocks} has listed a file. */
  boolean hasAllFiles(List<Replicas> blocks) {
    return IntStream.range(0, blocks.size())
        .allMatch(
            index ->
                streamAllHolders(index)
                    .map(holder -> holder.info.id())
                    .toList()
                    .containsAll(blocks.get(index).workerIds()));
  }

  boolean hasLastFile(int blockIndex) {
    return getHolders(blockIndex).size() + getUncheckedHolders(blockIndex).size() < 2;
  }

  /** Counts a file of {@code holder} as a replica, and returns whether it had listed none. */
  boolean addReplica(Holder holder, int blockIndex) {
    boolean absent = !removeReplica(holder, blockIndex);
    addHolder(holdersByIndex, blockIndex, holder);
    holder.cappedRecordCount += cappedRecordCounts[blockIndex];
    return absent;
  }

  /** Returns whether {@code holder} had a file of the block. */
  boolean removeReplica(Holder holder, int blockIndex) {
    boolean removed =
        removeHolder(holdersByIndex, blockIndex, holder)
            || removeHolder(uncheckedHoldersByIndex, blockIndex, holder);
    holder.cappedRecordCount -= removed ? cappedRecordCounts[blockIndex] : 0;
    return removed;
  }

  /** Returns the capped records in all the job's files on {@code holder}. */
  long countListedRecords(Holder holder) {
    long recordCount = holder.cappedRecordCount;
    for (Map.Entry<Long, Long> file : holder.unusableRecordsByBlockId.entrySet()) {
      int index = file.getValue() == 0 ? Arrays.binarySearch(blockIds, file.getKey()) : -1;
      recordCount += index < 0 ? file.getValue() : cappedRecordCounts[index];
    }
    return recordCount;
  }

  /** Returns the capped records that the manifest lists on {@code workerId}. */
  long countManifestRecords(String workerId) {
    return manifestRecordsByWorkerId.getOrDefault(workerId, 0L);
  }

  /** Returns the capped records in one replica of every block. */
  long countManifestRecords() {
    return manifestRecordCount;
  }

  private static long getCappedRecords(BlockInfo block) {
    return block.capped() ? block.recordCount() : 0;
  }

  private static void addHolder(List<List<Holder>> holders, int index, Holder holder) {
    holders.set(index, Stream.concat(holders.get(index).stream(), Stream.of(holder)).toList());
  }

  private static boolean removeHolder(List<List<Holder>> holders, int index, Holder holder) {
    List<Holder> others =
        holders.get(index).stream().filter(other -> !other.equals(holder)).toList();
    return holders.set(index, others).size() > others.size();
  }
}
