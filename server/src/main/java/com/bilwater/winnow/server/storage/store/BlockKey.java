package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.hash.Hashing;

/** Identifies a block within the cluster. */
public record BlockKey(long jobId, long blockId) {
  /** Returns the salt that binds the checksum of a page to this block and its first record. */
  public int getPageSalt(long firstRecord) {
    return (int) Hashing.hashLong(Hashing.deriveKey(jobId, blockId), firstRecord);
  }

  @Override
  public String toString() {
    return "block " + Long.toHexString(blockId) + " of job " + jobId;
  }
}
