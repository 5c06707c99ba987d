package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.RecordBatch;

/**
 * How a reader that {@linkplain InputSchema#skipsInvalidRows skips invalid rows} marks an invalid
 * value in its batch: as a number that is not finite, as an empty string, or as {@link
 * #MISSING_ID}.
 */
public final class MissingValues {
  /** Such a reader refuses an input that has this id. */
  public static final long MISSING_ID = Long.MIN_VALUE;

  /** Ends the message of a refusal that skipping would avoid. */
  public static final String REMEDY = ", or pass --max-invalid-fraction to skip such rows";

  private static final byte[] NO_BYTES = new byte[0];

  private MissingValues() {}

  public static void storeMissing(RecordBatch batch, int column, int row) {
    switch (batch.getTypes().get(column)) {
      case INT64 -> batch.getLongs(column)[row] = MISSING_ID;
      case FLOAT64 -> batch.getDoubles(column)[row] = Double.NaN;
      case STRING -> batch.getStrings(column).setValue(row, NO_BYTES, 0, 0);
    }
  }

  public static boolean isMissing(RecordBatch batch, int column, int row) {
    return switch (batch.getTypes().get(column)) {
      case INT64 -> batch.getLongs(column)[row] == MISSING_ID;
      case FLOAT64 -> !Double.isFinite(batch.getDoubles(column)[row]);
      case STRING -> batch.getStrings(column).isEmpty(row);
    };
  }
}
