package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import java.lang.foreign.MemorySegment;

/** Receives the pages of one block, in order. */
public interface BlockSink extends AutoCloseable {
  BlockKey getKey();

  /**
   * Declares the block's records capped, and tries to reserve {@code minRecords} to {@code
   * maxRecords} in total. Returns the most records that the block may have.
   */
  long reserveRecords(long minRecords, long maxRecords);

  /** Appends whole pages, the first of which starts at {@code firstRecord}. */
  void appendPages(long firstRecord, MemorySegment pages);

  /** Appends the last pages, if any, and makes the block readable. */
  BlockInfo finishBlock(long firstRecord, MemorySegment pages, BlockKind kind);

  /** Abandons the block unless it is finished. */
  @Override
  void close();
}
