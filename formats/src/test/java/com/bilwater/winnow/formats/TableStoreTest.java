package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.table.TableStore;
import com.bilwater.winnow.formats.table.TableWait;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.InputTree;
import com.bilwater.winnow.stores.source.InputStore;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads tables that delta-rs, PyIceberg and Spark wrote, from disk and from S3. */
class TableStoreTest {
  private static final Path TABLES = Path.of("src/test/resources/tables").toAbsolutePath();

  /** The metadata files of the last two commits of a table that a catalog manages. */
  private static final String ICEBERG =
      "iceberg/metadata/00008-d482f4f8-eba5-47e5-b27b-84e6e143c9f3.metadata.json";

  private static final String EARLIER_ICEBERG =
      "iceberg/metadata/00007-6a2e054b-aa3b-4b45-8a1e-0ad908f1cf8d.metadata.json";

  @AutoClose private static final S3TestServer SERVER = new S3TestServer();
  private static final InputStore STORE = InputStores.createUnrestricted(SERVER.getEnvironment());

  @BeforeAll
  static void uploadTables() throws IOException {
    for (Path file : listFiles(TABLES)) {
      SERVER.putObject(TABLES.relativize(file).toString(), Files.readAllBytes(file));
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  static Path copyTable(String name, Path directory) throws IOException {
    for (Path file : listFiles(TABLES.resolve(name))) {
      Path copy = directory.resolve(TABLES.relativize(file));
      Files.createDirectories(Objects.requireNonNull(copy.getParent()));
      Files.copy(file, copy);
    }
    return directory.resolve(name);
  }

  @ParameterizedTest
  @CsvSource({
    "delta, 4, 5",
    "iceberg-hadoop, 4111017272023809314, 7",
    ICEBERG + ", 6613141995417393137, 7"
  })
  void awaitsASnapshotInsteadOfAMarker(String name, String existingId, String absentId) {
    for (String location : List.of(TABLES + "/" + name, "s3://bucket/" + name)) {
      MarkerRequirement existing = new MarkerRequirement(true, null, existingId);
      MarkerRequirement absent = new MarkerRequirement(true, null, absentId);
      TableStore store = new TableStore(STORE, FileSelection.ALL.withSnapshot(existingId));

      assertThat(TableWait.readMarker(STORE, location, existing).version()).isEqualTo(existingId);
      assertThat(TableWait.listExport(store, location, Long.MAX_VALUE, existing).files())
          .isEqualTo(store.listFiles(location));
      MemoryInput.assertRefused(
          () -> TableWait.readMarker(STORE, location, absent),
          ErrorCode.INPUT_NOT_READY,
          "snapshot " + absentId);
      MemoryInput.assertRefused(
          () -> TableWait.readMarker(STORE, location, new MarkerRequirement(true, null)),
          ErrorCode.INPUT_NOT_READY,
          "--snapshot");
    }
  }

  private static InputOptions createOptions(@Nullable String snapshot, String... conditions) {
    return InputOptions.builder().snapshot(snapshot).where(List.of(conditions)).build();
  }

  private static TableStore.Listing listTable(Object location, InputOptions options) {
    return TableStore.listInput(STORE, location.toString(), options.parseSelection(), null);
  }

  /** Returns the sources of the edges, whose other columns it checks. */
  private static List<Long> readSources(Object location, InputOptions options) {
    TableStore.Listing listing = listTable(location, options);
    InputReader reader = new InputReader(STORE);
    InputLayout layout =
        reader.inspectInput(listing.files(), InputShape.EDGES, options, listing.snapshot());
    List<Long> sources = new ArrayList<>();
    for (List<Object> row : MemoryInput.readSplits(reader, layout, listing.files(), 1 << 20)) {
      long source = (Long) row.getFirst();
      assertThat(row).containsExactly(source, source + 100, source / 2.0);
      sources.add(source);
    }
    return sources.stream().sorted().toList();
  }

  @ParameterizedTest
  @CsvSource({"10, 2000", "1000, 0"})
  void smallListingFailsBeforeItKeepsLargeMetadata(
      int columnCount, int spaceCount, @TempDir Path directory) throws IOException {
    Path table = copyTable("delta", directory);
    String fields =
        IntStream.range(0, columnCount)
            .mapToObj("{'name':'column_with_a_name_of_40_bytes_%09d','type':'long'}"::formatted)
            .collect(Collectors.joining(","));
    String schema =
        new JsonPrimitive("{'fields':[%s]}".formatted(fields).replace('\'', '"')).toString();
    Path commit =
        listFiles(table.resolve("_delta_log")).stream()
            .filter(file -> file.toString().endsWith(".json"))
            .toList()
            .getLast();
    Files.writeString(
        commit,
        "{\"metaData\":{\"schemaString\":%s}}%s\n%s"
            .formatted(schema, " ".repeat(100 * spaceCount), Files.readString(commit)));
    TableStore tables = new TableStore(STORE, FileSelection.ALL);

    assertThatThrownBy(() -> tables.listFiles(table.toString(), InputPattern.SMALL_LISTING_BYTES))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_LIMIT_EXCEEDED);
    assertThat(tables.listFiles(table.toString(), 1 << 20)).isNotEmpty();
  }

  private static List<String> listSnapshotIds() throws IOException {
    Path metadata =
        listFiles(TABLES.resolve("iceberg")).stream()
            .filter(file -> file.toString().endsWith(".json"))
            .toList()
            .getLast();
    return JsonParser.parseString(Files.readString(metadata))
        .getAsJsonObject()
        .getAsJsonArray("snapshots")
        .asList()
        .stream()
        .map(snapshot -> snapshot.getAsJsonObject().get("snapshot-id").getAsString())
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "delta | | | 3 | 0 2 3 8 9 20 21",
        "delta/ | 1 | | 2 | 0 1 2 3 4 5 6 7",
        "delta | 2 | | 2 | 0 2 3 4 5 6 7",
        "delta | 3 | day > 2027-01-07 | 2 | 4 5 6 7 8 9",
        "delta | | region = eu west+1; rtt_ms >= 1 | 1 | 2 3",
        "delta-v2-json | | | 2 | 0 2 3 8 9",
        "delta-v2-json | 2 | | 2 | 0 2 3 4 5",
        "delta-v2-parquet | | | 2 | 0 2 3 8 9",
        "delta-v2-parquet | 2 | region = us | 1 | 4 5",
        "iceberg-hadoop | | | 2 | 0 1 2 3 4 5",
        "iceberg-hadoop | | region != eu | 1 | 4 5",
        ICEBERG + " | | | 2 | 0 1 2 3 4 6 7",
        ICEBERG + " | | region = eu west+1 | 1 | 0 1 2 3",
        ICEBERG + " | | probed_at >= 2027-01-08; rtt_ms != 3 | 1 | 4 7",
        ICEBERG + " | | rtt_ms < 1 | 1 | 0 1"
      })
  void readsTheLiveFilesOfASnapshot(
      String name,
      @Nullable String snapshot,
      @Nullable String where,
      int fileCount,
      String sources) {
    InputOptions options =
        createOptions(snapshot, where == null ? new String[0] : where.split(";", -1));

    for (String location : List.of(TABLES + "/" + name, "s3://bucket/" + name)) {
      assertThat(listTable(location, options).files()).hasSize(fileCount);
      assertThat(readSources(location, options))
          .map(String::valueOf)
          .containsExactly(sources.split(" ", -1));
    }
  }

