package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The stored fields of a file followed by its partition columns, and how options refer to them. */
final class FieldTable {
  static final int ABSENT = -1;
  static final int MAX_READING_COUNT = 8;

  private static final Pattern INDEX = Pattern.compile("[1-9][0-9]{0,8}");
  private static final Pattern SHELL_WORD = Pattern.compile("[\\w.,:+-]*");

  private static final int MAX_OPTION_LENGTH = 1000;

  private final String location;
  private final InputRequest request;
  private final List<SourceField> fields;
  private final List<String> names;
  private final Map<String, Integer> tableIndexesByName = new HashMap<>();
  private final int storedCount;
  private final String syntax;

  /** Creates the table; {@code syntax} follows the list of the fields in messages. */
  FieldTable(String location, InputRequest request, List<SourceField> storedFields, String syntax) {
    this.location = location;
    this.request = request;
    this.syntax = syntax;
    storedCount = storedFields.size();
    listTableColumns().forEach(name -> tableIndexesByName.put(name, tableIndexesByName.size()));
    fields = new ArrayList<>(storedFields);
    for (Map.Entry<String, String> entry : readPartitionValues().entrySet()) {
      if (storedFields.stream()
          .map(SourceField::name)
          .noneMatch(entry.getKey()::equalsIgnoreCase)) {
        fields.add(
            new SourceField(
                entry.getKey(),
                SourceField.Kind.classifyValue(entry.getValue()),
                false,
                entry::toString));
      }
    }
    names = fields.stream().map(SourceField::name).collect(Collectors.toCollection(ArrayList::new));
  }

  /** Other directories than those of a table's partition columns have no meaning. */
  private Map<String, String> readPartitionValues() {
    Map<String, String> values = PartitionValues.parseLocation(location);
    TableSnapshot snapshot = request.table();
    if (snapshot != null) {
      values.keySet().retainAll(snapshot.partitionsByName().keySet());
      snapshot.partitionsByName().keySet().forEach(name -> values.putIfAbsent(name, name));
    }
    return values;
  }

  /**
   * Appends a field for an optional column that neither the file nor its path has, and returns it.
   */
  int addAbsentField(String name) {
    fields.add(new SourceField(name, SourceField.Kind.TEXT, false, () -> ""));
    names.add(name);
    return fields.size() - 1;
  }

  private List<String> listTableColumns() {
    return request.table() == null ? List.of() : request.table().columnNames();
  }

  String getLocation() {
    return location;
  }

  SourceField getField(int field) {
    return fields.get(field);
  }

  String getName(int field) {
    return names.get(field);
  }

  /**
   * Lists the stored fields that have a meaning, which an unnamed row index has not. Those of a
   * table are in the order of its schema.
   */
  List<Integer> listStoredFields() {
    return IntStream.range(0, storedCount)
        .filter(field -> !fields.get(field).isUnnamedIndex())
        .boxed()
        .sorted(Comparator.comparingInt(field -> findTableIndex(names.get(field))))
        .toList();
  }

  /** The coordinates of a point have the index of its column. Returns 0 without a table. */
  private int findTableIndex(String name) {
    return tableIndexesByName.getOrDefault(
        name,
        tableIndexesByName.getOrDefault(name.substring(0, Math.max(0, name.lastIndexOf('.'))), 0));
  }

  List<Integer> listPartitionFields() {
    return IntStream.range(storedCount, fields.size()).boxed().toList();
  }

  List<Integer> filterNames(List<Integer> candidates, Predicate<String> filter) {
    return candidates.stream().filter(field -> filter.test(names.get(field))).toList();
  }

  List<Integer> filterFields(List<Integer> candidates, Predicate<SourceField> filter) {
    return candidates.stream().filter(field -> filter.test(fields.get(field))).toList();
  }

  /** Returns the only candidate with the name of {@code role}, else the only one with a synonym. */
  int findRole(ColumnRole role, List<Integer> candidates) {
    List<Integer> matches = filterNames(candidates, role.getCanonicalName()::equalsIgnoreCase);
    if (matches.isEmpty()) {
      matches = filterNames(candidates, role::matchesName);
    }
    return matches.size() == 1 ? matches.getFirst() : ABSENT;
  }

  long countValues(List<Integer> selectedFields) {
    return selectedFields.stream().mapToLong(field -> fields.get(field).valueCount()).sum();
  }

  static List<Integer> excludeFields(List<Integer> candidates, List<Integer> excludedFields) {
    Set<Integer> excluded = Set.copyOf(excludedFields);
    return candidates.stream().filter(field -> !excluded.contains(field)).toList();
  }

  static List<Integer> joinFields(List<Integer> first, List<Integer> second) {
    List<Integer> joined = new ArrayList<>(first);
    joined.addAll(second);
    return joined;
  }

  /** Returns the fields of {@code --columns}, whose numbers are all names or else all indexes. */
  List<Integer> findRequestedFields() {
    List<String> columns = request.getRequestedColumns().stream().map(String::strip).toList();
    boolean numbersAreNames =
        columns.stream().filter(INDEX.asMatchPredicate()).allMatch(names::contains);
    return columns.stream().map(column -> findField("--columns", column, numbersAreNames)).toList();
  }

  int findWeightField() {
    String column = request.options().weightColumn();
    return column == null ? ABSENT : findField("--weight-column", column.strip(), true);
  }

  int findIdField() {
    String column = request.options().idColumn();
    return column == null ? ABSENT : findField("--id-column", column.strip(), true);
  }

