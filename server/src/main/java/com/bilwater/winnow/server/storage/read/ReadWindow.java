package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.server.storage.replication.SliceStream.Credit;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides a reader's buffer and record limit into credits. A credit has the size of the records
 * that it is for, so that slices of any size fill the window. The sizes of pages and records are
 * learned from the answers.
 *
 * <p>A large window has two credits in transit. A small one, as under a tight cap, takes back each
 * page once it is consumed, and grants one credit when most of it is free. Not thread-safe.
 */
final class ReadWindow {
  // A credit costs about as much CPU time as using this many records, or receiving this many bytes.
  // A window for fewer than two such credits is granted at once.
  private static final int EFFICIENT_RECORDS = 32 << 10;
  private static final int EFFICIENT_BYTES = 64 << 10;

  private static final int ESTIMATED_RECORD_BYTES = 24;
  private static final int ESTIMATED_HEADER_BYTES = 256;
  private static final double RECORD_BYTES_MARGIN = 1.06;

  /** What is left of a large window is granted only if it is this part of a full credit. */
  private static final int MIN_PART_DIVISOR = 4;

  /** The part of a small window that must be free for a credit that cannot hold its slice. */
  private static final double MIN_REFILL_SHARE = 0.66;

  /** The same while the task waits for a round trip anyway. */
  private static final double MIN_EARLY_REFILL_SHARE = 0.25;

  private final MemorySegment buffer;
  private final long maxRecords;

  // Where the limits are generous, credits get more than their estimate needs.
  private final long recordFactor;
  private final double minRecordBytes;

  /** The granted ranges of the buffer. */
  private final NavigableMap<Long, Long> sizesByOffset = new TreeMap<>();

  private long grantedRecords;
  private double minRefillShare = MIN_REFILL_SHARE;
  private double recordBytes = ESTIMATED_RECORD_BYTES;

  // The largest page so far, or 0.
  private long pageBytes;
  private long pageRecords;

  private record Gap(long offset, long byteCount) {}

  /** Creates the window of a reader of {@code totalRecords}. */
  ReadWindow(MemorySegment buffer, long maxRecords, long totalRecords) {
    this.buffer = buffer;
    this.maxRecords = Math.max(1, maxRecords);
    long windowRecords = Math.clamp(totalRecords, 1, this.maxRecords);
    recordFactor = Math.clamp(this.maxRecords / windowRecords / 2, 1, 1 << 20);
    minRecordBytes = buffer.byteSize() / 2.0 / windowRecords;
  }

  /** Returns whether a large slice gets the whole window as one credit. */
  boolean isUndivided() {
    long minCreditBytes =
        pageBytes == 0 ? PageFormat.MAX_PAGE_BYTES : Math.max(EFFICIENT_BYTES, pageBytes);
    return maxRecords / 2 < Math.max(EFFICIENT_RECORDS, pageRecords)
        || buffer.byteSize() / 2 < minCreditBytes;
  }

  /** Returns about the most bytes of {@code recordCount} records that the window holds at once. */
  long estimateBytes(long recordCount) {
    return Math.min(
        buffer.byteSize(),
        computeBytes(Math.min(Math.min(recordCount, maxRecords), Integer.MAX_VALUE), recordBytes));
  }

  /**
   * Returns about how many records the pages of a slice have outside it.
   *
   * @param endRecord where the slice ends, or 0 if that is the end of a page
   * @param guessed whether to assume an overhang while the size of pages is unknown
   */
  long estimateOverhang(long firstRecord, long endRecord, boolean guessed) {
    if (pageRecords > 0) {
      return firstRecord % pageRecords + Math.floorMod(-endRecord, pageRecords);
    }
    return guessed && firstRecord + endRecord > 0
        ? Math.min(maxRecords / MIN_PART_DIVISOR, EFFICIENT_RECORDS)
        : 0;
  }

  /** Learns from the verified {@code pages} of {@code range}. */
  void observePages(PageRange range, MemorySegment pages) {
    observeSizes(range, PageFormat.getByteCount(pages, 0), PageFormat.getRowCount(pages, 0));
  }

  /** Learns from a page that a credit could not hold. */
  void observeRequiredPage(PageRange page) {
    if (page.byteCount() > buffer.byteSize()) {
      throw new IllegalArgumentException(
          "A page has %d bytes but the reader's bufferBytes is %d"
              .formatted(page.byteCount(), buffer.byteSize()));
    }
    observeSizes(page, page.byteCount(), page.recordCount());
  }

  private void observeSizes(PageRange range, long firstPageBytes, long firstPageRecords) {
    pageBytes = Math.max(pageBytes, firstPageBytes);
    pageRecords = Math.max(pageRecords, firstPageRecords);
    if (2 * range.recordCount() > pageRecords) {
      recordBytes = RECORD_BYTES_MARGIN * range.byteCount() / range.recordCount();
    }
  }

