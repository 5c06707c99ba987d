package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.page.PageFormat;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Verifies consecutive pages of a block. */
public final class PageStreams {
  private PageStreams() {}

  /** Receives whole, verified pages. The segment is valid only during the call. */
  @FunctionalInterface
  public interface PageConsumer {
    void acceptPages(long firstRecord, MemorySegment pages);
  }

  /**
   * Reads all of {@code source} through {@code buffer}, which must hold its largest page.
   *
   * @throws CorruptBlockException if the bytes are not the block's pages from {@code firstRecord}
   *     on
   */
  public static void transferPages(
      BlockKey key,
      long firstRecord,
      FileRangeReader source,
      MemorySegment buffer,
      PageConsumer consumer)
      throws IOException {
    long record = firstRecord;
    long partialBytes = 0;
    while (source.getRemainingBytes() > 0 || partialBytes > 0) {
      long readBytes = Math.min(source.getRemainingBytes(), buffer.byteSize() - partialBytes);
      if (readBytes == 0) {
        throw createCorruption(key, record);
      }
      source.readFully(buffer.asSlice(partialBytes, readBytes).asByteBuffer());
      MemorySegment pages = buffer.asSlice(0, partialBytes + readBytes);
      long startRecord = record;
      long offset = 0;
      while (!PageFormat.isPartialPage(pages, offset)) {
        record = verifyPage(key, record, pages, offset);
        offset += PageFormat.getByteCount(pages, offset);
      }
      consumer.acceptPages(startRecord, pages.asSlice(0, offset));
      partialBytes = pages.byteSize() - offset;
      MemorySegment.copy(buffer, offset, buffer, 0, partialBytes);
    }
  }

  /** Throws unless {@code pages} are whole pages of the block from {@code firstRecord} on. */
  public static void verifyPages(BlockKey key, long firstRecord, MemorySegment pages)
      throws CorruptBlockException {
    long record = firstRecord;
    for (long offset = 0;
        offset < pages.byteSize();
        offset += PageFormat.getByteCount(pages, offset)) {
      if (PageFormat.isPartialPage(pages, offset)) {
        throw createCorruption(key, record);
      }
      record = verifyPage(key, record, pages, offset);
    }
  }

  /** Returns the record that follows the page at {@code offset}. */
  private static long verifyPage(BlockKey key, long firstRecord, MemorySegment pages, long offset)
      throws CorruptBlockException {
    if (!PageFormat.isValidPage(pages, offset, key.getPageSalt(firstRecord))) {
      throw createCorruption(key, firstRecord);
    }
    return firstRecord + PageFormat.getRowCount(pages, offset);
  }

  private static CorruptBlockException createCorruption(BlockKey key, long record) {
    return new CorruptBlockException(
        "The page at record %d of %s is corrupt".formatted(record, key));
  }
}
