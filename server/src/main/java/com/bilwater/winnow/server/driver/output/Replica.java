package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.BlockInfo;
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

  /** The checksum that its worker has listed, if an inventory found the replica. */
  int listedChecksum = BlockInfo.UNKNOWN_CHECKSUM;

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

  /** Stops counting its fsync if it was listed with another checksum than {@code expected} has. */
  void checkListedChecksum(BlockInfo expected) {
    if (expected.hasChecksum()
        && listedChecksum != BlockInfo.UNKNOWN_CHECKSUM
        && listedChecksum != expected.checksum()) {
      durable = false;
      listedChecksum = BlockInfo.UNKNOWN_CHECKSUM;
    }
  }
}
