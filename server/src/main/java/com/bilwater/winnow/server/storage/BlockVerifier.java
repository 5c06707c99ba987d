package com.bilwater.winnow.server.storage;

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
 */
final class BlockVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockVerifier.class);

  private final BlockStore store;
  private final BufferPool buffers;
  private final FutureTask<Boolean> recovery;

  BlockVerifier(BlockStore store, BufferPool buffers) {
    this.store = store;
    this.buffers = buffers;
    List<StoredBlock> recoveredBlocks = store.getBlocks();
    recovery = new FutureTask<>(() -> verifyRecoveredBlocks(recoveredBlocks), true);
    Thread.ofPlatform().daemon().name("block-verify").start(recovery);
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
  }

  /** Starts with the newest files, which are the least likely to have been fsynced. */
  private void verifyRecoveredBlocks(List<StoredBlock> blocks) {
    Comparator<StoredBlock> order = Comparator.comparingLong(StoredBlock::getFileNumber);
    for (StoredBlock block : blocks.stream().sorted(order.reversed()).toList()) {
      try {
        if (!block.isVerified()) {
          verifyBlock(block);
        }
      } catch (IOException e) {
        Waits.checkInterrupt(e);
        LOG.debug("Cannot verify {}", block.getKey(), e);
      }
    }
  }
}
