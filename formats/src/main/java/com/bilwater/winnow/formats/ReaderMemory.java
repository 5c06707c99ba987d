package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The off-heap memory of one read: a task's reservation if that suffices, else its own arena. */
final class ReaderMemory implements AutoCloseable {
  private final @Nullable TaskMemory taskMemory;
  private @Nullable Arena arena;
  private MemorySegment segment = MemorySegment.NULL;
  private long previousAllocatedBytes = -1;

  ReaderMemory(@Nullable TaskMemory taskMemory) {
    this.taskMemory = taskMemory;
  }

  /**
   * Allocates on the first call. A reservation may give fewer than {@code preferredBytes}, but not
   * fewer than a zstd stream needs.
   */
  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  MemorySegment getSegment(long preferredBytes) {
    if (segment.byteSize() > 0) {
      return segment;
    }
    if (taskMemory != null
        && taskMemory.getAvailableBytes() >= ZstdInputStream.MAX_WORKSPACE_BYTES) {
      previousAllocatedBytes = taskMemory.getAllocatedBytes();
      segment =
          taskMemory.allocateBytes(
              "input buffers",
              Math.min(
                  preferredBytes, taskMemory.getAvailableBytes() & -TaskMemory.ALIGNMENT_BYTES));
    } else {
      // Prefetching threads write to it.
      arena = Arena.ofShared();
      segment = arena.allocate(preferredBytes, Long.BYTES);
    }
    return segment;
  }

  @Override
  public void close() {
    if (arena != null) {
      arena.close();
    } else if (taskMemory != null && previousAllocatedBytes >= 0) {
      taskMemory.releaseTo(previousAllocatedBytes);
    }
  }
}
