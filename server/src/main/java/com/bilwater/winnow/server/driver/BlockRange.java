package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.protocol.message.BlockSlice;
import java.util.List;

/** A range of the records of a block. */
record BlockRange(Block block, long firstRecord, long recordCount) {
  long estimateBytes() {
    return (long) ((double) block.info.byteCount() * recordCount / block.info.recordCount());
  }

  BlockSlice toSlice(List<String> addresses) {
    return new BlockSlice(block.getId(), firstRecord, recordCount, addresses);
  }
}
