package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the declared columns of a side input. The coordinates of the main input are found by name,
 * or by position if names and column order allow no other reading. Other columns are found only by
 * name.
 */
final class SideInputResolver {
  private static final String COUNT_NAME = "point_count";
  private static final Pattern STATISTIC_NAME =
      Pattern.compile("(mean|max)_distance(_km)?|total_weight");
  private static final String CHANGE_NAME = "change";

  /** The first columns of the table of changes of a graph job, and of a k-means job. */
  private static final List<List<String>> CHANGE_COLUMNS =
      List.of(List.of(CHANGE_NAME, "source", "target"), List.of(CHANGE_NAME, "center"));

  private final FieldTable table;
  private final InputRequest request;
  private final InputRequest.Side side;
  private final ColumnSelection mainSelection;
  private final List<Column> coordinates;
  private final List<String> coordinateNames;

  SideInputResolver(FieldTable table, InputRequest request, InputRequest.Side side) {
    this.table = table;
    this.request = request;
    this.side = side;
    mainSelection = side.mainSelection();
    InputSchema schema = mainSelection.schema();
    coordinates =
        List.copyOf(
            schema
                .columns()
                .subList(0, side.declaration().hasCoordinates() ? schema.getCoordinateCount() : 0));
    coordinateNames = coordinates.stream().map(column -> column.name().strip()).toList();
  }

  /** Returns whether {@code names} are those of a k-means result or of the main coordinates. */
  static boolean isHeader(List<String> names, InputRequest.Side side) {
    if (!side.declaration().hasCoordinates()) {
      return hasRequiredNames(names, side.declaration());
    }
    InputSchema schema = side.mainSelection().schema();
    return (names.getFirst().equals("center") && names.contains(COUNT_NAME))
        || schema.columns().stream()
            .limit(schema.getCoordinateCount())
            .allMatch(column -> names.contains(column.name().strip()));
  }

  /**
   * Returns whether {@code declaration} requires a named column, and {@code names} include all of
   * those.
   */
  static boolean hasRequiredNames(List<String> names, SideDeclaration declaration) {
    List<SideColumn> required =
        declaration.listNamedColumns().stream().filter(column -> !column.optional()).toList();
    return !required.isEmpty()
        && required.stream()
            .allMatch(
                column ->
                    names.stream()
                        .anyMatch(
                            name ->
                                column.names().stream().anyMatch(name.strip()::equalsIgnoreCase)));
  }

  ColumnSelection resolveColumns() {
    List<SideColumn> namedColumns = side.declaration().listNamedColumns();
    if (namedColumns.stream().noneMatch(column -> column.names().contains(CHANGE_NAME))) {
      requireNoChangeTable();
    }
    List<Integer> namedFields = namedColumns.stream().map(this::findNamedField).toList();
    List<Integer> fields =
        new ArrayList<>(coordinates.isEmpty() ? List.of() : findCoordinates(namedFields));
    requireSameSystem(fields);
    List<Column> columns = new ArrayList<>(coordinates);
    ColumnType idType =
        side.mainHasRecords() ? mainSelection.schema().getTypes().getFirst() : ColumnType.STRING;
    for (int index = 0; index < namedColumns.size(); index++) {
      SideColumn declared = namedColumns.get(index);
      String name = declared.names().getFirst();
      int field = namedFields.get(index);
      fields.add(field == FieldTable.ABSENT ? table.addAbsentField(name) : field);
      table.checkSingleValue(fields.getLast());
      columns.add(new Column(name, declared.getType(idType)));
    }
    return table.createSelection(
        InputSchema.createSideSchema(
            List.copyOf(columns),
            !coordinates.isEmpty() && mainSelection.schema().geographic(),
            side.declaration()),
        fields);
  }

