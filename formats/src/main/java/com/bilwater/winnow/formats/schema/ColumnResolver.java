package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.formats.source.InputErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects the fields that a job reads: by option, else by header name, else by position. */
public final class ColumnResolver {
  private static final int ABSENT = -1;
  private static final Pattern PANDAS_INDEX = Pattern.compile("__index_level_[0-9]+__");
  private static final List<ColumnRole> EDGE_ROLES =
      List.of(ColumnRole.SOURCE, ColumnRole.TARGET, ColumnRole.WEIGHT);
  private static final List<ColumnRole> GEOGRAPHIC_ROLES =
      List.of(ColumnRole.LATITUDE, ColumnRole.LONGITUDE);

  private final String location;
  private final InputRequest request;
  private final List<SourceField> fields;
  private final List<String> names;

  public ColumnResolver(String location, InputRequest request, List<SourceField> fields) {
    this.location = location;
    this.request = request;
    this.fields = fields;
    names = fields.stream().map(SourceField::name).toList();
  }

  /** Resolves the columns of a table. */
  public ColumnSelection resolveColumns() {
    InputSchema mainSchema = request.mainSchema();
    if (mainSchema != null) {
      return resolveSidePoints(mainSchema);
    }
    return request.isGraph() ? resolveEdges(fields.size(), 0) : resolvePoints();
  }

  /** Resolves edges; only options can select the fields after the first {@code edgeFieldCount}. */
  public ColumnSelection resolveEdges(int edgeFieldCount, long declaredVertexCount) {
    List<Integer> indexes = findRequestedFields();
    int weightField = findWeightField();
    if (indexes.isEmpty()) {
      indexes = inferEdgeFields(edgeFieldCount, weightField);
    } else if (weightField != ABSENT && indexes.indexOf(weightField) != 2) {
      indexes.add(weightField);
    }
    if (indexes.size() < 2 || indexes.size() > 3) {
      throw InputErrors.createInvalidParameter(
          "--columns selects %d columns, but a graph needs SOURCE,TARGET or SOURCE,TARGET,WEIGHT"
              .formatted(indexes.size()));
    }
    String idType = request.options().idType();
    boolean hasStringIds =
        idType != null
            ? idType.equalsIgnoreCase("string")
            : indexes.stream()
                .limit(2)
                .anyMatch(field -> fields.get(field).kind() != SourceField.Kind.NUMBER);
    List<Column> columns = new ArrayList<>();
    for (ColumnRole role : EDGE_ROLES.subList(0, indexes.size())) {
      ColumnType type = hasStringIds ? ColumnType.STRING : ColumnType.INT64;
      columns.add(
          new Column(
              role.getCanonicalName(), role == ColumnRole.WEIGHT ? ColumnType.FLOAT64 : type));
    }
    return createSelection(
        new InputSchema(List.copyOf(columns), indexes.size() == 3, false, declaredVertexCount),
        indexes);
  }

  private List<Integer> inferEdgeFields(int fieldCount, int requestedWeightField) {
    List<Integer> remaining = listFields(fieldCount, requestedWeightField);
    long dataFieldCount =
        fieldCount - IntStream.range(0, fieldCount).filter(this::isPandasIndex).count();
    int source = takeField(ColumnRole.SOURCE, remaining);
    int target = takeField(ColumnRole.TARGET, remaining);
    int weight = requestedWeightField;
    if (weight == ABSENT
        && (dataFieldCount > 2 || names.stream().anyMatch("weight"::equalsIgnoreCase))) {
      weight = takeField(ColumnRole.WEIGHT, remaining);
    }
    if (dataFieldCount > 3
        && !remaining.isEmpty()
        && (source == ABSENT || target == ABSENT || weight == ABSENT)) {
      throw InputErrors.createAmbiguous(
          location,
          "the file has surplus columns: %s, and their names do not identify the source, target and weight; pass --columns SOURCE,TARGET[,WEIGHT] with names or 1-based indexes"
              .formatted(describeFields()));
    }
    // One name alone is no evidence for a reversed order: "v,w" is a source and a target.
    if (source == ABSENT && target != ABSENT) {
      remaining.add(target);
      Collections.sort(remaining);
      target = ABSENT;
    }
    List<Integer> indexes = new ArrayList<>();
    for (int field : new int[] {source, target, weight}) {
      if (field != ABSENT || !remaining.isEmpty()) {
        indexes.add(field != ABSENT ? field : remaining.removeFirst());
      } else if (indexes.size() < 2) {
        throw InputErrors.createMalformed(
            location,
            "a graph needs a source and a target column, but the file has %s; if the delimiter was not recognized, pass --delimiter"
                .formatted(describeFields()));
      }
    }
    if (weight == ABSENT
        && indexes.size() == 3
        && ColumnRole.ROW_ID.matchesName(names.get(indexes.getLast()))) {
      throw InputErrors.createAmbiguous(
          location,
          "column %s may be a row identifier instead of a weight; the file has %s; pass --columns SOURCE,TARGET[,WEIGHT]"
              .formatted(InputErrors.quoteText(names.get(indexes.getLast())), describeFields()));
    }
    return indexes;
  }

