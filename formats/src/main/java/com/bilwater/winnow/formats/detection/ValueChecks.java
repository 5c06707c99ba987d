package com.bilwater.winnow.formats.detection;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.RoleChecks;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.text.TextSample.Row;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** What the sampled records show about the roles of the columns and the type of the ids. */
final class ValueChecks implements RoleChecks.ValueSample {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");

  private final String location;
  private final InputRequest request;
  private final ColumnSelection selection;
  private final List<Row> records;

  ValueChecks(String location, InputRequest request, ColumnSelection selection, List<Row> records) {
    this.location = location;
    this.request = request;
    this.selection = selection;
    this.records = records;
  }

  @Override
  public boolean hasOnlyIntegers(int field) {
    return listValues(field).stream().allMatch(RoleChecks::isUnsignedInteger);
  }

  @Override
  public boolean hasFractions(int field) {
    return !listValues(field).stream().allMatch(INTEGER.asMatchPredicate());
  }

  @Override
  public boolean mayHaveDistinctIntegers(int field) {
    List<String> values = listValues(field);
    return !hasFractions(field) && Set.copyOf(values).size() == values.size();
  }

  @Override
  public Optional<Integer> findRowNumbers(List<Integer> fields) {
    return fields.stream()
        .filter(field -> RoleChecks.hasAscendingIntegers(listValues(field)))
        .findFirst();
  }

  @Override
  public List<String> listShortPartValues(int field) {
    return records.size() < RoleChecks.MIN_NUMBERED_ROWS ? listValues(field) : List.of();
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
  private long countRowsWithIds(List<Integer> idFields) {
    return records.stream()
        .filter(row -> !idFields.stream().map(row::getField).allMatch(SourceField::isMissing))
        .count();
  }

  @Override
  public List<String> listValues(int field) {
    return records.stream()
        .map(row -> row.getField(field))
        .filter(value -> !SourceField.isMissing(value))
        .toList();
  }
}
