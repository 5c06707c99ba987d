package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.message.BlockIdSet;
import com.bilwater.winnow.protocol.message.ResultManifest;
import java.util.Collections;
import java.util.List;

/**
 * A published result. The manifest stays compressed, because thousands are retained and few are
 * read.
 *
 * @param holderIds the workers that hold a replica of any block, in ascending order
 * @param minReplicaCount the fewest replicas that any block has
 * @param diskBytes the size of all replicas
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredResult(
    JobStatus.Result summary,
    byte[] compressedManifest,
    List<String> holderIds,
    int minReplicaCount,
    long diskBytes,
    BlockIdSet blockIds) {
  public static final int TARGET_REPLICA_COUNT = 3;

  public StoredResult {
    holderIds = holderIds.stream().map(String::intern).toList();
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
                        null))
            .toList();
    return new StoredResult(
        new JobStatus.Result(
            tables.getFirst().recordCount(),
            tables.getFirst().digest(),
            tables,
            manifest.metrics()),
        CatalogFormat.encodeValue(ResultManifest.class, manifest),
        manifest.blocks().stream()
            .flatMap(block -> block.workerIds().stream())
            .distinct()
            .sorted()
            .toList(),
        manifest.blocks().stream()
            .mapToInt(block -> block.workerIds().size())
            .min()
            .orElse(TARGET_REPLICA_COUNT),
        manifest.blocks().stream()
            .mapToLong(block -> block.block().byteCount() * block.workerIds().size())
            .sum(),
        BlockIdSet.encodeIds(
            manifest.blocks().stream().map(block -> block.block().blockId()).toList()));
  }

  public ResultManifest decodeManifest() {
    return CatalogFormat.decodeValue(ResultManifest.class, compressedManifest);
  }

  /** Returns the mean bytes per holder, which needs no decoding of the manifest. */
  public long estimateHolderBytes() {
    return diskBytes / Math.max(1, holderIds.size());
  }

  public boolean isHeldBy(String workerId) {
    return Collections.binarySearch(holderIds, workerId) >= 0;
  }

  StoredResult withBlocks(List<ResultManifest.Replicas> blocks) {
    ResultManifest manifest = decodeManifest();
    return fromManifest(
        new ResultManifest(
            manifest.tables(), blocks, manifest.metrics(), manifest.maxStoredRecords()));
  }
}
