package com.bilwater.winnow.simulation.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A regular file of less than 2 GiB. Each dirty page reaches the medium whole or not at all. */
final class FileInode extends Inode {
  static final int PAGE_BYTES = 4096;

  private final BitSet dirtyPages = new BitSet();

  /** Zero beyond {@link #size}. */
  private byte[] cachedBytes = new byte[0];

  private int size;
  private boolean syncFailed;
  private byte[] durableBytes = cachedBytes;

  /** Whether a directory has an entry for the file, so that it counts against the capacity. */
  boolean linked = true;

  @Nullable SimulatedFileLock lock;

  FileInode(long number, long modifiedMillis) {
    super(number, modifiedMillis);
  }

  @Override
  long getSize() {
    return size;
  }

  int readBytes(ByteBuffer destination, long position) {
    if (position >= size) {
      return destination.hasRemaining() ? -1 : 0;
    }
    int byteCount = (int) Math.min(destination.remaining(), size - position);
    destination.put(cachedBytes, (int) position, byteCount);
    return byteCount;
  }

  void writeBytes(ByteBuffer source, long position) {
    int end = Math.toIntExact(position + source.remaining());
    if (end > cachedBytes.length) {
      cachedBytes = Arrays.copyOf(cachedBytes, Math.max(end, 2 * cachedBytes.length));
    }
    markDirty((int) position, end);
    source.get(cachedBytes, (int) position, source.remaining());
    size = Math.max(size, end);
  }

  void truncateBytes(int newSize) {
    markDirty(newSize, size);
    Arrays.fill(cachedBytes, newSize, size, (byte) 0);
    size = newSize;
  }

  @Override
  long syncChanges() {
    long byteCount = (long) dirtyPages.cardinality() * PAGE_BYTES;
    writeDirtyPages(size);
    return byteCount;
  }

  @Override
  void failSync() {
    syncFailed = true;
    dirtyPages.clear();
  }

  /** Makes later reads of the clean pages in a range return what the medium has. */
  void evictCleanPages(long start, long end) {
    for (long offset = Math.ceilDiv(start, PAGE_BYTES) * PAGE_BYTES;
        offset < Math.min(end, size);
        offset += PAGE_BYTES) {
      int pageStart = (int) offset;
      if (!dirtyPages.get(pageStart / PAGE_BYTES)) {
        int pageEnd = Math.min(pageStart + PAGE_BYTES, size);
        Arrays.fill(cachedBytes, pageStart, pageEnd, (byte) 0);
        int length = Math.min(pageEnd, durableBytes.length) - pageStart;
        if (length > 0) {
          System.arraycopy(durableBytes, pageStart, cachedBytes, pageStart, length);
        }
      }
    }
  }

  /** Returns whether the medium lacks bytes after an fsync, because an earlier one has failed. */
  boolean differsFromMedium() {
    return syncFailed && !Arrays.equals(cachedBytes, 0, size, durableBytes, 0, durableBytes.length);
  }

  @Override
  void losePower(RandomGenerator random, double survivalProbability) {
    for (int page : dirtyPages.stream().toArray()) {
      dirtyPages.set(page, random.nextDouble() < survivalProbability);
    }
    int minSize = Math.min(size, durableBytes.length);
    int maxSize = Math.max(size, durableBytes.length);
    // The size is metadata, so it can be newer than the pages, which then read as zeros.
    size =
        switch (random.nextInt(4)) {
          case 0 -> durableBytes.length;
          case 1 -> random.nextInt(minSize, maxSize + 1);
          default -> size;
        };
    writeDirtyPages(size);
    cachedBytes = durableBytes.clone();
  }

  private void markDirty(int start, int end) {
    dirtyPages.set(start / PAGE_BYTES, Math.ceilDiv(end, PAGE_BYTES));
  }

  private void writeDirtyPages(int durableSize) {
    if (durableBytes.length != durableSize) {
      durableBytes = Arrays.copyOf(durableBytes, durableSize);
    }
    int end = Math.min(durableSize, cachedBytes.length);
    for (int page : dirtyPages.stream().toArray()) {
      int offset = page * PAGE_BYTES;
      if (offset < end) {
        int length = Math.min(PAGE_BYTES, end - offset);
        System.arraycopy(cachedBytes, offset, durableBytes, offset, length);
      }
    }
    dirtyPages.clear();
  }
}