  /**
   * Refuses coordinates if both they and the main input's declare a reference system, and those
   * differ.
   */
  private void requireSameSystem(List<Integer> fields) {
    String type = fields.isEmpty() ? "" : table.getField(fields.getFirst()).describeType();
    String mainType = mainSelection.evidence().fieldTypes().stream().findFirst().orElse("");
    if (type.contains(SourceField.SYSTEM_UNIT)
        && mainType.contains(SourceField.SYSTEM_UNIT)
        && !type.equals(mainType)) {
      throw InputErrors.createMalformed(
          table.getLocation(),
          "the coordinates are %s, but those of the main input are %s; export both in one system"
              .formatted(type, mainType));
    }
  }

  /** A table of changes has the columns of its result, but only the added and the removed rows. */
  private void requireNoChangeTable() {
    List<String> names =
        listNames(table.listStoredFields()).stream()
            .map(name -> name.toLowerCase(Locale.ROOT))
            .toList();
    if (CHANGE_COLUMNS.stream().anyMatch(names::containsAll)) {
      throw InputErrors.createMalformed(
          table.getLocation(),
          "the file has %s, so it lists the changes of a result; pass the result itself as %s, such as NAME.csv for NAME.changes.csv, or rename a column \"change\" that has another meaning"
              .formatted(
                  table.describeFields(), SideDeclaration.formatOption(side.declaration().name())));
    }
  }

  /**
   * Returns the field with the first of the names that occurs, or {@code ABSENT} for an optional
   * column.
   */
  private int findNamedField(SideColumn column) {
    List<Integer> candidates =
        FieldTable.joinFields(table.listStoredFields(), table.listPartitionFields());
    for (String name : column.names()) {
      List<Integer> matches = table.filterNames(candidates, other -> other.strip().equals(name));
      if (matches.isEmpty()) {
        matches = table.filterNames(candidates, other -> other.strip().equalsIgnoreCase(name));
      }
      if (matches.size() > 1) {
        throw InputErrors.createAmbiguous(
            table.getLocation(),
            "the file has %s, of which %d are named %s; rename all but one"
                .formatted(table.describeFields(), matches.size(), InputErrors.quoteText(name)));
      }
      if (matches.size() == 1) {
        return matches.getFirst();
      }
    }
    if (column.optional()) {
      return FieldTable.ABSENT;
    }
    throw InputErrors.createMalformed(
        table.getLocation(),
        "the file has %s, but %s needs a header with the column %s"
            .formatted(
                table.describeFields(),
                SideDeclaration.formatOption(side.declaration().name()),
                InputErrors.quoteText(column.names().getFirst())));
  }

  private List<Integer> findCoordinates(List<Integer> namedFields) {
    List<Integer> storedFields = table.listStoredFields();
    List<Integer> candidates = FieldTable.excludeFields(storedFields, namedFields);
    List<Integer> countFields = table.filterNames(candidates, COUNT_NAME::equals);
    boolean isResult =
        candidates.size() > coordinates.size()
            && table.getName(candidates.getFirst()).equalsIgnoreCase("center");
    if (isResult) {
      candidates = listResultCoordinates(candidates, countFields);
    }
    List<Integer> fields = findNamedCoordinates(coordinateNames, candidates);
    if (isResult && fields.size() < coordinates.size()) {
      List<String> otherNames =
          listNames(FieldTable.excludeFields(storedFields, /* excludedFields= */ candidates));
      List<String> resultNames =
          Column.renameDuplicates(
              Stream.concat(coordinateNames.stream(), otherNames.stream()).toList(),
              0,
              coordinates.size());
      fields = findNamedCoordinates(resultNames.subList(0, coordinates.size()), candidates);
    }
    boolean geographic = mainSelection.schema().geographic();
    if (geographic && (fields.size() < 2 || candidates.size() == 2)) {
      List<Integer> position = new PointResolver(table, request).findPosition(candidates, true);
      fields = position.isEmpty() ? fields : position;
    }
    boolean positional = fields.isEmpty();
    if (positional) {
      fields = table.filterFields(candidates, SourceField::isData);
    }
    if (table.countValues(fields) != coordinates.size()
        || (isResult && !countFields.isEmpty() && candidates.size() != fields.size())) {
      throw InputErrors.createMalformed(
          table.getLocation(),
          "the file has %s, but must have the %d coordinates of the main input, %s"
              .formatted(table.describeFields(), coordinates.size(), describeCoordinates()));
    }
    if (positional && !hasUnambiguousOrder(listNames(fields))) {
      throw InputErrors.createAmbiguous(
          table.getLocation(),
          "the file has %s, so the order of its coordinates is unknown; give it a header that has the main input's names %s in the order of its own columns"
              .formatted(table.describeFields(), describeCoordinates()));
    }
    return fields;
  }

