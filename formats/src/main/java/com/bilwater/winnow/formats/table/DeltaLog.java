package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.formats.parquet.StringLeafReader;
import com.bilwater.winnow.stores.source.InputErrors;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replays the log of a Delta table from the selected version back to a checkpoint. The newest
 * action on a file decides, so only hashes of the names in the later commits are kept.
 */
final class DeltaLog {
  private static final Pattern COMMIT = Pattern.compile("([0-9]{20})\\.json");

  /** A single file, part P of N, or a V2 checkpoint that is named by a UUID. */
  private static final Pattern CHECKPOINT =
      Pattern.compile(
          "([0-9]{20})\\.checkpoint(?:\\.[0-9]{10}\\.([0-9]{10})\\.parquet|\\.parquet|\\.[-0-9a-fA-F]{36}\\.(?:json|parquet))");

  private static final Pattern STAGED_COMMIT = Pattern.compile("([0-9]{20})\\.[^/]+\\.json");

  /** Where a commit coordinator keeps the commits that it has not copied into the log yet. */
  private static final Pattern STAGING_DIRECTORY = Pattern.compile("(_(?:staged_)?commits)/?");

  /** The reader features that change nothing here, or that are checked where a file uses them. */
  private static final Set<String> READER_FEATURES =
      Set.of(
          "columnMapping",
          "deletionVectors",
          "timestampNtz",
          "typeWidening",
          "typeWidening-preview",
          "v2Checkpoint",
          "vacuumProtocolCheck",
          "variantType",
          "variantType-preview",
          "variantShredding",
          "variantShredding-preview");

  private static final int MAX_READER_VERSION = 3;

  /** A map entry with its boxed row and its string. */
  private static final int PATH_ENTRY_BYTES = 96;

  private static final String PARTITION_VALUES = "add.partitionValues";

  private final TableFiles files;
  private final String directory;

  /** The files that an action of a later commit has added or removed. */
  private final NameHashSet decidedLocations = new NameHashSet();

  /** The files of the newest complete checkpoint up to the selected version. */
  private List<String> checkpointNames = List.of();

  private final List<String> stagingDirectories = new ArrayList<>();
  private long checkpointVersion = -1;
  private long latestVersion = -1;
  private boolean protocolChecked;
  private @Nullable DeltaSchema schema;

  /** False in the first pass, which looks only for the schema and the protocol. */
  private boolean collectsFiles;

  private DeltaLog(TableFiles files) {
    this.files = files;
    directory = files.getRoot() + "_delta_log/";
  }

  /** Adds the data files to {@code files}. Returns nothing if the input has no Delta log. */
  static Optional<TableSnapshot> readSnapshot(TableFiles files, FileSelection selection) {
    DeltaLog log = new DeltaLog(files);
    if (selection.snapshotId() != null
        && selection.snapshotId().contains(IcebergTable.SCHEMA_SEPARATOR)) {
      return Optional.empty();
    }
    long maxVersion =
        selection.snapshotId() == null ? Long.MAX_VALUE : Long.parseLong(selection.snapshotId());
    log.listLog(maxVersion);
    if (log.latestVersion < 0) {
      return Optional.empty();
    }
    long version = selection.snapshotId() == null ? log.latestVersion : maxVersion;
    if (version < 0 || version > log.latestVersion) {
      if (!new IcebergVersions(files).isEmpty()) {
        return Optional.empty();
      }
      throw InputErrors.createInvalidParameter(
          "--snapshot is %d, but the latest version of %s is %d"
              .formatted(version, files.getLocation(), log.latestVersion));
    }
    log.replayLog(version);
    if (log.schema == null || !log.protocolChecked) {
      throw new JsonParseException("the log has no metaData or no protocol action");
    }
    if (selection.snapshotId() == null) {
      log.stagingDirectories.forEach(log::requireNoLaterCommit);
      if (!log.schema.generatesIceberg()) {
        log.requireNoIcebergMetadata();
      }
    }
    log.schema.getColumns().bindConditions(files.getLocation(), selection.conditions());
    log.collectsFiles = true;
    log.replayLog(version);
    return Optional.of(log.getSchema().createSnapshot(version));
  }

  /** Returns whether the input has a Delta log that has reached {@code version}. */
  static boolean hasVersion(TableFiles files, long version) {
    DeltaLog log = new DeltaLog(files);
    log.listLog(version);
    return version >= 0 && version <= log.latestVersion;
  }

  private DeltaSchema getSchema() {
    return Objects.requireNonNull(schema);
  }

  /** A migration in place leaves the metadata of the former format behind. */
  private void requireNoIcebergMetadata() {
    IcebergVersions versions = new IcebergVersions(files);
    if (!versions.isEmpty()) {
      throw InputErrors.createAmbiguous(
          files.getLocation(),
          "the directory has both a Delta log and Iceberg metadata, and either may be obsolete. Pass --snapshot %d to read the Delta table, or the Iceberg table's metadata_location, such as --input %s"
              .formatted(latestVersion, versions.listCandidates().getFirst()));
    }
  }

