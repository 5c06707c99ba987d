package com.bilwater.winnow.protocol.message;

/**
 * The right to drive a job. A node that has seen a higher epoch of the job rejects the lease.
 *
 * @param jobId assigned in ascending order and never reused
 * @param epoch at least 1; each is given to one driver instance only
 */
public record JobLease(long jobId, int epoch) {
  /** Returns whether a driver with a lower epoch has created the block or attempt {@code id}. */
  public boolean isIssuedByPredecessor(long id) {
    return id >> Integer.SIZE < epoch;
  }
}