  private ColumnSelection resolvePoints() {
    int weightField = findWeightField();
    List<Integer> indexes = findRequestedFields();
    boolean inferred = indexes.isEmpty();
    if (inferred) {
      indexes = listFields(fields.size(), weightField);
    }
    indexes.remove(Integer.valueOf(weightField));
    List<Integer> position = findGeographicFields(indexes);
    boolean hasPosition = !position.isEmpty() && (inferred || indexes.size() == 2);
    String metric = request.options().metric();
    boolean geographic = metric == null ? hasPosition : metric.equalsIgnoreCase("geographic");
    if (hasPosition && (inferred || geographic)) {
      indexes = position;
    } else if (inferred) {
      indexes.forEach(this::checkInferredCoordinate);
    }
    checkDimensionCount(indexes.size(), geographic);
    List<Column> columns = new ArrayList<>();
    for (int field : indexes) {
      String defaultName =
          geographic ? GEOGRAPHIC_ROLES.get(columns.size()).getCanonicalName() : "x" + (field + 1);
      columns.add(createNumberColumn(field, defaultName));
    }
    if (weightField != ABSENT) {
      indexes.add(weightField);
      columns.add(createNumberColumn(weightField, "weight"));
    }
    return createSelection(
        new InputSchema(List.copyOf(columns), weightField != ABSENT, geographic, 0), indexes);
  }

  private void checkInferredCoordinate(int index) {
    SourceField field = fields.get(index);
    String problem;
    if (field.kind() == SourceField.Kind.TEXT) {
      problem = "is not numeric (%s)".formatted(field.example().get());
    } else if (fields.size() > 1 && ColumnRole.ROW_ID.matchesName(field.name())) {
      problem = "may be a row identifier instead of a coordinate";
    } else {
      return;
    }
    throw InputErrors.createAmbiguous(
        location,
        "column %s %s; the file has %s; select the coordinates with --columns"
            .formatted(
                field.name().isEmpty()
                    ? String.valueOf(index + 1)
                    : InputErrors.quoteText(field.name()),
                problem,
                describeFields()));
  }

  private void checkDimensionCount(int dimensionCount, boolean geographic) {
    if (dimensionCount > InputLimits.MAX_DIMENSION_COUNT) {
      throw InputErrors.createLimitExceeded(
          location,
          "the points have %d dimensions, but the limit is %d; select fewer with --columns"
              .formatted(dimensionCount, InputLimits.MAX_DIMENSION_COUNT));
    }
    if (dimensionCount == 0 || (geographic && dimensionCount != 2)) {
      throw InputErrors.createInvalidParameter(
          "%s: %s, but %d are selected from %s; pass --columns"
              .formatted(
                  location,
                  geographic
                      ? "--metric geographic needs 2 columns, latitude and longitude"
                      : "points need a coordinate column",
                  dimensionCount,
                  describeFields()));
    }
  }

  /** Finds the coordinates of the main input by name, else by position. */
  private ColumnSelection resolveSidePoints(InputSchema mainSchema) {
    List<Column> coordinates =
        List.copyOf(
            mainSchema
                .columns()
                .subList(0, mainSchema.columns().size() - (mainSchema.weighted() ? 1 : 0)));
    List<Integer> candidates = listFields(fields.size(), ABSENT);
    int countField = names.lastIndexOf("point_count");
    boolean isResult =
        names.getFirst().equalsIgnoreCase("center") && fields.size() > coordinates.size();
    if (isResult) {
      candidates = listFields(countField == ABSENT ? fields.size() : countField, 0);
    }
    List<Integer> indexes =
        mainSchema.geographic() ? findGeographicFields(candidates) : new ArrayList<>();
    if (indexes.isEmpty()) {
      List<Integer> remaining = new ArrayList<>(candidates);
      for (Column coordinate : coordinates) {
        List<Integer> matches = filterFields(remaining, coordinate.name()::equalsIgnoreCase);
        if (!matches.isEmpty()) {
          indexes.add(matches.getFirst());
          remaining.remove(/* element */ matches.getFirst());
        }
      }
    }
    if (indexes.isEmpty()) {
      indexes = candidates;
    }
    if (indexes.size() != coordinates.size()
        || (isResult && countField != ABSENT && candidates.size() != indexes.size())) {
      throw InputErrors.createMalformed(
          location,
          "the file has %s, but must have the %d coordinates of the main input, %s"
              .formatted(
                  describeFields(),
                  coordinates.size(),
                  InputErrors.quoteText(
                      coordinates.stream().map(Column::name).collect(Collectors.joining(",")))));
    }
    return createSelection(
        new InputSchema(coordinates, false, mainSchema.geographic(), 0), indexes);
  }

