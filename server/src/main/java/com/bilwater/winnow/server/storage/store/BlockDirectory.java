package com.bilwater.winnow.server.storage.store;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.DirectIo;
import com.bilwater.winnow.core.io.DiskPermit;
import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.core.system.PageCache;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.server.node.DirectoryGuard;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of block files, and their disk usage.
 *
 * <p>A file name ends in a number that no other file has, so deleting a block never races with
 * writing it again. Files are written under their final name: the trailer marks them complete.
 */
public final class BlockDirectory {
  /** The name of the directory within a worker's data directory. */
  public static final String NAME = "blocks";

  private static final Logger LOG = LoggerFactory.getLogger(BlockDirectory.class);
  private static final long MIN_EVICTED_BYTES = 1 << 20;

  /** Blocks leave a part of the file system to logs and to a coordinator that shares it. */
  private static final long MAX_HEADROOM_BYTES = 64 << 20;

  private static final int HEADROOM_DIVISOR = 20;
  private static final String SUFFIX = ".block";
  private static final Pattern FILE_NAME =
      Pattern.compile("job(-?\\d{1,18})-([0-9a-f]{1,16})-(\\d{1,18})\\.block");

  private final Path path;
  private final CatalogTags tags = new CatalogTags();
  private final CapLedger ledger = new CapLedger();
  private final BlockQuarantine quarantine;
  private final DirectoryGuard guard;
  private final @Nullable Object initialFileKey;
  private final FileStore fileStore;
  private final long maxBytes;
  private final long headroomBytes;
  private final long sharedDeviceId;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong lastSequenceNumber = new AtomicLong();
  private final Map<Path, StoredBlock> undeletedFiles = new ConcurrentHashMap<>();

  /** The owner of a charge in the ledger. */
  private record FileId(long blockId, long fileNumber) {}

  /** A complete block file. */
  public record BlockFile(Path path, long jobId, BlockInfo info) {}

  public BlockDirectory(Path path, long maxBytes) throws IOException {
    this.path = path.toAbsolutePath();
    this.maxBytes = maxBytes;
    guard = DirectoryGuard.createForParent(path);
    Files.createDirectories(path);
    DurableFiles.syncPath(requireNonNull(this.path.getParent()));
    guard.watchPath(this.path);
    quarantine = new BlockQuarantine(this.path, guard, block -> setCharge(block, 0));
    initialFileKey = readFileKey(path);
    fileStore = Files.getFileStore(path);
    headroomBytes = Math.min(MAX_HEADROOM_BYTES, fileStore.getTotalSpace() / HEADROOM_DIVISOR);
    sharedDeviceId = maxBytes == Long.MAX_VALUE ? (long) Files.getAttribute(path, "unix:dev") : 0;
  }

  /** Lists the complete block files in {@code directory}, which a worker may be using. */
  public static List<BlockFile> listBlockFiles(Path directory) throws IOException {
    return scanFiles(directory, _ -> {}, _ -> {});
  }

  /**
   * Returns the blocks of an earlier process, and deletes incomplete and misnamed files.
   *
   * @param unreadableBlockConsumer receives the blocks whose file the operating system fails to
   *     read
   */
  List<StoredBlock> recoverBlocks(Consumer<StoredBlock> unreadableBlockConsumer)
      throws IOException {
    List<StoredBlock> blocks = new ArrayList<>();
    List<Path> invalidFiles = new ArrayList<>();
    Consumer<Path> unreadableFileConsumer =
        file -> {
          Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
          if (name.matches()) {
            long byteCount = readSizeOfPresentFile(file);
            BlockInfo info =
                new BlockInfo(Long.parseUnsignedLong(name.group(2), 16), 0, byteCount, false);
            StoredBlock block =
                registerFile(Long.parseLong(name.group(1)), info, Long.parseLong(name.group(3)));
            setCharge(block, CapLedger.UNKNOWN_RECORDS);
            unreadableBlockConsumer.accept(block);
          }
        };
    for (BlockFile file : scanFiles(path, invalidFiles::add, unreadableFileConsumer)) {
      Matcher name = FILE_NAME.matcher(String.valueOf(file.path().getFileName()));
      long fileNumber = name.matches() ? Long.parseLong(name.group(3)) : 0;
      BlockKey key = new BlockKey(file.jobId(), file.info().blockId());
      if (getFilePath(key, fileNumber).equals(file.path())) {
        blocks.add(registerFile(file.jobId(), file.info(), fileNumber));
      } else {
        invalidFiles.add(file.path());
      }
    }
    for (Path file : invalidFiles) {
      LOG.info("Deleting the incomplete or invalid block file {}", file);
      deleteIfPresent(file);
    }
    return blocks;
  }

