package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The columns of a Delta table, by the dotted paths of their leaves. */
final class DeltaSchema {
  private final Map<String, String> namesByStoredName = new TreeMap<>();
  private final List<String> partitionColumns;

  DeltaSchema(String schemaString, List<String> partitionColumns) {
    this.partitionColumns = partitionColumns;
    addFields(JsonParser.parseString(schemaString), "", "");
  }

  private void addFields(JsonElement struct, String prefix, String storedPrefix) {
    for (JsonElement field : listElements(struct, "fields")) {
      String name = requireString(field, "name");
      String storedName =
          findMember(field, "metadata")
              .flatMap(metadata -> findMember(metadata, "delta.columnMapping.physicalName"))
              .map(JsonElement::getAsString)
              .orElse(name);
      addType(requireMember(field, "type"), prefix + name, storedPrefix + storedName);
    }
  }

  private void addType(JsonElement type, String name, String storedName) {
    switch (type.isJsonObject() ? requireString(type, "type") : "") {
      case "struct" -> addFields(type, name + ".", storedName + ".");
      case "array" -> addType(requireMember(type, "elementType"), name, storedName);
      case "udt" -> addType(requireMember(type, "sqlType"), name, storedName);
      default -> namesByStoredName.put(storedName.toLowerCase(Locale.ROOT), name);
    }
  }

  List<String> getPartitionColumns() {
    return partitionColumns;
  }

  List<RowCondition> selectPartitionConditions(List<RowCondition> conditions) {
    return conditions.stream()
        .filter(
            condition -> partitionColumns.stream().anyMatch(condition.column()::equalsIgnoreCase))
        .toList();
  }

  /** Refuses a condition on a column that the table at {@code location} lacks. */
  TableSnapshot createSnapshot(long version, String location, List<RowCondition> conditions) {
    List<String> names = List.copyOf(namesByStoredName.values());
    for (RowCondition condition : conditions) {
      if (RowSelection.findName(location, names, condition) < 0) {
        throw RowSelection.createUnknownColumn(location, condition, names);
      }
    }
    return new TableSnapshot(Long.toString(version), Map.of(), namesByStoredName);
  }
}
