package com.bilwater.winnow.formats.table;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.PartitionValues;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.schema.ValuePredicate;
import com.bilwater.winnow.formats.schema.ValuePredicate.Kind;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The leaves of a Delta or Iceberg schema by their dotted paths, the conditions on them, and the
 * partition values of the selected files. A partition value is text, and empty for a null.
 */
final class TableColumns {
  /** A condition on the column {@code name}. */
  record ColumnTest(String name, RowCondition condition, ValuePredicate predicate) {}

  private final Map<String, String> typesByName = new LinkedHashMap<>();
  private final List<ColumnTest> tests = new ArrayList<>();

  /** By partition column, the number of selected files whose value is known. */
  private final Map<String, Long> valueCountsByName = new TreeMap<>();

  /** The partition columns whose value some file's directory lacks or contradicts. */
  private final Set<String> namesWithoutDirectory = new HashSet<>();

  private final Set<String> namesWithDefaults = new HashSet<>();
  private long fileCount;

  /** Declares that the column {@code name} has a default value in the files that omit it. */
  void addDefault(String name) {
    namesWithDefaults.add(name);
  }

  boolean hasDefault(String name) {
    return namesWithDefaults.contains(name);
  }

  void addColumn(String name, String type) {
    typesByName.put(name, type);
  }

  String getType(String name) {
    return typesByName.getOrDefault(name, "");
  }

  /**
   * Refuses a condition on a column that the table at {@code location} lacks, or of another type.
   */
  void bindConditions(String location, List<RowCondition> conditions) {
    List<String> names = List.copyOf(typesByName.keySet());
    for (RowCondition condition : conditions) {
      int index = RowSelection.findName(location, names, condition);
      if (index < 0) {
        throw RowSelection.createUnknownColumn(location, condition, names);
      }
      String name = names.get(index);
      tests.add(new ColumnTest(name, condition, createPredicate(condition, getType(name))));
    }
  }

  private static ValuePredicate createPredicate(RowCondition condition, String type) {
    Kind kind =
        switch (type) {
          case "byte", "short", "int", "integer", "long" -> Kind.INTEGER;
          case "float" -> Kind.FLOAT;
          case "double" -> Kind.DOUBLE;
          case "boolean" -> Kind.BOOLEAN;
          case "date" -> Kind.DATE;
          case "uuid" -> Kind.UUID;
          case "string" -> Kind.STRING;
          default ->
              type.startsWith("timestamp")
                  ? Kind.TIMESTAMP
                  : type.startsWith("decimal") ? Kind.DECIMAL : Kind.OTHER;
        };
    return new ValuePredicate(condition, kind, kind == Kind.TIMESTAMP ? getTimeScale(type) : 0);
  }

  /** Returns the decimal places of the seconds of a timestamp type. */
  static int getTimeScale(String type) {
    return type.endsWith("_ns") ? 9 : 6;
  }

  List<ColumnTest> getTests() {
    return tests;
  }

  /** Returns whether the known partition values of a file meet the conditions on their columns. */
  boolean matchesPartition(Map<String, String> valuesByName) {
    return RowSelection.matchesAll(
        tests,
        test -> {
          String value = valuesByName.get(test.name());
          if (value != null && getType(test.name()).equals("binary")) {
            throw InputErrors.createInvalidParameter(
                test.condition().formatOption() + " cannot be applied to a binary partition");
          }
          return value == null || test.predicate().matchesText(value);
        });
  }

  /** Records the known partition values of a selected file. */
  void addFile(String location, Map<String, String> valuesByName) {
    fileCount++;
    Map<String, String> directories = PartitionValues.parseLocation(location);
    valuesByName.forEach(
        (name, value) -> {
          valueCountsByName.merge(name, 1L, Long::sum);
          if (!value.equals(directories.get(name))) {
            namesWithoutDirectory.add(name);
          }
        });
  }

  /**
   * Creates the snapshot of the selected files.
   *
   * @param omittedNames the columns that a file may lack although it is partitioned by them
   */
  TableSnapshot createSnapshot(
      String id,
      Map<Integer, String> namesByFieldId,
      Map<String, String> namesByStoredName,
      Set<String> omittedNames) {
    Map<String, TableSnapshot.Partition> partitions = new TreeMap<>();
    omittedNames.forEach(name -> valueCountsByName.putIfAbsent(name, 0L));
    valueCountsByName.forEach(
        (name, valueCount) -> {
          boolean known = valueCount == fileCount;
          if (known || omittedNames.contains(name)) {
            partitions.put(
                name,
                new TableSnapshot.Partition(known, known && !namesWithoutDirectory.contains(name)));
          }
        });
    Map<String, TableSnapshot.ValueType> valueTypes = new TreeMap<>();
    typesByName.forEach(
        (name, type) -> {
          switch (type) {
            case "string", "binary" -> valueTypes.put(name, TableSnapshot.ValueType.STRING);
            case "uuid" -> valueTypes.put(name, TableSnapshot.ValueType.UUID);
            case "float" -> valueTypes.put(name, TableSnapshot.ValueType.FLOAT);
            default -> {}
          }
        });
    return new TableSnapshot(
        id,
        namesByFieldId,
        namesByStoredName,
        List.copyOf(typesByName.keySet()),
        typesByName.keySet().stream()
            .filter(name -> getType(name).equals("double"))
            .collect(Collectors.toUnmodifiableSet()),
        partitions,
        Set.copyOf(namesWithDefaults),
        valueTypes);
  }
}
