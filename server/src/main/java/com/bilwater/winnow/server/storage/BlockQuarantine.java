package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.server.node.DirectoryGuard;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the block files that a catalog has no use for, but that lack its {@linkplain CatalogTags
 * tag}. Another catalog may still need them. If their tag is confirmed, their space counts as free,
 * and a write that needs it evicts them. The others are protected: only an operator deletes them.
 */
final class BlockQuarantine {
  private static final Logger LOG = LoggerFactory.getLogger(BlockQuarantine.class);

  /** {@code path} equals {@code originalPath} if the file could not be moved. */
  private record Entry(StoredBlock block, Path originalPath, Path path) {}

  private final Path directory;
  private final DirectoryGuard guard;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final CatalogTags tags;
  private final Map<Long, Long> byteCountsByTag = new ConcurrentHashMap<>();

  /** Returns the files that an earlier process has quarantined to {@code blockDirectory}. */
  BlockQuarantine(Path blockDirectory, DirectoryGuard guard, CatalogTags tags) throws IOException {
    this.tags = tags;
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
      LOG.info(
          "Unused block files that another catalog may need are kept in {}. Delete it if 'winnow"
              + " list' shows the expected jobs",
          directory);
    }
    Path target = directory.resolve(file.getFileName());
    entries.add(new Entry(block, file, tryMoveFile(file, target) ? target : file));
    byteCountsByTag.merge(CatalogTags.getTag(block), block.getInfo().byteCount(), Long::sum);
  }

  /** Moves the files back, and returns their blocks. */
  synchronized List<StoredBlock> releaseFiles() {
    forgetAbsentFiles();
    List<StoredBlock> blocks = new ArrayList<>();
    for (Entry entry : entries) {
      if (tryMoveFile(entry.path(), entry.originalPath())) {
        removeEntry(entry);
        blocks.add(entry.block());
      }
    }
    return blocks;
  }

  /** Forgets the files that an operator has deleted. Those of an unmounted disk may return. */
  synchronized void forgetAbsentFiles() {
    for (Entry entry : entries) {
      if (Files.notExists(entry.path()) && Files.isDirectory(directory.resolveSibling(""))) {
        removeEntry(entry);
      }
    }
  }

  /** Deletes one file that is not protected, if there is any. */
  synchronized void evictFile() throws IOException {
    for (Entry entry : entries) {
      if (tags.isOwned(entry.block())) {
        deleteFile(entry);
        return;
      }
    }
  }

  /** Deletes the protected files too, after an operator has accepted the loss of their catalog. */
  synchronized void evictAllFiles() throws IOException {
    for (Entry entry : entries) {
      deleteFile(entry);
    }
  }

  private void deleteFile(Entry entry) throws IOException {
    guard.requireSameDirectory();
    Files.deleteIfExists(entry.path());
    removeEntry(entry);
  }

  long getEvictableBytes() {
    return sumBytes(true);
  }

  long getProtectedBytes() {
    return sumBytes(false);
  }

  private long sumBytes(boolean owned) {
    return byteCountsByTag.entrySet().stream()
        .filter(entry -> tags.isOwned(entry.getKey()) == owned)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Returns the job id of each file. */
  LongStream streamJobIds() {
    return entries.stream().mapToLong(entry -> entry.block().getKey().jobId());
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry);
    byteCountsByTag.merge(
        CatalogTags.getTag(entry.block()), -entry.block().getInfo().byteCount(), Long::sum);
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