  private void listLog(long maxVersion) {
    Map<String, List<String>> partsByCheckpoint = new HashMap<>();
    files.visitNames(
        directory,
        name -> {
          Matcher commit = COMMIT.matcher(name);
          Matcher checkpoint = CHECKPOINT.matcher(name);
          Matcher staging = STAGING_DIRECTORY.matcher(name);
          if (staging.matches()) {
            stagingDirectories.add(directory + staging.group(1) + "/");
          } else if (commit.matches()) {
            latestVersion = Math.max(latestVersion, Long.parseLong(commit.group(1)));
          } else if (checkpoint.matches()) {
            long version = Long.parseLong(checkpoint.group(1));
            if (version > checkpointVersion && version <= maxVersion) {
              int partCount =
                  checkpoint.group(2) == null ? 1 : Integer.parseInt(checkpoint.group(2));
              List<String> parts =
                  partsByCheckpoint.computeIfAbsent(
                      version + "/" + partCount, _ -> new ArrayList<>());
              parts.add(name);
              if (parts.size() == partCount) {
                partsByCheckpoint.remove(version + "/" + partCount);
                checkpointNames = parts;
                checkpointVersion = version;
              }
            }
          }
        });
    latestVersion = Math.max(latestVersion, checkpointVersion);
  }

  /** Coordinated commits are only a writer feature, so the protocol does not refuse them. */
  private void requireNoLaterCommit(String stagingDirectory) {
    files.visitNames(
        stagingDirectory,
        name -> {
          Matcher commit = STAGED_COMMIT.matcher(name);
          if (commit.matches() && Long.parseLong(commit.group(1)) > latestVersion) {
            throw InputErrors.createAmbiguous(
                files.getLocation(),
                "the Delta log ends at version %d, and only the table's commit coordinator knows whether %s is committed. Pass --snapshot %1$d to read the log as it is, or submit the job again when the coordinator has backfilled the commit"
                    .formatted(latestVersion, stagingDirectory + name));
          }
        });
  }

  private void replayLog(long version) {
    for (long commit = version; commit > checkpointVersion && needsActions(); commit--) {
      readActions(directory + "%020d.json".formatted(commit), false);
    }
    for (String name : checkpointNames) {
      if (needsActions()) {
        readCheckpoint(directory + name);
      }
    }
  }

  private boolean needsActions() {
    return collectsFiles || schema == null || !protocolChecked;
  }

  /** A commit may both remove a file and add it with another deletion vector, in any order. */
  private void readActions(String location, boolean checkpoint) {
    NameHashSet changedLocations =
        files.parseFile(
            location,
            input -> {
              NameHashSet changed = new NameHashSet();
              JsonReader json = JsonMembers.openReader(input);
              json.setStrictness(Strictness.LENIENT);
              while (json.peek() != JsonToken.END_DOCUMENT) {
                JsonElement action = JsonParser.parseReader(json);
                applyAction(action);
                if (collectsFiles && !checkpoint) {
                  findMember(action, "add")
                      .or(() -> findMember(action, "remove"))
                      .filter(this::mayMatchAction)
                      .map(file -> resolvePath(files.getRoot(), requireString(file, "path")))
                      .filter(path -> !decidedLocations.containsName(path) && changed.addName(path))
                      .ifPresent(_ -> files.chargeBytes(NameHashSet.BYTES_PER_NAME));
                }
              }
              return changed;
            });
    decidedLocations.addAll(changedLocations);
  }

  /** A removal need not have the partition values of its file. */
  private boolean mayMatchAction(JsonElement file) {
    Map<String, String> values = JsonMembers.readStrings(file, "partitionValues");
    return values.isEmpty() || mayMatchPartition(values);
  }

  /** A value that a condition refuses must not refuse the job unless its file is live. */
  private boolean mayMatchPartition(Map<String, String> valuesByStoredName) {
    try {
      return matchesPartition(valuesByStoredName);
    } catch (WinnowException _) {
      return true;
    }
  }

  private boolean matchesPartition(Map<String, String> valuesByStoredName) {
    return getSchema()
        .getColumns()
        .matchesPartition(getSchema().convertPartition(valuesByStoredName));
  }

  private void applyAction(JsonElement action) {
    if (collectsFiles) {
      findMember(action, "add")
          .ifPresent(
              file -> {
                String location = resolvePath(files.getRoot(), requireString(file, "path"));
                Map<String, String> values = JsonMembers.readStrings(file, "partitionValues");
                if (!decidedLocations.containsName(location) && matchesPartition(values)) {
                  addPartition(location, values);
                  addFile(
                      location,
                      requireMember(file, "size").getAsLong(),
                      findMember(file, "deletionVector").isPresent());
                }
              });
      findMember(action, "sidecar")
          .ifPresent(sidecar -> readSidecar(requireString(sidecar, "path")));
      return;
    }
    findMember(action, "protocol")
        .ifPresent(
            protocol ->
                checkProtocol(
                    requireMember(protocol, "minReaderVersion").getAsInt(),
                    listStrings(protocol, "readerFeatures")));
    findMember(action, "metaData")
        .filter(_ -> schema == null)
        .ifPresent(
            metadata ->
                schema =
                    new DeltaSchema(
                        files,
                        requireString(metadata, "schemaString"),
                        listStrings(metadata, "partitionColumns"),
                        JsonMembers.readStrings(metadata, "configuration")));
  }

