package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.findMember;
import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.parquet.StringLeafReader;
import com.bilwater.winnow.formats.schema.NullMarkers;
import com.bilwater.winnow.formats.schema.PartitionValues;
import com.bilwater.winnow.formats.schema.RowSelection;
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
 * action on a file decides, so only the names in the later commits are kept.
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

  private final TableFiles files;
  private final List<RowCondition> conditions;
  private final String directory;

  /** The files that an action of a later commit has added or removed. */
  private final Set<String> decidedLocations = new HashSet<>();

  /** The files of the newest complete checkpoint up to the selected version. */
  private List<String> checkpointNames = List.of();

  private final List<String> stagingDirectories = new ArrayList<>();
  private long checkpointVersion = -1;
  private long latestVersion = -1;
  private boolean protocolChecked;
  private @Nullable DeltaSchema schema;

  /** False in the first pass, which looks only for the schema and the protocol. */
  private boolean collectsFiles;

  private DeltaLog(TableFiles files, List<RowCondition> conditions) {
    this.files = files;
    this.conditions = conditions;
    directory = files.getRoot() + "_delta_log/";
  }

  /** Adds the data files to {@code files}. Returns nothing if the input has no Delta log. */
  static Optional<TableSnapshot> readSnapshot(TableFiles files, FileSelection selection) {
    DeltaLog log = new DeltaLog(files, selection.conditions());
    long maxVersion =
        selection.snapshotId() == null ? Long.MAX_VALUE : Long.parseLong(selection.snapshotId());
    log.listLog(maxVersion);
    if (log.latestVersion < 0) {
      return Optional.empty();
    }
    long version = selection.snapshotId() == null ? log.latestVersion : maxVersion;
    if (version < 0 || version > log.latestVersion) {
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
    }
    TableSnapshot snapshot =
        log.schema.createSnapshot(version, files.getLocation(), selection.conditions());
    log.collectsFiles = true;
    log.replayLog(version);
    return Optional.of(snapshot);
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
    Set<String> changedLocations =
        files.parseFile(
            location,
            input -> {
              Set<String> changed = new HashSet<>();
              JsonReader json = JsonMembers.openReader(input);
              json.setStrictness(Strictness.LENIENT);
              while (json.peek() != JsonToken.END_DOCUMENT) {
                JsonElement action = JsonParser.parseReader(json);
                applyAction(action);
                if (collectsFiles && !checkpoint) {
                  findMember(action, "add")
                      .or(() -> findMember(action, "remove"))
                      .map(file -> resolvePath(files.getRoot(), requireString(file, "path")))
                      .filter(path -> isSelected(path) && changed.add(path))
                      .ifPresent(files::chargeName);
                }
              }
              return changed;
            });
    decidedLocations.addAll(changedLocations);
  }

  private void applyAction(JsonElement action) {
    if (collectsFiles) {
      findMember(action, "add")
          .ifPresent(
              file ->
                  addFile(
                      requireString(file, "path"),
                      requireMember(file, "size").getAsLong(),
                      findMember(file, "deletionVector").isPresent()));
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
                        requireString(metadata, "schemaString"),
                        listStrings(metadata, "partitionColumns")));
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
              StringLeafReader leaves = new StringLeafReader(file);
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
                          new DeltaSchema(text, listValues(leaves, "metaData.partitionColumns")));
              return List.<String>of();
            });
    sidecars.forEach(this::readSidecar);
  }

  private static List<String> listValues(StringLeafReader leaves, String name) {
    List<String> values = new ArrayList<>();
    leaves.visitValues(name, (value, _) -> values.add(value));
    return values;
  }

  private void readFileActions(StringLeafReader leaves) {
    Map<Long, String> pathsByRow = new HashMap<>();
    leaves.visitValues(
        "add.path",
        (path, row) -> {
          if (isSelected(resolvePath(files.getRoot(), path))) {
            files.chargeName(path);
            pathsByRow.put(row, path);
          }
        });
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
                .ifPresent(path -> addFile(path, Long.parseLong(size), vectorRows.contains(row))));
    if (!pathsByRow.isEmpty()) {
      throw new JsonParseException("a file of a checkpoint has no size");
    }
  }

  private String resolvePath(String base, String uri) {
    String path = URLDecoder.decode(uri.replace("+", "%2B"), StandardCharsets.UTF_8);
    return uri.matches("(/|[a-zA-Z][a-zA-Z0-9+.-]*:/).*") ? files.convertUri(path) : base + path;
  }

  private boolean isSelected(String location) {
    return !decidedLocations.contains(location)
        && RowSelection.matchesPath(
            location,
            Objects.requireNonNull(schema).selectPartitionConditions(conditions),
            NullMarkers.TEXT);
  }

  private void addFile(String path, long sizeBytes, boolean hasDeletionVector) {
    String location = resolvePath(files.getRoot(), path);
    if (!isSelected(location)) {
      return;
    }
    if (hasDeletionVector) {
      throw files.createUnsupported(
          "a deletion vector for " + location, "remove those with REORG TABLE ... APPLY (PURGE)");
    }
    for (String column : Objects.requireNonNull(schema).getPartitionColumns()) {
      if (PartitionValues.listKeys(location).stream().noneMatch(column::equalsIgnoreCase)) {
        throw files.createUnsupported(
            "the partition column %s without a directory %1$s=VALUE in %s, as with random file prefixes or column mapping"
                .formatted(column, location),
            "export it as Parquet");
      }
    }
    files.addDataFile(location, sizeBytes);
  }
}
