package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the block files that have disappeared, and retries the failed reads and deletions. */
public final class FileScanner {
  private static final Logger LOG = LoggerFactory.getLogger(FileScanner.class);

  private final BlockStore store;
  private final BlockVerifier verifier;
  private final BlockSyncer syncer;

  public FileScanner(BlockStore store, BlockVerifier verifier, BlockSyncer syncer) {
    this.store = store;
    this.verifier = verifier;
    this.syncer = syncer;
  }

  /** Only one thread may call it. It can block for as long as the disk does. */
  public void scanFiles() {
    discardMissingBlocks();
    if (store.getDirectory().getQuarantine().forgetAbsentFiles()) {
      store.reportReleasedFile();
    }
    store.getUnreadableBlocks().forEach(this::retryUnreadableBlock);
    store.getDirectory().retryDeletions(store::reportReleasedFile);
  }

  /** Discards the blocks whose file does not exist, which reports their jobs as damaged. */
  private void discardMissingBlocks() {
    for (StoredBlock block : store.getBlocks()) {
      Path file = store.getDirectory().getFilePath(block);
      if (Files.notExists(file)) {
        var _ = store.discardBlock(block, new NoSuchFileException(file.toString()));
      }
    }
  }

  /** Restores {@code block} if it is intact, and deletes it if it is corrupt or superseded. */
  private void retryUnreadableBlock(StoredBlock block) {
    StoredBlock replacement = store.findBlock(block.getKey());
    try {
      if (replacement == null) {
        store.restoreBlock(block, verifier.verifyFile(block));
      } else if (replacement.isDurable()) {
        store.deleteUnreadableBlock(block);
      } else if (!replacement.isCacheOnly()) {
        var _ = syncer.syncBlock(replacement);
      }
    } catch (CorruptBlockException e) {
      store.deleteUnreadableBlock(block);
    } catch (NoSuchFileException e) {
      if (store.getDirectory().isAttached()) {
        store.releaseAbsentFile(block);
      }
    } catch (IOException | WinnowException e) {
      LOG.debug("{} is still unreadable", block.getKey(), e);
    }
  }
}
