package com.bilwater.winnow.server.driver;

import java.util.ArrayList;
import java.util.List;

/** The capped records of one job on one machine. */
final class MachineLedger {
  /** Records in replicas, from the request that creates one until its deletion is confirmed. */
  long storedRecords;

  /** The limits of the blocks that tasks are still writing. */
  long reservedRecords;

  /** Records that queued and running attempts may hold. */
  long bufferedRecords;

  /** The bytes of raw blocks, which during loading are the uploaded chunks. */
  long rawBytes;

  /**
   * The workers of the machine that may hold records of an earlier driver, and have not said so.
   */
  final List<WorkerState> unlistedWorkers = new ArrayList<>();

  long getChargedRecords() {
    return storedRecords + reservedRecords;
  }
}
