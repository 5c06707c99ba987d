package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.transport.BodyReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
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
    try (BufferPool.Buffer buffer = buffers.acquireBuffer()) {
      store.readBlock(
          block,
          (file, trailer) -> {
            BodyReader pages = new FileRangeReader(file, 0, trailer.getPageBytes());
            PageStreams.verifyPages(block.getKey(), 0, pages, buffer.segment());
            return trailer;
          });
    }
    block.markVerified();
  }

  @Override
  public void close() {
    recovery.cancel(true);
    thread.interrupt();
  }

  /** Starts with the newest files, which are the least likely to have been fsynced. */
  private void verifyRecoveredBlocks(List<StoredBlock> blocks) {
    Comparator<StoredBlock> order = Comparator.comparingLong(StoredBlock::getFileNumber);
    for (StoredBlock block : blocks.stream().sorted(order.reversed()).toList()) {
      if (!block.isVerified()) {
        verifyInBackground(block);
      }
    }
  }

  private void scrubUntilClosed(Duration interval) {
    try {
      while (true) {
        long fileNumberLimit = store.getDirectory().allocateFileNumber();
        Waits.sleepMillis(interval.toMillis());
        for (StoredBlock block : store.getBlocks()) {
          if (block.getFileNumber() < fileNumberLimit) {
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
