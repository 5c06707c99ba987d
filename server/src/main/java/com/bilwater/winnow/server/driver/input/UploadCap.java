package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.job.RecordCap;

/** Divides the input-fraction cap between uploaded chunks and the blocks loaded from them. */
public final class UploadCap {
  /** The chunks are one copy of the input beside the two in blocks, and are spread less evenly. */
  private static final int CHUNK_PERCENT = 38;

  /** The share of the capacity beside the chunks that fragmentation leaves usable. */
  private static final double UNFRAGMENTED_SHARE = 0.875;

  private static final int FRACTION_STEPS = 1000;

  private UploadCap() {}

  /** Returns the smallest input fraction, in steps of 0.001, at which an upload fits. */
  public static double findMinFraction(long recordCount, int machineCount, int replicaCount) {
    for (int step = 1; step < FRACTION_STEPS; step++) {
      double fraction = (double) step / FRACTION_STEPS;
      RecordCap cap = RecordCap.create(fraction, recordCount, machineCount);
      if (holdsInput(
          cap.storedRecords() - getChunkShare(cap), machineCount, replicaCount * recordCount)) {
        return fraction;
      }
    }
    return 1;
  }

  /** Returns the part of a machine's {@code storedRecords} that is set aside for chunks. */
  static long getChunkShare(RecordCap cap) {
    return cap.storedRecords() * CHUNK_PERCENT / 100;
  }

  /** Returns whether {@code replicaRecords} fit the {@code remainingRecords} of each machine. */
  public static boolean holdsInput(long remainingRecords, int machineCount, long replicaRecords) {
    return replicaRecords <= UNFRAGMENTED_SHARE * remainingRecords * machineCount;
  }
}
