package com.bilwater.winnow.server.storage.store;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.DiskPermit;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.ScopedLock;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one block file without fsync. Thread-safe: a deletion closes it from another thread, and a
 * repeated request may append pages again, which has no effect.
 */
public final class BlockWriter implements BlockSink {
  private static final Logger LOG = LoggerFactory.getLogger(BlockWriter.class);

  private final ScopedLock lock = new ScopedLock();
  private final BlockStore store;
  private final BlockDirectory directory;
  private final BlockKey key;

  private final boolean cacheOnly;
  private final long fileNumber;
  private final LongStream.Builder indexEntries = LongStream.builder();
  private final BlockChecksum checksum = new BlockChecksum();

  /** Guarded by the store's lock. */
  private int epoch;

  private @Nullable FileChannel file;
  private @Nullable DirectAppender directAppender;
  private @Nullable BlockInfo finishedBlock;
  private @Nullable CompletableFuture<StoreOutcome> copy;
  private long recordCount;
  private long byteCount;
  private boolean aborted;
  private boolean capped;

  /** The records that the ledger has admitted, or 0 if it was not asked. */
  private long reservedRecords;

  BlockWriter(BlockStore store, JobLease lease, long blockId, boolean cacheOnly) {
    this.store = store;
    this.cacheOnly = cacheOnly;
    directory = store.getDirectory();
    key = new BlockKey(lease.jobId(), blockId);
    epoch = lease.epoch();
    fileNumber = directory.allocateFileNumber();
  }

  @Override
  public BlockKey getKey() {
    return key;
  }

  void raiseEpoch(int newEpoch) {
    epoch = Math.max(epoch, newEpoch);
  }

  int getEpoch() {
    return epoch;
  }

  @Override
  public long reserveRecords(long minRecords, long maxRecords) {
    try (var _ = lock.acquireLock()) {
      if (aborted) {
        throw createAbortFailure();
      }
      if (finishedBlock != null) {
        return finishedBlock.recordCount();
      }
      capped = true;
      reservedRecords = directory.reserveRecords(key, fileNumber, minRecords, maxRecords);
      return reservedRecords;
    }
  }

  /** Returns the only copy into this writer, which {@code startCopy} starts on the first call. */
  public CompletableFuture<StoreOutcome> getOrStartCopy(
      Supplier<CompletableFuture<StoreOutcome>> startCopy) {
    try (var _ = lock.acquireLock()) {
      if (copy == null) {
        copy = startCopy.get();
      }
      return copy;
    }
  }

  /**
   * Keeps the block out of the page cache, unless it already has pages. The aligned {@code buffer}
   * is in use until the writer is finished or closed.
   */
  public void bypassPageCache(MemorySegment buffer) {
    try (var _ = lock.acquireLock()) {
      if (byteCount == 0) {
        directAppender =
            new DirectAppender(directory, directory.getFilePath(key, fileNumber), buffer);
      }
    }
  }

  /** Returns the first record of the next page; throws if the block was deleted. */
  public long getNextRecord() {
    try (var _ = lock.acquireLock()) {
      if (aborted) {
        throw createAbortFailure();
      }
      return recordCount;
    }
  }

  @Override
  public void appendPages(long firstRecord, MemorySegment pages) {
    try (var _ = lock.acquireLock()) {
      if (firstRecord > getNextRecord()) {
        close();
        throw createAbortFailure();
      }
      long record = firstRecord;
      long repeatedBytes = 0;
      long offset = 0;
      while (offset < pages.byteSize()) {
        record += PageFormat.getRowCount(pages, offset);
        offset += PageFormat.getByteCount(pages, offset);
        if (record <= recordCount) {
          repeatedBytes = offset;
        } else {
          indexEntries.add(BlockTrailer.createEntry(record, byteCount + offset - repeatedBytes));
        }
      }
      if (reservedRecords > 0 && record > reservedRecords) {
        close();
        throw new WinnowException(
            ErrorCode.INTERNAL_ERROR,
            "%s has %d records, but only %d are reserved".formatted(key, record, reservedRecords));
      }
      if (record > recordCount) {
        // A write that fails may leave some of its records in the file.
        recordCount = record;
        checksum.addPages(pages.asSlice(repeatedBytes));
        writeBytes(pages.asSlice(repeatedBytes));
      }
    }
  }

  @Override
  public BlockInfo finishBlock(long firstRecord, MemorySegment pages, BlockKind kind) {
    try (var _ = lock.acquireLock()) {
      appendPages(firstRecord, pages);
      return finishBlock(kind);
    }
  }

  /** Writes the trailer and makes the block readable. */
  public BlockInfo finishBlock(BlockKind kind) {
    try (var _ = lock.acquireLock()) {
      if (aborted) {
        throw createAbortFailure();
      }
      if (finishedBlock == null) {
        BlockTrailer trailer = BlockTrailer.create(key, kind, indexEntries.build().toArray());
        writeBytes(trailer.getBytes());
        try {
          if (directAppender != null) {
            try (DiskPermit _ = DiskPermit.acquirePermit()) {
              directAppender.flushBytes(requireNonNull(file));
            }
          }
          requireNonNull(file).close();
        } catch (IOException e) {
          throw abortAfterFailure(e);
        }
        BlockInfo info = trailer.getInfo().withChecksum(checksum.getValue());
        StoredBlock block = new StoredBlock(key.jobId(), info, fileNumber, true, cacheOnly);
        directory.chargeFile(block);
        if (!store.publishBlock(this, block)) {
          close();
          throw createAbortFailure();
        }
        finishedBlock = info;
      }
      return finishedBlock;
    }
  }

  @Override
  public void close() {
    try (var _ = lock.acquireLock()) {
      if (aborted || finishedBlock != null) {
        return;
      }
      aborted = true;
      try {
        if (file != null) {
          file.close();
        }
      } catch (IOException e) {
        LOG.debug("Cannot close the abandoned file of {}", key, e);
      }
      var info = new BlockInfo(key.blockId(), capped ? recordCount : 0, byteCount, capped);
      StoredBlock block = new StoredBlock(key.jobId(), info, fileNumber, true, cacheOnly);
      directory.chargeFile(block);
      if (byteCount > 0) {
        directory.deleteFile(block);
      }
      store.removeWriter(this);
    }
  }

  private void writeBytes(MemorySegment bytes) {
    try (DiskPermit _ = DiskPermit.acquirePermit()) {
      directory.reserveBytes(bytes.byteSize());
      byteCount += bytes.byteSize();
      if (file == null) {
        file =
            directory.openFile(
                directory.getFilePath(key, fileNumber),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE);
        NodeCounter.CREATED_BLOCK_FILES.addCount(1);
      }
      if (directAppender != null) {
        directAppender.appendBytes(bytes, file);
        return;
      }
      ByteBuffer buffer = bytes.asByteBuffer();
      while (buffer.hasRemaining()) {
        file.write(buffer);
      }
    } catch (IOException e) {
      throw abortAfterFailure(e);
    }
  }

  private WinnowException abortAfterFailure(IOException cause) {
    close();
    return directory.createWriteFailure(key, cause);
  }

  private WinnowException createAbortFailure() {
    return new WinnowException(
        ErrorCode.BLOCK_UNAVAILABLE, "The incomplete replica of " + key + " was deleted");
  }
}
