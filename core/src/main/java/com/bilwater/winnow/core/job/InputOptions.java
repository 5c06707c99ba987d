package com.bilwater.winnow.core.job;

import java.util.List;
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
    @Nullable String decimalMark) {
  public static final InputOptions DEFAULTS =
      new InputOptions(null, null, null, null, null, null, null, null, null, null);
}
