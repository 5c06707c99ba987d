package com.bilwater.winnow.core.memory;

import static com.bilwater.winnow.core.system.NativeFunctions.LINUX;
import static com.bilwater.winnow.core.system.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * Anonymous mappings in the global scope, whose accesses need no liveness check. On Linux they are
 * lazily resident and use transparent huge pages, which cuts the TLB misses of random access;
 * {@link Arena#allocate} would touch every page before {@code madvise} could ask for that.
 */
public final class NativeMemory {
  private static final long PAGE_BYTES = 4 << 10;
  static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_COLLAPSE = 25;

  private NativeMemory() {}

  @SuppressWarnings("restricted")
  static MemorySegment allocatePages(long byteCount) {
    if (!LINUX) {
      return Arena.global().allocate(byteCount, PAGE_BYTES);
    }
    MethodHandle mmap =
        linkFunction(
            "mmap",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    long length = byteCount + HUGE_PAGE_BYTES;
    long address;
    try {
      address =
          (long)
              mmap.invokeExact(
                  0L, length, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call mmap", e);
    }
    if (address == -1) {
      throw new IllegalStateException(
          "Cannot map " + byteCount + " bytes of task memory; lower the memory budget");
    }
    NodeRuntime.getCurrent().addExitAction(() -> unmapPages(address, length));
    return MemorySegment.ofAddress((address + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES)
        .reinterpret(byteCount);
  }

  /**
   * Returns a buffer that is aligned to a page and never freed. One of 2 MiB or more gets huge
   * pages, which halve the CPU time of direct I/O.
   */
  public static MemorySegment allocateBuffer(long byteCount) {
    if (byteCount < HUGE_PAGE_BYTES) {
      return Arena.global().allocate(byteCount, PAGE_BYTES);
    }
    MemorySegment buffer = Arena.global().allocate(byteCount, HUGE_PAGE_BYTES);
    requestHugePages(buffer);
    discardPages(buffer.asSlice(0, byteCount & -HUGE_PAGE_BYTES));
    return buffer;
  }

  static void requestHugePages(MemorySegment segment) {
    if (NodeRuntime.getCurrent().hasNativeAccess()) {
      adviseKernel(segment, MADV_HUGEPAGE);
    }
  }

  static void discardPages(MemorySegment segment) {
    adviseKernel(segment, MADV_DONTNEED);
  }

  /** Asks for a huge page in place of each of {@code ranges} that is wholly resident. */
  static void collapseResidentPages(List<MemorySegment> ranges) {
    MethodHandle mincore =
        linkFunction("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(HUGE_PAGE_BYTES / PAGE_BYTES);
      for (MemorySegment range : ranges) {
        // With larger base pages, the last flags stay 0.
        boolean resident =
            (int) mincore.invokeExact(range.address(), range.byteSize(), flags.address()) == 0;
        for (long index = 0; resident && index < flags.byteSize(); index++) {
          resident = (flags.get(JAVA_BYTE, index) & 1) != 0;
        }
        if (resident) {
          adviseKernel(range, MADV_COLLAPSE);
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call mincore", e);
    }
  }

  private static void unmapPages(long address, long length) {
    MethodHandle munmap =
        linkFunction("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    try {
      int _ = (int) munmap.invokeExact(address, length);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call munmap", e);
    }
  }

  private static void adviseKernel(MemorySegment segment, int advice) {
    if (!LINUX) {
      return;
    }
    MethodHandle madvise =
        linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    try {
      // A kernel without huge pages returns an error, and the mapping works without them.
      int _ = (int) madvise.invokeExact(segment.address(), segment.byteSize(), advice);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise", e);
    }
  }
}
