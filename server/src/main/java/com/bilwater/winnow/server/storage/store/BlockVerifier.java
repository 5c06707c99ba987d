package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.system.PageCache;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every page of a block. After a power loss a file that was never fsynced can have an
 * intact trailer and missing pages, so all files found at start are verified in the background.
 *
 * <p>Afterwards a periodic scrub verifies the files that are older than one interval, so that a
 * result that nobody reads is repaired before its other replicas are damaged too.
 */
public final class BlockVerifier implements AutoCloseable {
  public static final Duration SCRUB_INTERVAL = Duration.ofHours(6);

  private static final Logger LOG = LoggerFactory.getLogger(BlockVerifier.class);
  private static final long SCRUB_BYTES_PER_MILLISECOND = 16 << 10;

  private static final int CHECKSUM_LOCK_COUNT = 64;
  private static final int MAX_CONCURRENT_CHECKS = 2;
  private static final long CHECK_PERMIT_TIMEOUT_SECONDS = 20;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();

  private final long recoveryStartNanos = runtime.getTimeNanos();

  /** The checks of many jobs would otherwise take all buffers from the requests of tasks. */
  private final Semaphore checkPermits = new Semaphore(MAX_CONCURRENT_CHECKS, true);

  /** Striped by block, so that concurrent first requests for a file read it once. */
  private final List<Lock> checksumLocks =
      Stream.<Lock>generate(ReentrantLock::new).limit(CHECKSUM_LOCK_COUNT).toList();

  private final BlockStore store;
  private final BufferPool buffers;
  private final FutureTask<Boolean> recovery;
  private final Thread thread;

  public BlockVerifier(BlockStore store, BufferPool buffers, Duration scrubInterval) {
    this.store = store;
    this.buffers = buffers;
    List<StoredBlock> recoveredBlocks = store.getBlocks();
    recovery = new FutureTask<>(() -> verifyRecoveredBlocks(recoveredBlocks), true);
    thread =
        runtime.startServiceThread(
            "block-verify",
            () -> {
              recovery.run();
              scrubUntilClosed(scrubInterval);
            });
  }

  /**
   * Waits until all files found at start are verified, or their verification has run for {@code
   * maxDuration}.
   */
  public void awaitRecovery(Duration maxDuration) {
    Duration timeout = maxDuration.minusNanos(runtime.getTimeNanos() - recoveryStartNanos);
    if (timeout.isPositive()) {
      Waits.awaitCompletion(recovery, timeout);
    }
  }

  /** Throws {@link MissingBlockException}, and deletes the block, if it is corrupt. */
  public void verifyBlock(StoredBlock block) throws IOException {
    if (!block.isVerified()) {
      evictCleanPages(block);
    }
    try (BufferPool.Buffer buffer = buffers.acquireBuffer()) {
      block.markVerified(
          store.readBlock(block, (file, trailer) -> computeChecksum(file, trailer, buffer)));
    }
  }

  /** After a failed fsync, also one of an earlier process, the disk may lack a clean page. */
  private void evictCleanPages(StoredBlock block) {
    PageCache.evictRange(store.getDirectory().getFilePath(block), 0, 0);
  }

  private static int computeChecksum(
      FileChannel file, BlockTrailer trailer, BufferPool.Buffer buffer) throws IOException {
    BlockChecksum checksum = new BlockChecksum();
    PageStreams.transferPages(
        trailer.getKey(),
        0,
        new FileRangeReader(file, 0, trailer.getPageBytes()),
        buffer.segment(),
        (_, pages) -> checksum.addPages(pages));
    return checksum.getValue();
  }

  /** Returns the checksum of {@code block}, whose file this process reads at most once for it. */
  public int getChecksum(StoredBlock block) throws IOException {
    if (!block.getInfo().hasChecksum()) {
      Lock lock = checksumLocks.get(Math.floorMod(block.getFileNumber(), CHECKSUM_LOCK_COUNT));
      try {
        lock.lockInterruptibly();
      } catch (InterruptedException e) {
        throw Waits.createCancellation(e);
      }
      try {
        if (!block.getInfo().hasChecksum()) {
          verifyBlock(block);
        }
      } finally {
        lock.unlock();
      }
    }
    return block.getInfo().checksum();
  }

  /** Returns the block for a reader, unless {@code expectedChecksum} is known and differs. */
  public StoredBlock getMatchingBlock(BlockKey key, int expectedChecksum) throws IOException {
    StoredBlock block = store.getBlock(key);
    if (expectedChecksum != BlockInfo.UNKNOWN_CHECKSUM && getChecksum(block) != expectedChecksum) {
      throw new MissingBlockException(key);
    }
    return block;
  }

  /**
   * Makes {@code block} a file of the current catalog if it has {@code expectedChecksum}. Otherwise
   * it quarantines the file and throws {@link MissingBlockException}.
   */
  public void confirmBlock(StoredBlock block, int expectedChecksum) throws IOException {
    if (expectedChecksum == BlockInfo.UNKNOWN_CHECKSUM) {
      return;
    }
    if (getChecksum(block) != expectedChecksum) {
      store.rejectBlock(block, expectedChecksum);
      throw new MissingBlockException(block.getKey());
    }
    block.setConfirmed(true);
  }

  /** Verifies at least one replica, and starts no further one after {@code duration}. */
  public BlockMessage.ReplicasVerified verifyReplicas(
      BlockMessage.VerifyReplicas request, Duration duration) throws IOException {
    long startNanos = runtime.getTimeNanos();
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
      if (runtime.getTimeNanos() - startNanos >= duration.toNanos()) {
        return new BlockMessage.ReplicasVerified(
            intactCount, damagedCount, block.getInfo().blockId(), store.getDamageCount());
      }
    }
    return new BlockMessage.ReplicasVerified(intactCount, damagedCount, 0, store.getDamageCount());
  }

  private void verifyWithPermit(StoredBlock block) throws IOException {
    try {
      if (!runtime.tryAcquire(checkPermits, 1, Duration.ofSeconds(CHECK_PERMIT_TIMEOUT_SECONDS))) {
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

  /** Returns {@code block} as its trailer describes it, which may not have been read before. */
  StoredBlock verifyFile(StoredBlock block) throws IOException {
    evictCleanPages(block);
    BlockStore.OpenBlock open = store.openFile(block);
    StoredBlock verifiedBlock =
        new StoredBlock(
            block.getKey().jobId(), open.trailer().getInfo(), block.getFileNumber(), false, false);
    try (FileChannel file = open.file();
        BufferPool.Buffer buffer = buffers.acquireBuffer()) {
      verifiedBlock.markVerified(computeChecksum(file, open.trailer(), buffer));
    }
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
      verifyInBackground(block, false);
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
            verifyInBackground(block, true);
            Waits.sleepMillis(1 + block.getInfo().byteCount() / SCRUB_BYTES_PER_MILLISECOND);
          }
        }
      }
    } catch (WinnowException cancellation) {
      LOG.debug("The scrub has stopped", cancellation);
    }
  }

  /** Throws only if the thread is interrupted. */
  private void verifyInBackground(StoredBlock block, boolean rereading) {
    try {
      if (rereading) {
        verifyBlock(block);
      } else {
        var _ = getChecksum(block);
      }
    } catch (IOException | WinnowException e) {
      Waits.checkInterrupt(e);
      LOG.debug("Cannot verify {}", block.getKey(), e);
    }
  }
}
