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
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code --where} to the fields of a row, before any of them is parsed as an id or a
 * weight.
 */
public final class RowFilter {
  private final boolean matchesPath;
  private final boolean legacyRules;
  private final int[] fields;
  private final ValuePredicate[] predicates;
  private final NullMarkers nullMarkers;
  private final TextDialect dialect;

  /** The conditions that a spelling of null may pass as a word. */
  private final RowSelection.FieldCondition[] wordConditions;

  private final List<Conflict> conflicts = new ArrayList<>();
  private long rejectedCount;

  private record Conflict(RowSelection.FieldCondition source, ValuePredicate predicate) {}

  private RowFilter(
      Optional<List<RowSelection.FieldCondition>> bound,
      NullMarkers nullMarkers,
      TextDialect dialect) {
    this.nullMarkers = dialect.format() == InputFormat.JSON_LINES ? NullMarkers.TEXT : nullMarkers;
    this.dialect = dialect;
    matchesPath = bound.isPresent();
    List<RowSelection.FieldCondition> conditions = bound.orElse(List.of());
    legacyRules = conditions.stream().anyMatch(entry -> entry.condition().hasLegacyRules());
    fields = conditions.stream().mapToInt(RowSelection.FieldCondition::field).toArray();
    predicates =
        conditions.stream()
            .map(entry -> new ValuePredicate(entry.condition(), dialect.getDecimalPoint()))
            .toArray(ValuePredicate[]::new);
    wordConditions =
        IntStream.range(0, fields.length)
            .filter(index -> predicates[index].matchesUnnamedWords())
            .mapToObj(conditions::get)
            .toArray(RowSelection.FieldCondition[]::new);
    for (RowSelection.FieldCondition entry : conditions) {
      RowCondition conflict = entry.conflict();
      if (conflict != null) {
        conflicts.add(new Conflict(entry, new ValuePredicate(conflict, dialect.getDecimalPoint())));
      }
    }
  }

  /** Returns null if every row of the file at {@code location} matches. */
  static @Nullable RowFilter createFilter(
      String location, RowSelection rows, List<String> fieldNames, TextDialect dialect) {
    RowFilter filter =
        new RowFilter(rows.bindConditions(location, fieldNames), rows.nullMarkers(), dialect);
    return filter.matchesPath && filter.fields.length == 0 ? null : filter;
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
      Conflict conflict = conflicts.get(index);
      int field = conflict.source().field();
      if (conflict
          .predicate()
          .matchesText(values, startOffsets.applyAsInt(field), endOffsets.applyAsInt(field))) {
        throw new LineException(ErrorCode.INPUT_AMBIGUOUS, conflict.source().describeConflict());
      }
    }
    boolean matches = matchesPath;
    for (int index = 0; matches && index < fields.length; index++) {
      matches =
          predicates[index].matchesText(
              values, startOffsets.applyAsInt(fields[index]), endOffsets.applyAsInt(fields[index]));
    }
    matches = matches && !hasNullWord(values, startOffsets, endOffsets);
    rejectedCount += matches ? 0 : 1;
    return matches;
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

  boolean readsField(int field) {
    return Arrays.stream(fields).anyMatch(other -> other == field);
  }

  long getRejectedCount() {
    return rejectedCount;
  }
}