  private static List<String> listStrings(JsonElement object, String name) {
    return listElements(object, name).stream().map(JsonElement::getAsString).toList();
  }

  private void checkProtocol(int readerVersion, List<String> features) {
    if (protocolChecked) {
      return;
    }
    protocolChecked = true;
    List<String> unknownFeatures =
        features.stream().filter(feature -> !READER_FEATURES.contains(feature)).toList();
    if (readerVersion > MAX_READER_VERSION || !unknownFeatures.isEmpty()) {
      throw files.createUnsupported(
          "the Delta reader version %d and the features %s"
              .formatted(readerVersion, unknownFeatures),
          "export it as Parquet");
    }
  }

  private void readSidecar(String path) {
    readCheckpoint(resolvePath(directory + "_sidecars/", path));
  }

  private void readCheckpoint(String location) {
    if (location.endsWith(".json")) {
      readActions(location, true);
      return;
    }
    List<String> sidecars =
        files.accessFile(
            location,
            file -> {
              StringLeafReader leaves = new StringLeafReader(file, files::admitMetadata);
              if (collectsFiles) {
                readFileActions(leaves);
                return listValues(leaves, "sidecar.path");
              }
              // The bits above a 32-bit value are unspecified.
              listValues(leaves, "protocol.minReaderVersion")
                  .forEach(
                      version ->
                          checkProtocol(
                              (int) Long.parseLong(version),
                              listValues(leaves, "protocol.readerFeatures")));
              List<String> schemas =
                  schema == null ? listValues(leaves, "metaData.schemaString") : List.of();
              schemas.forEach(
                  text ->
                      schema =
                          new DeltaSchema(
                              files,
                              text,
                              listValues(leaves, "metaData.partitionColumns"),
                              readConfiguration(leaves)));
              return List.<String>of();
            });
    sidecars.forEach(this::readSidecar);
  }

  private static List<String> listValues(StringLeafReader leaves, String name) {
    List<String> values = new ArrayList<>();
    leaves.visitValues(name, (value, _) -> values.add(value));
    return values;
  }

  private static Map<String, String> readConfiguration(StringLeafReader leaves) {
    Map<String, String> configuration = new HashMap<>();
    if (leaves.hasGroup("metaData.configuration")) {
      leaves.visitMaps("metaData.configuration", (entries, _) -> configuration.putAll(entries));
    }
    return configuration;
  }

  private void readFileActions(StringLeafReader leaves) {
    BitSet rejectedRows = new BitSet();
    if (getSchema().isPartitioned() && !getSchema().getColumns().getTests().isEmpty()) {
      leaves.visitMaps(
          PARTITION_VALUES,
          (values, row) -> rejectedRows.set(Math.toIntExact(row), !mayMatchPartition(values)));
    }
    Map<Long, String> pathsByRow = new HashMap<>();
    leaves.visitValues(
        "add.path",
        (path, row) -> {
          if (!rejectedRows.get(Math.toIntExact(row))
              && !decidedLocations.containsName(resolvePath(files.getRoot(), path))) {
            files.chargeBytes(PATH_ENTRY_BYTES + path.length());
            pathsByRow.put(row, path);
          }
        });
    if (getSchema().isPartitioned()) {
      leaves.visitMaps(
          PARTITION_VALUES,
          (values, row) ->
              Optional.ofNullable(pathsByRow.get(row))
                  .filter(_ -> matchesPartition(values))
                  .ifPresent(path -> addPartition(resolvePath(files.getRoot(), path), values)));
    }
    Set<Long> vectorRows = new HashSet<>();
    leaves.visitValues(
        "add.deletionVector.storageType",
        (type, row) -> {
          if (!type.isEmpty() && pathsByRow.containsKey(row)) {
            vectorRows.add(row);
          }
        });
    leaves.visitValues(
        "add.size",
        (size, row) ->
            Optional.ofNullable(pathsByRow.remove(row))
                .ifPresent(
                    path ->
                        addFile(
                            resolvePath(files.getRoot(), path),
                            Long.parseLong(size),
                            vectorRows.contains(row))));
    if (!pathsByRow.isEmpty()) {
      throw new JsonParseException("a file of a checkpoint has no size");
    }
  }

  private String resolvePath(String base, String uri) {
    String path = URLDecoder.decode(uri.replace("+", "%2B"), StandardCharsets.UTF_8);
    return uri.matches("(/|[a-zA-Z][a-zA-Z0-9+.-]*:/).*") ? files.convertUri(path) : base + path;
  }

  private void addPartition(String location, Map<String, String> valuesByStoredName) {
    getSchema().getColumns().addFile(location, getSchema().convertPartition(valuesByStoredName));
  }

  private void addFile(String location, long sizeBytes, boolean hasDeletionVector) {
    if (hasDeletionVector) {
      throw files.createUnsupported(
          "a deletion vector for " + location, "remove those with REORG TABLE ... APPLY (PURGE)");
    }
    files.addDataFile(location, sizeBytes);
  }
}
