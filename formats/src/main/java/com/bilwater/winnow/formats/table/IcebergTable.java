package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.stores.listing.TableFormats;
import com.bilwater.winnow.stores.source.InputErrors;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.stream.JsonReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the metadata file, the manifest list and the manifests of one snapshot of an Iceberg table.
 */
final class IcebergTable {
  /** In {@code --snapshot}, precedes the id of a schema that is later than the snapshot. */
  static final String SCHEMA_SEPARATOR = ":";

  private static final int MAX_FORMAT_VERSION = 3;
  private static final Long DELETED_STATUS = 2L;
  private static final Long EQUALITY_DELETES = 2L;

  /** The other members grow with the table's history. */
  private static final Set<String> HEADER_MEMBERS =
      Set.of(
          "format-version",
          "location",
          "current-snapshot-id",
          "current-schema-id",
          "schema",
          "properties");

  private final TableFiles files;
  private final String metadataLocation;
  private final JsonObject header;

  private IcebergTable(TableFiles files, String metadataLocation) {
    this.files = files;
    this.metadataLocation = metadataLocation;
    JsonObject members = new JsonObject();
    visitMembers(HEADER_MEMBERS, (name, json) -> members.add(name, JsonParser.parseReader(json)));
    header = members;
  }

  /** Adds the data files to {@code files}. Returns nothing if the input has no Iceberg metadata. */
  static Optional<TableSnapshot> readSnapshot(TableFiles files, FileSelection selection) {
    if (TableFormats.ICEBERG_METADATA_SUFFIX.matcher(files.getLocation()).find()) {
      return Optional.of(new IcebergTable(files, files.getLocation()).readFiles(selection));
    }
    IcebergVersions versions = new IcebergVersions(files);
    if (versions.isEmpty()) {
      return Optional.empty();
    }
    String current = versions.findCurrentFile();
    if (current != null) {
      return Optional.of(new IcebergTable(files, current).readFiles(selection));
    }
    String id = selection.snapshotId();
    if (id == null) {
      throw versions.createRefusal();
    }
    // A snapshot is immutable, so every metadata file that lists it gives the same data files.
    for (String candidate : versions.listCandidates()) {
      IcebergTable table = new IcebergTable(files, candidate);
      if (table.containsSnapshot(id)) {
        return Optional.of(table.readFiles(selection));
      }
    }
    throw InputErrors.createInvalidParameter(
        "%s has no snapshot %s in its latest metadata files".formatted(files.getLocation(), id));
  }

  /** Returns whether {@link #readSnapshot} finds the snapshot {@code id}. Reads no manifest. */
  static boolean hasSnapshot(TableFiles files, String id) {
    List<String> candidates;
    if (TableFormats.ICEBERG_METADATA_SUFFIX.matcher(files.getLocation()).find()) {
      candidates = files.hasFile(files.getLocation()) ? List.of(files.getLocation()) : List.of();
    } else {
      IcebergVersions versions = new IcebergVersions(files);
      String current = versions.isEmpty() ? null : versions.findCurrentFile();
      candidates = current == null ? versions.listCandidates() : List.of(current);
    }
    return candidates.stream().anyMatch(file -> new IcebergTable(files, file).containsSnapshot(id));
  }

  private boolean containsSnapshot(String id) {
    return findElement("snapshots", "snapshot-id", id.split(SCHEMA_SEPARATOR, 2)[0]).isPresent();
  }

  @FunctionalInterface
  private interface MemberVisitor {
    void visitMember(String name, JsonReader json) throws IOException;
  }

  private void visitMembers(Set<String> names, MemberVisitor visitor) {
    var _ =
        files.parseFile(
            metadataLocation,
            input -> {
              JsonReader json = JsonMembers.openReader(input);
              for (json.beginObject(); json.hasNext(); ) {
                String name = json.nextName();
                if (names.contains(name)) {
                  visitor.visitMember(name, json);
                } else {
                  json.skipValue();
                }
              }
              return true;
            });
  }

