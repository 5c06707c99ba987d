package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.formats.source.InputErrors;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The fields of a file that a job reads.
 *
 * @param fieldIndexes the 0-based field of each column of {@code schema}
 * @param fieldNames the names of all fields of the file; empty strings if it has no header
 */
public record ColumnSelection(
    InputSchema schema, List<Integer> fieldIndexes, List<String> fieldNames) {
  /** Returns the name in the file of {@code column}, or else its 1-based index. */
  public String describeColumn(int column) {
    int field = fieldIndexes.get(column);
    return fieldNames.get(field).isEmpty() ? Integer.toString(field + 1) : fieldNames.get(field);
  }

  /** Returns whether {@code names} equal the field names, apart from letter case. */
  public boolean hasFieldNames(List<String> names) {
    return names.size() == fieldNames.size()
        && IntStream.range(0, names.size())
            .allMatch(field -> names.get(field).equalsIgnoreCase(fieldNames.get(field)));
  }

  /** Describes the mismatch between the field names and those of another part. */
  public String describeMismatch(List<String> names) {
    return "the columns %s differ from the columns %s of the first part; all parts must have the same header"
        .formatted(
            InputErrors.quoteText(String.join(",", names)),
            InputErrors.quoteText(String.join(",", fieldNames)));
  }
}
