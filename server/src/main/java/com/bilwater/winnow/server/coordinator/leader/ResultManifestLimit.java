package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Refuses a job whose result has more blocks than one message and one log entry can list. */
final class ResultManifestLimit {
  private static final int SAMPLE_BLOCK_COUNT = 4096;

  /** The tasks that write a large result. Each ends with a partial block. */
  private static final int TASK_COUNT = 4096;

  /** Stands for the variation of the ids, record counts and sizes of blocks. */
  private static final int VALUE_RANGE = 1 << 14;

  private ResultManifestLimit() {}

  /**
   * Throws {@code INPUT_LIMIT_EXCEEDED} unless {@code resultBytes} on {@code workerIds} can be
   * published.
   */
  static void checkResultSize(long resultBytes, List<String> workerIds) {
    if (resultBytes <= SAMPLE_BLOCK_COUNT * BlockQuota.BLOCK_BYTES) {
      return;
    }
    // The size of a manifest depends mostly on how well the worker ids compress.
    ResultManifest sample =
        createSample(workerIds, Math.ceilDiv(resultBytes, TASK_COUNT * BlockQuota.BLOCK_BYTES));
    double sampleCount =
        Math.min(
            (double) ReplicatedLog.MAX_COMMAND_BYTES
                / CatalogFormat.encodeValue(ResultManifest.class, sample).length,
            (double) TransportOptions.createDefault(false).maxMessageBytes()
                / RecordCodec.encode(ResultManifest.class, sample).length);
    long maxBytes =
        Math.max(SAMPLE_BLOCK_COUNT, (long) (sampleCount * SAMPLE_BLOCK_COUNT) - TASK_COUNT)
            * BlockQuota.BLOCK_BYTES;
    if (resultBytes > maxBytes) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The result has up to %d bytes, but a manifest can list only %d bytes on these workers; omit extra tables, use integer or shorter ids, or give the workers shorter ids"
              .formatted(resultBytes, maxBytes));
    }
  }

  /**
   * The blocks of a task share their holders. A random choice per block would refuse results that
   * fit.
   */
  private static ResultManifest createSample(List<String> workerIds, long blocksPerTask) {
    SplittableRandom random = new SplittableRandom(0);
    List<BlockSlice> slices = new ArrayList<>();
    List<ResultManifest.Replicas> blocks = new ArrayList<>();
    long blockId = 1L << Integer.SIZE;
    List<String> holderIds = List.of();
    for (int index = 0; index < SAMPLE_BLOCK_COUNT; index++) {
      if (index % blocksPerTask == 0) {
        holderIds =
            random
                .ints(StoredResult.TARGET_REPLICA_COUNT, 0, workerIds.size())
                .mapToObj(workerIds::get)
                .toList();
      }
      blockId += random.nextInt(VALUE_RANGE);
      long recordCount = VALUE_RANGE + random.nextLong(VALUE_RANGE);
      long byteCount = BlockQuota.BLOCK_BYTES + random.nextInt(VALUE_RANGE);
      slices.add(new BlockSlice(blockId, 0, recordCount, List.of()));
      blocks.add(
          new ResultManifest.Replicas(
              new BlockInfo(blockId, recordCount, byteCount, true), holderIds));
    }
    return new ResultManifest(
        List.of(new ResultManifest.Table("", List.of(), slices, 0, "", 0, List.of())),
        blocks,
        new ResultMetrics(Map.of(), Map.of(), Map.of()),
        0);
  }
}
