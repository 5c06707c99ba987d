package com.bilwater.winnow.stores.local;

import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.io.DirectIo;
import com.bilwater.winnow.core.system.PageCache;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a local file. A source is read once, so a file that was not in the page cache stays out of
 * it: long aligned reads are direct, and other sequential ones free the pages behind them. A file
 * that was cached stays so, for its other readers.
 */
public final class LocalFileSource implements ByteSource {
  /**
   * A multiple of the largest folio, because the kernel keeps folios that a range only overlaps.
   */
  private static final long EVICTION_BYTES = 4 << 20;

  /** A direct read gets no read-ahead from the kernel. */
  private static final int MIN_DIRECT_BYTES = 1 << 20;

  private static final int PROBE_COUNT = 4;
  private static final String INODE_SEPARATOR = "@";

  private final InputFile file;
  private final Path path;
  private final FileChannel channel;

  /** Null for a small file, or if direct I/O has failed. */
  private @Nullable FileChannel directChannel;

  private boolean readsDirectly;

  /** The range that has been read sequentially since the last eviction. */
  private long rangeStart;

  private long rangeEnd;
  private @Nullable Boolean initiallyCached;

  /** Opens {@code file} at {@code path}, which has no symbolic links. */
  LocalFileSource(InputFile file, Path path) throws IOException {
    this.file = file;
    this.path = path;
    channel = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
    if (file.sizeBytes() >= EVICTION_BYTES) {
      try {
        directChannel =
            DirectIo.openFile(path, Set.of(StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS));
      } catch (IOException _) {
        // The file system has no direct I/O.
      }
    }
  }

  /**
   * Appends a hash of the device and inode to the version. That identifies a file among the workers
   * of one host, but may differ between the hosts that share a file system.
   */
  public static InputFile addInode(InputFile file) {
    try {
      Object key =
          Files.readAttributes(NodeRuntime.parsePath(file.location()), BasicFileAttributes.class)
              .fileKey();
      String hash = Integer.toUnsignedString(Objects.hashCode(key), Character.MAX_RADIX);
      return new InputFile(
          file.location(), file.sizeBytes(), file.version() + INODE_SEPARATOR + hash);
    } catch (NoSuchFileException _) {
      throw InputErrors.createChanged(file);
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    }
  }

  /** Returns the file without its inode and change time, which no copy can preserve. */
  public static InputFile removeInode(InputFile file) {
    return new InputFile(
        file.location(), file.sizeBytes(), file.version().split(INODE_SEPARATOR, 2)[0]);
  }

  @Override
  public int readBytes(long position, ByteBuffer target) throws IOException {
    if (directChannel != null
        && (readsDirectly || target.remaining() >= MIN_DIRECT_BYTES)
        && DirectIo.isAligned(target, position)
        && !wasCached()) {
      readsDirectly = true;
      try {
        return directChannel.read(target, position);
      } catch (IOException _) {
        // If the cause is the disk, the ordinary read reports it.
        directChannel.close();
        directChannel = null;
      }
    }
    int byteCount = channel.read(target, position);
    rangeStart = position == rangeEnd ? rangeStart : position;
    rangeEnd = position + Math.max(0, byteCount);
    long evictionEnd = rangeEnd / EVICTION_BYTES * EVICTION_BYTES;
    if (evictionEnd - rangeStart >= EVICTION_BYTES) {
      if (!wasCached()) {
        PageCache.evictRange(path, rangeStart, evictionEnd - rangeStart);
      }
      rangeStart = evictionEnd;
    }
    return byteCount;
  }

  /** A probe reads its page, so each source probes other offsets. */
  private boolean wasCached() {
    if (initiallyCached == null) {
      long[] offsets =
          NodeRuntime.getCurrent()
              .getRandom()
              .longs(PROBE_COUNT, 0, Math.max(rangeEnd, file.sizeBytes()))
              .toArray();
      initiallyCached = PageCache.isCached(path, offsets);
    }
    return initiallyCached;
  }

  @Override
  public void checkUnchanged() throws IOException {
    try {
      InputFile current = LocalInputFiles.describeFile(NodeRuntime.parsePath(file.location()));
      current = file.version().contains(INODE_SEPARATOR) ? addInode(current) : current;
      current = ChangeTimes.isInVersion(file) ? ChangeTimes.addToVersion(current) : current;
      if (current.sizeBytes() != file.sizeBytes() || !current.version().equals(file.version())) {
        throw InputErrors.createChanged(file);
      }
    } catch (NoSuchFileException _) {
      throw InputErrors.createChanged(file);
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (directChannel != null) {
        directChannel.close();
      }
    }
  }
}
