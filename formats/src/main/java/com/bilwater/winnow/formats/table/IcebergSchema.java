package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The columns of an Iceberg table by field id, and the conditions on a manifest's entries. */
final class IcebergSchema {
  private static final int MAX_MAPPED_NAME_COUNT = 4 * InputLimits.MAX_FIELD_COUNT;

  private final TableColumns columns = new TableColumns();
  private final Map<Integer, String> namesByFieldId = new TreeMap<>();
  private final Map<String, Long> fieldIdsByName = new HashMap<>();
  private final Set<String> omittedNames = new HashSet<>();

  /** Reads {@code schema}, or refuses a condition that does not fit it. */
  IcebergSchema(JsonElement schema, TableFiles files, List<RowCondition> conditions) {
    addFields(schema, "");
    columns.bindConditions(files.getLocation(), conditions);
    for (TableColumns.ColumnTest test : columns.getTests()) {
      if (columns.hasDefault(test.name())) {
        throw files.createUnsupported(
            "an initial-default for the column of " + test.condition().formatOption(),
            "export it as Parquet");
      }
    }
  }

  private void addFields(JsonElement struct, String prefix) {
    for (JsonElement field : listElements(struct, "fields")) {
      String name = prefix + requireString(field, "name");
      addType(requireMember(field, "type"), requireMember(field, "id").getAsInt(), name);
      findMember(field, "initial-default").ifPresent(_ -> columns.addDefault(name));
    }
  }

  private void addType(JsonElement type, int fieldId, String name) {
    String typeName = type.isJsonObject() ? requireString(type, "type") : type.getAsString();
    switch (typeName) {
      case "struct" -> addFields(type, name + ".");
      case "list" ->
          addType(
              requireMember(type, "element"), requireMember(type, "element-id").getAsInt(), name);
      default -> {
        namesByFieldId.put(fieldId, name);
        fieldIdsByName.put(name, (long) fieldId);
        columns.addColumn(name, typeName);
      }
    }
  }

  TableColumns getColumns() {
    return columns;
  }

  /**
   * Returns the identity values of the {@code partition} of a manifest's entry, whose values are in
   * the order of the manifest's {@code specification}.
   */
  Map<String, String> convertPartition(List<JsonElement> specification, Map<?, ?> partition) {
    List<?> values = new ArrayList<>(partition.values());
    if (values.size() != specification.size()) {
      throw new JsonParseException("a manifest's partition-spec does not fit its entries");
    }
    Map<String, String> valuesByName = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      String name = findIdentityColumn(specification.get(index));
      if (name != null) {

        String text = formatValue(values.get(index), columns.getType(name));
        if (text != null) {
          valuesByName.put(name, text);
        }
      }
    }
    return valuesByName;
  }

  private @Nullable String findIdentityColumn(JsonElement partitionField) {
    return requireString(partitionField, "transform").equals("identity")
        ? namesByFieldId.get(requireMember(partitionField, "source-id").getAsInt())
        : null;
  }

  /** Records the identity columns that the metrics of a selected file do not show to be stored. */
  void recordOmittedColumns(List<JsonElement> specification, Map<?, ?> dataFile) {
    for (JsonElement field : specification) {
      String name = findIdentityColumn(field);
      if (name != null
          && findMetric(dataFile.get("column_sizes"), fieldIdsByName.get(name)) == null) {
        omittedNames.add(name);
      }
    }
  }

  /** Returns null for a type whose values are bytes, such as a decimal. */
  private static @Nullable String formatValue(@Nullable Object value, String type) {
    return switch (value) {
      case null -> "";
      case Long days when type.equals("date") -> LocalDate.ofEpochDay(days).toString();
      case Long time when type.startsWith("timestamp") -> {
        BigDecimal[] seconds =
            BigDecimal.valueOf(time, TableColumns.getTimeScale(type))
                .divideAndRemainder(BigDecimal.ONE);
        yield Instant.ofEpochSecond(
                seconds[0].longValue(), seconds[1].movePointRight(9).longValue())
            .toString();
      }
      case byte[] _ -> null;
      default -> type.equals("time") ? null : value.toString();
    };
  }

  /**
   * Returns false if the bounds of a manifest's {@code dataFile} exclude all of its rows. They
   * cover every partition transform that has an order.
   */
  boolean mayMatchFile(Map<?, ?> dataFile) {
    return columns.getTests().stream()
        .allMatch(
            test -> {
              Long fieldId = Objects.requireNonNull(fieldIdsByName.get(test.name()));
              return test.predicate()
                  .mayMatchBounds(
                      findBound(dataFile.get("lower_bounds"), fieldId),
                      findBound(dataFile.get("upper_bounds"), fieldId));
            });
  }

  private static byte[] findBound(@Nullable Object bounds, Long fieldId) {
    return findMetric(bounds, fieldId) instanceof byte[] value ? value : new byte[0];
  }

  private static @Nullable Object findMetric(@Nullable Object metrics, @Nullable Long fieldId) {
    for (Object element : metrics instanceof List<?> entries ? entries : List.of()) {
      if (element instanceof Map<?, ?> entry && Objects.equals(fieldId, entry.get("key"))) {
        return entry.get("value");
      }
    }
    return null;
  }

  /**
   * Creates the snapshot; {@code nameMapping} has the names of the columns in files without field
   * ids. Only such imported files omit the columns of their partitions.
   */
  TableSnapshot createSnapshot(String id, List<JsonElement> nameMapping) {
    Map<String, String> namesByStoredName = new TreeMap<>();
    namesByFieldId
        .values()
        .forEach(name -> namesByStoredName.put(name.toLowerCase(Locale.ROOT), name));
    nameMapping.forEach(field -> addMapping(field, "", namesByStoredName));
    return columns.createSnapshot(
        id, namesByFieldId, namesByStoredName, nameMapping.isEmpty() ? Set.of() : omittedNames);
  }

  private void addMapping(JsonElement field, String prefix, Map<String, String> namesByStoredName) {
    for (JsonElement storedName : listElements(field, "names")) {
      addMappedPath(
          field, prefix + storedName.getAsString().toLowerCase(Locale.ROOT), namesByStoredName);
    }
  }

  private void addMappedPath(
      JsonElement field, String path, Map<String, String> namesByStoredName) {
    String name =
        findMember(field, "field-id")
            .map(fieldId -> namesByFieldId.getOrDefault(fieldId.getAsInt(), ""))
            .orElse("");
    namesByStoredName.put(path, name);
    if (namesByStoredName.size() > MAX_MAPPED_NAME_COUNT) {
      throw new JsonParseException(
          "the name mapping has more than %d paths".formatted(MAX_MAPPED_NAME_COUNT));
    }
    List<JsonElement> children = listElements(field, "fields");
    for (JsonElement child : children) {
      addMapping(child, path + ".", namesByStoredName);
      // The elements of a list have the path of the list.
      if (children.size() == 1
          && listElements(child, "names").stream()
              .anyMatch(childName -> childName.getAsString().equals("element"))) {
        addMappedPath(child, path, namesByStoredName);
      }
    }
  }
}