  /**
   * Returns the element of the array {@code arrayName} whose member {@code idName} is {@code id}.
   */
  private Optional<JsonElement> findElement(String arrayName, String idName, String id) {
    List<JsonElement> matches = new ArrayList<>();
    visitMembers(
        Set.of(arrayName),
        (_, json) -> {
          for (json.beginArray(); json.hasNext(); ) {
            JsonElement element = JsonParser.parseReader(json);
            if (requireString(element, idName).equals(id)) {
              matches.add(element);
            }
          }
          json.endArray();
        });
    return matches.stream().findFirst();
  }

  /**
   * A named snapshot has its own schema, and the current one has the table's. The returned id names
   * both, so that a later listing of it has the same columns.
   */
  private TableSnapshot readFiles(FileSelection selection) {
    int formatVersion = requireMember(header, "format-version").getAsInt();
    if (formatVersion > MAX_FORMAT_VERSION) {
      throw files.createUnsupported(
          "the Iceberg format version " + formatVersion, "export it as Parquet");
    }
    String currentId =
        findMember(header, "current-snapshot-id").map(JsonElement::getAsString).orElse("-1");
    String[] ids =
        Objects.requireNonNullElse(selection.snapshotId(), currentId).split(SCHEMA_SEPARATOR, 2);
    String id = ids[0];
    JsonElement snapshot =
        findElement("snapshots", "snapshot-id", id)
            .orElseThrow(
                () ->
                    selection.snapshotId() == null
                        ? new WinnowException(
                            ErrorCode.INPUT_INCOMPLETE,
                            "Table %s has no snapshot yet".formatted(files.getLocation()))
                        : InputErrors.createInvalidParameter(
                            "%s has no snapshot %s; its current one is %s"
                                .formatted(metadataLocation, id, currentId)));
    // Release 4.0.0 applied the conditions of the current snapshot to the table's schema.
    boolean legacy = selection.conditions().stream().anyMatch(RowCondition::hasLegacyRules);
    Optional<String> ownSchemaId = findMember(snapshot, "schema-id").map(JsonElement::getAsString);
    Optional<String> currentSchemaId =
        findMember(header, "current-schema-id").map(JsonElement::getAsString);
    boolean usesCurrentSchema =
        id.equals(currentId)
            && (selection.snapshotId() == null || selection.schemaUnknown() || legacy);
    Optional<String> schemaId =
        (ids.length > 1 ? Optional.of(ids[1]) : ownSchemaId)
            .filter(_ -> !usesCurrentSchema)
            .or(() -> currentSchemaId);
    if (selection.schemaUnknown() && !schemaId.equals(currentSchemaId)) {
      throw new WinnowException(
          ErrorCode.INPUT_CHANGED,
          ("Release 4.0.0 started this job at snapshot %s of %s without logging the schema, and the"
                  + " table has a later snapshot and another schema; submit the job again")
              .formatted(id, files.getLocation()));
    }
    IcebergSchema schema;
    try {
      schema = new IcebergSchema(readSchema(schemaId.orElse(null)), files, selection.conditions());
    } catch (WinnowException e) {
      if (!legacy || e.getCode() != ErrorCode.INVALID_PARAMETER) {
        throw e;
      }
      // The snapshot was current at the load. A reload's digest detects any other selection.
      schemaId = currentSchemaId;
      schema = new IcebergSchema(readSchema(schemaId.orElse(null)), files, selection.conditions());
    }
    addDataFiles(snapshot, schema);
    return schema.createSnapshot(
        schemaId.equals(ownSchemaId) ? id : id + schemaId.map(SCHEMA_SEPARATOR::concat).orElse(""),
        findProperty("schema.name-mapping.default")
            .map(IcebergTable::parseArray)
            .orElse(List.of()));
  }

