package com.bilwater.winnow.server.storage.read;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockTrailer;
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

/** Reads the pages of a local block, whose file stays open during a scan. Not thread-safe. */
final class LocalPageReader implements AutoCloseable {
  /** The thousands of readers of a merge make smaller reads, and so hold no descriptors. */
  static final int MIN_SCAN_BYTES = 128 * 1024;

  private final BlockStore store;
  private final BlockVerifier verifier;
  private final BlockKey key;
  private final int checksum;
  private @Nullable StoredBlock block;
  private BlockStore.@Nullable OpenBlock openBlock;

  LocalPageReader(BlockStore store, BlockVerifier verifier, BlockKey key, int checksum) {
    this.store = store;
    this.verifier = verifier;
    this.key = key;
    this.checksum = checksum;
  }

  /** Opens the file, and returns the result of {@link BlockTrailer#selectPages}. */
  PageRange selectPages(long firstRecord, long recordCount, long maxBytes, long maxRecords)
      throws IOException {
    StoredBlock currentBlock = verifier.getMatchingBlock(key, checksum);
    if (openBlock == null || !currentBlock.equals(block)) {
      close();
      block = currentBlock;
      openBlock = store.openBlock(currentBlock);
    }
    return openBlock.trailer().selectPages(firstRecord, recordCount, maxBytes, maxRecords);
  }

  /**
   * Reads from {@code offset} within the selected {@code range} into {@code buffer}, and returns
   * the slice that has those bytes, unverified. A long read leaves an uncached block uncached.
   */
  MemorySegment readPart(PageRange range, long offset, MemorySegment buffer) throws IOException {
    StoredBlock selected = requireNonNull(block);
    long byteCount = Math.min(buffer.byteSize(), range.byteCount() - offset);
    MemorySegment part = null;
    if (selected.isEvictedAfterScans() && buffer.byteSize() > PageFormat.MAX_PAGE_BYTES) {
      long fileOffset = requireNonNull(openBlock).trailer().getFileOffset(range) + offset;
      part = store.getDirectory().tryReadDirectly(selected, fileOffset, byteCount, buffer);
    }
    if (part == null) {
      part = buffer.asSlice(0, byteCount);
      readBytes(range, offset, part);
    }
    return part;
  }

  private void readBytes(PageRange range, long offset, MemorySegment target) throws IOException {
    BlockStore.OpenBlock open = requireNonNull(openBlock);
    long fileOffset = open.trailer().getFileOffset(range) + offset;
    try {
      new FileRangeReader(open.file(), fileOffset, target.byteSize())
          .readFully(target.asByteBuffer());
    } catch (UnreadableBlockException | CorruptBlockException e) {
      throw store.discardBlock(requireNonNull(block), e);
    }
  }

  /** Reads the selected {@code range} to the start of {@code buffer}, as part of a local scan. */
  void readVerifiedPages(PageRange range, MemorySegment buffer) throws IOException {
    StoredBlock scanned = requireNonNull(block);
    MemorySegment pages = buffer.asSlice(0, range.byteCount());
    readBytes(range, 0, pages);
    try {
      PageStreams.verifyPages(key, range.firstRecord(), pages);
    } catch (CorruptBlockException e) {
      throw store.discardBlock(scanned, e);
    }
    if (evictAfterLastPage(range)) {
      // A job that has scanned all of a block is likely to do so again.
      scanned.setEvictedAfterScans(false);
    }
    if (range.byteCount() < MIN_SCAN_BYTES) {
      close();
    }
  }

  /** Drops an uncached block from the page cache again if {@code range} ends it, and says so. */
  boolean evictAfterLastPage(PageRange range) {
    StoredBlock selected = requireNonNull(block);
    boolean evicted =
        selected.isEvictedAfterScans() && range.getEndRecord() == range.blockRecordCount();
    if (evicted) {
      store.getDirectory().evictBlock(selected);
    }
    return evicted;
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
