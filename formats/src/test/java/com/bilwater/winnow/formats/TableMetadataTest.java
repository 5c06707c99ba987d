package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.assertRefused;
import static com.bilwater.winnow.formats.TableStoreTest.copyTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputOptionsBuilder;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.table.TableStore;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's metadata, not its paths or its first file, decides how its rows are read. */
class TableMetadataTest {
  private static final InputStore STORE = InputStores.createUnrestricted(Map.of());
  private static final String IMPORTED = "iceberg-imported";
  private static final double WIDENED_WEIGHT = 0.1f;

  @TempDir private Path directory;

  private static InputOptionsBuilder selectColumns(String columns, String... conditions) {
    return InputOptions.builder()
        .columns(List.of(columns.split(",", -1)))
        .where(List.of(conditions));
  }

  private static TableStore.Listing listTable(Path location, InputOptionsBuilder options) {
    return TableStore.listInput(STORE, location.toString(), options.build().parseSelection(), null);
  }

  private static List<List<Object>> readRows(Path location, InputOptionsBuilder options) {
    TableStore.Listing listing = listTable(location, options);
    InputReader reader = new InputReader(STORE);
    InputLayout layout =
        reader.inspectInput(listing.files(), InputShape.EDGES, options.build(), listing.snapshot());
    return MemoryInput.readSplits(reader, layout, listing.files(), 1 << 20);
  }

  private static void writeCommit(Path table, int version, String actions) throws IOException {
    Files.createDirectories(table.resolve("_delta_log"));
    Files.writeString(table.resolve("_delta_log/%020d.json".formatted(version)), actions);
  }

