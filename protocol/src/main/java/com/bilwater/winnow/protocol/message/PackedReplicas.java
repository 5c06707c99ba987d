package com.bilwater.winnow.protocol.message;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Blocks and their holders, in ascending order of block id.
 *
 * @param rows a block's id, record count, size, cap flag and checksum, and then the indexes of its
 *     holders in {@code workerIds}
 */
public record PackedReplicas(List<String> workerIds, PackedRows rows) {
  private static final int FIRST_HOLDER_COLUMN = 5;

  public static PackedReplicas packReplicas(List<ResultManifest.Replicas> blocks) {
    Map<String, Integer> indexesByWorkerId = new LinkedHashMap<>();
    PackedRows rows =
        PackedRows.packRows(sortById(blocks), replicas -> encodeRow(replicas, indexesByWorkerId));
    return new PackedReplicas(List.copyOf(indexesByWorkerId.keySet()), rows);
  }

  /** Returns the blocks, whose keys are their ids. */
  public PackedRows.View<ResultManifest.Replicas> createView() {
    return new PackedRows.View<>(rows, this::decodeRow);
  }

  /** Copies no sorted list, which may be a view of very many blocks. */
  private static List<ResultManifest.Replicas> sortById(List<ResultManifest.Replicas> blocks) {
    long previousId = Long.MIN_VALUE;
    for (ResultManifest.Replicas replicas : blocks) {
      if (replicas.block().blockId() < previousId) {
        return blocks.stream()
            .sorted(Comparator.comparingLong(element -> element.block().blockId()))
            .toList();
      }
      previousId = replicas.block().blockId();
    }
    return blocks;
  }

  private static long[] encodeRow(
      ResultManifest.Replicas replicas, Map<String, Integer> indexesByWorkerId) {
    BlockInfo block = replicas.block();
    long[] values = {
      block.blockId(),
      block.recordCount(),
      block.byteCount(),
      block.capped() ? 1 : 0,
      block.checksum()
    };
    long[] row = Arrays.copyOf(values, FIRST_HOLDER_COLUMN + replicas.workerIds().size());
    int column = FIRST_HOLDER_COLUMN;
    for (String workerId : replicas.workerIds()) {
      indexesByWorkerId.putIfAbsent(workerId, indexesByWorkerId.size());
      row[column++] = Objects.requireNonNull(indexesByWorkerId.get(workerId));
    }
    return row;
  }

  private ResultManifest.Replicas decodeRow(long[] row) {
    String[] holderIds = new String[row.length - FIRST_HOLDER_COLUMN];
    Arrays.setAll(holderIds, index -> workerIds.get((int) row[FIRST_HOLDER_COLUMN + index]));
    return new ResultManifest.Replicas(
        new BlockInfo(row[0], row[1], row[2], row[3] == 1, (int) row[4]), List.of(holderIds));
  }
}
