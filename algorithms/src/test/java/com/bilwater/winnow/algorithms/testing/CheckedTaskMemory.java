package com.bilwater.winnow.algorithms.testing;

import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;

/** A reservation that fills allocated and released memory with arbitrary nonzero bytes. */
public final class CheckedTaskMemory implements TaskMemory, AutoCloseable {
  private final Arena arena;
  private final MemorySegment reservation;
  private final SplittableRandom random;
  private long allocatedBytes;

  /** Reserves {@code byteCount} bytes from {@code arena}, which {@link #close} closes. */
  public CheckedTaskMemory(Arena arena, long byteCount, long seed) {
    this.arena = arena;
    reservation = arena.allocate(byteCount, ALIGNMENT_BYTES);
    random = new SplittableRandom(seed);
  }

  @Override
  public MemorySegment allocateBytes(String purpose, long byteCount) {
    long alignedBytes = Math.ceilDiv(byteCount, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
    if (alignedBytes > getAvailableBytes()) {
      throw new IllegalStateException(
          "Allocation '%s' needs %d bytes, but %d of the %d reserved bytes are available"
              .formatted(purpose, alignedBytes, getAvailableBytes(), reservation.byteSize()));
    }
    MemorySegment segment = overwriteBytes(allocatedBytes, byteCount);
    allocatedBytes += alignedBytes;
    return segment;
  }

  private MemorySegment overwriteBytes(long offset, long byteCount) {
    return reservation.asSlice(offset, byteCount).fill((byte) random.nextInt(1, 256));
  }

  @Override
  public long getAvailableBytes() {
    return reservation.byteSize() - allocatedBytes;
  }

  @Override
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  @Override
  public void releaseTo(long remainingBytes) {
    overwriteBytes(remainingBytes, allocatedBytes - remainingBytes);
    allocatedBytes = remainingBytes;
  }

  @Override
  public void close() {
    arena.close();
  }
}
