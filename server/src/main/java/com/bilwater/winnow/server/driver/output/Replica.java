package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.server.driver.cluster.WorkerState;

/** One copy of a block. Its machine is charged for it in every state. */
final class Replica {
  enum State {
    WRITING,
    PRESENT,
    DELETING
  }

  final WorkerState worker;

  /** Above the id of every request and attempt that preceded this replica. */
  final long sequence;

  State state;
  boolean durable;

  /** Whether a copy or fsync request is unanswered. */
  boolean requestPending;

  long requestMillis;

  /** Whether a copy request has ended without a reply, so that the copy may be complete. */
  boolean replyMissed;

  /** Whether its last fsync failed, so that it is only a source for other replicas. */
  boolean syncFailed;

  /** Whether it is deleted because enough other replicas exist, and not because it seems lost. */
  boolean surplus;

  /** Whether it is being deleted, and may be an uploaded chunk with an unknown record count. */
  boolean uncounted;

  Replica(WorkerState worker, State state, long sequence) {
    this.sequence = sequence;
    this.worker = worker;
    this.state = state;
  }
}
