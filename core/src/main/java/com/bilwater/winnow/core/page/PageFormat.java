package com.bilwater.winnow.core.page;

import com.bilwater.winnow.core.round.TaskContext;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The header and checksum of a page, the unit of encoding and verification. docs/stored-formats.md
 * has the layout.
 *
 * <p>The stored checksum is the CRC32C of the rest of the page, XOR a salt. Storage derives the
 * salt from the page's address, so an intact page at the wrong address fails verification too.
 */
public final class PageFormat {
  public static final ValueLayout.OfLong INT64 =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  public static final ValueLayout.OfInt INT32 =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  public static final int HEADER_BYTES = 16;
  public static final int MAX_PAGE_BYTES = TaskContext.MIN_READ_BUFFER_BYTES;

  public static final int VERSION = 1;
  private static final int BYTE_COUNT_OFFSET = 4;
  private static final int ROW_COUNT_OFFSET = 8;
  private static final int VERSION_AND_COLUMN_COUNT_OFFSET = 12;

  private PageFormat() {}

  /** Writes the header and checksum of {@code page}, whose remaining bytes are final. */
  public static void writeHeader(MemorySegment page, int rowCount, int columnCount, int salt) {
    page.set(INT32, BYTE_COUNT_OFFSET, (int) page.byteSize());
    page.set(INT32, ROW_COUNT_OFFSET, rowCount);
    page.set(INT32, VERSION_AND_COLUMN_COUNT_OFFSET, VERSION | (columnCount << 16));
    page.set(INT32, 0, computeChecksum(page.asSlice(Integer.BYTES)) ^ salt);
  }

  /** Returns the size, header included, of the page at {@code offset}. */
  public static int getByteCount(MemorySegment pages, long offset) {
    return pages.get(INT32, offset + BYTE_COUNT_OFFSET);
  }

  public static int getRowCount(MemorySegment pages, long offset) {
    return pages.get(INT32, offset + ROW_COUNT_OFFSET);
  }

  static int getColumnCount(MemorySegment pages, long offset) {
    return pages.get(INT32, offset + VERSION_AND_COLUMN_COUNT_OFFSET) >>> 16;
  }

  /** Returns whether {@code pages} ends inside the page at {@code offset}, which may be valid. */
  public static boolean isPartialPage(MemorySegment pages, long offset) {
    long availableBytes = pages.byteSize() - offset;
    return availableBytes < HEADER_BYTES
        || availableBytes < Math.min(getByteCount(pages, offset), MAX_PAGE_BYTES);
  }

  /** Returns whether a complete, intact page of this version starts at {@code offset}. */
  public static boolean isValidPage(MemorySegment pages, long offset, int salt) {
    if (isPartialPage(pages, offset)) {
      return false;
    }
    int byteCount = getByteCount(pages, offset);
    if (byteCount < HEADER_BYTES || byteCount > MAX_PAGE_BYTES) {
      return false;
    }
    MemorySegment content = pages.asSlice(offset + Integer.BYTES, byteCount - Integer.BYTES);
    return pages.get(INT32, offset) == (computeChecksum(content) ^ salt)
        && (pages.get(INT32, offset + VERSION_AND_COLUMN_COUNT_OFFSET) & 0xffff) == VERSION;
  }

  /** Returns the CRC32C of {@code bytes}. */
  public static int computeChecksum(MemorySegment bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.asByteBuffer());
    return (int) checksum.getValue();
  }
}