  /**
   * A result has its coordinates between its first column and the count, unless it is reordered.
   */
  private List<Integer> listResultCoordinates(List<Integer> fields, List<Integer> countFields) {
    int countIndex = countFields.isEmpty() ? fields.size() : fields.indexOf(countFields.getLast());
    List<Integer> leading = table.filterNames(fields.subList(1, countIndex), this::mayBeCoordinate);
    if (countFields.isEmpty() || table.countValues(leading) >= coordinates.size()) {
      return leading;
    }
    List<Integer> trailing =
        table.filterFields(
            fields.subList(countIndex + 1, fields.size()),
            field -> field.kind() != SourceField.Kind.TEXT && mayBeCoordinate(field.name()));
    return FieldTable.joinFields(leading, trailing);
  }

  private boolean mayBeCoordinate(String name) {
    return !STATISTIC_NAME.matcher(name).matches() || coordinateNames.contains(name);
  }

  private String describeCoordinates() {
    return InputErrors.quoteText(String.join(",", coordinateNames));
  }

  private List<String> listNames(List<Integer> fields) {
    return fields.stream().map(field -> table.getName(field).strip()).toList();
  }

  /** Returns the fields of those {@code names} that {@code candidates} have, each field once. */
  private List<Integer> findNamedCoordinates(List<String> names, List<Integer> candidates) {
    NameKeys nameKeys = new NameKeys(List.of(names, listNames(candidates)));
    List<String> unusedKeys = new ArrayList<>(nameKeys.listKeys(listNames(candidates)));
    List<Integer> unusedFields = new ArrayList<>(candidates);
    List<Integer> fields = new ArrayList<>();
    for (String key : nameKeys.listKeys(names)) {
      int index = unusedKeys.indexOf(key);
      if (index >= 0) {
        unusedKeys.remove(index);
        fields.add(unusedFields.remove(/* index */ index));
      }
    }
    return fields;
  }

  /**
   * Returns whether the main input's coordinates are in the order of its file, and one of the two
   * inputs has no names that could show another order.
   */
  private boolean hasUnambiguousOrder(List<String> names) {
    List<Integer> mainFields =
        mainSelection.fieldIndexes().stream()
            .limit(coordinates.size())
            .map(field -> field == ColumnSelection.NOT_STORED ? Integer.MAX_VALUE : field)
            .toList();
    if (!mainFields.equals(mainFields.stream().sorted().toList())) {
      return false;
    }
    boolean mainIsUnnamed =
        mainSelection.fieldNames().stream().allMatch(String::isEmpty)
            || isNumbered(coordinateNames);
    return names.size() == 1
        || names.stream().allMatch(String::isEmpty)
        || isNumbered(names)
        || (mainIsUnnamed
            && !mainSelection.schema().geographic()
            && names.stream().map(SideInputResolver::removeNumber).distinct().count() > 1);
  }

  /** Returns whether {@code names} count from 0 or 1, as 0,1,2 and V1,V2,V3 do. */
  private static boolean isNumbered(List<String> names) {
    String stem = removeNumber(names.getFirst());
    int base = names.getFirst().equals(stem + 0) ? 0 : 1;
    return IntStream.range(0, names.size())
        .allMatch(index -> names.get(index).equals(stem + (base + index)));
  }

  private static String removeNumber(String name) {
    return name.replaceFirst("[0-9]+$", "");
  }
}
