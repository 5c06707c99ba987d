package com.bilwater.winnow.core.statistics;

/**
 * The rows of an input that its job does not use.
 *
 * @param skippedCount the rows with an invalid value
 * @param unstoredCount the skipped rows that have no stored record: points, and edges without a
 *     valid id
 * @param excludedCount the valid rows outside the weight range
 */
public record OmittedRows(long skippedCount, long unstoredCount, long excludedCount) {
  public static final OmittedRows NONE = new OmittedRows(0, 0, 0);

  public OmittedRows addCounts(OmittedRows other) {
    return new OmittedRows(
        skippedCount + other.skippedCount,
        unstoredCount + other.unstoredCount,
        excludedCount + other.excludedCount);
  }
}
