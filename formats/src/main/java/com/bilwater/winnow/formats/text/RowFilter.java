package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.NullMarkers;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.schema.ValuePredicate;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code --where} to the fields of a row, before any of them is parsed as an id or a
 * weight.
 */
public final class RowFilter {
  private final boolean matchesPath;
  private final boolean legacyRules;
  private final List<FieldTest> tests = new ArrayList<>();
  private final NullMarkers nullMarkers;
  private final TextDialect dialect;

  /** The conditions that a spelling of null may pass as a word. */
  private final RowSelection.FieldCondition[] wordConditions;

  private final List<FieldTest> conflicts = new ArrayList<>();
  private long rejectedCount;

  private record FieldTest(RowSelection.FieldCondition source, ValuePredicate predicate) {}

  private RowFilter(
      Optional<List<RowSelection.FieldCondition>> bound,
      NullMarkers nullMarkers,
      TextDialect dialect) {
    this.nullMarkers = dialect.format() == InputFormat.JSON_LINES ? NullMarkers.TEXT : nullMarkers;
    this.dialect = dialect;
    matchesPath = bound.isPresent();
    List<RowSelection.FieldCondition> conditions = bound.orElse(List.of());
    legacyRules = conditions.stream().anyMatch(entry -> entry.condition().hasLegacyRules());
    for (RowSelection.FieldCondition entry : conditions) {
      tests.add(
          new FieldTest(entry, new ValuePredicate(entry.condition(), dialect.getDecimalPoint())));
      RowCondition conflict = entry.conflict();
      if (conflict != null) {
        conflicts.add(
            new FieldTest(entry, new ValuePredicate(conflict, dialect.getDecimalPoint())));
      }
    }
    wordConditions =
        tests.stream()
            .filter(test -> test.predicate().matchesUnnamedWords())
            .map(FieldTest::source)
            .toArray(RowSelection.FieldCondition[]::new);
  }

  /** Returns null if every row of the file at {@code location} matches. */
  static @Nullable RowFilter createFilter(
      String location, RowSelection rows, List<String> fieldNames, TextDialect dialect) {
    RowFilter filter =
        new RowFilter(rows.bindConditions(location, fieldNames), rows.nullMarkers(), dialect);
    return filter.matchesPath && filter.tests.isEmpty() ? null : filter;
  }

  /**
   * Returns the sampled {@code records} that {@code rows} may select. The decimal mark of {@code
   * dialect} is not known yet, so the first one with which a row can be tested decides.
   */
  public static List<TextSample.Row> selectRecords(
      String location,
      RowSelection rows,
      List<String> fieldNames,
      TextDialect dialect,
      List<TextSample.Row> records) {
    if (rows.conditions().isEmpty() || records.isEmpty()) {
      return records;
    }
    Optional<List<RowSelection.FieldCondition>> bound = rows.bindConditions(location, fieldNames);
    List<RowFilter> filters =
        Stream.of(false, true)
            .map(comma -> new RowFilter(bound, rows.nullMarkers(), dialect.withDecimalComma(comma)))
            .toList();
    return records.stream().filter(row -> mayAcceptRow(filters, row, fieldNames.size())).toList();
  }

  private static boolean mayAcceptRow(List<RowFilter> filters, TextSample.Row row, int fieldCount) {
    ByteArrayOutputStream values = new ByteArrayOutputStream();
    int[] offsets = new int[fieldCount + 1];
    for (int field = 0; field < fieldCount; field++) {
      values.writeBytes(row.getField(field).getBytes(StandardCharsets.UTF_8));
      offsets[field + 1] = values.size();
    }
    for (RowFilter filter : filters) {
      try {
        return filter.acceptRow(
            values.toByteArray(), field -> offsets[field], field -> offsets[field + 1]);
      } catch (LineException | WinnowException _) {
        // The load refuses a row that cannot be tested, and names its line.
      }
    }
    return true;
  }

  /** Tests a row whose fields are in {@code values}, and counts it if it is rejected. */
  boolean acceptRow(byte[] values, IntUnaryOperator startOffsets, IntUnaryOperator endOffsets) {
    for (int index = 0; index < conflicts.size(); index++) {
      FieldTest conflict = conflicts.get(index);
      int field = conflict.source().field();
      if (conflict
          .predicate()
          .matchesText(values, startOffsets.applyAsInt(field), endOffsets.applyAsInt(field))) {
        throw new LineException(ErrorCode.INPUT_AMBIGUOUS, conflict.source().describeConflict());
      }
    }
    boolean matches = matchesPath && matchesConditions(values, startOffsets, endOffsets);
    rejectedCount += matches ? 0 : 1;
    return matches;
  }

  /** Refuses a value that cannot be compared only if no other condition rejects its row. */
  private boolean matchesConditions(
      byte[] values, IntUnaryOperator startOffsets, IntUnaryOperator endOffsets) {
    RuntimeException mismatch = null;
    for (int index = 0; index < tests.size(); index++) {
      FieldTest test = tests.get(index);
      int field = test.source().field();
      try {
        if (!test.predicate()
            .matchesText(values, startOffsets.applyAsInt(field), endOffsets.applyAsInt(field))) {
          if (mismatch != null) {
            // Tested first, this condition spares similar rows the exception.
            tests.addFirst(tests.remove(index));
          }
          return false;
        }
      } catch (LineException | WinnowException e) {
        mismatch = Objects.requireNonNullElse(mismatch, e);
      }
    }
    if (hasNullWord(values, startOffsets, endOffsets)) {
      return false;
    }
    if (mismatch != null) {
      throw mismatch;
    }
    return true;
  }

  /** Refuses an ambiguous marker only if its reading decides whether the row is selected. */
  private boolean hasNullWord(
      byte[] values, IntUnaryOperator startOffsets, IntUnaryOperator endOffsets) {
    LineException ambiguity = null;
    for (RowSelection.FieldCondition entry : wordConditions) {
      int start = startOffsets.applyAsInt(entry.field());
      int end = endOffsets.applyAsInt(entry.field());
      NullMarkers reading = nullMarkers.classifyField(values, start, end);
      if (reading == NullMarkers.NULL
          || (nullMarkers != NullMarkers.TEXT && dialect.isNull(values, start, end))) {
        return true;
      }
      if (reading == NullMarkers.DETECT) {
        ambiguity =
            new LineException(
                ErrorCode.INPUT_AMBIGUOUS,
                "%s selects the value %s if it is text, but not if it is a null; pass --null-markers text or --null-markers null"
                    .formatted(
                        entry.condition().formatOption(),
                        InputErrors.quoteText(
                            new String(values, start, end - start, StandardCharsets.UTF_8))));
      }
    }
    if (ambiguity != null) {
      throw ambiguity;
    }
    return false;
  }

  /** Returns whether release 4.0.0 has stored the conditions. */
  boolean hasLegacyRules() {
    return legacyRules;
  }

  /** Returns the names by which the conditions refer to {@code field}. */
  List<String> listColumnNames(int field) {
    return tests.stream()
        .map(FieldTest::source)
        .filter(entry -> entry.field() == field)
        .map(entry -> entry.condition().column())
        .toList();
  }

  long getRejectedCount() {
    return rejectedCount;
  }
}