  @Test
  void reportsTheCurrentSnapshot() throws IOException {
    assertThat(listTable(TABLES.resolve("delta"), InputOptions.DEFAULTS).snapshot().id())
        .isEqualTo("4");
    assertThat(listTable(TABLES.resolve(ICEBERG), InputOptions.DEFAULTS).snapshot().id())
        .isEqualTo(listSnapshotIds().reversed().get(1));
  }

  @Test
  void readsAnEarlierIcebergSnapshotWithItsOwnColumnNames() throws IOException {
    InputOptions options = InputOptions.builder().columns(List.of("src", "dst", "latency")).build();
    Path metadata =
        listFiles(TABLES.resolve("iceberg")).stream()
            .filter(file -> file.toString().contains("metadata/00002-"))
            .findAny()
            .orElseThrow();

    assertThat(readSources(metadata, options)).containsExactly(0L, 1L, 2L, 3L);
    assertThat(
            readSources(
                TABLES.resolve("iceberg"),
                options.toBuilder().snapshot(listSnapshotIds().getFirst()).build()))
        .containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void readsADeltaTableWhoseEarlyCommitsHaveExpired(@TempDir Path directory) throws IOException {
    Path table = copyTable("delta", directory);
    for (int version = 0; version <= 2; version++) {
      Files.delete(table.resolve("_delta_log/%020d.json".formatted(version)));
    }
    // An unfinished checkpoint lacks its second part.
    Files.writeString(
        table.resolve("_delta_log/%020d.checkpoint.%010d.%010d.parquet".formatted(4, 1, 2)), "");

    assertThat(readSources(table, InputOptions.DEFAULTS))
        .containsExactly(0L, 2L, 3L, 8L, 9L, 20L, 21L);
    MemoryInput.assertRefused(
        () -> listTable(table, createOptions("1")), ErrorCode.INPUT_INCOMPLETE, "has expired");
  }

  @Test
  void followsTheColumnMappingOfADeltaTable(@TempDir Path directory) throws IOException {
    Path table = copyTable("delta", directory);
    String metadata =
        Files.readAllLines(table.resolve("_delta_log/%020d.json".formatted(0))).stream()
            .filter(line -> line.contains("metaData"))
            .findAny()
            .orElseThrow();
    Files.writeString(
        table.resolve("_delta_log/%020d.json".formatted(5)),
        metadata.replaceFirst(
            "rtt_ms(.*?)\\{}",
            "delay$1"
                + Matcher.quoteReplacement(
                    "{\\\"delta.columnMapping.physicalName\\\":\\\"rtt_ms\\\"}")));

    assertThat(
            readSources(
                table,
                createOptions(null, "delay > 10").toBuilder()
                    .columns(List.of("src", "dst", "delay"))
                    .build()))
        .containsExactly(21L);
  }

  @Test
  void refusesRowLevelDeletionsByName(@TempDir Path directory) throws IOException {
    Path table = copyTable("delta", directory);
    String add =
        Files.readAllLines(table.resolve("_delta_log/%020d.json".formatted(3))).stream()
            .filter(line -> line.startsWith("{\"add\""))
            .findAny()
            .orElseThrow();
    JsonObject action = JsonParser.parseString(add).getAsJsonObject();
    action
        .getAsJsonObject("add")
        .add("deletionVector", JsonParser.parseString("{storageType: u, cardinality: 1}"));
    Path commit =
        Files.writeString(
            table.resolve("_delta_log/%020d.json".formatted(5)),
            add.replaceFirst("add", "remove") + "\n" + action + "\n");
    String deletingId = listSnapshotIds().getLast();

    MemoryInput.assertRefused(
        () -> listTable(table, InputOptions.DEFAULTS),
        ErrorCode.INPUT_MALFORMED,
        "a deletion vector");
    assertThat(readSources(table, createOptions(null, "day < 2027-01-09")))
        .containsExactly(0L, 2L, 3L, 20L, 21L);
    MemoryInput.assertRefused(
        () -> listTable(TABLES.resolve("iceberg"), createOptions(deletingId)),
        ErrorCode.INPUT_MALFORMED,
        "position deletes");
    Files.writeString(
        commit,
        "{\"protocol\":{\"minReaderVersion\":3,\"readerFeatures\":[\"catalogManaged\"]}}",
        StandardOpenOption.APPEND);
    MemoryInput.assertRefused(
        () -> listTable(table, InputOptions.DEFAULTS), ErrorCode.INPUT_MALFORMED, "catalogManaged");
  }

  @ParameterizedTest
  @CsvSource({
    "delta, 5, , INVALID_PARAMETER, the latest version",
    "iceberg, 5, , INVALID_PARAMETER, has no snapshot 5",
    "write_delta.py, 1, , INVALID_PARAMETER, but --snapshot is 1",
    "delta, , city = Oslo, INVALID_PARAMETER, names no column",
    ICEBERG + ", , cost = 9, INVALID_PARAMETER, names no column",
    ICEBERG + ", , probed_at = 9, INVALID_PARAMETER, must be a date or time",
    "delta, , day = 2027-02-01, INPUT_INCOMPLETE, no data file that --where selects",
    "delta/day=2027-01-08, , , INPUT_AMBIGUOUS, Pass that directory as --input"
  })
  void refusesWhatTheTableLacks(
      String name,
      @Nullable String snapshot,
      @Nullable String where,
      ErrorCode expectedCode,
      String expectedText) {
    InputOptions options = where == null ? createOptions(snapshot) : createOptions(snapshot, where);

    MemoryInput.assertRefused(
        () -> listTable(TABLES.resolve(name), options), expectedCode, expectedText);
  }

  @Test
  void refusesDamagedOrAmbiguousIcebergMetadata(@TempDir Path directory) throws IOException {
    Path table = copyTable("iceberg", directory);
    for (Path file : listFiles(table)) {
      if (file.toString().endsWith(".avro")) {
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 20));
      }
    }
    MemoryInput.assertRefused(
        () -> listTable(directory.resolve(ICEBERG), InputOptions.DEFAULTS),
        ErrorCode.INPUT_MALFORMED,
        "corrupt or truncated");

