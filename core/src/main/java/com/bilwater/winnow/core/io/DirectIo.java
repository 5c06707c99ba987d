package com.bilwater.winnow.core.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * File access that bypasses the page cache, and so the CPU time of allocating and copying its
 * pages. See journal/direct-io.md.
 */
public final class DirectIo {
  /** The block size of nearly all file systems. Direct access fails on those with a larger one. */
  public static final int ALIGNMENT_BYTES = 4096;

  private DirectIo() {}

  public static long alignDown(long byteCount) {
    return byteCount & -ALIGNMENT_BYTES;
  }

  public static long alignUp(long byteCount) {
    return alignDown(byteCount + ALIGNMENT_BYTES - 1);
  }

  /**
   * Returns whether {@code position} and the remaining part of {@code bytes} allow direct access.
   */
  public static boolean isAligned(ByteBuffer bytes, long position) {
    return bytes.isDirect()
        && (MemorySegment.ofBuffer(bytes).address() | bytes.remaining() | position)
                % ALIGNMENT_BYTES
            == 0;
  }

  /**
   * Writes the aligned {@code bytes} to an existing file. After a failure, the caller repeats the
   * write through the page cache, which reports the cause if that is the disk.
   */
  public static boolean tryWrite(Path file, ByteBuffer bytes, long position) {
    try (FileChannel channel = openFile(file, Set.of(StandardOpenOption.WRITE))) {
      for (ByteBuffer remainder = bytes.slice(); remainder.hasRemaining(); ) {
        channel.write(remainder, position + remainder.position());
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Reads {@code byteCount} bytes at any {@code position} into the aligned {@code buffer}, and
   * returns their slice of it. That is shorter if the buffer is, and null after a failure, which
   * the caller handles as for {@link #tryWrite}.
   */
  public static @Nullable MemorySegment tryRead(
      Path file, long position, long byteCount, MemorySegment buffer) {
    long offset = position - alignDown(position);
    MemorySegment bytes = buffer.asSlice(offset, Math.min(byteCount, buffer.byteSize() - offset));
    long endOffset = offset + bytes.byteSize();
    try (FileChannel channel = openFile(file, Set.of(StandardOpenOption.READ))) {
      ByteBuffer target = buffer.asSlice(0, alignUp(endOffset)).asByteBuffer();
      return channel.read(target, position - offset) >= endOffset ? bytes : null;
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * Opens a channel whose buffer addresses, sizes and offsets must be multiples of the block size.
   *
   * @throws IOException also if the runtime or the file system has no direct I/O
   */
  public static FileChannel openFile(Path file, Set<? extends OpenOption> options)
      throws IOException {
    try {
      Set<OpenOption> directOptions = new HashSet<>(options);
      // A direct reference gives a compiler warning that cannot be suppressed.
      directOptions.add(
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null));
      return FileChannel.open(file, directOptions);
    } catch (UnsupportedOperationException | ReflectiveOperationException e) {
      throw new IOException("Cannot open " + file + " for direct I/O: " + e, e);
    }
  }
}
