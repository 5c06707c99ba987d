package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.protocol.message.BlockInfo;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A complete block file, and what this process knows about it. */
public final class StoredBlock {
  private final long jobId;

  private final long fileNumber;
  private final boolean recovered;
  private volatile BlockInfo info;
  private volatile boolean verified;
  private volatile boolean confirmed;
  private volatile boolean cacheOnly;
  private volatile boolean evictedAfterScans;
  private volatile boolean rewriteRequired;
  private @Nullable CompletableFuture<?> sync;

  StoredBlock(long jobId, BlockInfo info, long fileNumber, boolean verified, boolean cacheOnly) {
    this.jobId = jobId;
    this.info = info;
    this.fileNumber = fileNumber;
    this.verified = verified;
    recovered = !verified;
    this.cacheOnly = cacheOnly;
  }

  public BlockKey getKey() {
    return new BlockKey(jobId, info.blockId());
  }

  /** Returns the block, with a checksum once this process has written or read all its pages. */
  public BlockInfo getInfo() {
    return info;
  }

  long getFileNumber() {
    return fileNumber;
  }

  /** Returns a value that is higher for a file that was written later. */
  long getSequenceNumber() {
    return CatalogTags.getSequenceNumber(fileNumber);
  }

  /** Returns false for a file found at start whose pages have not been read yet. */
  public boolean isVerified() {
    return verified;
  }

  public synchronized void markVerified(int checksum) {
    info = info.withChecksum(checksum);
    verified = true;
  }

  /** Returns whether the current catalog has named the checksum of this file in a request. */
  boolean isConfirmed() {
    return confirmed;
  }

  void setConfirmed(boolean confirmed) {
    this.confirmed = confirmed;
  }

  /** Returns whether this is a cached broadcast block, which no driver counts as a replica. */
  boolean isCacheOnly() {
    return cacheOnly;
  }

  public void markReplica() {
    cacheOnly = false;
  }

  /** Returns whether a local scan drops the block from the page cache when it ends. */
  public boolean isEvictedAfterScans() {
    return evictedAfterScans;
  }

  public void setEvictedAfterScans(boolean evicted) {
    evictedAfterScans = evicted;
  }

  /** Returns the block's only fsync, which {@code startSync} starts on the first call. */
  synchronized CompletableFuture<?> getOrStartSync(Supplier<CompletableFuture<?>> startSync) {
    if (sync == null) {
      sync = startSync.get();
    }
    return sync;
  }

  /** Returns whether this process has verified and fsynced the file. */
  public synchronized boolean isDurable() {
    return verified && sync != null && sync.state() == Future.State.SUCCESS;
  }

  /** Returns false if no process has fsynced the file, so that no commit can rely on it. */
  synchronized boolean isPossiblyDurable() {
    return recovered || sync != null;
  }

  /**
   * Returns whether the file was found at start or after a read error, and so may have been
   * durable.
   */
  boolean isRecovered() {
    return recovered;
  }

  /** Returns whether an fsync has failed, so that another one proves nothing by itself. */
  boolean isRewriteRequired() {
    return rewriteRequired;
  }

  void requireRewrite() {
    rewriteRequired = true;
  }

  void markRewritten() {
    verified = false;
    rewriteRequired = false;
  }

  /** Allows another fsync after a failed one. */
  synchronized void resetSync() {
    sync = null;
  }
}
