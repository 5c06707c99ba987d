package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.message.BlockIdSet;
import com.bilwater.winnow.protocol.message.PackedReplicas;
import com.bilwater.winnow.protocol.message.ResultManifest;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * A published result. The manifest stays compressed, because thousands are retained and few are
 * read.
 *
 * @param holderIds the workers that hold a replica of any block, in ascending order
 * @param minReplicaCount the fewest replicas that any block has
 * @param diskBytes the size of all replicas
 * @param holderBytes the size of the replicas on each of {@code holderIds}; derived from the
 *     manifest if empty, as in a snapshot from before release 3.0.0
 * @param blockCount derived from {@code blockIds} if 0, as in a snapshot from before release 4.0.0
 * @param checksumCount the blocks whose checksum is known
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredResult(
    JobStatus.Result summary,
    byte[] compressedManifest,
    List<String> holderIds,
    int minReplicaCount,
    long diskBytes,
    BlockIdSet blockIds,
    long[] holderBytes,
    int blockCount,
    int checksumCount) {
  public static final int TARGET_REPLICA_COUNT = 3;

  public StoredResult {
    holderIds = holderIds.stream().map(String::intern).toList();
    blockCount = blockCount == 0 ? blockIds.decodeIds().size() : blockCount;
    if (holderBytes.length < holderIds.size()) {
      holderBytes =
          sumHolderBytes(
              CatalogFormat.decodeValue(ResultManifest.class, compressedManifest), holderIds);
    }
  }

  private static long[] sumHolderBytes(ResultManifest manifest, List<String> holderIds) {
    long[] holderBytes = new long[holderIds.size()];
    for (ResultManifest.Replicas replicas : manifest.blocks()) {
      for (String workerId : replicas.workerIds()) {
        holderBytes[Collections.binarySearch(holderIds, workerId)] += replicas.block().byteCount();
      }
    }
    return holderBytes;
  }

  static StoredResult fromManifest(ResultManifest manifest) {
    List<JobStatus.Table> tables =
        manifest.tables().stream()
            .map(
                table ->
                    new JobStatus.Table(
                        table.name(),
                        table.recordCount(),
                        table.csvBytes(),
                        table.digest(),
                        table.segmentByteCounts(),
                        null,
                        null))
            .toList();
    List<String> holderIds =
        manifest.blocks().stream()
            .flatMap(block -> block.workerIds().stream())
            .distinct()
            .sorted()
            .toList();
    return new StoredResult(
        new JobStatus.Result(
            tables.getFirst().recordCount(),
            tables.getFirst().digest(),
            tables,
            manifest.metrics()),
        CatalogFormat.encodeValue(ResultManifest.class, manifest),
        holderIds,
        manifest.blocks().stream()
            .mapToInt(block -> block.workerIds().size())
            .min()
            .orElse(TARGET_REPLICA_COUNT),
        manifest.blocks().stream()
            .mapToLong(block -> block.block().byteCount() * block.workerIds().size())
            .sum(),
        BlockIdSet.encodeIds(
            manifest.blocks().stream().map(block -> block.block().blockId()).toList()),
        sumHolderBytes(manifest, holderIds),
        manifest.blocks().size(),
        (int) manifest.blocks().stream().filter(block -> block.block().hasChecksum()).count());
  }

  public ResultManifest decodeManifest() {
    return CatalogFormat.decodeValue(ResultManifest.class, compressedManifest);
  }

  /** Returns whether a block of an earlier release still lacks its checksum. */
  public boolean needsMigration() {
    return checksumCount < blockCount;
  }

  /** Calls {@code visitor} with each holder's id and the size of its replicas. */
  public void visitHolders(ObjLongConsumer<String> visitor) {
    for (int index = 0; index < holderBytes.length; index++) {
      visitor.accept(holderIds.get(index), holderBytes[index]);
    }
  }

  public boolean isHeldBy(String workerId) {
    return Collections.binarySearch(holderIds, workerId) >= 0;
  }

  StoredResult withBlocks(PackedReplicas changedBlocks) {
    return fromManifest(decodeManifest().withBlocks(changedBlocks));
  }
}
