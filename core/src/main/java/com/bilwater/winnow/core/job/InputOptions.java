package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.error.WinnowException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to read an input. A null component is detected from the input.
 *
 * @param columns names or 1-based indexes
 * @param idType {@code integer} or {@code string}
 * @param metric {@code euclidean} or {@code geographic}
 * @param workerParts the name of a {@link WorkerPartMode}; null selects {@code verify}
 * @param quoting {@code doubled}, {@code backslash} or {@code none}
 * @param decimalMark {@code point} or {@code comma}
 * @param maxInvalidFraction the fraction of the rows that may be skipped for an empty, null,
 *     infinite or non-numeric value; null is 0
 * @param idColumn for points, the name or 1-based index of a column that identifies each row
 * @param snapshot the version of a Delta table or the snapshot id of an Iceberg table; null for the
 *     current one
 * @param where the {@link RowCondition}s that a row must all meet
 * @param nullMarkers {@code null} or {@code text}: how {@code where} reads such as NULL and NA in
 *     delimited text
 */
public record InputOptions(
    @Nullable String format,
    @Nullable String delimiter,
    @Nullable Boolean header,
    @Nullable List<String> columns,
    @Nullable String weightColumn,
    @Nullable String idType,
    @Nullable String metric,
    @Nullable String workerParts,
    @Nullable String quoting,
    @Nullable String decimalMark,
    @Nullable Double maxInvalidFraction,
    @Nullable String idColumn,
    @Nullable String snapshot,
    @Nullable List<String> where,
    @Nullable String nullMarkers) {
  public static final InputOptions DEFAULTS = builder().build();

  public InputOptions {
    // The job of a release before 4.0.0 is decoded with an empty list, and must equal a new one.
    where = where == null || where.isEmpty() ? null : where;
  }

  /** Returns the snapshot and the parsed conditions, or refuses the job. */
  public FileSelection parseSelection() {
    ParameterChecks.requireValid(
        snapshot == null || snapshot.matches("-?[0-9]{1,19}(:[0-9]{1,9})?"),
        "--snapshot",
        "'" + snapshot + "'",
        "the version of a Delta table or the snapshot id of an Iceberg table");
    ParameterChecks.requireValid(
        nullMarkers == null || nullMarkers.matches("(?i)null|text"),
        "--null-markers",
        "'" + nullMarkers + "'",
        "null or text");
    return new FileSelection(
        snapshot,
        Objects.requireNonNullElse(where, List.<String>of()).stream()
            .map(RowCondition::parseCondition)
            .toList(),
        nullMarkers);
  }

  /** Returns a builder that starts from the defaults. */
  public static InputOptionsBuilder builder() {
    return new InputOptionsBuilder();
  }

  /** Returns a builder that starts from these options. */
  public InputOptionsBuilder toBuilder() {
    return new InputOptionsBuilder(this);
  }

  /**
   * Refuses the input at {@code location} if more of its rows are invalid than these options allow.
   */
  public void checkSkippedRows(String location, long skippedCount, long rowCount) {
    double limit = Objects.requireNonNullElse(maxInvalidFraction, 0.0);
    if (skippedCount > 0 && (double) skippedCount / (double) rowCount > limit) {
      throw new WinnowException(
          ErrorCode.INPUT_MALFORMED,
          "%s has an empty, null or non-numeric value in %d of %d rows, but --max-invalid-fraction is %s; raise it, or omit it to see the first such row"
              .formatted(
                  location,
                  skippedCount,
                  rowCount,
                  BigDecimal.valueOf(limit).stripTrailingZeros().toPlainString()));
    }
  }
}
