package com.bilwater.winnow.core.system;

import static com.bilwater.winnow.core.system.NativeFunctions.LINUX;
import static com.bilwater.winnow.core.system.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.bilwater.winnow.runtime.PageCacheModel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Access to the Linux page cache, for which the JDK has no API. Elsewhere it has no effect.
 *
 * <p>In a virtual machine, a page that the cache takes for the first time costs about 10 times the
 * CPU of one that it has just freed. See journal/page-cache.md.
 */
public final class PageCache {
  private static final int O_RDONLY_NONBLOCK_CLOEXEC = 0x80800;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int RWF_NOWAIT = 8;

  private PageCache() {}

  /**
   * Frees the cached pages of a range of {@code file} that have been written to the disk, if the
   * file exists. A {@code byteCount} of 0 extends to the end of the file.
   */
  public static void evictRange(Path file, long offset, long byteCount) {
    if (file.getFileSystem() instanceof PageCacheModel model) {
      model.evictRange(file, offset, byteCount);
      return;
    }
    testFile(file, descriptor -> adviseKernel(descriptor, offset, byteCount, POSIX_FADV_DONTNEED));
  }

  /** Returns whether the bytes of {@code file} at all {@code offsets} can be read without I/O. */
  public static boolean isCached(Path file, long[] offsets) {
    return testFile(
        file,
        descriptor ->
            adviseKernel(descriptor, 0, 0, POSIX_FADV_RANDOM)
                && Arrays.stream(offsets).allMatch(offset -> readCachedByte(descriptor, offset)));
  }

  private static boolean testFile(Path file, IntPredicate test) {
    if (!LINUX || !file.getFileSystem().equals(FileSystems.getDefault())) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      long path = arena.allocateFrom(file.toString()).address();
      int descriptor = (int) Libc.OPEN.invokeExact(path, O_RDONLY_NONBLOCK_CLOEXEC);
      try {
        return descriptor >= 0 && test.test(descriptor);
      } finally {
        int _ = descriptor < 0 ? 0 : (int) Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot access the page cache of " + file, e);
    }
  }

  private static boolean adviseKernel(int descriptor, long offset, long byteCount, int advice) {
    try {
      return (int) Libc.FADVISE.invokeExact(descriptor, offset, byteCount, advice) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call posix_fadvise", e);
    }
  }

  /** Unlike {@code mincore}, this also answers for files that the process may only read. */
  private static boolean readCachedByte(int descriptor, long offset) {
    try (Arena arena = Arena.ofConfined()) {
      long vector = arena.allocateFrom(JAVA_LONG, arena.allocate(1).address(), 1).address();
      return (long) Libc.PREADV2.invokeExact(descriptor, vector, 1, offset, RWF_NOWAIT) == 1;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call preadv2", e);
    }
  }

  /** Linked on first use. */
  private static final class Libc {
    static final MethodHandle OPEN =
        linkFunction(
            "open",
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle FADVISE =
        linkFunction(
            "posix_fadvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle PREADV2 =
        linkFunction(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
    static final MethodHandle CLOSE =
        linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  }
}
