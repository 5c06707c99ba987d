package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.runtime.ScopedLock;
import com.bilwater.winnow.server.node.DirectoryGuard;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the block files that the current catalog has no use for, but does not {@linkplain
 * CatalogTags#isOwned own}. Another catalog may still need them, so only an operator deletes them.
 */
public final class BlockQuarantine {
  private static final Logger LOG = LoggerFactory.getLogger(BlockQuarantine.class);

  /** {@code path} equals {@code originalPath} if the file could not be moved. */
  private record Entry(StoredBlock block, Path originalPath, Path path) {}

  private final ScopedLock lock = new ScopedLock();
  private final Path directory;
  private final DirectoryGuard guard;
  private final Consumer<StoredBlock> onDeleted;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicLong byteCount = new AtomicLong();

  /** Returns the files that an earlier process has quarantined to {@code blockDirectory}. */
  BlockQuarantine(Path blockDirectory, DirectoryGuard guard, Consumer<StoredBlock> onDeleted)
      throws IOException {
    this.guard = guard;
    this.onDeleted = onDeleted;
    directory = blockDirectory.resolve("quarantine");
    if (Files.notExists(directory)) {
      return;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        var _ = tryMoveFile(file, blockDirectory.resolve(file.getFileName()));
      }
    }
  }

  void addFile(StoredBlock block, Path file) {
    try (var _ = lock.acquireLock()) {
      // Unlike Files.createDirectories, this does not recreate an unmounted parent.
      if (tryCreateDirectory()) {
        LOG.info(
            "Unused block files that another catalog may need are kept in {}. Run 'winnow cluster"
                + " purge-quarantine' if 'winnow list' shows the expected jobs",
            directory);
      }
      Path target = directory.resolve(file.getFileName());
      entries.add(new Entry(block, file, tryMoveFile(file, target) ? target : file));
      byteCount.addAndGet(block.getInfo().byteCount());
    }
  }

  /** Moves the files that pass {@code filter} back, and returns their blocks. */
  List<StoredBlock> releaseFiles(Predicate<StoredBlock> filter) {
    try (var _ = lock.acquireLock()) {
      List<StoredBlock> blocks = new ArrayList<>();
      for (Entry entry : entries) {
        if (filter.test(entry.block()) && tryMoveFile(entry.path(), entry.originalPath())) {
          removeEntry(entry);
          blocks.add(entry.block());
        }
      }
      return blocks;
    }
  }

  /**
   * Forgets the files that an operator has deleted, and returns whether there was any. Those of an
   * unmounted disk may return.
   */
  boolean forgetAbsentFiles() {
    try (var _ = lock.acquireLock()) {
      boolean forgotten = false;
      for (Entry entry : entries) {
        if (Files.notExists(entry.path()) && Files.isDirectory(directory.resolveSibling(""))) {
          removeEntry(entry);
          onDeleted.accept(entry.block());
          forgotten = true;
        }
      }
      return forgotten;
    }
  }

  /** Deletes all files, which an operator has requested. */
  BlockMessage.QuarantinePurged deleteFiles() throws IOException {
    try (var _ = lock.acquireLock()) {
      var purged = new BlockMessage.QuarantinePurged(entries.size(), byteCount.get());
      for (Entry entry : entries) {
        guard.requireSameDirectory();
        Files.deleteIfExists(entry.path());
        removeEntry(entry);
        onDeleted.accept(entry.block());
      }
      return purged;
    }
  }

  long getByteCount() {
    return byteCount.get();
  }

  public Stream<StoredBlock> streamBlocks() {
    return entries.stream().map(Entry::block);
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry);
    byteCount.addAndGet(-entry.block().getInfo().byteCount());
  }

  private boolean tryCreateDirectory() {
    try {
      Files.createDirectory(directory);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean tryMoveFile(Path source, Path target) {
    try {
      guard.requireSameDirectory();
      Files.move(source, target);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot move {} to {}: {}", source, target, e.toString());
      return false;
    }
  }
}
