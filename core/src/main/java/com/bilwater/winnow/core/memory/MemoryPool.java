package com.bilwater.winnow.core.memory;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One off-heap arena from which tasks get contiguous reservations. Pages stay mapped between tasks,
 * so each is faulted in at most once, and the arena's size bounds its resident memory.
 *
 * <p>Reserving takes time linear in the number of reservations. The class is thread-safe.
 */
public final class MemoryPool implements AutoCloseable {
  private final MemorySegment arena;
  private final NavigableMap<Long, Long> sizesByOffset = new TreeMap<>();
  private long reservedBytes;

  /** Maps {@code capacityBytes} bytes, which become resident when they are first used. */
  public MemoryPool(long capacityBytes) {
    arena = NativeMemory.allocatePages(TaskMemory.alignSize(capacityBytes));
    NativeMemory.requestHugePages(arena);
  }

  /** Makes up to {@code maxBytes} resident. Call it before the first reservation. */
  public void populatePages(long maxBytes) {
    arena.asSlice(0, Math.min(maxBytes, arena.byteSize())).fill((byte) 0);
  }

  public long getCapacityBytes() {
    return arena.byteSize();
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Reserves the lowest free range of {@code byteCount} bytes; returns null if there is none. */
  public @Nullable MemoryReservation tryReserve(long byteCount) {
    return tryReserve(byteCount, 0, arena.byteSize());
  }

  /** Like {@link #tryReserve(long)}, between two aligned offsets of the arena. */
  public synchronized @Nullable MemoryReservation tryReserve(
      long byteCount, long startOffset, long endOffset) {
    if (byteCount == 0) {
      return new MemoryReservation(this, arena.asSlice(arena.byteSize()));
    }
    long size = TaskMemory.alignSize(byteCount);
    long offset = startOffset;
    for (Map.Entry<Long, Long> reserved : sizesByOffset.entrySet()) {
      if (reserved.getKey() - offset >= size) {
        break;
      }
      offset = Math.max(offset, reserved.getKey() + reserved.getValue());
    }
    if (size > endOffset - offset) {
      return null;
    }
    MemorySegment segment = arena.asSlice(offset, size);
    sizesByOffset.put(offset, size);
    reservedBytes += size;
    return new MemoryReservation(this, segment);
  }

  /** Returns the pages to the operating system. A later access reads zeros; it cannot crash. */
  @Override
  public void close() {
    NativeMemory.discardPages(arena);
  }

  synchronized void releaseSegment(MemorySegment segment) {
    sizesByOffset.remove(segment.address() - arena.address());
    reservedBytes -= segment.byteSize();
  }
}
