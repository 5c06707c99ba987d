package com.bilwater.winnow.formats.schema;

import static com.bilwater.winnow.formats.schema.FieldTable.ABSENT;
import static com.bilwater.winnow.formats.schema.FieldTable.excludeFields;
import static com.bilwater.winnow.formats.schema.FieldTable.joinFields;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the coordinates, the weight, the row id and the metric; see {@link ColumnResolver}. */
final class PointResolver {
  private static final List<ColumnRole> GEOGRAPHIC_ROLES =
      List.of(ColumnRole.LATITUDE, ColumnRole.LONGITUDE);

  /** What distinguishes the coordinates in names such as x_km, posY and dim12. */
  private static final Pattern AXIS = Pattern.compile("^[xyz]|[xyz]$|[0-9]+$");

  /** Paths such as position.x and point.dim3. */
  private static final Pattern AXIS_FIELD =
      Pattern.compile("(?is).*\\.([xyz](_[a-z]+)?|[a-z_]*[0-9]+)");

  private final FieldTable table;
  private final InputRequest request;

  PointResolver(FieldTable table, InputRequest request) {
    this.table = table;
    this.request = request;
  }

  ColumnSelection resolvePoints() {
    int weight = table.findWeightField();
    int id = table.findIdField();
    List<Integer> requested = table.findRequestedFields();
    List<Integer> fields =
        excludeFields(
            requested.isEmpty()
                ? joinFields(table.listStoredFields(), table.listPartitionFields())
                : requested,
            List.of(weight, id));
    String metric = request.options().metric();
    boolean geographic = "geographic".equalsIgnoreCase(metric);
    if (requested.isEmpty() || (fields.size() == 2 && (metric == null || geographic))) {
      List<Integer> position = findPosition(fields, geographic);
      if (!position.isEmpty()) {
        fields = position;
        geographic |= metric == null;
      } else if (requested.isEmpty()) {
        fields = inferCoordinates(fields, geographic);
      }
    }
    checkDimensionCount(table.countValues(fields), geographic);
    checkNameLength(fields);
    List<Column> columns = new ArrayList<>();
    for (int field : fields) {
      addColumns(
          columns,
          field,
          geographic ? GEOGRAPHIC_ROLES.get(columns.size()).getCanonicalName() : "x" + (field + 1));
    }
    if (weight != ABSENT) {
      table.checkSingleValue(weight);
      fields = joinFields(fields, List.of(weight));
      addColumns(columns, weight, "weight");
    }
    if (id != ABSENT) {
      table.checkSingleValue(id);
      fields = joinFields(fields, List.of(id));
      columns.add(
          new Column(table.getName(id).isEmpty() ? "id" : table.getName(id), chooseIdType(id)));
    }
    return table.createSelection(
        new InputSchema(List.copyOf(columns), weight != ABSENT, geographic, 0), fields);
  }

  /** Without {@code --id-type}, ids are integers if the file stores them as numbers. */
  private ColumnType chooseIdType(int field) {
    String idType = request.options().idType();
    boolean hasIntegers =
        idType == null
            ? table.getField(field).kind() == SourceField.Kind.NUMBER
                && !table.listPartitionFields().contains(field)
            : idType.equalsIgnoreCase("integer");
    return hasIntegers ? ColumnType.INT64 : ColumnType.STRING;
  }

  /**
   * Returns the latitude and the longitude among {@code candidates}, or no field. If the metric is
   * known to be {@code geographic}, a word of the names is enough to order two candidates.
   */
  List<Integer> findPosition(List<Integer> candidates, boolean geographic) {
    List<Integer> plain =
        GEOGRAPHIC_ROLES.stream().map(role -> table.findRole(role, candidates)).toList();
    if (!plain.contains(ABSENT)) {
      return plain;
    }
    List<Integer> latitudes = table.filterNames(candidates, ColumnRole.LATITUDE::resemblesName);
    List<Integer> longitudes =
        excludeFields(
            table.filterNames(candidates, ColumnRole.LONGITUDE::resemblesName), latitudes);
    if (geographic && candidates.size() == 2 && (latitudes.size() == 1 || longitudes.size() == 1)) {
      return latitudes.size() == 1
          ? joinFields(latitudes, excludeFields(candidates, latitudes))
          : joinFields(excludeFields(candidates, longitudes), longitudes);
    }
    if (latitudes.isEmpty() || longitudes.isEmpty()) {
      return List.of();
    }
    List<List<Integer>> positions = new ArrayList<>();
    for (int rank = 0; rank < Math.min(latitudes.size(), longitudes.size()); rank++) {
      positions.add(List.of(latitudes.get(rank), longitudes.get(rank)));
    }
    if (latitudes.size() + longitudes.size() == 2
        && ColumnRole.isPosition(
            table.getName(latitudes.getFirst()), table.getName(longitudes.getFirst()))) {
      return positions.getFirst();
    }
    if ("euclidean".equalsIgnoreCase(request.options().metric())) {
      return List.of();
    }
    throw table.createAmbiguity(
        "the names do not identify one latitude and one longitude in degrees",
        Stream.concat(
                positions.stream()
                    .limit(FieldTable.MAX_READING_COUNT - 1)
                    .map(position -> table.formatOption(position) + " --metric geographic"),
                Stream.of("--metric euclidean"))
            .toList());
  }

