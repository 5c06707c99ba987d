package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.schema.ValuePredicate;
import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The columns of an Iceberg table by field id, and the conditions on their bounds. */
final class IcebergSchema {
  private final Map<Integer, String> namesByFieldId = new TreeMap<>();
  private final Map<Integer, String> typesByFieldId = new HashMap<>();
  private final Set<Integer> fieldsWithDefaults = new HashSet<>();
  private final List<Map.Entry<Long, ValuePredicate>> predicates = new ArrayList<>();

  /** Reads {@code schema}, or refuses a condition that does not fit it. */
  IcebergSchema(JsonElement schema, TableFiles files, List<RowCondition> conditions) {
    addFields(schema, "");
    List<String> names = List.copyOf(namesByFieldId.values());
    for (RowCondition condition : conditions) {
      int index = RowSelection.findName(files.getLocation(), names, condition);
      if (index < 0) {
        throw RowSelection.createUnknownColumn(files.getLocation(), condition, names);
      }
      int fieldId = List.copyOf(namesByFieldId.keySet()).get(index);
      if (fieldsWithDefaults.contains(fieldId)) {
        throw files.createUnsupported(
            "an initial-default for the column of " + condition.formatOption(),
            "export it as Parquet");
      }
      predicates.add(
          Map.entry(
              (long) fieldId,
              createPredicate(condition, typesByFieldId.getOrDefault(fieldId, ""))));
    }
  }

  private void addFields(JsonElement struct, String prefix) {
    for (JsonElement field : listElements(struct, "fields")) {
      int fieldId = requireMember(field, "id").getAsInt();
      addType(requireMember(field, "type"), fieldId, prefix + requireString(field, "name"));
      findMember(field, "initial-default").ifPresent(_ -> fieldsWithDefaults.add(fieldId));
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
        typesByFieldId.put(fieldId, typeName);
      }
    }
  }

  private static ValuePredicate createPredicate(RowCondition condition, String type) {
    return switch (type) {
      case "int", "long" -> new ValuePredicate(condition, ValuePredicate.Kind.INTEGER, 0);
      case "float" -> new ValuePredicate(condition, ValuePredicate.Kind.FLOAT, 0);
      case "double" -> new ValuePredicate(condition, ValuePredicate.Kind.DOUBLE, 0);
      case "date" -> new ValuePredicate(condition, ValuePredicate.Kind.DATE, 0);
      case "timestamp", "timestamptz" ->
          new ValuePredicate(condition, ValuePredicate.Kind.TIMESTAMP, 6);
      case "string" -> new ValuePredicate(condition, ValuePredicate.Kind.STRING, 0);
      default -> new ValuePredicate(condition, ValuePredicate.Kind.OTHER, 0);
    };
  }

  /**
   * Returns false if the bounds of a manifest's {@code dataFile} exclude all of its rows. They
   * cover every partition transform that has an order.
   */
  boolean mayMatchFile(Map<?, ?> dataFile) {
    return predicates.stream()
        .allMatch(
            entry ->
                entry
                    .getValue()
                    .mayMatchBounds(
                        findBound(dataFile.get("lower_bounds"), entry.getKey()),
                        findBound(dataFile.get("upper_bounds"), entry.getKey())));
  }

  private static byte[] findBound(@Nullable Object bounds, Long fieldId) {
    for (Object element : bounds instanceof List<?> entries ? entries : List.of()) {
      if (element instanceof Map<?, ?> entry
          && fieldId.equals(entry.get("key"))
          && entry.get("value") instanceof byte[] value) {
        return value;
      }
    }
    return new byte[0];
  }

  /**
   * Creates the snapshot; {@code nameMapping} has the names of the columns in files without field
   * ids.
   */
  TableSnapshot createSnapshot(String id, List<JsonElement> nameMapping) {
    Map<String, String> namesByStoredName = new TreeMap<>();
    namesByFieldId
        .values()
        .forEach(name -> namesByStoredName.put(name.toLowerCase(Locale.ROOT), name));
    for (JsonElement field : nameMapping) {
      String name =
          findMember(field, "field-id")
              .map(fieldId -> namesByFieldId.getOrDefault(fieldId.getAsInt(), ""))
              .orElse("");
      if (listElements(field, "fields").isEmpty()) {
        listElements(field, "names")
            .forEach(
                storedName ->
                    namesByStoredName.put(storedName.getAsString().toLowerCase(Locale.ROOT), name));
      }
    }
    return new TableSnapshot(id, namesByFieldId, namesByStoredName);
  }
}