    Files.writeString(table.resolve("metadata/00099-a.metadata.json"), "{}");
    Files.writeString(table.resolve("metadata/00099-b.metadata.json"), "{}");
    MemoryInput.assertRefused(
        () -> listTable(table, InputOptions.DEFAULTS),
        ErrorCode.INPUT_AMBIGUOUS,
        "00099-a.metadata.json or --input",
        "00099-b.metadata.json");
  }

  @Test
  void refusesTheRootOfACatalogTableAndNamesEachReading() throws IOException {
    for (String base : List.of(TABLES + "/", "s3://bucket/")) {
      MemoryInput.assertRefused(
          () -> listTable(base + "iceberg", InputOptions.DEFAULTS),
          ErrorCode.INPUT_AMBIGUOUS,
          "--input %s or --input %s;".formatted(base + ICEBERG, base + EARLIER_ICEBERG),
          "--snapshot");
      assertThat(readSources(base + "iceberg", createOptions(listSnapshotIds().reversed().get(1))))
          .containsExactly(0L, 1L, 2L, 3L, 4L, 6L, 7L);
    }
  }

  @Test
  void readsASnapshotWithoutTheSchemaOfAFailedCommit(@TempDir Path directory) throws IOException {
    Path table = copyTable("iceberg", directory);
    JsonObject metadata =
        JsonParser.parseString(Files.readString(directory.resolve(ICEBERG))).getAsJsonObject();
    metadata.addProperty("current-schema-id", 0);
    Files.writeString(table.resolve("metadata/00009-b.metadata.json"), metadata.toString());
    Files.writeString(table.resolve("metadata/00009-a.metadata.json"), "{\"snapshots\": []}");

    assertThat(readSources(table, createOptions(listSnapshotIds().reversed().get(1), "rtt_ms > 3")))
        .containsExactly(7L);
  }

  /** Each added file is a copy of the last one. A null expectation is a refusal. */
  @ParameterizedTest
  @CsvSource({
    "iceberg, 00008-d482f4f8-eba5-47e5-b27b-84e6e143c9f3, , 7",
    "iceberg, 00008-d482f4f8-eba5-47e5-b27b-84e6e143c9f3.metadata.json, 00008-failed, 7",
    "iceberg, 00008-d482f4f8-eba5-47e5-b27b-84e6e143c9f3, 00009-later, ",
    "iceberg, 00008-d482f4f8-eba5-47e5-b27b-84e6e143c9f3, 00000-old 00000-new, ",
    "iceberg, 00007-6a2e054b-aa3b-4b45-8a1e-0ad908f1cf8d, , ",
    "iceberg, 00009-absent, , ",
    "iceberg, 8, , ",
    "iceberg-hadoop, 1, , 6",
    "iceberg-hadoop, '', , 6",
    "iceberg-hadoop, , , 6",
    "iceberg-hadoop, 2, 0b6c1a52-3f0e-4c1d-9a77-5d2e8f4b6c10, 6",
    "iceberg-hadoop, 2, v7, ",
    "iceberg-hadoop, 3, , ",
    "iceberg-hadoop, 2, 00000-registered, "
  })
  void readsARootOnlyAtACommittedVersionWithoutSuccessor(
      String name,
      @Nullable String hint,
      @Nullable String addedNames,
      @Nullable Integer expectedRowCount,
      @TempDir Path directory)
      throws IOException {
    Path table = copyTable(name, directory);
    Path lastFile =
        name.equals("iceberg")
            ? directory.resolve(ICEBERG)
            : table.resolve("metadata/v2.metadata.json");
    for (String added : addedNames == null ? new String[0] : addedNames.split(" ", -1)) {
      Files.copy(lastFile, lastFile.resolveSibling(added + ".metadata.json"));
    }
    Path hintFile = table.resolve("metadata/version-hint.text");
    Files.deleteIfExists(hintFile);
    if (hint != null) {
      Files.writeString(hintFile, hint + "\n");
    }

    if (expectedRowCount == null) {
      MemoryInput.assertRefused(
          () -> listTable(table, InputOptions.DEFAULTS),
          ErrorCode.INPUT_AMBIGUOUS,
          "--input " + lastFile);
    } else {
      assertThat(readSources(table, InputOptions.DEFAULTS)).hasSize(expectedRowCount);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"_commits", "_staged_commits"})
  void refusesADeltaLogThatMayLackACoordinatedCommit(String stagingName) throws IOException {
    String root = "copy" + stagingName + "/";
    for (Path file : listFiles(TABLES.resolve("delta"))) {
      SERVER.putObject(root + TABLES.resolve("delta").relativize(file), Files.readAllBytes(file));
    }
    String location = "s3://bucket/" + root;
    String stagedKey =
        root + "_delta_log/" + stagingName + "/%020d.3a0d65cd-4056-49b8-937b-95f9e3ee90e5.json";

    SERVER.putObject(stagedKey.formatted(4), new byte[1]);
    assertThat(readSources(location, InputOptions.DEFAULTS)).hasSize(7);
    SERVER.putObject(stagedKey.formatted(5), new byte[1]);
    MemoryInput.assertRefused(
        () -> listTable(location, InputOptions.DEFAULTS),
        ErrorCode.INPUT_AMBIGUOUS,
        stagedKey.formatted(5),
        "--snapshot 4");
    assertThat(readSources(location, createOptions("4"))).hasSize(7);
  }

  @Test
  void recognizesAnIcebergTableBehindAPageOfChecksumFiles() {
    for (int index = 0; index < InputTree.MAX_NAME_COUNT; index++) {
      SERVER.putObject("checksums/metadata/.v%d.metadata.json.crc".formatted(index), new byte[1]);
    }
    SERVER.putObject("checksums/metadata/v1.metadata.json", new byte[1]);
    SERVER.putObject("checksums/data/part.parquet", new byte[1]);

    MemoryInput.assertRefused(
        () -> STORE.listFiles("s3://bucket/checksums/data"),
        ErrorCode.INPUT_AMBIGUOUS,
        "the Iceberg table");
  }

  @Test
  void refusesAV2CheckpointThatLacksASidecar(@TempDir Path directory) throws IOException {
    Path table = copyTable("delta-v2-parquet", directory);
    Files.delete(listFiles(table.resolve("_delta_log/_sidecars")).getFirst());

    MemoryInput.assertRefused(
        () -> listTable(table, InputOptions.DEFAULTS), ErrorCode.INPUT_INCOMPLETE, "_sidecars");
  }
}
