package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Applies the stores and deletions of one job's blocks in the order in which drivers sent them.
 *
 * <p>A request that timed out may still arrive. A late write would leave a replica that no driver
 * counts against the cap, and a late deletion would remove a replica that was confirmed since. It
 * takes about 80 bytes per block until the job ends. Not thread-safe.
 */
public final class BlockRequestOrder {
  private record Request(long sequence, boolean deletion) {}

  private final Map<Long, Request> latestRequests = new HashMap<>();

  /** Records a request to store a block, which makes it writable unless a deletion is newer. */
  public void recordStore(long blockId, long sequence) {
    recordRequest(blockId, new Request(sequence, false));
  }

  public void recordDeletions(Collection<Long> blockIds, long sequence) {
    Request request = new Request(sequence, true);
    blockIds.forEach(blockId -> recordRequest(blockId, request));
  }

  /** Throws {@code CANCELLED} if the latest request for a block deleted it. */
  public void requireWritable(long blockId) {
    if (isDeleted(blockId)) {
      throw new WinnowException(
          ErrorCode.CANCELLED, "Block " + blockId + " was deleted by its driver");
    }
  }

  private void recordRequest(long blockId, Request request) {
    latestRequests.merge(
        blockId,
        request,
        (latest, _) -> request.sequence() >= latest.sequence() ? request : latest);
  }

  /** Returns whether the latest request for a block deleted it. */
  public boolean isDeleted(long blockId) {
    Request latest = latestRequests.get(blockId);
    return latest != null && latest.deletion();
  }
}