  /**
   * Returns a credit for up to {@code recordCount} records and {@code maxBytes}, or null if too
   * little is free. An empty window always has room, even for a page above its record limit.
   *
   * @param requiredPage the next page, if an earlier credit was too small for it
   * @param urgent whether the reader waits, so that one page is worth a credit
   */
  @Nullable Credit tryAllocate(
      long recordCount, long maxBytes, @Nullable PageRange requiredPage, boolean urgent) {
    long minRecords =
        requiredPage != null ? requiredPage.recordCount() : Math.clamp(pageRecords, 1, recordCount);
    long minBytes =
        requiredPage != null
            ? requiredPage.byteCount()
            : Math.min(pageBytes, computeBytes(minRecords, recordBytes));
    boolean undivided = isUndivided();
    int divisor = undivided ? 1 : 2;
    long byteLimit = Math.max(minBytes, Math.min(maxBytes, buffer.byteSize() / divisor));
    long fullRecords =
        Math.max(minRecords, Math.min(maxRecords / divisor, countRecords(byteLimit)));
    long records = Math.clamp(recordCount, minRecords, fullRecords);
    long bytes =
        Math.clamp(
            computeBytes(records, Math.max(recordBytes, minRecordBytes)), minBytes, byteLimit);
    long freeRecords = Math.max(maxRecords - grantedRecords, sizesByOffset.isEmpty() ? records : 0);
    Gap gap = findGap(bytes);
    if (gap.byteCount() < Math.max(1, minBytes)) {
      return null;
    }
    long fittingRecords =
        Math.min(freeRecords, gap.byteCount() >= bytes ? records : countRecords(gap.byteCount()));
    if (fittingRecords < records) {
      long efficientRecords =
          undivided ? (long) (minRefillShare * fullRecords) : fullRecords / MIN_PART_DIVISOR;
      if (fittingRecords < minRecords
          || (!urgent && (pageRecords == 0 || fittingRecords < efficientRecords))) {
        return null;
      }
      records = fittingRecords;
    }
    if (records < recordCount && pageRecords > 0) {
      records = Math.max(minRecords, records - records % pageRecords);
    }
    long byteCount = Math.min(bytes, gap.byteCount());
    // Until a page has arrived, the bytes may hold many more records than estimated.
    long allowedRecords = pageRecords == 0 && undivided ? Math.min(recordCount, maxRecords) : 0;
    long recordLimit = Math.min(freeRecords, Math.max(allowedRecords, records * recordFactor));
    sizesByOffset.put(gap.offset(), byteCount);
    grantedRecords += recordLimit;
    return new Credit(buffer.asSlice(gap.offset(), byteCount), recordLimit, records);
  }

  /** Runs {@code allocation}, whose credits need only {@link #MIN_EARLY_REFILL_SHARE}. */
  void runWithEarlyRefill(Runnable allocation) {
    minRefillShare = MIN_EARLY_REFILL_SHARE;
    try {
      allocation.run();
    } finally {
      minRefillShare = MIN_REFILL_SHARE;
    }
  }

  void releaseCredit(Credit credit) {
    sizesByOffset.remove(credit.buffer().address() - buffer.address());
    grantedRecords -= credit.recordCount();
  }

  /**
   * Releases {@code credit} except for {@code pages}, which are a part of its buffer with {@code
   * recordCount} records, and returns the credit for those.
   */
  Credit retainPages(Credit credit, MemorySegment pages, long recordCount) {
    releaseCredit(credit);
    sizesByOffset.put(pages.address() - buffer.address(), pages.byteSize());
    grantedRecords += recordCount;
    return new Credit(pages, recordCount, recordCount);
  }

  /** Returns the first free range of at least {@code minBytes}, or else the largest. */
  private Gap findGap(long minBytes) {
    Gap largest = new Gap(0, 0);
    long offset = 0;
    for (Map.Entry<Long, Long> granted : sizesByOffset.entrySet()) {
      if (granted.getKey() - offset > largest.byteCount()) {
        largest = new Gap(offset, granted.getKey() - offset);
        if (largest.byteCount() >= minBytes) {
          return largest;
        }
      }
      offset = granted.getKey() + granted.getValue();
    }
    long tailBytes = buffer.byteSize() - offset;
    return tailBytes > largest.byteCount() ? new Gap(offset, tailBytes) : largest;
  }

  private long countRecords(long byteCount) {
    return (long) (byteCount / recordBytes);
  }

  private static long computeBytes(long recordCount, double bytesPerRecord) {
    return (long) (recordCount * bytesPerRecord) + ESTIMATED_HEADER_BYTES;
  }
}
