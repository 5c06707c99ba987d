package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.page.WeightSorter;

/** Chooses the rows that a load task sorts at a time. See journal/sorted-input.md. */
final class SortedRunSize {
  /** A scan opens each run, and reads at least one page of it. */
  static final int MIN_ROWS = 1 << 17;

  /** Twice as many would save another 0.6% of the bytes. */
  static final int MAX_ROWS = 1 << 21;

  /** A scan task that starts or ends inside a run gets all or none of its light edges. */
  private static final int MIN_RUNS_PER_SLOT = 8;

  /**
   * Short runs sort up to a quarter faster and take 3% more bytes, which matters only in a long
   * load.
   */
  private static final int PREFERRED_RUNS_PER_SLOT = 32;

  private static final int TYPICAL_ROW_BYTES = 20;

  /** The tasks of a machine get at least an eighth of its cap, and the run takes half of that. */
  private static final int CAP_RECORDS_PER_ROW = 16;

  private SortedRunSize() {}

  /**
   * Returns a power of two, or 0 if the input is stored in the order of its files.
   *
   * @param slotBytes the source bytes that each slot loads
   * @param memoryBytes the task memory that the sorter may take
   * @param countedRecords a lower bound on the input's record count
   */
  static int chooseRowCount(
      long slotBytes, long memoryBytes, double maxInputFraction, long countedRecords) {
    long slotRows = slotBytes / TYPICAL_ROW_BYTES;
    if (slotRows < (long) MIN_RUNS_PER_SLOT * MIN_ROWS) {
      return 0;
    }
    long maxRows =
        Math.min(
            Math.max(MIN_ROWS, slotRows / PREFERRED_RUNS_PER_SLOT),
            RecordCap.computeTotalRecords(maxInputFraction, countedRecords) / CAP_RECORDS_PER_ROW);
    int rowCount = MAX_ROWS;
    while (rowCount >= MIN_ROWS
        && (rowCount > maxRows || WeightSorter.getRequiredBytes(rowCount) > memoryBytes)) {
      rowCount /= 2;
    }
    return rowCount < MIN_ROWS ? 0 : rowCount;
  }
}
