package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A range of the records of a block. */
public record BlockRange(Block block, long firstRecord, long recordCount) {
  /** Returns {@code recordCount} records from {@code offset} of the concatenated {@code blocks}. */
  public static List<BlockRange> sliceStream(List<Block> blocks, long offset, long recordCount) {
    List<BlockRange> ranges = new ArrayList<>(1);
    long start = offset;
    long remainingCount = recordCount;
    for (Block block : blocks) {
      if (remainingCount == 0) {
        break;
      }
      long count = Math.min(remainingCount, block.info.recordCount() - start);
      if (count > 0) {
        ranges.add(new BlockRange(block, start, count));
        remainingCount -= count;
      }
      start = Math.max(0, start - block.info.recordCount());
    }
    if (remainingCount > 0) {
      throw new IllegalStateException(
          "%d records from offset %d extend past the end of their stream"
              .formatted(recordCount, offset));
    }
    return ranges;
  }

  public long estimateBytes() {
    return (long) ((double) block.info.byteCount() * recordCount / block.info.recordCount());
  }

  public BlockSlice toSlice(List<String> addresses) {
    return new BlockSlice(
        block.getId(), firstRecord, recordCount, addresses, block.info.checksum());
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
