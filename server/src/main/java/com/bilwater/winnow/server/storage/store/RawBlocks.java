package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;

/** Stores plain bytes as pages without columns, in which each byte counts as a record. */
public final class RawBlocks {
  private static final int PAYLOAD_BYTES = 64 * 1024;
  public static final int PAGE_BYTES = PageFormat.HEADER_BYTES + PAYLOAD_BYTES;

  private static final long MAX_BLOCK_BYTES = (long) BlockTrailer.MAX_PAGE_COUNT * PAYLOAD_BYTES;

  private RawBlocks() {}

  /** Writes all of {@code input} as a block, through a buffer of one page; returns its length. */
  public static long writeBlock(InputStream input, MemorySegment buffer, BlockWriter writer)
      throws IOException {
    ReadableByteChannel channel = Channels.newChannel(input);
    long totalBytes = 0;
    boolean ended = false;
    while (!ended) {
      ByteBuffer payload = buffer.asSlice(PageFormat.HEADER_BYTES, PAYLOAD_BYTES).asByteBuffer();
      while (!ended && payload.hasRemaining()) {
        ended = channel.read(payload) < 0;
      }
      int byteCount = payload.position();
      if (totalBytes + byteCount > MAX_BLOCK_BYTES) {
        throw new WinnowException(
            ErrorCode.INPUT_LIMIT_EXCEEDED,
            "A raw block exceeds the limit of " + MAX_BLOCK_BYTES + " bytes; use smaller chunks");
      }
      if (byteCount > 0) {
        MemorySegment page = buffer.asSlice(0, PageFormat.HEADER_BYTES + byteCount);
        PageFormat.writeHeader(page, byteCount, 0, writer.getKey().getPageSalt(totalBytes));
        writer.appendPages(totalBytes, page);
        totalBytes += byteCount;
      }
    }
    writer.finishBlock(BlockKind.RAW);
    return totalBytes;
  }

  /**
   * Copies the bytes that {@code pages} and {@code target} have in common, given the offsets within
   * the block's content at which they start.
   */
  public static void copyPayload(
      MemorySegment pages, long pagesStart, MemorySegment target, long targetStart) {
    long pageStart = pagesStart;
    for (long offset = 0;
        offset < pages.byteSize();
        offset += PageFormat.getByteCount(pages, offset)) {
      long pageEnd = pageStart + PageFormat.getRowCount(pages, offset);
      long start = Math.max(pageStart, targetStart);
      long end = Math.min(pageEnd, targetStart + target.byteSize());
      long sourceOffset = offset + PageFormat.HEADER_BYTES + start - pageStart;
      MemorySegment.copy(pages, sourceOffset, target, start - targetStart, end - start);
      pageStart = pageEnd;
    }
  }
}
