package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockInfo;
import java.lang.foreign.MemorySegment;

/**
 * Computes {@link BlockInfo#checksum}: a hash of the CRC32C and the size of every page, in order.
 * Each read verifies a page against its CRC32C, so this covers all bytes without a pass over them.
 */
final class BlockChecksum {
  private long state;

  /** Adds the next whole pages. */
  void addPages(MemorySegment pages) {
    for (long offset = 0;
        offset < pages.byteSize();
        offset += PageFormat.getByteCount(pages, offset)) {
      state = Hashing.hashLong(state, pages.get(PageFormat.INT64, offset));
    }
  }

  int getValue() {
    return (int) state == BlockInfo.UNKNOWN_CHECKSUM ? 1 : (int) state;
  }
}
