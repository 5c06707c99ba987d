package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.protocol.message.BlockMessage.ReadPages;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.CorruptBlockException;
import com.bilwater.winnow.server.storage.store.FileRangeReader;
import com.bilwater.winnow.server.storage.store.PageStreams;
import com.bilwater.winnow.server.storage.store.StoredBlock;
import com.bilwater.winnow.server.storage.store.UnreadableBlockException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Reads verified pages of local blocks, and keeps a file open between the reads of a scan. Not
 * thread-safe.
 */
final class LocalPageReader implements AutoCloseable {
  /** The thousands of readers of a merge make smaller reads, and so hold no descriptors. */
  private static final int MIN_SCAN_BYTES = 128 * 1024;

  private final BlockStore store;
  private final BlockVerifier verifier;
  private @Nullable StoredBlock block;
  private BlockStore.@Nullable OpenBlock openBlock;

  LocalPageReader(BlockStore store, BlockVerifier verifier) {
    this.store = store;
    this.verifier = verifier;
  }

  /** Reads pages into {@code buffer}, unless the returned range exceeds the request's limits. */
  PageRange readPages(BlockKey key, ReadPages request, MemorySegment buffer) throws IOException {
    StoredBlock requestedBlock = verifier.getMatchingBlock(key, request.checksum());
    if (openBlock == null || !requestedBlock.equals(block)) {
      close();
      block = requestedBlock;
      openBlock = store.openBlock(requestedBlock);
    }
    PageRange range = openBlock.trailer().selectPages(request);
    if (range.isWithinLimits(request)) {
      long offset = openBlock.trailer().getFileOffset(range);
      FileRangeReader pages = new FileRangeReader(openBlock.file(), offset, range.byteCount());
      try {
        PageStreams.verifyPages(key, range.firstRecord(), pages, buffer);
      } catch (UnreadableBlockException | CorruptBlockException e) {
        throw store.discardBlock(requestedBlock, e);
      }
    }
    if (requestedBlock.isEvictedAfterScans()
        && range.isWithinLimits(request)
        && range.getEndRecord() == requestedBlock.getInfo().recordCount()) {
      store.getDirectory().evictBlock(requestedBlock);
    }
    if (range.byteCount() < MIN_SCAN_BYTES) {
      close();
    }
    return range;
  }

  @Override
  public void close() {
    try {
      if (openBlock != null) {
        openBlock.file().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      openBlock = null;
    }
  }
}