  /** Returns at least 1, also after an error, because a size of 0 marks an absent file. */
  private static long readSizeOfPresentFile(Path file) {
    try {
      return Math.max(1, Files.size(file));
    } catch (IOException _) {
      return 1;
    }
  }

  private StoredBlock registerFile(long jobId, BlockInfo info, long fileNumber) {
    usedBytes.addAndGet(info.byteCount());
    lastSequenceNumber.accumulateAndGet(CatalogTags.getSequenceNumber(fileNumber), Math::max);
    StoredBlock block = new StoredBlock(jobId, info, fileNumber, false, false);
    chargeFile(block);
    return block;
  }

  public CapLedger getLedger() {
    return ledger;
  }

  /** Makes the charge of a file its capped records, until the file is unlinked. */
  void chargeFile(StoredBlock block) {
    setCharge(block, block.getInfo().capped() ? block.getInfo().recordCount() : 0);
  }

  private void setCharge(StoredBlock block, long recordCount) {
    BlockKey key = block.getKey();
    ledger.setCharge(key.jobId(), new FileId(key.blockId(), block.getFileNumber()), recordCount);
  }

  /** Calls {@link CapLedger#reserveRecords} for a file that is being written. */
  long reserveRecords(BlockKey key, long fileNumber, long minRecords, long maxRecords) {
    return ledger.reserveRecords(
        key.jobId(), new FileId(key.blockId(), fileNumber), minRecords, maxRecords);
  }

  /** Corrects the usage by the size of a file that was unreadable at start, or absent. */
  void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  /**
   * Returns false while the path is absent or leads to another directory, such as a mount point.
   */
  boolean isAttached() {
    try {
      return Objects.equals(initialFileKey, readFileKey(path));
    } catch (IOException _) {
      return false;
    }
  }

  private static @Nullable Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  CatalogTags getTags() {
    return tags;
  }

  public BlockQuarantine getQuarantine() {
    return quarantine;
  }

  void quarantineFile(StoredBlock block) {
    quarantine.addFile(block, getFilePath(block));
    usedBytes.addAndGet(-block.getInfo().byteCount());
  }

  long allocateFileNumber() {
    return tags.createFileNumber(lastSequenceNumber.incrementAndGet());
  }

  Path getFilePath(BlockKey key, long fileNumber) {
    return path.resolve(
        "job" + key.jobId() + "-" + Long.toHexString(key.blockId()) + "-" + fileNumber + SUFFIX);
  }

  Path getFilePath(StoredBlock block) {
    return getFilePath(block.getKey(), block.getFileNumber());
  }

  FileChannel openFile(Path file, OpenOption... options) throws IOException {
    guard.requireSameDirectory();
    return FileChannel.open(file, options);
  }

  /** Accounts for {@code byteCount} bytes before they are written. */
  void reserveBytes(long byteCount) throws IOException {
    if (fileStore.getUsableSpace() - byteCount < headroomBytes) {
      throw new IOException("No space left on device");
    }
    long quarantinedBytes = quarantine.getByteCount();
    if (usedBytes.addAndGet(byteCount) + quarantinedBytes > maxBytes) {
      throw new IOException(
          "%d more bytes exceed the limit of %d, of which %d are used"
              .formatted(byteCount, maxBytes, usedBytes.addAndGet(-byteCount) + quarantinedBytes));
    }
  }

