package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the coordinates of the main input in a side input: by name, or by position if names and
 * column order allow no other reading.
 */
final class SideInputResolver {
  private static final String COUNT_NAME = "point_count";

  private final FieldTable table;
  private final InputRequest request;
  private final ColumnSelection mainSelection;
  private final List<Column> coordinates;
  private final List<String> coordinateNames;

  SideInputResolver(FieldTable table, InputRequest request, ColumnSelection mainSelection) {
    this.table = table;
    this.request = request;
    this.mainSelection = mainSelection;
    InputSchema schema = mainSelection.schema();
    coordinates = List.copyOf(schema.columns().subList(0, schema.getCoordinateCount()));
    coordinateNames = coordinates.stream().map(column -> column.name().strip()).toList();
  }

  /** Returns whether {@code names} are those of a k-means result or of the main coordinates. */
  static boolean isHeader(List<String> names, ColumnSelection mainSelection) {
    InputSchema schema = mainSelection.schema();
    return (names.getFirst().equals("center") && names.contains(COUNT_NAME))
        || schema.columns().stream()
            .limit(schema.getCoordinateCount())
            .allMatch(column -> names.contains(column.name().strip()));
  }

  ColumnSelection resolvePoints() {
    List<Integer> storedFields = table.listStoredFields();
    List<Integer> candidates = storedFields;
    List<Integer> countFields = table.filterNames(candidates, COUNT_NAME::equals);
    boolean isResult =
        candidates.size() > coordinates.size()
            && table.getName(candidates.getFirst()).equalsIgnoreCase("center");
    if (isResult) {
      candidates =
          candidates.subList(
              1,
              countFields.isEmpty()
                  ? candidates.size()
                  : candidates.indexOf(countFields.getLast()));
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
    return table.createSelection(new InputSchema(coordinates, false, geographic, 0), fields);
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