  /** Returns the stored data fields among {@code candidates}, if each can only be a coordinate. */
  private List<Integer> inferCoordinates(List<Integer> candidates, boolean geographic) {
    List<Integer> fields =
        table.filterFields(
            excludeFields(candidates, table.listPartitionFields()), SourceField::isData);
    List<Integer> numbers =
        table.filterFields(fields, field -> field.kind() != SourceField.Kind.TEXT);
    List<Integer> coordinates =
        fields.size() == 1 ? numbers : table.filterNames(numbers, name -> !hasOtherRole(name));
    if (coordinates.size() < fields.size()) {
      int field = excludeFields(fields, coordinates).getFirst();
      List<String> readings =
          Stream.of(coordinates, numbers)
              .filter(reading -> !reading.isEmpty())
              .map(table::formatOption)
              .toList();
      throw table.createAmbiguity(
          "column %s %s"
              .formatted(
                  table.describeField(field),
                  numbers.contains(field)
                      ? "may be an identifier, a category or a time instead of a coordinate"
                      : "is not numeric (%s)".formatted(table.getField(field).example().get())),
          readings.isEmpty() ? List.of("--columns with numeric columns") : readings);
    }
    checkStructFields(fields);
    checkPartitionCoordinates(fields, excludeFields(candidates, table.listStoredFields()));
    if (geographic && fields.size() == 2 && !table.getName(fields.getFirst()).isEmpty()) {
      throw table.createAmbiguity(
          "the names do not show which column is the latitude, which --columns lists first",
          List.of(table.formatOption(fields), table.formatOption(fields.reversed())));
    }
    return fields;
  }

  /**
   * Refuses the fields of a struct, which may encode one value, unless each is named as an axis.
   */
  private void checkStructFields(List<Integer> fields) {
    List<Integer> nested =
        table.filterFields(
            fields,
            field ->
                field.structure() == SourceField.Structure.STRUCT_FIELD
                    && (field.valueCount() > 1 || !AXIS_FIELD.matcher(field.name()).matches()));
    if (!nested.isEmpty()) {
      throw table.createAmbiguity(
          "column %s is a field of a struct, which may encode its coordinates in another way"
              .formatted(table.describeField(nested.getFirst())),
          List.of(
              table.formatOption(fields) + " if every field is a coordinate",
              "--columns with the fields that are"));
    }
  }

  /** Refuses partition keys that continue the names of the coordinates, as y does for x. */
  private void checkPartitionCoordinates(List<Integer> fields, List<Integer> partitionFields) {
    Set<String> forms =
        fields.stream().map(field -> maskAxis(table.getName(field))).collect(Collectors.toSet());
    List<Integer> keys = table.filterNames(partitionFields, key -> forms.contains(maskAxis(key)));
    if (!keys.isEmpty()) {
      throw table.createAmbiguity(
          "the partition column %s may be a coordinate"
              .formatted(table.describeField(keys.getFirst())),
          List.of(table.formatOption(joinFields(fields, keys)), table.formatOption(fields)));
    }
  }

  private static String maskAxis(String name) {
    return AXIS.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("x");
  }

  private static boolean hasOtherRole(String name) {
    return Stream.of(ColumnRole.ROW_NUMBER, ColumnRole.IDENTIFIER, ColumnRole.TIMESTAMP)
        .anyMatch(role -> role.resemblesName(name));
  }

  private void checkDimensionCount(long dimensionCount, boolean geographic) {
    if (dimensionCount > InputLimits.MAX_DIMENSION_COUNT) {
      throw InputErrors.createLimitExceeded(
          table.getLocation(),
          "the points have %d dimensions, but the limit is %d; select fewer with --columns"
              .formatted(dimensionCount, InputLimits.MAX_DIMENSION_COUNT));
    }
    if (dimensionCount == 0 || (geographic && dimensionCount != 2)) {
      throw InputErrors.createInvalidParameter(
          "%s: %s, but %d are selected from %s; pass --columns"
              .formatted(
                  table.getLocation(),
                  geographic
                      ? "--metric geographic needs 2 columns, latitude and longitude"
                      : "points need a coordinate column",
                  dimensionCount,
                  table.describeFields()));
    }
  }

  /** Each element of a list becomes a column that repeats the list's name. */
  private void checkNameLength(List<Integer> fields) {
    long nameLength =
        fields.stream()
            .mapToLong(
                field ->
                    (long) table.getField(field).valueCount()
                        * InputLimits.countNameBytes(table.getName(field)))
            .sum();
    if (nameLength > InputLimits.MAX_SCHEMA_BYTES) {
      throw InputErrors.createLimitExceeded(
          table.getLocation(),
          "the names of the coordinates have %d bytes, but the limit is %d; shorten the names of list columns"
              .formatted(nameLength, InputLimits.MAX_SCHEMA_BYTES));
    }
  }

  private void addColumns(List<Column> columns, int field, String defaultName) {
    String name = table.getName(field).isEmpty() ? defaultName : table.getName(field);
    int valueCount = table.getField(field).valueCount();
    for (int index = 0; index < valueCount; index++) {
      columns.add(new Column(valueCount == 1 ? name : name + "_" + index, ColumnType.FLOAT64));
    }
  }
}
