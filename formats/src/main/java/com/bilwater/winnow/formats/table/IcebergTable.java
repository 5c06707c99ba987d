package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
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
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the metadata file, the manifest list and the manifests of one snapshot of an Iceberg table.
 */
final class IcebergTable {
  private static final Pattern METADATA_NAME =
      Pattern.compile("(?:v([0-9]{1,18})|([0-9]{1,18})-.*?)(\\.gz)?\\.metadata\\.json(\\.gz)?");
  private static final String METADATA_DIRECTORY = "metadata/";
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
    Optional<String> location =
        TableFormats.ICEBERG_METADATA_SUFFIX.matcher(files.getLocation()).find()
            ? Optional.of(files.getLocation())
            : findLatestMetadata(files);
    return location.map(metadata -> new IcebergTable(files, metadata).readFiles(selection));
  }

  /**
   * Returns the metadata file with the highest version. A failed commit leaves a second file of its
   * version, and so does the first commit of a new table in the same directory. Only the catalog
   * can tell those apart.
   */
  private static Optional<String> findLatestMetadata(TableFiles files) {
    String directory = files.getRoot() + METADATA_DIRECTORY;
    NavigableMap<Long, List<String>> namesByVersion = new TreeMap<>();
    files.visitNames(
        directory,
        name -> {
          Matcher metadata = METADATA_NAME.matcher(name);
          if (metadata.matches()) {
            namesByVersion
                .computeIfAbsent(
                    Long.parseLong(metadata.group(metadata.group(1) == null ? 2 : 1)),
                    _ -> new ArrayList<>())
                .add(name);
            namesByVersion.subMap(1L, Math.max(1, namesByVersion.lastKey())).clear();
          }
        });
    for (List<String> names : namesByVersion.values()) {
      if (names.size() > 1) {
        throw InputErrors.createAmbiguous(
            directory,
            "%s have the same version; pass the metadata file that the table's catalog names as --input"
                .formatted(String.join(" and ", new TreeSet<>(names))));
      }
    }
    return Optional.ofNullable(namesByVersion.lastEntry())
        .map(entry -> directory + entry.getValue().getFirst());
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

  private TableSnapshot readFiles(FileSelection selection) {
    int formatVersion = requireMember(header, "format-version").getAsInt();
    if (formatVersion > MAX_FORMAT_VERSION) {
      throw files.createUnsupported(
          "the Iceberg format version " + formatVersion, "export it as Parquet");
    }
    String currentId =
        findMember(header, "current-snapshot-id").map(JsonElement::getAsString).orElse("-1");
    String id = Objects.requireNonNullElse(selection.snapshotId(), currentId);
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
    JsonElement schemaJson =
        findMember(snapshot, "schema-id")
            .filter(_ -> !id.equals(currentId))
            .or(() -> findMember(header, "current-schema-id"))
            .flatMap(schemaId -> findElement("schemas", "schema-id", schemaId.getAsString()))
            .orElseGet(() -> requireMember(header, "schema"));
    IcebergSchema schema = new IcebergSchema(schemaJson, files, selection.conditions());
    List<String> manifests =
        new ArrayList<>(
            listElements(snapshot, "manifests").stream().map(JsonElement::getAsString).toList());
    if (findMember(snapshot, "manifests").isEmpty()) {
      visitRecords(
          requireString(snapshot, "manifest-list"),
          manifest -> {
            manifests.add(requireField(manifest, "manifest_path", String.class));
            files.chargeName(manifests.getLast());
          });
    }
    manifests.forEach(manifest -> visitRecords(manifest, entry -> addEntry(entry, schema)));
    return schema.createSnapshot(
        id,
        findMember(header, "properties")
            .flatMap(properties -> findMember(properties, "schema.name-mapping.default"))
            .map(mapping -> JsonParser.parseString(mapping.getAsString()).getAsJsonArray().asList())
            .orElse(List.of()));
  }

  private void visitRecords(String uri, Consumer<Map<?, ?>> visitor) {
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

  private void addEntry(Map<?, ?> entry, IcebergSchema schema) {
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
          "apply and remove them with rewrite_data_files and rewrite_position_delete_files");
    }
    if (!schema.mayMatchFile(file)) {
      return;
    }
    if (!format.equalsIgnoreCase("parquet")) {
      throw files.createUnsupported(
          "the %s file %s".formatted(format, path), "rewrite its data files as Parquet");
    }
    files.addDataFile(resolveUri(path), requireField(file, "file_size_in_bytes", Long.class));
  }

  /** In a copy of a table, the paths under its original location stand for those under the copy. */
  private String resolveUri(String uri) {
    String directory = metadataLocation.substring(0, metadataLocation.lastIndexOf('/') + 1);
    String originalRoot = requireString(header, "location").replaceFirst("/?$", "/");
    return uri.startsWith(originalRoot) && directory.endsWith("/" + METADATA_DIRECTORY)
        ? directory.substring(0, directory.length() - METADATA_DIRECTORY.length())
            + uri.substring(originalRoot.length())
        : files.convertUri(uri);
  }
}
