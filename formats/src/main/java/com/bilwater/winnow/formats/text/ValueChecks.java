package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.schema.ColumnResolver;
import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.source.InputErrors;
import com.bilwater.winnow.formats.text.TextSample.Row;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses a role or an id type that no option or name has set, if the sampled values oppose it. */
final class ValueChecks {
  /** Fewer values may ascend by chance. */
  private static final int MIN_ASCENDING_ROWS = 10;

  /** A Unix time from 1989 to 2039, in seconds, milliseconds, microseconds or nanoseconds. */
  private static final Pattern UNIX_TIME =
      Pattern.compile("([6-9]|1[0-9]|2[01])[0-9]{8}([0-9]{3}){0,3}([.,][0-9]+)?");

  /** Names such as x, V1 and dim_0. */
  private static final Pattern COORDINATE_NAME = Pattern.compile("(?i)[xyz]|.*[0-9]");

  private final String location;
  private final InputRequest request;
  private final ColumnResolver resolver;
  private final ColumnSelection selection;
  private final List<Row> records;

  ValueChecks(
      String location,
      InputRequest request,
      ColumnResolver resolver,
      ColumnSelection selection,
      List<Row> records) {
    this.resolver = resolver;
    this.location = location;
    this.request = request;
    this.selection = selection;
    this.records = records;
  }

  /** Refuses timestamps as a weight by position, and row numbers as a coordinate. */
  void checkRoles() {
    if (!request.getRequestedColumns().isEmpty() || request.mainSchema() != null) {
      return;
    }
    List<Integer> fields = selection.fieldIndexes();
    if (fields.contains(ColumnSelection.NOT_STORED)) {
      return;
    }
    if (!request.isGraph()) {
      checkCoordinates(fields.subList(0, selection.schema().getCoordinateCount()));
    } else if (fields.size() == 3
        && request.options().weightColumn() == null
        && !ColumnRole.isKnownName(selection.describeColumn(2))) {
      List<String> weights = listValues(fields.getLast());
      if (!weights.isEmpty() && weights.stream().allMatch(UNIX_TIME.asMatchPredicate())) {
        throw createAmbiguity(fields, fields.getLast(), "a weight or a Unix time");
      }
    }
  }

  private void checkCoordinates(List<Integer> fields) {
    if (selection.schema().geographic() || records.size() < MIN_ASCENDING_ROWS) {
      return;
    }
    List<Integer> integerFields =
        fields.stream()
            .filter(field -> listValues(field).stream().allMatch(NumberParser::isCount))
            .toList();
    for (int field : integerFields) {
      if (integerFields.size() < fields.size()
          && !COORDINATE_NAME.matcher(selection.fieldNames().get(field)).matches()
          && isAscending(listValues(field))) {
        throw createAmbiguity(
            fields,
            field,
            "a coordinate or, as it has ascending integers, an identifier or a time");
      }
    }
  }

  private static boolean isAscending(List<String> counts) {
    return counts.size() >= MIN_ASCENDING_ROWS
        && IntStream.range(1, counts.size())
            .allMatch(row -> Long.parseLong(counts.get(row - 1)) < Long.parseLong(counts.get(row)));
  }

  /**
   * Refuses an inferred id type that most sampled ids do not show, if invalid rows are skipped.
   * Valid ids would then be skipped, or invalid ones would become vertices.
   *
   * @param complete whether the records are the whole file
   */
  void checkIdType(List<Integer> idFields, boolean complete) {
    if (idFields.isEmpty()
        || request.options().idType() != null
        || Objects.requireNonNullElse(request.options().maxInvalidFraction(), 0.0) == 0) {
      return;
    }
    long idRowCount = countRowsWithIds(idFields);
    long textRowCount =
        records.stream()
            .filter(row -> idFields.stream().map(row::getField).anyMatch(SourceField::isLabel))
            .count();
    boolean opposed =
        selection.schema().getTypes().getFirst() == ColumnType.STRING
            ? textRowCount > 0 && 2 * textRowCount < idRowCount
            : 2 * textRowCount > idRowCount;
    if (opposed || (idRowCount == 0 && !complete)) {
      throw InputErrors.createAmbiguous(
          location,
          "%d of the %d sampled rows with an id have a text id, so text may be a valid or an invalid id; pass --id-type string or --id-type integer"
              .formatted(textRowCount, idRowCount));
    }
  }

  /** Returns the number of records in which one of {@code idFields} is not missing. */
  long countRowsWithIds(List<Integer> idFields) {
    return records.stream()
        .filter(row -> !idFields.stream().map(row::getField).allMatch(SourceField::isMissing))
        .count();
  }

  private List<String> listValues(int field) {
    return records.stream()
        .map(row -> row.getField(field))
        .filter(value -> !SourceField.isMissing(value))
        .toList();
  }

  private WinnowException createAmbiguity(List<Integer> fields, int field, String readings) {
    return resolver.createAmbiguity(fields, field, readings);
  }
}
