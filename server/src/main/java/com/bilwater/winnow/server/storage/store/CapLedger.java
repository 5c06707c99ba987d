package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.protocol.message.CapShare;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the input-fraction cap on one worker's blocks. Every file, open block and borrowed
 * buffer of a job has a charge here, and a reservation succeeds only within the job's newest {@link
 * CapShare}. Without a share it admits nothing.
 *
 * <p>Thread-safe, and never waits for the disk. The owner of a charge is any value with {@code
 * equals}. See journal/engine-cap.md.
 */
public final class CapLedger {
  /** The charge of a file whose record count cannot be read, which counts as the largest block. */
  public static final long UNKNOWN_RECORDS = -1;

  private static final class JobLedger {
    final Map<Object, Long> recordsByOwner = new HashMap<>();
    @Nullable CapShare share;
    long knownRecords;
    int unknownFileCount;

    long getChargedRecords() {
      return knownRecords + (share == null ? 0 : unknownFileCount * share.blockRecords());
    }

    void addToTotals(long recordCount, int sign) {
      if (recordCount == UNKNOWN_RECORDS) {
        unknownFileCount += sign;
      } else {
        knownRecords += sign * recordCount;
      }
    }
  }

  private final Map<Long, JobLedger> jobsById = new HashMap<>();

  /** Adopts {@code share} unless the job has a newer one. Existing charges stay. */
  public synchronized void applyShare(long jobId, CapShare share) {
    JobLedger job = jobsById.computeIfAbsent(jobId, _ -> new JobLedger());
    if (job.share == null || share.version() > job.share.version()) {
      job.share = share;
    }
  }

  /** Admits nothing more for a job that has ended. Its remaining files stay charged. */
  public synchronized void removeShare(long jobId) {
    jobsById.computeIfPresent(
        jobId,
        (_, job) -> {
          job.share = null;
          return job.recordsByOwner.isEmpty() ? null : job;
        });
  }

  /**
   * Raises the charge of {@code owner} as far towards {@code maxRecords} as the share allows,
   * unless that is below {@code minRecords}. Returns the owner's charge, which is unchanged after a
   * refusal.
   */
  public synchronized long reserveRecords(
      long jobId, Object owner, long minRecords, long maxRecords) {
    JobLedger job = jobsById.get(jobId);
    if (job == null) {
      return 0;
    }
    long ownRecords = job.recordsByOwner.getOrDefault(owner, 0L);
    long freeRecords = job.share == null ? 0 : job.share.storedRecords() - job.getChargedRecords();
    long recordCount = Math.min(maxRecords, ownRecords + freeRecords);
    if (recordCount < minRecords || recordCount <= ownRecords) {
      return ownRecords;
    }
    setCharge(jobId, owner, recordCount);
    return recordCount;
  }

  /**
   * Records what {@code owner} holds, regardless of the share. A count of 0 releases its charge.
   */
  public synchronized void setCharge(long jobId, Object owner, long recordCount) {
    JobLedger job = jobsById.computeIfAbsent(jobId, _ -> new JobLedger());
    Long previousCount =
        recordCount == 0
            ? job.recordsByOwner.remove(owner)
            : job.recordsByOwner.put(owner, recordCount);
    job.addToTotals(previousCount == null ? 0 : previousCount, -1);
    job.addToTotals(recordCount, 1);
    if (job.share == null && job.recordsByOwner.isEmpty()) {
      jobsById.remove(jobId);
    }
  }

  public synchronized long getChargedRecords(long jobId) {
    JobLedger job = jobsById.get(jobId);
    return job == null ? 0 : job.getChargedRecords();
  }
}