  /** Deletes a file and releases its reservation, or leaves that to {@link #retryDeletions}. */
  void deleteFile(StoredBlock block) {
    Path file = getFilePath(block);
    try {
      unlinkFile(file, block);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}, which will be retried: {}", file, e.toString());
      undeletedFiles.put(file, block);
    }
  }

  /** Returns the job's files that are quarantined, or whose unlink has failed. */
  List<StoredBlock> listUndeletedBlocks(long jobId) {
    return Stream.concat(undeletedFiles.values().stream(), quarantine.streamBlocks())
        .filter(block -> block.getKey().jobId() == jobId)
        .toList();
  }

  /** Repeats the deletions that have failed. Only one thread may call it. */
  void retryDeletions(Runnable onDeleted) {
    undeletedFiles.forEach(
        (file, block) -> {
          try {
            unlinkFile(file, block);
            undeletedFiles.remove(file);
            onDeleted.run();
          } catch (IOException e) {
            LOG.debug("Cannot delete {}", file, e);
          }
        });
  }

  private void unlinkFile(Path file, StoredBlock block) throws IOException {
    try (DiskPermit _ = DiskPermit.acquirePermit()) {
      guard.requireSameDirectory();
      if (!deleteIfPresent(file)) {
        // During a remount the file is absent with its directory, and both return.
        if (!isAttached()) {
          throw new NoSuchFileException(path.toString());
        }
        guard.requireSameDirectory();
        deleteIfPresent(file);
      }
      usedBytes.addAndGet(-block.getInfo().byteCount());
      setCharge(block, 0);
    }
  }

  private static boolean deleteIfPresent(Path file) throws IOException {
    boolean deleted = Files.deleteIfExists(file);
    NodeCounter.DELETED_BLOCK_FILES.addCount(deleted ? 1 : 0);
    return deleted;
  }

  /** Frees the page cache of a large, fsynced block. A small one is not worth a later disk read. */
  public void evictBlock(StoredBlock block) {
    if (block.getInfo().byteCount() >= MIN_EVICTED_BYTES) {
      PageCache.evictRange(getFilePath(block), 0, 0);
    }
  }

  boolean tryWriteDirectly(Path file, ByteBuffer bytes, long position) throws IOException {
    guard.requireSameDirectory();
    return DirectIo.tryWrite(file, bytes, position);
  }

  /** Calls {@link DirectIo#tryRead} for the file of {@code block}. */
  public @Nullable MemorySegment tryReadDirectly(
      StoredBlock block, long position, long byteCount, MemorySegment buffer) throws IOException {
    try (DiskPermit _ = DiskPermit.acquirePermit()) {
      return DirectIo.tryRead(getFilePath(block), position, byteCount, buffer);
    }
  }

  void syncEntries() throws IOException {
    DurableFiles.syncPath(path, DurableFiles.Purpose.DIRECTORY);
    guard.requireSameDirectory();
  }

  public void requireNoBlockFiles() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "job*")) {
      if (files.iterator().hasNext()) {
        throw new IOException(path + " still has block files");
      }
    }
    syncEntries();
  }

  /** Returns the device of the file system, or 0 if the directory has a size limit of its own. */
  public long getSharedDeviceId() {
    return sharedDeviceId;
  }

  public long getUsedBytes() {
    return usedBytes.get() + quarantine.getByteCount();
  }

  public long getFreeBytes() {
    return Math.max(0, getSignedFreeBytes());
  }

  /** Returns the free space or, if negative, the bytes to delete before any write can succeed. */
  public long getSignedFreeBytes() {
    try {
      return Math.min(maxBytes - getUsedBytes(), fileStore.getUsableSpace() - headroomBytes);
    } catch (IOException e) {
      LOG.debug("Cannot read the free space of {}", path, e);
      return 0;
    }
  }

  /** Returns the failure of a write or an fsync. */
  WinnowException createWriteFailure(BlockKey key, IOException cause) {
    Waits.checkInterrupt(cause);
    return new WinnowException(
        ErrorCode.INSUFFICIENT_DISK,
        "Cannot store %s in %s: %s; free disk space or add workers"
            .formatted(key, path, cause.getMessage()),
        cause);
  }

  private static List<BlockFile> scanFiles(
      Path directory, Consumer<Path> invalidFileConsumer, Consumer<Path> unreadableFileConsumer)
      throws IOException {
    List<BlockFile> files = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : paths) {
        try (FileChannel channel = FileChannel.open(file)) {
          BlockTrailer trailer = BlockTrailer.readFrom(channel);
          files.add(new BlockFile(file, trailer.getKey().jobId(), trailer.getInfo()));
        } catch (CorruptBlockException | NoSuchFileException e) {
          invalidFileConsumer.accept(file);
        } catch (IOException e) {
          Waits.checkInterrupt(e);
          LOG.warn("Skipping the unreadable block file {}: {}", file, e.toString());
          unreadableFileConsumer.accept(file);
        }
      }
    }
    return files;
  }
}
