package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.stream.JsonReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The {@code metaData} action of a Delta table. */
final class DeltaSchema {
  /** The entries and strings of a leaf in the maps. */
  private static final int COLUMN_BYTES = 192;

  private final TableFiles files;
  private final TableColumns columns = new TableColumns();
  private final Map<Integer, String> namesByFieldId = new TreeMap<>();
  private final Map<String, String> namesByStoredName = new TreeMap<>();
  private final List<String> partitionColumns;
  private final boolean mapsFieldIds;
  private final boolean generatesIceberg;

  DeltaSchema(
      TableFiles files,
      String schemaString,
      List<String> partitionColumns,
      Map<String, String> configuration) {
    this.files = files;
    mapsFieldIds = "id".equalsIgnoreCase(configuration.get("delta.columnMapping.mode"));
    generatesIceberg =
        configuration.getOrDefault("delta.universalFormat.enabledFormats", "").contains("iceberg");
    readFields(new JsonReader(new StringReader(schemaString)));
    this.partitionColumns =
        namesByStoredName.values().stream()
            .filter(name -> partitionColumns.stream().anyMatch(name::equalsIgnoreCase))
            .toList();
  }

  /** Parses one field at a time, because the tree of a wide schema takes ten times its text. */
  private void readFields(JsonReader json) {
    try {
      for (json.beginObject(); json.hasNext(); ) {
        if (json.nextName().equals("fields")) {
          for (json.beginArray(); json.hasNext(); ) {
            addField(JsonParser.parseReader(json), "", "");
          }
          json.endArray();
        } else {
          json.skipValue();
        }
      }
      json.endObject();
    } catch (IOException e) {
      throw new JsonParseException(e);
    }
  }

  private void addField(JsonElement field, String prefix, String storedPrefix) {
    String name = requireString(field, "name");
    JsonElement metadata = findMember(field, "metadata").orElseGet(JsonObject::new);
    String storedName =
        findMember(metadata, "delta.columnMapping.physicalName")
            .map(JsonElement::getAsString)
            .orElse(name);
    if (mapsFieldIds) {
      namesByFieldId.put(
          requireMember(metadata, "delta.columnMapping.id").getAsInt(), prefix + name);
      findMember(metadata, "delta.columnMapping.nested.ids")
          .map(ids -> ids.getAsJsonObject().asMap())
          .orElse(Map.of())
          .forEach(
              (path, id) -> {
                if (path.endsWith(".element")) {
                  namesByFieldId.put(id.getAsInt(), prefix + name);
                }
              });
    }
    addType(requireMember(field, "type"), prefix + name, storedPrefix + storedName);
  }

  private void addType(JsonElement type, String name, String storedName) {
    String typeName = type.isJsonObject() ? requireString(type, "type") : type.getAsString();
    switch (typeName) {
      case "struct" ->
          listElements(type, "fields")
              .forEach(field -> addField(field, name + ".", storedName + "."));
      case "array" -> addType(requireMember(type, "elementType"), name, storedName);
      case "udt" -> addType(requireMember(type, "sqlType"), name, storedName);
      default -> {
        files.chargeBytes(COLUMN_BYTES + name.length() + storedName.length());
        namesByStoredName.put(storedName.toLowerCase(Locale.ROOT), name);
        columns.addColumn(name, typeName);
      }
    }
  }

  TableColumns getColumns() {
    return columns;
  }

  boolean isPartitioned() {
    return !partitionColumns.isEmpty();
  }

  /** Returns whether the table writes Iceberg metadata of its own files, as with UniForm. */
  boolean generatesIceberg() {
    return generatesIceberg;
  }

  /** Converts the {@code partitionValues} of a file to the value of each partition column. */
  Map<String, String> convertPartition(Map<String, String> valuesByStoredName) {
    Map<String, String> valuesByName = new HashMap<>();
    partitionColumns.forEach(name -> valuesByName.put(name, ""));
    valuesByStoredName.forEach(
        (storedName, value) ->
            valuesByName.replace(
                namesByStoredName.getOrDefault(storedName.toLowerCase(Locale.ROOT), ""), value));
    return valuesByName;
  }

  TableSnapshot createSnapshot(long version) {
    return columns.createSnapshot(
        Long.toString(version), namesByFieldId, namesByStoredName, Set.copyOf(partitionColumns));
  }
}
