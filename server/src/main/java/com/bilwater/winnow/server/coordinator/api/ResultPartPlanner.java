package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.result.TableSegments;
import com.bilwater.winnow.protocol.api.ResultPartList;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.PackedRows;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Divides a result table into the row ranges that clients download, and assigns them workers. */
final class ResultPartPlanner {
  /** The mean size of a part as CSV. It bounds a client's memory and what it loses on a failure. */
  private static final long PART_BYTES = 4 << 20;

  /** Larger tables get larger parts. */
  private static final int MAX_PART_COUNT = 20_000;

  private static final int WORKERS_PER_PART = 3;

  private ResultPartPlanner() {}

  /**
   * Prefers, in rotation, the workers on the machines that hold the block of a part's middle row.
   *
   * @param workers the workers that may serve the result, at most one per machine
   * @param machineIds the machine of each known holder, by worker id
   */
  static ResultPartList planParts(
      ResultManifest manifest,
      ResultManifest.Table table,
      List<WorkerInfo> workers,
      Map<String, String> machineIds) {
    PackedRows.View<ResultManifest.Replicas> blocks = manifest.blocks();
    Map<String, String> urlsByMachineId = new HashMap<>();
    workers.forEach(worker -> urlsByMachineId.put(worker.machineId(), worker.httpUrl()));

    List<ResultPartList.Part> parts = new ArrayList<>();
    Iterator<BlockSlice> slices = table.slices().iterator();
    long sliceEndRow = 0;
    List<String> holderIds = List.of();
    for (ResultPartList.Part range : divideRows(table)) {
      while (sliceEndRow <= range.firstRow() + range.rowCount() / 2 && slices.hasNext()) {
        BlockSlice slice = slices.next();
        sliceEndRow += slice.recordCount();
        holderIds = blocks.getByKey(slice.blockId()).workerIds();
      }
      List<String> holderUrls =
          holderIds.stream()
              .map(machineIds::get)
              .map(urlsByMachineId::get)
              .filter(Objects::nonNull)
              .collect(Collectors.toCollection(ArrayList::new));
      Collections.rotate(holderUrls, -parts.size());
      List<String> urls =
          Stream.concat(holderUrls.stream(), workers.stream().map(WorkerInfo::httpUrl))
              .distinct()
              .limit(WORKERS_PER_PART)
              .toList();
      parts.add(
          new ResultPartList.Part(range.firstRow(), range.rowCount(), urls, range.segmentIndex()));
    }
    return new ResultPartList(parts);
  }

  /** Returns the parts without their workers. */
  static List<ResultPartList.Part> divideRows(ResultManifest.Table table) {
    long partCount = Math.clamp(Math.ceilDiv(table.csvBytes(), PART_BYTES), 1, MAX_PART_COUNT);
    long partRowCount = Math.max(1, Math.ceilDiv(table.recordCount(), partCount));
    List<Long> segmentRowCounts =
        TableSegments.listRowCounts(
            table.recordCount(), Math.max(1, table.segmentByteCounts().size()));
    List<ResultPartList.Part> parts = new ArrayList<>();
    long row = 0;
    for (int segmentIndex = 0; segmentIndex < segmentRowCounts.size(); segmentIndex++) {
      long endRow = row + segmentRowCounts.get(segmentIndex);
      do {
        long rowCount = Math.min(partRowCount, endRow - row);
        parts.add(new ResultPartList.Part(row, rowCount, List.of(), segmentIndex));
        row += rowCount;
      } while (row < endRow);
    }
    return parts;
  }
}
