package com.bilwater.winnow.formats.compression;

import com.bilwater.winnow.core.error.WinnowException;
import java.lang.foreign.MemorySegment;
import java.util.function.Function;

/** Off-heap memory for the buffers of a decoder, allocated as a stack. Not thread-safe. */
public final class Workspace {
  private final MemorySegment memory;
  private final Function<Long, WinnowException> errorFactory;
  private long allocatedBytes;

  /** {@code errorFactory} creates the refusal for a given count of required bytes. */
  public Workspace(MemorySegment memory, Function<Long, WinnowException> errorFactory) {
    this.memory = memory;
    this.errorFactory = errorFactory;
  }

  /** Allocates {@code byteCount} bytes with undefined contents, aligned to 8 bytes. */
  public MemorySegment allocateBytes(long byteCount) {
    if (byteCount > getAvailableBytes()) {
      throw createLimitError(byteCount);
    }
    MemorySegment segment = memory.asSlice(allocatedBytes, byteCount);
    allocatedBytes += (byteCount + Long.BYTES - 1) & -Long.BYTES;
    return segment;
  }

  /** Allocates a replacement, in the memory of {@code segment} if that is the last allocation. */
  MemorySegment reallocateBytes(MemorySegment segment, long byteCount) {
    long offset = segment.address() - memory.address();
    if (offset >= 0 && allocatedBytes - offset - segment.byteSize() < Long.BYTES) {
      allocatedBytes = offset;
    }
    return allocateBytes(byteCount);
  }

  /** Creates the refusal of an input that needs {@code byteCount} more bytes. */
  public WinnowException createLimitError(long byteCount) {
    return errorFactory.apply(allocatedBytes + byteCount);
  }

  /** Returns the segment of which all allocations are slices. */
  public MemorySegment getMemory() {
    return memory;
  }

  public long getAvailableBytes() {
    return memory.byteSize() - allocatedBytes;
  }

  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Frees everything allocated since {@link #getAllocatedBytes} returned {@code byteCount}. */
  public void releaseTo(long byteCount) {
    allocatedBytes = byteCount;
  }
}
