package com.bilwater.winnow.server.driver;

/** The capped records of one job on one machine. */
final class MachineLedger {
  /** Records in replicas, from the request that creates one until its deletion is confirmed. */
  long storedRecords;

  /** The limits of the blocks that tasks are still writing. */
  long reservedRecords;

  /** Records that queued and running attempts may hold. */
  long bufferedRecords;

  long getChargedRecords() {
    return storedRecords + reservedRecords;
  }
}