  /** Returns the latitude and the longitude among {@code candidates}, or an empty list. */
  private List<Integer> findGeographicFields(List<Integer> candidates) {
    List<Integer> position = new ArrayList<>();
    if (GEOGRAPHIC_ROLES.stream()
        .noneMatch(role -> filterFields(candidates, role::matchesName).isEmpty())) {
      GEOGRAPHIC_ROLES.forEach(role -> position.add(takeField(role, new ArrayList<>(candidates))));
    }
    if (position.contains(ABSENT) && request.getRequestedColumns().isEmpty()) {
      throw InputErrors.createAmbiguous(
          location,
          "the file has %s, with several latitudes or longitudes; select one of each with --columns"
              .formatted(describeFields()));
    }
    return position;
  }

  /** Removes and returns the only candidate with the name of {@code role}, else with a synonym. */
  private int takeField(ColumnRole role, List<Integer> candidates) {
    List<Integer> matches = filterFields(candidates, role.getCanonicalName()::equalsIgnoreCase);
    if (matches.isEmpty()) {
      matches = filterFields(candidates, role::matchesName);
    }
    if (matches.size() != 1) {
      return ABSENT;
    }
    candidates.removeAll(matches);
    return matches.getFirst();
  }

  private List<Integer> filterFields(List<Integer> candidates, Predicate<String> nameFilter) {
    return candidates.stream().filter(field -> nameFilter.test(names.get(field))).toList();
  }

  /** Lists the first fields, without the unnamed row index that pandas and R write. */
  private List<Integer> listFields(int fieldCount, int excludedField) {
    boolean hasRowIndex = names.size() > 1 && names.lastIndexOf("") == 0;
    return IntStream.range(hasRowIndex ? 1 : 0, fieldCount)
        .filter(field -> field != excludedField && !isPandasIndex(field))
        .boxed()
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns whether {@code field} is an unnamed index level that pandas stored in Parquet. */
  private boolean isPandasIndex(int field) {
    return PANDAS_INDEX.matcher(names.get(field)).matches();
  }

  private List<Integer> findRequestedFields() {
    return request.getRequestedColumns().stream()
        .map(column -> findField("--columns", column.strip()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private int findWeightField() {
    String column = request.options().weightColumn();
    return column == null ? ABSENT : findField("--weight-column", column.strip());
  }

  private int findField(String option, String column) {
    Predicate<String> nameFilter =
        names.contains(column) ? column::equals : column::equalsIgnoreCase;
    int[] matches =
        IntStream.range(0, names.size())
            .filter(field -> nameFilter.test(names.get(field)))
            .toArray();
    if (matches.length == 1) {
      return matches[0];
    }
    if (column.matches("[1-9][0-9]{0,8}") && Integer.parseInt(column) <= names.size()) {
      return Integer.parseInt(column) - 1;
    }
    throw InputErrors.createInvalidParameter(
        "%s: %s has the value %s, which matches %d columns; the file has %s; pass a unique name or a 1-based index"
            .formatted(
                location, option, InputErrors.quoteText(column), matches.length, describeFields()));
  }

  private Column createNumberColumn(int field, String defaultName) {
    return new Column(
        names.get(field).isEmpty() ? defaultName : names.get(field), ColumnType.FLOAT64);
  }

  private ColumnSelection createSelection(InputSchema schema, List<Integer> indexes) {
    if (Set.copyOf(indexes).size() < indexes.size()) {
      throw InputErrors.createInvalidParameter(
          "--columns and --weight-column select the 1-based indexes %s, but a column may be selected only once"
              .formatted(indexes.stream().map(field -> field + 1).toList()));
    }
    return new ColumnSelection(schema, List.copyOf(indexes), names);
  }

  private String describeFields() {
    String count = names.size() + (names.size() == 1 ? " column " : " columns ");
    return count
        + (names.stream().allMatch(String::isEmpty)
            ? "without a header"
            : InputErrors.quoteText(String.join(",", names)));
  }
}