  private int findField(String option, String column, boolean numbersAreNames) {
    List<Integer> matches =
        filterNames(
            IntStream.range(0, names.size()).boxed().toList(),
            names.contains(column) ? column::equals : column::equalsIgnoreCase);
    if (matches.isEmpty()) {
      matches =
          filterFields(
              listStoredFields(),
              field ->
                  field.structure() == SourceField.Structure.VECTOR
                      && field.name().equalsIgnoreCase(column + ".values"));
    }
    List<String> tableColumns = listTableColumns();
    boolean isIndex =
        INDEX.matcher(column).matches()
            && Integer.parseInt(column)
                <= (tableColumns.isEmpty() ? storedCount : tableColumns.size());
    if (matches.size() == 1 && (numbersAreNames || !isIndex)) {
      return matches.getFirst();
    }
    if (isIndex) {
      int index = Integer.parseInt(column) - 1;
      int field = tableColumns.isEmpty() ? index : names.indexOf(tableColumns.get(index));
      if (field < 0) {
        throw InputErrors.createInvalidParameter(
            "%s: %s selects the table's column %s, but the file has %s; select columns that all files have, by their names"
                .formatted(
                    location,
                    option,
                    InputErrors.quoteText(tableColumns.get(index)),
                    describeFields()));
      }
      return field;
    }
    throw InputErrors.createInvalidParameter(
        "%s: %s has the value %s, which matches %d columns; the file has %s; pass a unique name or a 1-based index"
            .formatted(
                location, option, InputErrors.quoteText(column), matches.size(), describeFields()));
  }

  /** Creates the selection in which {@code selectedFields} supply the columns of the schema. */
  ColumnSelection createSelection(InputSchema schema, List<Integer> selectedFields) {
    if (Set.copyOf(selectedFields).size() < selectedFields.size()) {
      throw InputErrors.createInvalidParameter(
          "--columns, --weight-column and --id-column select the 1-based indexes %s, but a column may be selected only once"
              .formatted(selectedFields.stream().map(field -> field + 1).toList()));
    }
    List<Integer> indexes = new ArrayList<>();
    List<String> types = new ArrayList<>();
    Map<Integer, String> partitionKeys = new HashMap<>();
    for (int field : selectedFields) {
      SourceField source = fields.get(field);
      if (field >= storedCount) {
        requirePartitionDirectory(source.name());
        partitionKeys.put(indexes.size(), source.name());
      }
      indexes.addAll(
          Collections.nCopies(
              source.valueCount(), field < storedCount ? field : ColumnSelection.NOT_STORED));
      types.addAll(Collections.nCopies(source.valueCount(), source.describeType()));
    }
    return new ColumnSelection(
        schema,
        List.copyOf(indexes),
        List.copyOf(names.subList(0, storedCount)),
        Map.copyOf(partitionKeys),
        new ColumnSelection.Evidence(
            List.copyOf(types),
            IntStream.range(0, storedCount)
                .filter(field -> fields.get(field).isUnnamedIndex())
                .boxed()
                .collect(Collectors.toUnmodifiableSet()),
            request.getRequestedColumns().isEmpty(),
            request.isGraph() && request.options().idType() == null,
            ColumnSelection.RULE_VERSION));
  }

  private void requirePartitionDirectory(String name) {
    TableSnapshot.Partition partition =
        request.table() == null ? null : request.table().partitionsByName().get(name);
    if (partition != null && !partition.inDirectories()) {
      throw InputErrors.createMalformed(
          location,
          "the partition column %s can only be used in --where, because not every file has a directory KEY=VALUE with the value in the table's metadata; export the table as Parquet"
              .formatted(InputErrors.quoteText(name)));
    }
  }

  /** Refuses a list in a role that needs one value. */
  void checkSingleValue(int field) {
    if (fields.get(field).valueCount() != 1) {
      throw InputErrors.createMalformed(
          location,
          "column %s has %s, but only the coordinates of points may be a list"
              .formatted(describeField(field), fields.get(field).describeType()));
    }
  }

  /** Creates the refusal of a file whose columns allow the given {@code --columns} options. */
  WinnowException createAmbiguity(String problem, List<String> readings) {
    return InputErrors.createAmbiguous(
        location,
        "%s; the file has %s; pass %s"
            .formatted(
                problem,
                describeFields(),
                readings.stream()
                    .distinct()
                    .limit(MAX_READING_COUNT)
                    .collect(Collectors.joining(" or "))));
  }

  /** Returns the option that selects {@code selectedFields}, as it is typed in a shell. */
  String formatOption(List<Integer> selectedFields) {
    String value =
        selectedFields.stream()
            .limit(MAX_OPTION_LENGTH)
            .map(field -> hasUsableName(field) ? names.get(field) : Integer.toString(field + 1))
            .collect(Collectors.joining(","));
    if (value.length() > MAX_OPTION_LENGTH) {
      value = value.substring(0, MAX_OPTION_LENGTH) + "...";
    }
    return "--columns "
        + (SHELL_WORD.matcher(value).matches() ? value : "'" + value.replace("'", "'\\''") + "'");
  }

  private boolean hasUsableName(int field) {
    String name = names.get(field);
    return name.matches("[^,\\p{Cc}]+") && names.indexOf(name) == names.lastIndexOf(name);
  }

  String describeField(int field) {
    return names.get(field).isEmpty()
        ? Integer.toString(field + 1)
        : InputErrors.quoteText(names.get(field));
  }

  String describeFields() {
    List<String> storedNames = names.subList(0, storedCount);
    return storedCount
        + (storedCount == 1 ? " column " : " columns ")
        + (storedNames.stream().allMatch(String::isEmpty)
            ? "without a header"
            : InputErrors.quoteText(String.join(",", storedNames)))
        + syntax
        + (storedCount == names.size()
            ? ""
            : ", and its path has the partition columns "
                + InputErrors.quoteText(
                    String.join(",", names.subList(storedCount, names.size()))));
  }
}
