package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.BlockSlice;
import java.util.List;

/** A range of the records of a block. */
public record BlockRange(Block block, long firstRecord, long recordCount) {
  public long estimateBytes() {
    return (long) ((double) block.info.byteCount() * recordCount / block.info.recordCount());
  }

  public BlockSlice toSlice(List<String> addresses) {
    return new BlockSlice(block.getId(), firstRecord, recordCount, addresses);
  }
}
