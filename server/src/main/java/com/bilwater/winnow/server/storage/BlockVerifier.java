package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.transport.BodyReader;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every page of a block. After a power loss a file that was never fsynced can have an
 * intact trailer and missing pages, so all files found at start are verified in the background.
 *
 * <p>Afterwards a periodic scrub verifies the files that are older than one interval, so that a
 * result that nobody reads is repaired before its other replicas are damaged too.
 */
final class BlockVerifier implements AutoCloseable {
  static final Duration SCRUB_INTERVAL = Duration.ofHours(6);

  private static final Logger LOG = LoggerFactory.getLogger(BlockVerifier.class);
  private static final long SCRUB_BYTES_PER_MILLISECOND = 16 << 10;

  private static final int MAX_CONCURRENT_CHECKS = 2;
  private static final long CHECK_PERMIT_TIMEOUT_SECONDS = 20;

  /** The checks of many jobs would otherwise take all buffers from the requests of tasks. */
  private final Semaphore checkPermits = new Semaphore(MAX_CONCURRENT_CHECKS, true);

  private final BlockStore store;
  private final BufferPool buffers;
  private final FutureTask<Boolean> recovery;
  private final Thread thread;

  BlockVerifier(BlockStore store, BufferPool buffers, Duration scrubInterval) {
    this.store = store;
    this.buffers = buffers;
    List<StoredBlock> recoveredBlocks = store.getBlocks();
    recovery = new FutureTask<>(() -> verifyRecoveredBlocks(recoveredBlocks), true);
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("block-verify")
            .start(
                () -> {
                  recovery.run();
                  scrubUntilClosed(scrubInterval);
                });
  }

  /** Waits at most {@code timeout} until all files found at start are verified. */
  void awaitRecovery(Duration timeout) {
    Waits.awaitCompletion(recovery, timeout);
  }

  /** Throws {@link MissingBlockException}, and deletes the block, if it is corrupt. */
  void verifyBlock(StoredBlock block) throws IOException {
    verifyBlock(block, (_, _) -> {});
  }

  private void verifyBlock(StoredBlock block, PageStreams.PageConsumer consumer)
      throws IOException {
    try (BufferPool.Buffer buffer = buffers.acquireBuffer()) {
      store.readBlock(
          block,
          (file, trailer) -> {
            BodyReader pages = new FileRangeReader(file, 0, trailer.getPageBytes());
            PageStreams.transferPages(block.getKey(), 0, pages, buffer.segment(), consumer);
            return trailer;
          });
    }
    block.markVerified();
  }

  /** Verifies {@code block} like {@link #verifyBlock}, and returns a checksum of all its pages. */
  long computeChecksum(StoredBlock block) throws IOException {
    // Each page contains its own CRC32C, so an independent checksum needs another polynomial.
    CRC32 checksum = new CRC32();
    verifyBlock(block, (_, pages) -> checksum.update(pages.asByteBuffer()));
    return checksum.getValue();
  }

  /** Verifies at least one replica, and starts no further one after {@code duration}. */
  BlockMessage.ReplicasVerified verifyReplicas(
      BlockMessage.VerifyReplicas request, Duration duration) throws IOException {
    long startNanos = System.nanoTime();
    int intactCount = 0;
    int damagedCount = 0;
    for (StoredBlock block :
        store.getDurableReplicas(request.jobId(), request.blockIdLimit()).reversed()) {
      long damageCount = store.getDamageCount();
      try {
        verifyWithPermit(block);
        intactCount++;
      } catch (MissingBlockException e) {
        // The job's driver may have deleted the block.
        damagedCount += store.getDamageCount() > damageCount ? 1 : 0;
      }
      if (System.nanoTime() - startNanos >= duration.toNanos()) {
        return new BlockMessage.ReplicasVerified(
            intactCount, damagedCount, block.getInfo().blockId(), store.getDamageCount());
      }
    }
    return new BlockMessage.ReplicasVerified(intactCount, damagedCount, 0, store.getDamageCount());
  }

  private void verifyWithPermit(StoredBlock block) throws IOException {
    try {
      if (!checkPermits.tryAcquire(CHECK_PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException(
            "Earlier verifications have taken over " + CHECK_PERMIT_TIMEOUT_SECONDS + " s");
      }
    } catch (InterruptedException e) {
      throw Waits.createCancellation(e);
    }
    try {
      verifyBlock(block);
    } finally {
      checkPermits.release();
    }
  }

  /** Discards {@code block} if the pages of {@code range} are unreadable or corrupt. */
  void verifyRange(StoredBlock block, BlockMessage.PageRange range) {
    try (BufferPool.Buffer buffer = buffers.acquireBuffer()) {
      store.readBlock(
          block,
          (file, trailer) -> {
            BodyReader pages =
                new FileRangeReader(file, trailer.getFileOffset(range), range.byteCount());
            PageStreams.verifyPages(block.getKey(), range.firstRecord(), pages, buffer.segment());
            return trailer;
          });
    } catch (IOException | WinnowException e) {
      LOG.debug("Cannot verify {}", block.getKey(), e);
    }
  }

  /** Returns {@code block} as its trailer describes it, which may not have been read before. */
  StoredBlock verifyFile(StoredBlock block) throws IOException {
    BlockKey key = block.getKey();
    BlockStore.OpenBlock open = store.openFile(block);
    try (FileChannel file = open.file();
        BufferPool.Buffer buffer = buffers.acquireBuffer()) {
      PageStreams.verifyPages(
          key, 0, new FileRangeReader(file, 0, open.trailer().getPageBytes()), buffer.segment());
    }
    StoredBlock verifiedBlock =
        new StoredBlock(key.jobId(), open.trailer().getInfo(), block.getFileNumber(), false, false);
    verifiedBlock.markVerified();
    return verifiedBlock;
  }

  @Override
  public void close() {
    recovery.cancel(true);
    thread.interrupt();
  }

  /** Starts with the newest files, which are the least likely to have been fsynced. */
  private void verifyRecoveredBlocks(List<StoredBlock> blocks) {
    Comparator<StoredBlock> order = Comparator.comparingLong(StoredBlock::getSequenceNumber);
    for (StoredBlock block : blocks.stream().sorted(order.reversed()).toList()) {
      if (!block.isVerified()) {
        verifyInBackground(block);
      }
    }
  }

  private void scrubUntilClosed(Duration interval) {
    try {
      while (true) {
        long sequenceLimit =
            CatalogTags.getSequenceNumber(store.getDirectory().allocateFileNumber());
        Waits.sleepMillis(interval.toMillis());
        for (StoredBlock block : store.getBlocks()) {
          if (block.getSequenceNumber() < sequenceLimit) {
            verifyInBackground(block);
            Waits.sleepMillis(1 + block.getInfo().byteCount() / SCRUB_BYTES_PER_MILLISECOND);
          }
        }
      }
    } catch (WinnowException cancellation) {
      LOG.debug("The scrub has stopped", cancellation);
    }
  }

  /** Throws only if the thread is interrupted. */
  private void verifyInBackground(StoredBlock block) {
    try {
      verifyBlock(block);
    } catch (IOException | WinnowException e) {
      Waits.checkInterrupt(e);
      LOG.debug("Cannot verify {}", block.getKey(), e);
    }
  }
}