  /** Writes a Delta table of one file, with the columns src and dst and those of {@code fields}. */
  private Path writeDeltaTable(
      String path, String copyArguments, String fields, String metadata, String partitionValues)
      throws Exception {
    Path table = directory.resolve("table");
    Path file = table.resolve(path);
    Files.createDirectories(file.getParent());
    DuckDb.runQuery("COPY (SELECT 1 src, 2 dst) TO '%s' (%s)".formatted(file, copyArguments));
    JsonObject action = JsonParser.parseString(metadata).getAsJsonObject();
    action.addProperty(
        "schemaString", JsonParser.parseString("{fields: [%s]}".formatted(fields)).toString());
    writeCommit(
        table,
        0,
        "{protocol: {minReaderVersion: 2}} {metaData: %s} {add: {path: '%s', size: %d, partitionValues: %s}}"
            .formatted(action, path, Files.size(file), partitionValues));
    return table;
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.parquet", "z.parquet"})
  void readsAColumnThatWasAddedLaterAsNull(String newName) throws Exception {
    Path table =
        writeDeltaTable(
            "old.parquet",
            "FORMAT parquet",
            "{name: src, type: long}, {name: dst, type: long}, {name: rtt, type: double}",
            "{partitionColumns: []}",
            "{}");
    assertThat(readRows(table, selectColumns("1,2,3", "rtt >= 0"))).isEmpty();
    Path file = table.resolve(newName);
    DuckDb.runQuery("COPY (SELECT 3 src, 4 dst, 0.5::DOUBLE rtt) TO '%s'".formatted(file));
    writeCommit(
        table,
        1,
        "{add: {path: '%s', size: %d, partitionValues: {}}}".formatted(newName, Files.size(file)));
    List<Object> newRow = List.of(3L, 4L, 0.5);

    assertThat(readRows(table, selectColumns("src,dst,rtt", "rtt >= 0"))).containsExactly(newRow);
    assertThat(readRows(table, InputOptions.builder().where(List.of("rtt >= 0"))))
        .containsExactly(newRow);
    assertThat(readRows(table, selectColumns("src,dst,rtt", "src > 1"))).containsExactly(newRow);
    assertThat(readRows(table, selectColumns("src,dst,rtt").maxInvalidFraction(0.5)))
        .containsExactlyInAnyOrder(newRow, List.of(1L, 2L, InputSchema.SKIPPED_WEIGHT));
    assertRefused(
        () -> readRows(table, selectColumns("src,dst,rtt")),
        ErrorCode.INPUT_MALFORMED,
        "old.parquet",
        "its values are null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"string", "binary"})
  void takesTheTypesOfUninspectedColumnsFromTheSchema(String idType) throws Exception {
    Path table =
        writeDeltaTable(
            "old.parquet",
            "FORMAT parquet",
            "{name: src, type: long}, {name: dst, type: long}, {name: site, type: %s}, {name: rtt, type: float}"
                .formatted(idType),
            "{partitionColumns: []}",
            "{}");
    Path file = table.resolve("z.parquet");
    DuckDb.runQuery("COPY (SELECT 3 src, 4 dst, 'a' site, 0.1::FLOAT rtt) TO '%s'".formatted(file));
    writeCommit(
        table,
        1,
        "{add: {path: 'z.parquet', size: %d, partitionValues: {}}}".formatted(Files.size(file)));
    InputOptionsBuilder options = selectColumns("src,site,rtt", "rtt > 0");
    TableStore.Listing listing = listTable(table, options);
    InputReader reader = new InputReader(STORE);

    InputLayout layout =
        reader.inspectInput(
            listing.files().subList(0, 1), InputShape.EDGES, options.build(), listing.snapshot());

    assertThat(layout.schema())
        .isEqualTo(
            reader
                .inspectInput(
                    listing.files(), InputShape.EDGES, options.build(), listing.snapshot())
                .schema());
    assertThat(MemoryInput.readSplits(reader, layout, listing.files(), 1 << 20))
        .containsExactly(List.of("3", "a", WIDENED_WEIGHT));
  }

  @Test
  void readsATableOfWhichOnlySomeFilesStoreThePartition() throws Exception {
    Path table =
        writeDeltaTable(
            "region=eu/old.parquet",
            "FORMAT parquet",
            "{name: src, type: long}, {name: dst, type: long}, {name: region, type: string}",
            "{partitionColumns: [region]}",
            "{region: eu}");
    Path file = table.resolve("region=eu/z.parquet");
    DuckDb.runQuery("COPY (SELECT 3 src, 4 dst, 'eu' region) TO '%s'".formatted(file));
    writeCommit(
        table,
        1,
        "{add: {path: 'region=eu/z.parquet', size: %d, partitionValues: {region: eu}}}"
            .formatted(Files.size(file)));

    assertThat(readRows(table, InputOptions.builder()))
        .containsExactlyInAnyOrder(List.of(1L, 2L), List.of(3L, 4L));
  }

  @Test
  void takesDeltaPartitionValuesAndTheirTypesFromTheLog() throws Exception {
    Path table =
        writeDeltaTable(
            "day=2027-01-11/hour=9/part.parquet",
            "FORMAT parquet",
            "{name: src, type: long}, {name: dst, type: long}, {name: day, type: timestamp},"
                + " {name: hour, type: long}, {name: region, type: string}",
            "{partitionColumns: [day, hour, region]}",
            "{day: '2027-01-11T05:00:00.000000Z', hour: '9', region: eu}");

    assertThat(
            readRows(
                table,
                selectColumns(
                    "src,dst,hour", "day = 2027-01-11T00:00-05:00", "hour < '10'", "region = eu")))
        .containsExactly(List.of(1L, 2L, 9.0));
    assertRefused(
        () -> listTable(table, selectColumns("src,dst", "day = 2027-01-11")),
        ErrorCode.INPUT_INCOMPLETE,
        "no data file that --where selects");
    assertRefused(
        () -> listTable(table, selectColumns("src,dst", "day != 20270111")),
        ErrorCode.INVALID_PARAMETER,
        "must be a date or time");
    assertRefused(
        () -> readRows(table, selectColumns("src,region")),
        ErrorCode.INPUT_MALFORMED,
        "can only be used in --where");
  }

  @Test
  void ignoresTheValueOfARemovedDeltaPartition() throws Exception {
    Path table =
        writeDeltaTable(
            "part.parquet",
            "FORMAT parquet",
            "{name: src, type: long}, {name: dst, type: long}, {name: day, type: string}, {name:"
                + " loss, type: double}",
            "{partitionColumns: [day, loss]}",
            "{day: '2027-01-08', loss: inf}");
    writeCommit(table, 1, "{remove: {path: old.parquet, partitionValues: {day: '01/09/2027'}}}");

    assertThat(readRows(table, selectColumns("src,dst", "day >= 2027-01-08", "loss > 1")))
        .hasSize(1);
  }

  @Test
  void resolvesDeltaColumnsByFieldIdInThatMode() throws Exception {
    String field =
        "{name: %s, type: long, metadata: {'delta.columnMapping.id': %d,"
            + " 'delta.columnMapping.physicalName': %1$s}}";
    Path table =
        writeDeltaTable(
            "part.parquet",
            "FORMAT parquet, FIELD_IDS {src: 2, dst: 1}",
            field.formatted("src", 1) + "," + field.formatted("dst", 2),
            "{configuration: {'delta.columnMapping.mode': id}}",
            "{}");

    assertThat(readRows(table, selectColumns("src,dst"))).containsExactly(List.of(2L, 1L));
  }

  @Test
  void readsAnImportedIcebergFileByTheTable() throws IOException {
    Path table = copyTable(IMPORTED, directory);

    for (String condition : List.of("region = eu", "probe.state = ok", "rtt > 0.1")) {
      assertThat(readRows(table, selectColumns("src,dst,rtt", condition)))
          .as(condition)
          .containsExactly(List.of(1L, 2L, WIDENED_WEIGHT));
    }
    assertThat(readRows(table, selectColumns("1,2,3")))
        .containsExactly(List.of(2L, 1L, WIDENED_WEIGHT));
    assertRefused(
        () -> listTable(table, selectColumns("src,dst", "region = old")),
        ErrorCode.INPUT_INCOMPLETE,
        "no data file that --where selects");
  }

  @Test
  void readsAReportedIcebergSnapshotWithTheSameSchemaAfterRenames() throws IOException {
    Path table = copyTable(IMPORTED, directory);
    String id = listTable(table, InputOptions.builder()).snapshot().id();
    JsonObject metadata =
        JsonParser.parseString(Files.readString(table.resolve("metadata/v1.metadata.json")))
            .getAsJsonObject();
    JsonObject swapped =
        JsonParser.parseString(
                metadata
                    .getAsJsonArray("schemas")
                    .get(1)
                    .toString()
                    .replace("\"rtt\"", "\"old_rtt\"")
                    .replace("\"backup_rtt\"", "\"rtt\""))
            .getAsJsonObject();
    swapped.addProperty("schema-id", 2);
    metadata.getAsJsonArray("schemas").add(swapped);
    metadata.addProperty("current-schema-id", 2);
    Files.writeString(table.resolve("metadata/v2.metadata.json"), metadata.toString());

    assertThat(id).endsWith(":1");
    assertThat(readRows(table, selectColumns("src,dst,rtt")))
        .containsExactly(List.of(1L, 2L, 99.0));
    assertThat(readRows(table, selectColumns("src,dst,rtt").snapshot(id)))
        .containsExactly(List.of(1L, 2L, WIDENED_WEIGHT));
    assertThat(readRows(table, selectColumns("1,2,rtt").snapshot(id.replace(":1", ""))))
        .containsExactly(List.of(7001L, 1L, WIDENED_WEIGHT));
  }

  @Test
  void resumesALoadOfRelease4WithTheSchemaOfItsListing() throws IOException {
    Path table = copyTable(IMPORTED, directory);
    TableStore.Listing expected = listTable(table, InputOptions.builder());
    FileSelection logged =
        new FileSelection(expected.snapshot().id().replace(":1", ""), List.of(), null, true);

    assertThat(TableStore.listInput(STORE, table.toString(), logged, null)).isEqualTo(expected);

    // After a later commit, schema 1 may precede or follow the first listing.
    JsonObject metadata =
        JsonParser.parseString(Files.readString(table.resolve("metadata/v1.metadata.json")))
            .getAsJsonObject();
    metadata.addProperty("current-snapshot-id", 7);
    Files.writeString(table.resolve("metadata/v2.metadata.json"), metadata.toString());
    assertRefused(
        () -> TableStore.listInput(STORE, table.toString(), logged, null),
        ErrorCode.INPUT_CHANGED,
        "submit the job again");

    metadata.addProperty("current-schema-id", 0);
    Files.writeString(table.resolve("metadata/v3.metadata.json"), metadata.toString());
    assertThat(TableStore.listInput(STORE, table.toString(), logged, null).snapshot().id())
        .isEqualTo(logged.snapshotId());
  }

  @Test
  void listsAReloadOfRelease4ByARenamedColumnAfterALaterCommit() throws IOException {
    Path table = copyTable(IMPORTED, directory);
    TableStore.Listing expected = listTable(table, InputOptions.builder());
    String id = expected.snapshot().id().replace(":1", "");
    Path file = table.resolve("metadata/v1.metadata.json");
    JsonObject metadata = JsonParser.parseString(Files.readString(file)).getAsJsonObject();
    metadata.addProperty("current-snapshot-id", 7);
    Files.writeString(file, metadata.toString());
    RowCondition condition =
        new RowCondition("probe.state", RowCondition.Operator.EQUAL, "ok", false, false, 0);
    FileSelection stored = new FileSelection(id, List.of(condition), null);

    assertThat(TableStore.listInput(STORE, table.toString(), stored, null).files())
        .isEqualTo(expected.files());
    assertRefused(
        () -> listTable(table, selectColumns("1,2", "probe.state = ok").snapshot(id)),
        ErrorCode.INVALID_PARAMETER,
        "names no column");
  }

  @Test
  void readsNoNullsForAnAddedIcebergColumnWithADefault() throws IOException {
    Path table = copyTable(IMPORTED, directory);
    Path file = table.resolve("metadata/v1.metadata.json");
    JsonObject metadata = JsonParser.parseString(Files.readString(file)).getAsJsonObject();
    for (String field : List.of("id: 98, name: loss", "id: 99, name: cost, initial-default: 5")) {
      metadata
          .getAsJsonArray("schemas")
          .get(1)
          .getAsJsonObject()
          .getAsJsonArray("fields")
          .add(JsonParser.parseString("{%s, type: double}".formatted(field)));
    }
    Files.writeString(file, metadata.toString());

    assertThat(readRows(table, selectColumns("src,dst,loss").maxInvalidFraction(1.0)))
        .containsExactly(List.of(1L, 2L, InputSchema.SKIPPED_WEIGHT));
    assertRefused(
        () -> readRows(table, selectColumns("src,dst,cost").maxInvalidFraction(1.0)),
        ErrorCode.INVALID_PARAMETER,
        "matches 0 columns");
  }

  @Test
  void refusesARootOfBothFormatsUnlessTheSnapshotDecides() throws IOException {
    Path table = copyTable("delta", directory);
    Path iceberg = copyTable(IMPORTED, directory);
    String id = listTable(iceberg, InputOptions.builder()).snapshot().id().replace(":1", "");
    for (String name : List.of("metadata", "region=old")) {
      Files.move(iceberg.resolve(name), table.resolve(name));
    }

    assertRefused(
        () -> listTable(table, InputOptions.builder()),
        ErrorCode.INPUT_AMBIGUOUS,
        "--snapshot 4",
        "--input " + table.resolve("metadata/v1.metadata.json"));
    assertThat(readRows(table, selectColumns("src,dst").snapshot("4"))).hasSize(7);
    assertThat(readRows(table, selectColumns("src,dst").snapshot(id))).hasSize(1);
  }

  @Test
  void readsIcebergMetadataOutsideTheTable() throws IOException {
    Path table = copyTable(IMPORTED, directory);
    Path file = table.resolve("metadata/v1.metadata.json");
    JsonObject metadata = JsonParser.parseString(Files.readString(file)).getAsJsonObject();
    metadata.getAsJsonObject("properties").addProperty("write.metadata.path", "/other/metadata");
    Files.writeString(file, metadata.toString());

    // The fixture's original location does not exist, so the refusal shows which one was read.
    assertRefused(
        () -> listTable(file, InputOptions.builder()),
        ErrorCode.INPUT_INCOMPLETE,
        "lacks " + metadata.get("location").getAsString().replace("file://", ""));
  }

  @Test
  void readsADeltaTableWhoseRemovedNamesExceedTheListingLimit() throws IOException {
    Path table = copyTable("delta", directory);
    writeCommit(
        table,
        5,
        IntStream.range(0, 400)
            .mapToObj("{remove: {path: 'part-%0100d.parquet'}}"::formatted)
            .collect(Collectors.joining("\n")));

    assertThat(
            new TableStore(STORE, InputOptions.DEFAULTS.parseSelection())
                .listFiles(table.toString(), 5000))
        .hasSize(3);
  }

  @Test
  void readsAVersionHintAgainThatACommitHasReplaced() throws IOException {
    Path table = copyTable("iceberg-hadoop", directory);
    AtomicInteger hintReadCount = new AtomicInteger();
    InputStore store =
        (InputStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {InputStore.class},
                (_, method, arguments) -> {
                  if (method.getReturnType() == ByteSource.class
                      && arguments[0] instanceof InputFile file
                      && file.location().endsWith("version-hint.text")
                      && hintReadCount.incrementAndGet() == 1) {
                    throw InputErrors.createChanged(file);
                  }
                  return method.invoke(STORE, arguments);
                });
    String id = listTable(table, InputOptions.builder()).snapshot().id();

    assertThat(
            new TableStore(store, InputOptions.builder().snapshot(id).build().parseSelection())
                .listFiles(table.toString(), Long.MAX_VALUE))
        .hasSize(2);
    assertThat(hintReadCount).hasValue(2);
  }
}
