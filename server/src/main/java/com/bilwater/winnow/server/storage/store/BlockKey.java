package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.BlockMessage.ReadPages;

/** Identifies a block within the cluster. */
public record BlockKey(long jobId, long blockId) {
  /** Returns the salt that binds the checksum of a page to this block and its first record. */
  public int getPageSalt(long firstRecord) {
    return (int) Hashing.hashLong(Hashing.deriveKey(jobId, blockId), firstRecord);
  }

  /** Returns a request for all pages from {@code firstRecord} on. */
  public ReadPages createReadRequest(long firstRecord, int checksum) {
    return new ReadPages(
        jobId, blockId, firstRecord, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, checksum);
  }

  @Override
  public String toString() {
    return "block " + Long.toHexString(blockId) + " of job " + jobId;
  }
}
