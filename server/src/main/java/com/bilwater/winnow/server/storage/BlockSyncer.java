package com.bilwater.winnow.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes blocks durable on dedicated platform threads, so that no request thread or carrier thread
 * waits in {@code fsync}.
 *
 * <p>Files are synced concurrently, which lets the file system commit them in one journal
 * transaction. One directory sync serves all files that wait for it.
 */
final class BlockSyncer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockSyncer.class);

  private final BlockStore store;
  private final BlockDirectory directory;
  private final FairExecutor threads;
  private final AtomicLong directoryRequestCount = new AtomicLong();
  private long servedDirectoryRequestCount;

  BlockSyncer(BlockStore store, int threadCount) {
    this.store = store;
    directory = store.getDirectory();
    threads = new FairExecutor("block-sync", threadCount);
  }

  /** Returns a future that completes once {@code block} is durable or deleted. */
  CompletableFuture<?> syncBlock(StoredBlock block) {
    Executor executor = threads.getExecutor(block.getKey().jobId());
    return block.getOrStartSync(() -> CompletableFuture.runAsync(() -> runSync(block), executor));
  }

  @Override
  public void close() {
    threads.close();
  }

  private void runSync(StoredBlock block) {
    try (FileChannel file = store.openBlock(block).file()) {
      syncFile(block, file);
      syncDirectory(directoryRequestCount.incrementAndGet());
    } catch (MissingBlockException e) {
      LOG.debug("Skipping the fsync of deleted {}", block.getKey());
    } catch (IOException e) {
      block.resetSync();
      throw directory.createWriteFailure(block.getKey(), e);
    }
  }

  private void syncFile(StoredBlock block, FileChannel file) throws IOException {
    try {
      file.force(false);
    } catch (IOException e) {
      Waits.checkInterrupt(e);
      // Linux marks pages clean after a failed writeback, so another fsync would falsely succeed.
      var _ = store.discardBlock(block, e);
      throw e;
    }
  }

  private synchronized void syncDirectory(long requestNumber) throws IOException {
    if (servedDirectoryRequestCount < requestNumber) {
      long requestCount = directoryRequestCount.get();
      directory.syncEntries();
      servedDirectoryRequestCount = requestCount;
    }
  }
}
