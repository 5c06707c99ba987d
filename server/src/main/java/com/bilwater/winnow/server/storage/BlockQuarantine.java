package com.bilwater.winnow.server.storage;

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
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the {@linkplain BlockDirectory#isLegacy legacy} block files that a catalog has no use for.
 * Nothing names their own catalog, which may be another one that still needs them. Their space
 * counts as free, and a write that needs it evicts them.
 */
final class BlockQuarantine {
  private static final Logger LOG = LoggerFactory.getLogger(BlockQuarantine.class);

  /** {@code path} equals {@code originalPath} if the file could not be moved. */
  private record Entry(StoredBlock block, Path originalPath, Path path) {}

  private final Path directory;
  private final DirectoryGuard guard;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicLong byteCount = new AtomicLong();

  /** Returns the files that an earlier process has quarantined to {@code blockDirectory}. */
  BlockQuarantine(Path blockDirectory, DirectoryGuard guard) throws IOException {
    this.guard = guard;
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

  synchronized void addFile(StoredBlock block, Path file) {
    // Unlike Files.createDirectories, this does not recreate an unmounted parent.
    if (directory.toFile().mkdir()) {
      LOG.info("Unused block files from before release 3.0.0 are kept in {}", directory);
    }
    Path target = directory.resolve(file.getFileName());
    entries.add(new Entry(block, file, tryMoveFile(file, target) ? target : file));
    byteCount.addAndGet(block.getInfo().byteCount());
  }

  /** Moves the files back, and returns their blocks. */
  synchronized List<StoredBlock> releaseFiles() {
    List<StoredBlock> blocks = new ArrayList<>();
    for (Entry entry : entries) {
      if (tryMoveFile(entry.path(), entry.originalPath())) {
        removeEntry(entry);
        blocks.add(entry.block());
      }
    }
    return blocks;
  }

  /** Deletes one file, if there is any. */
  synchronized void evictFile() throws IOException {
    Entry entry = entries.peek();
    if (entry == null) {
      return;
    }
    guard.requireSameDirectory();
    Files.deleteIfExists(entry.path());
    removeEntry(entry);
  }

  void evictAllFiles() throws IOException {
    while (!entries.isEmpty()) {
      evictFile();
    }
  }

  long getByteCount() {
    return byteCount.get();
  }

  /** Returns the job id of each file. */
  LongStream streamJobIds() {
    return entries.stream().mapToLong(entry -> entry.block().getKey().jobId());
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry);
    byteCount.addAndGet(-entry.block().getInfo().byteCount());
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
