package com.bilwater.winnow.protocol.message;

/** The properties of a block file that can attribute it to a catalog. Its ids alone cannot. */
public record BlockFileSample(long jobId, BlockInfo block, long modifiedMillis) {
  private static final long CLOCK_TOLERANCE_MILLIS = 1_000;

  /** Another catalog may have run during the earlier part of a long job. */
  private static final long MAX_RESULT_AGE_MILLIS = 300_000;

  /** Returns whether the file was written as a job with the given wall-clock times ended. */
  public boolean isWrittenAtJobEnd(long submittedMillis, long finishedMillis) {
    long startMillis = Math.max(submittedMillis, finishedMillis - MAX_RESULT_AGE_MILLIS);
    return modifiedMillis >= startMillis - CLOCK_TOLERANCE_MILLIS
        && modifiedMillis <= finishedMillis + CLOCK_TOLERANCE_MILLIS;
  }
}