  private void addDataFiles(JsonElement snapshot, IcebergSchema schema) {
    List<String> manifests =
        new ArrayList<>(
            listElements(snapshot, "manifests").stream().map(JsonElement::getAsString).toList());
    if (findMember(snapshot, "manifests").isEmpty()) {
      visitRecords(
          requireString(snapshot, "manifest-list"),
          _ ->
              manifest -> {
                manifests.add(requireField(manifest, "manifest_path", String.class));
                files.chargeBytes(manifests.getLast().length());
              });
    }
    for (String manifest : manifests) {
      visitRecords(
          manifest,
          entries -> {
            List<JsonElement> specification =
                parseArray(AvroReader.decodeEntry(entries, "partition-spec", "[]"));
            return entry -> addEntry(entry, schema, specification);
          });
    }
  }

  /** Format version 1 may have one schema without an id. */
  private JsonElement readSchema(@Nullable String schemaId) {
    return schemaId == null
        ? requireMember(header, "schema")
        : findElement("schemas", "schema-id", schemaId)
            .orElseThrow(
                () ->
                    InputErrors.createInvalidParameter(
                        "%s has no schema %s".formatted(metadataLocation, schemaId)));
  }

  private static List<JsonElement> parseArray(String text) {
    return JsonParser.parseString(text).getAsJsonArray().asList();
  }

  private Optional<String> findProperty(String name) {
    return findMember(header, "properties")
        .flatMap(properties -> findMember(properties, name))
        .map(JsonElement::getAsString);
  }

  private void visitRecords(String uri, AvroReader.VisitorFactory visitor) {
    var _ =
        files.parseFile(
            resolveUri(uri),
            input -> {
              AvroReader.readRecords(input, visitor);
              return true;
            });
  }

  private static <T> T requireField(Map<?, ?> entry, String name, Class<T> type) {
    return Optional.ofNullable(entry.get(name))
        .map(type::cast)
        .orElseThrow(() -> new IllegalArgumentException("a manifest lacks the field " + name));
  }

  private void addEntry(Map<?, ?> entry, IcebergSchema schema, List<JsonElement> specification) {
    if (requireField(entry, "status", Long.class).equals(DELETED_STATUS)) {
      return;
    }
    Map<?, ?> file = requireField(entry, "data_file", Map.class);
    String path = requireField(file, "file_path", String.class);
    String format = requireField(file, "file_format", String.class);
    if (file.get("content") instanceof Long content && content != 0) {
      String kind =
          content.equals(EQUALITY_DELETES)
              ? "equality deletes"
              : format.equalsIgnoreCase("puffin") ? "deletion vectors" : "position deletes";
      throw files.createUnsupported(
          kind + " in " + path,
          "apply and remove them with rewrite_data_files (delete-file-threshold=1) and"
              + " rewrite_position_delete_files (rewrite-all=true)");
    }
    Map<String, String> partition =
        schema.convertPartition(
            specification, file.get("partition") instanceof Map<?, ?> values ? values : Map.of());
    if (!schema.getColumns().matchesPartition(partition) || !schema.mayMatchFile(file)) {
      return;
    }
    if (!format.equalsIgnoreCase("parquet")) {
      throw files.createUnsupported(
          "the %s file %s".formatted(format, path), "rewrite its data files as Parquet");
    }
    String location = resolveUri(path);
    schema.getColumns().addFile(location, partition);
    schema.recordOmittedColumns(specification, file);
    files.addDataFile(location, requireField(file, "file_size_in_bytes", Long.class));
  }

  /**
   * In a copy of a table, the paths under its original location stand for those under the copy. The
   * metadata of an original is elsewhere if its {@code write.metadata.path} says so.
   */
  private String resolveUri(String uri) {
    String directory = metadataLocation.substring(0, metadataLocation.lastIndexOf('/') + 1);
    String originalRoot = requireString(header, "location").replaceFirst("/?$", "/");
    boolean separate =
        findProperty("write.metadata.path")
            .filter(
                path ->
                    !path.replaceFirst("/?$", "/").equals(originalRoot + IcebergVersions.DIRECTORY))
            .isPresent();
    return uri.startsWith(originalRoot)
            && directory.endsWith("/" + IcebergVersions.DIRECTORY)
            && !separate
        ? directory.substring(0, directory.length() - IcebergVersions.DIRECTORY.length())
            + uri.substring(originalRoot.length())
        : files.convertUri(uri);
  }
}
