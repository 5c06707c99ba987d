package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A range of the records of a block. */
public record BlockRange(Block block, long firstRecord, long recordCount) {
  public long estimateBytes() {
    return (long) ((double) block.info.byteCount() * recordCount / block.info.recordCount());
  }

  public BlockSlice toSlice(List<String> addresses) {
    return new BlockSlice(block.getId(), firstRecord, recordCount, addresses);
  }

  /** Returns the bytes of {@code ranges} that each worker holds. */
  public static Map<WorkerState, Long> sumBytesByHolder(Stream<BlockRange> ranges) {
    Map<WorkerState, Long> bytesByHolder = new LinkedHashMap<>();
    ranges.forEach(
        range ->
            range
                .block()
                .getHolders()
                .forEach(holder -> bytesByHolder.merge(holder, range.estimateBytes(), Long::sum)));
    return bytesByHolder;
  }
}
