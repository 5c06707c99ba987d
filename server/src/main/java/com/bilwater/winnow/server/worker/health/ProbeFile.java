package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.core.io.DirectIo;
import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that a {@link DiskProber} writes, fsyncs and reads. Not thread-safe. */
final class ProbeFile {
  static final String FILE_NAME = "disk-probe";

  private static final Logger LOG = LoggerFactory.getLogger(ProbeFile.class);
  private static final int MIN_PAGE_BYTES = 4096;

  /** Direct I/O transfers whole blocks, so a file system with larger ones is probed without it. */
  private static final int MAX_PAGE_BYTES = 128 << 10;

  private static final long MEMORY_BYTES_PER_CHUNK_BYTE = 4096;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** A disk with less space may reject writes for that reason, which drivers handle. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  /** The file exceeds this size only if that leaves {@link #MIN_FREE_BYTES}. */
  private static final long SMALL_FILE_BYTES = 1 << 20;

  /** The properties of the directory's file system, which a test replaces. */
  interface FileSystemInfo {
    long getBlockBytes() throws IOException;

    long getUsableBytes() throws IOException;
  }

  private record MountedFileSystem(Path directory) implements FileSystemInfo {
    @Override
    public long getBlockBytes() throws IOException {
      return Files.getFileStore(directory).getBlockSize();
    }

    @Override
    public long getUsableBytes() throws IOException {
      return Files.getFileStore(directory).getUsableSpace();
    }
  }

  private final Path directory;
  private final Path file;
  private final Path blockDirectory;
  private final boolean blockDirectoryExpected;
  private final long memoryBytes;
  private final FileSystemInfo fileSystem;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private int pageBytes;
  private boolean directIoSupported = true;

  /** False after an error, because another file system may have been mounted. */
  private boolean alignmentKnown;

  /** Creates no file yet. The buffer takes 1/4,096 of {@code memoryBytes}, and at least a page. */
  ProbeFile(Path directory, long memoryBytes) {
    this(directory, memoryBytes, new MountedFileSystem(directory));
  }

  ProbeFile(Path directory, long memoryBytes, FileSystemInfo fileSystem) {
    this.directory = directory;
    this.memoryBytes = memoryBytes;
    this.fileSystem = fileSystem;
    file = directory.resolve(FILE_NAME);
    blockDirectory = directory.resolve(BlockDirectory.NAME);
    blockDirectoryExpected = Files.isDirectory(blockDirectory);
  }

  /**
   * Extends the file to {@code fileBytes} if there is space, overwrites its first page, and reads
   * that page or the whole file. It then creates and deletes a file among the blocks.
   *
   * @param sync whether to fsync the page even if it is written past the page cache
   * @param onCallReturned runs after each read, write and fsync
   * @return the error, or null if the disk works or is merely full
   */
  @Nullable String probeDisk(
      long fileBytes, boolean fullRead, boolean sync, Runnable onCallReturned) {
    // The mount point of an unmounted disk accepts the probe file, but no block.
    if (blockDirectoryExpected && Files.notExists(blockDirectory)) {
      return blockDirectory + " does not exist";
    }
    try {
      if (!alignmentKnown) {
        alignBuffer();
      }
      writeAndReadFile(fileBytes, fullRead, sync, onCallReturned);
      if (blockDirectoryExpected) {
        // A corrupt or unwritable directory rejects new files, although existing ones work.
        Files.deleteIfExists(Files.write(blockDirectory.resolve(FILE_NAME), new byte[0]));
        onCallReturned.run();
      }
      return null;
    } catch (IOException e) {
      LOG.debug("The disk probe failed", e);
      alignmentKnown = false;
      if (!Files.isDirectory(directory)) {
        return directory + " does not exist";
      }
      return isFullAndReadable() ? null : e.getMessage();
    }
  }

