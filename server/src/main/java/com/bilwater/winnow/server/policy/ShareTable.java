package com.bilwater.winnow.server.policy;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides one machine's limit for a job's blocks among its workers.
 *
 * <p>A worker's bound is the most that it can hold under any share that it may have received. No
 * share is raised past what the other workers' bounds leave of the limit. Raising needs no message,
 * but a bound falls only once its worker has confirmed a lower share.
 */
public final class ShareTable {
  /** The bound of a worker that may have a share of an earlier driver. */
  public static final long UNKNOWN_BOUND = Long.MAX_VALUE;

  private static final class Entry {
    long boundRecords;

    /** The largest share since the start of the last lowering. */
    long shareRecords;
  }

  private final Map<String, Entry> entriesByWorkerId = new HashMap<>();

  /** Adds a worker without a share, or replaces the bound of one that gets no further share. */
  public void setBound(String workerId, long boundRecords) {
    Entry entry = new Entry();
    entry.boundRecords = boundRecords;
    entriesByWorkerId.put(workerId, entry);
  }

  /** Removes a worker that has moved to another machine, and returns its bound. */
  public long removeWorker(String workerId) {
    return requireNonNull(entriesByWorkerId.remove(workerId)).boundRecords;
  }

  public long getBound(String workerId) {
    return getEntry(workerId).boundRecords;
  }

  /** Returns what the bounds of the other workers leave of {@code limitRecords}. */
  public long getMaxShare(String workerId, long limitRecords) {
    long remainingRecords = Math.max(0, limitRecords);
    for (Map.Entry<String, Entry> other : entriesByWorkerId.entrySet()) {
      if (!other.getKey().equals(workerId)) {
        remainingRecords -= Math.min(remainingRecords, other.getValue().boundRecords);
      }
    }
    return remainingRecords;
  }

  /**
   * Returns the share to send, after raising it as far towards {@code expectedRecords} as is safe.
   */
  public long raiseShare(String workerId, long expectedRecords, long limitRecords) {
    Entry entry = getEntry(workerId);
    long shareRecords =
        Math.min(
            Math.max(entry.shareRecords, expectedRecords), getMaxShare(workerId, limitRecords));
    entry.shareRecords = Math.max(entry.shareRecords, shareRecords);
    entry.boundRecords = Math.max(entry.boundRecords, shareRecords);
    return shareRecords;
  }

  /** Records that a share of 0 is sent. A worker may have only one such request unanswered. */
  public void startLowering(String workerId) {
    getEntry(workerId).shareRecords = 0;
  }

  /** Applies the reply, by which the worker held {@code chargedRecords} under the lower share. */
  public void confirmLowering(String workerId, long chargedRecords) {
    Entry entry = getEntry(workerId);
    entry.boundRecords = Math.max(entry.shareRecords, chargedRecords);
  }

  private Entry getEntry(String workerId) {
    return requireNonNull(entriesByWorkerId.get(workerId));
  }
}
