package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;

/** What storage needs from its worker. Storage holds no lock of its own while it calls these. */
public interface StorageEnvironment {
  /** Returns the address of this worker's node transport. */
  String getAddress();

  /** Fences epochs below that of {@code lease}; throws {@code STALE_EPOCH} if it is fenced. */
  void checkLease(JobLease lease);

  /** Returns whether the worker at {@code address} is suspect, down or unreachable from here. */
  boolean isSuspect(String address);

  /** Returns whether the worker at {@code address} answers, but has a faulty disk or link. */
  default boolean isDegraded(String address) {
    return false;
  }

  /** Returns what this worker is doing for the job of {@code lease}. */
  default JobActivity getActivity(JobLease lease) {
    return JobActivity.IDLE;
  }
}
