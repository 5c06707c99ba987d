package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import java.lang.foreign.MemorySegment;

/**
 * Divides a reader's buffer and record limit into equal slots, one per fetch. Page sizes are not
 * known in advance, so the slots start small and are enlarged when a page does not fit.
 *
 * <p>That repeats a request while the consumer waits, which a merge would do for one run after
 * another. So limits that may hold only one page start as one slot, which is divided in two after
 * the first fetch if both halves hold its first page and many records.
 */
final class BufferSlots {
  /** At most 64, the width of {@link #freeSlotMask}. */
  private static final int MAX_SLOT_COUNT = FetchExecutor.MAX_CONCURRENT_FETCHES;

  // A request costs about as much CPU time as transferring this many bytes, or using this many
  // records.
  private static final int MAX_INITIAL_SLOT_BYTES = 1024 * 1024;
  private static final int MAX_INITIAL_SLOT_RECORDS = 32 * 1024;

  private static final int ESTIMATED_RECORD_BYTES = 24;

  private final MemorySegment buffer;
  private final long maxRecords;
  private int slotCount;
  private long freeSlotMask;
  private boolean provisional;
  private long slotRecords;
  private double recordBytes = ESTIMATED_RECORD_BYTES;

  /** Creates slots that hold a slice of {@code meanSliceRecords}, as far as the limits allow. */
  BufferSlots(MemorySegment buffer, long maxRecords, long meanSliceRecords) {
    this.buffer = buffer;
    this.maxRecords = maxRecords;
    long sliceBytes =
        Math.clamp(meanSliceRecords * ESTIMATED_RECORD_BYTES, 1024, MAX_INITIAL_SLOT_BYTES);
    long sliceRecords = Math.clamp(meanSliceRecords, 1, MAX_INITIAL_SLOT_RECORDS);
    divideBuffer(Math.clamp(countSlots(sliceBytes, sliceRecords), 1, MAX_SLOT_COUNT), 1);
    provisional = slotCount == 1;
  }

  /** Frees all slots and makes each hold {@code page}. */
  void enlargeSlots(PageRange page) {
    if (page.byteCount() > buffer.byteSize()) {
      throw new IllegalArgumentException(
          "A page has %d bytes but the reader's bufferBytes is %d"
              .formatted(page.byteCount(), buffer.byteSize()));
    }
    long count = countSlots(page.byteCount(), page.recordCount());
    divideBuffer(Math.clamp(count, 1, slotCount), page.recordCount());
  }

  int getSlotCount() {
    return slotCount;
  }

  int getFreeCount() {
    return Long.bitCount(freeSlotMask);
  }

  int acquireSlot() {
    int slot = Long.numberOfTrailingZeros(freeSlotMask);
    freeSlotMask &= freeSlotMask - 1;
    return slot;
  }

  /** Frees a slot that holds verified pages. */
  void releaseSlot(int slot) {
    freeSlotMask |= 1L << slot;
    if (provisional) {
      long count = countSlots(PageFormat.getByteCount(buffer, 0), MAX_INITIAL_SLOT_RECORDS);
      divideBuffer(Math.clamp(count, 1, 2), 1);
    }
  }

  MemorySegment getSegment(int slot) {
    return buffer.asSlice(slot * getSlotBytes(), getSlotBytes());
  }

  long getSlotBytes() {
    return buffer.byteSize() / slotCount;
  }

  long getSlotRecords() {
    return slotRecords;
  }

  /** Updates the record size that {@link #estimateSlotCount} assumes. */
  void observeRange(PageRange range) {
    recordBytes = (double) range.byteCount() / range.recordCount();
  }

  long estimateSlotCount(long recordCount) {
    long byBytes = (long) Math.ceil(recordCount * recordBytes / Math.max(1, getSlotBytes()));
    return Math.max(byBytes, Math.ceilDiv(recordCount, slotRecords));
  }

  private long countSlots(long byteCount, long recordCount) {
    return Math.min(buffer.byteSize() / byteCount, maxRecords / recordCount);
  }

  private void divideBuffer(int count, long minSlotRecords) {
    slotCount = count;
    provisional = false;
    freeSlotMask = (1L << count) - 1;
    slotRecords = Math.max(maxRecords / count, minSlotRecords);
  }
}
