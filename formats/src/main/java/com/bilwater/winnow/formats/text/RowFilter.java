package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.schema.ValuePredicate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code --where} to the fields of a row, before any of them is parsed as an id or a
 * weight.
 */
final class RowFilter {
  private final boolean matchesPath;
  private final int[] fields;
  private final ValuePredicate[] predicates;
  private long rejectedCount;

  private RowFilter(Optional<List<RowSelection.FieldCondition>> bound, TextDialect dialect) {
    matchesPath = bound.isPresent();
    List<RowSelection.FieldCondition> conditions = bound.orElse(List.of());
    fields = conditions.stream().mapToInt(RowSelection.FieldCondition::field).toArray();
    predicates =
        conditions.stream()
            .map(entry -> new ValuePredicate(entry.condition(), dialect.getDecimalPoint()))
            .toArray(ValuePredicate[]::new);
  }

  /** Returns null if every row of the file at {@code location} matches. */
  static @Nullable RowFilter createFilter(
      String location, RowSelection rows, List<String> fieldNames, TextDialect dialect) {
    RowFilter filter = new RowFilter(rows.bindConditions(location, fieldNames), dialect);
    return filter.matchesPath && filter.fields.length == 0 ? null : filter;
  }

  /** Tests a row whose fields are in {@code values}, and counts it if it is rejected. */
  boolean acceptRow(byte[] values, IntUnaryOperator startOffsets, IntUnaryOperator endOffsets) {
    boolean matches = matchesPath;
    for (int index = 0; matches && index < fields.length; index++) {
      matches =
          predicates[index].matchesText(
              values, startOffsets.applyAsInt(fields[index]), endOffsets.applyAsInt(fields[index]));
    }
    rejectedCount += matches ? 0 : 1;
    return matches;
  }

  boolean readsField(int field) {
    return Arrays.stream(fields).anyMatch(other -> other == field);
  }

  long getRejectedCount() {
    return rejectedCount;
  }
}