  private void alignBuffer() throws IOException {
    long blockBytes;
    try {
      blockBytes = fileSystem.getBlockBytes();
    } catch (IOException e) {
      if (pageBytes == 0) {
        throw e;
      }
      // Without a free file descriptor this is "Mount point not found". The probe names the cause.
      LOG.debug("Keeping the alignment of {} bytes", pageBytes, e);
      return;
    }
    boolean alignable = blockBytes <= MAX_PAGE_BYTES && Long.bitCount(blockBytes) == 1;
    directIoSupported &= alignable;
    int newPageBytes = alignable ? Math.max(MIN_PAGE_BYTES, (int) blockBytes) : MIN_PAGE_BYTES;
    if (newPageBytes != pageBytes) {
      pageBytes = newPageBytes;
      int maxBytes =
          Math.clamp(memoryBytes / MEMORY_BYTES_PER_CHUNK_BYTE, pageBytes, MAX_CHUNK_BYTES);
      chunk = Arena.ofAuto().allocate(maxBytes - maxBytes % pageBytes, pageBytes).asByteBuffer();
    }
    alignmentKnown = true;
  }

  private void writeAndReadFile(
      long maxBytes, boolean fullRead, boolean sync, Runnable onCallReturned) throws IOException {
    try (FileChannel channel =
        openFile(
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE))) {
      long storedBytes = channel.size();
      long fileBytes = limitFileBytes(maxBytes, storedBytes);
      for (long position = storedBytes / chunk.capacity() * chunk.capacity();
          position < fileBytes;
          position += chunk.capacity()) {
        // Storage below the file system may not store zeros.
        RandomGenerator random = NodeRuntime.getCurrent().getRandom();
        chunk.clear();
        while (chunk.hasRemaining()) {
          chunk.putLong(random.nextLong());
        }
        channel.write(chunk.flip(), position);
        onCallReturned.run();
      }
      channel.write(chunk.clear().limit(pageBytes), 0);
      onCallReturned.run();
      if (sync || !directIoSupported) {
        DurableFiles.syncChannel(channel, false, DurableFiles.Purpose.PROBE);
        onCallReturned.run();
      }
      for (long position = 0; position < (fullRead ? fileBytes : 1); position += chunk.capacity()) {
        channel.read(chunk.clear().limit(fullRead ? chunk.capacity() : pageBytes), position);
        onCallReturned.run();
      }
    }
  }

  private long limitFileBytes(long maxBytes, long storedBytes) throws IOException {
    long allowedBytes = Math.max(SMALL_FILE_BYTES, storedBytes);
    return maxBytes <= allowedBytes
            || fileSystem.getUsableBytes() - (maxBytes - storedBytes) >= MIN_FREE_BYTES
        ? maxBytes
        : allowedBytes;
  }

  /** An exception has no error number, so a read tells a full disk from a failed one. */
  private boolean isFullAndReadable() {
    try {
      if (fileSystem.getUsableBytes() >= MIN_FREE_BYTES) {
        return false;
      }
      readFirstPage();
      return true;
    } catch (IOException e) {
      LOG.debug("Cannot read from {}", directory, e);
      return false;
    }
  }

  /** Reads the directory instead if the disk had no space to create the file. */
  private void readFirstPage() throws IOException {
    try (FileChannel channel = openFile(Set.of(StandardOpenOption.READ))) {
      channel.read(chunk.clear().limit(pageBytes), 0);
    } catch (NoSuchFileException e) {
      try (DirectoryStream<Path> _ = Files.newDirectoryStream(directory)) {
        LOG.debug("{} does not exist", file, e);
      }
    }
  }

  private FileChannel openFile(Set<OpenOption> options) throws IOException {
    if (directIoSupported) {
      try {
        return DirectIo.openFile(file, options);
      } catch (IOException e) {
        FileChannel.open(file, options).close();
        LOG.info(
            "Disk probes read from the page cache, because {} has no direct I/O: {}",
            file,
            e.toString());
        directIoSupported = false;
      }
    }
    return FileChannel.open(file, options);
  }
}
