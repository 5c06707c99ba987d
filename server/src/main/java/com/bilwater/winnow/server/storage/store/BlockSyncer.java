package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.system.PageCache;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes blocks durable on dedicated platform threads, so that no request thread or carrier thread
 * waits in {@code fsync}.
 *
 * <p>Small files are synced concurrently on their own threads, which lets the file system commit
 * them in one journal transaction. Few large files are synced at once, because every other fsync on
 * the disk waits behind their writes (journal/small-job-latency.md). One directory sync serves all
 * files that wait for it, and they occupy no thread meanwhile.
 */
public final class BlockSyncer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockSyncer.class);
  private static final long MAX_SMALL_FILE_BYTES = 128 << 10;

  private static final int SMALL_FILES_PER_LARGE_FILE = 8;

  private final BlockStore store;
  private final BlockDirectory directory;
  private final FileSync fileSync;
  private final FairExecutor largeFileThreads;
  private final FairExecutor smallFileThreads;
  private final FairExecutor directoryThread = new FairExecutor("directory-sync", 1);

  /** The directory sync that has not started, and so covers every existing file. */
  private @Nullable CompletableFuture<Boolean> queuedDirectorySync;

  /** The fsync of a file, which a test replaces. */
  @FunctionalInterface
  public interface FileSync {
    void syncFile(FileChannel file) throws IOException;
  }

  public BlockSyncer(BlockStore store, int threadCount, FileSync fileSync) {
    this.fileSync = fileSync;
    this.store = store;
    directory = store.getDirectory();
    largeFileThreads =
        new FairExecutor("block-sync", Math.ceilDiv(threadCount, SMALL_FILES_PER_LARGE_FILE));
    smallFileThreads = new FairExecutor("block-sync", threadCount);
  }

  /** Returns a future that completes once {@code block} is durable or deleted. */
  public CompletableFuture<?> syncBlock(StoredBlock block) {
    FairExecutor threads = isSmall(block) ? smallFileThreads : largeFileThreads;
    Executor executor = threads.getExecutor(block.getKey().jobId());
    return block.getOrStartSync(
        () -> CompletableFuture.completedFuture(block).thenComposeAsync(this::runSync, executor));
  }

  @Override
  public void close() {
    largeFileThreads.close();
    smallFileThreads.close();
    directoryThread.close();
  }

  private static boolean isSmall(StoredBlock block) {
    return block.getInfo().byteCount() <= MAX_SMALL_FILE_BYTES;
  }

  /** Syncs the file, and returns the sync of its directory entry. */
  private CompletableFuture<Boolean> runSync(StoredBlock block) {
    try (FileChannel file = store.openBlock(block).file()) {
      syncFile(block, file);
    } catch (MissingBlockException e) {
      LOG.debug("Skipping the fsync of deleted {}", block.getKey());
      return CompletableFuture.completedFuture(false);
    } catch (IOException e) {
      throw failSync(block, e);
    }
    return requestDirectorySync()
        .exceptionally(
            failure -> {
              throw failSync(block, (IOException) failure);
            });
  }

  private RuntimeException failSync(StoredBlock block, IOException cause) {
    block.resetSync();
    return directory.createWriteFailure(block.getKey(), cause);
  }

  private void syncFile(StoredBlock block, FileChannel file) throws IOException {
    try {
      if (block.isRewriteRequired()) {
        rewriteFile(block, file);
      }
      fileSync.syncFile(file);
    } catch (IOException e) {
      Waits.checkInterrupt(e);
      // Linux marks pages clean after a failed writeback, so another fsync would falsely succeed.
      // A later process does not know of the failure, so it must not verify those pages.
      PageCache.evictRange(directory.getFilePath(block), 0, 0);
      if (block.isRecovered()) {
        block.requireRewrite();
      } else {
        var _ = store.discardBlock(block, e);
      }
      throw e;
    }
  }

  /** Overwrites the file with its own bytes, so that the next fsync has to write every page. */
  private void rewriteFile(StoredBlock block, FileChannel source) throws IOException {
    try (OutputStream target =
        Channels.newOutputStream(
            directory.openFile(directory.getFilePath(block), StandardOpenOption.WRITE))) {
      // The buffer prevents a kernel copy, which rejects overlapping ranges of one file.
      OutputStream buffered = new BufferedOutputStream(target);
      Channels.newInputStream(source.position(0)).transferTo(buffered);
      buffered.flush();
    }
    block.markRewritten();
  }

  private synchronized CompletableFuture<Boolean> requestDirectorySync() {
    if (queuedDirectorySync == null) {
      CompletableFuture<Boolean> sync = new CompletableFuture<>();
      directoryThread.getExecutor(0).execute(() -> syncDirectory(sync));
      queuedDirectorySync = sync;
    }
    return queuedDirectorySync;
  }

  private void syncDirectory(CompletableFuture<Boolean> sync) {
    synchronized (this) {
      queuedDirectorySync = null;
    }
    try {
      directory.syncEntries();
      sync.complete(true);
    } catch (IOException e) {
      sync.completeExceptionally(e);
    }
  }
}
