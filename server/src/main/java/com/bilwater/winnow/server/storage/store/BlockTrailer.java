package com.bilwater.winnow.server.storage.store;

import static com.bilwater.winnow.core.page.PageFormat.INT32;
import static com.bilwater.winnow.core.page.PageFormat.INT64;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.Objects;

/**
 * The end of a block file: the page index, then a footer with the block's identity, the format
 * version and a checksum of both. docs/stored-formats.md has the layout.
 */
public final class BlockTrailer {
  /** Bounds the trailer, which every read loads, to 32 KiB. */
  public static final int MAX_PAGE_COUNT = 4096;

  private static final int MAGIC_NUMBER = 0x4b4c4257;
  private static final int VERSION = 1;
  private static final int ENTRY_BYTES = 8;

  private static final int BLOCK_ID_OFFSET = 8;
  private static final int KIND_OFFSET = 16;
  private static final int TRAILER_BYTES_OFFSET = 20;
  private static final int VERSION_OFFSET = 24;
  private static final int MAGIC_NUMBER_OFFSET = 28;
  private static final int CHECKSUM_OFFSET = 32;
  private static final int FOOTER_BYTES = 36;

  private final MemorySegment bytes;
  private final MemorySegment footer;

  private BlockTrailer(int byteCount) {
    bytes = MemorySegment.ofArray(new byte[byteCount]);
    footer = bytes.asSlice(byteCount - FOOTER_BYTES);
  }

  /** Returns the index entry of a page that ends at {@code endRecord} and {@code endOffset}. */
  static long createEntry(long endRecord, long endOffset) {
    return endRecord | (endOffset << Integer.SIZE);
  }

  static BlockTrailer create(BlockKey key, BlockKind kind, long[] entries) {
    BlockTrailer trailer = new BlockTrailer(entries.length * ENTRY_BYTES + FOOTER_BYTES);
    MemorySegment.copy(entries, 0, trailer.bytes, INT64, 0, entries.length);
    trailer.footer.set(INT64, 0, key.jobId());
    trailer.footer.set(INT64, BLOCK_ID_OFFSET, key.blockId());
    trailer.footer.set(INT32, KIND_OFFSET, kind.ordinal());
    trailer.footer.set(INT32, TRAILER_BYTES_OFFSET, (int) trailer.bytes.byteSize());
    trailer.footer.set(INT32, VERSION_OFFSET, VERSION);
    trailer.footer.set(INT32, MAGIC_NUMBER_OFFSET, MAGIC_NUMBER);
    trailer.footer.set(INT32, CHECKSUM_OFFSET, trailer.computeChecksum());
    return trailer;
  }

  /**
   * Reads and verifies the trailer of {@code file}.
   *
   * @throws CorruptBlockException if the file is incomplete or its trailer is damaged
   * @throws WinnowException if an intact trailer has another version
   */
  static BlockTrailer readFrom(FileChannel file) throws IOException {
    long fileBytes = file.size();
    MemorySegment footer = readSuffix(file, fileBytes, FOOTER_BYTES).footer;
    if (footer.get(INT32, MAGIC_NUMBER_OFFSET) != MAGIC_NUMBER) {
      throw new CorruptBlockException("The file of " + fileBytes + " bytes has no footer");
    }
    BlockTrailer trailer = readSuffix(file, fileBytes, footer.get(INT32, TRAILER_BYTES_OFFSET));
    if (trailer.computeChecksum() != footer.get(INT32, CHECKSUM_OFFSET)) {
      throw new CorruptBlockException("The trailer fails its checksum");
    }
    int version = footer.get(INT32, VERSION_OFFSET);
    if (version != VERSION) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          ("A block file has format version %d but this release reads version %d; run the release"
                  + " that wrote it, or use an empty data directory")
              .formatted(version, VERSION));
    }
    if (trailer.getInfo().byteCount() != fileBytes) {
      throw new CorruptBlockException(
          "The file has %d bytes instead of %d"
              .formatted(fileBytes, trailer.getInfo().byteCount()));
    }
    return trailer;
  }

  MemorySegment getBytes() {
    return bytes;
  }

  BlockKey getKey() {
    return new BlockKey(footer.get(INT64, 0), footer.get(INT64, BLOCK_ID_OFFSET));
  }

  public BlockKind getKind() {
    return BlockKind.values()[footer.get(INT32, KIND_OFFSET)];
  }

  BlockInfo getInfo() {
    BlockKind kind = getKind();
    return new BlockInfo(
        getKey().blockId(),
        kind == BlockKind.RAW ? 0 : getRecordCount(),
        getPageBytes() + bytes.byteSize(),
        kind == BlockKind.CAPPED);
  }

  /** Returns the number of records, or of bytes in a raw block. */
  public long getRecordCount() {
    return getFirstRecord(getPageCount());
  }

  /** Returns the total size of the pages. */
  public long getPageBytes() {
    return getOffset(getPageCount());
  }

  /**
   * Returns the pages that hold {@code recordCount} records from {@code startRecord} on, or as many
   * as fit both limits, but at least one.
   */
  public PageRange selectPages(long startRecord, long recordCount, long maxBytes, long maxRecords) {
    if (getPageCount() == 0) {
      return new PageRange(getKind(), 0, 0, 0, 0);
    }
    int firstPage = findPage(Objects.checkIndex(startRecord, getRecordCount()));
    long firstRecord = getFirstRecord(firstPage);
    long offset = getOffset(firstPage);
    int endPage = firstPage + 1;
    while (endPage < getPageCount()
        && getFirstRecord(endPage) - startRecord < recordCount
        && getFirstRecord(endPage + 1) - firstRecord <= maxRecords
        && getOffset(endPage + 1) - offset <= maxBytes) {
      endPage++;
    }
    return new PageRange(
        getKind(),
        firstRecord,
        getFirstRecord(endPage) - firstRecord,
        getOffset(endPage) - offset,
        getRecordCount());
  }

  /** Returns the file offset of {@code range}. */
  public long getFileOffset(PageRange range) {
    return getOffset(findPage(range.firstRecord()));
  }

  private int findPage(long record) {
    int low = 0;
    int high = getPageCount() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (getFirstRecord(middle) <= record) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private int getPageCount() {
    return (int) (bytes.byteSize() - FOOTER_BYTES) / ENTRY_BYTES;
  }

  private long getFirstRecord(int page) {
    return page == 0 ? 0 : bytes.get(INT32, (page - 1L) * ENTRY_BYTES);
  }

  private long getOffset(int page) {
    return page == 0 ? 0 : bytes.get(INT32, (page - 1L) * ENTRY_BYTES + Integer.BYTES);
  }

  private int computeChecksum() {
    return PageFormat.computeChecksum(bytes.asSlice(0, bytes.byteSize() - Integer.BYTES));
  }

  private static BlockTrailer readSuffix(FileChannel file, long fileBytes, int byteCount)
      throws IOException {
    if (byteCount < FOOTER_BYTES
        || byteCount > Math.min(fileBytes, MAX_PAGE_COUNT * ENTRY_BYTES + FOOTER_BYTES)) {
      throw new CorruptBlockException(
          "A file of %d bytes cannot have a trailer of %d".formatted(fileBytes, byteCount));
    }
    BlockTrailer trailer = new BlockTrailer(byteCount);
    new FileRangeReader(file, fileBytes - byteCount, byteCount)
        .readFully(trailer.bytes.asByteBuffer());
    return trailer;
  }
}
