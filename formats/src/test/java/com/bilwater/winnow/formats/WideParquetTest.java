package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_LIMIT_EXCEEDED;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import com.bilwater.winnow.stores.local.LocalInputStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Points with many columns or in lists, in row groups that exceed the smallest workspace. */
class WideParquetTest {
  private static final int COLUMN_COUNT = 48;
  private static final int ROW_COUNT = 50_000;
  private static final String VALUE = "(i * (%1$s + 1) + %1$s) %% (1 + 997 * %1$s)";

  @TempDir Path directory;

  /** Equals {@link #VALUE}. The first columns have few distinct values, and the last ones many. */
  private static long computeValue(long row, int column) {
    return (row * (column + 1) + column) % (1 + 997L * column);
  }

  private static void assertValues(Path path) {
    LocalInputStore store = LocalInputStore.createUnrestricted();
    List<InputFile> files = store.listFiles(path.toString());
    AtomicInteger rowCount = new AtomicInteger();
    try (MemoryPool pool = new MemoryPool(ZstdInputStream.MAX_WORKSPACE_BYTES);
        MemoryReservation memory = pool.tryReserve(pool.getCapacityBytes())) {
      InputReader reader = new InputReader(store, memory);
      InputLayout layout = reader.inspectInput(files, InputShape.POINTS, InputOptions.DEFAULTS);
      assertThat(layout.schema().columns()).hasSize(COLUMN_COUNT);
      reader.readFiles(
          layout,
          files,
          batch -> {
            int firstRow = rowCount.getAndAdd(batch.getRowCount());
            for (int column = 0; column < COLUMN_COUNT; column++) {
              for (int row = 0; row < batch.getRowCount(); row++) {
                if (batch.getDoubles(column)[row] != computeValue(firstRow + row, column)) {
                  throw new AssertionError("row %d, column %d".formatted(firstRow + row, column));
                }
              }
            }
          });
      InputFile file = files.getFirst();
      assertThat(reader.countRecords(layout, file, 0, file.sizeBytes(), Long.MAX_VALUE))
          .isEqualTo(ROW_COUNT);
    }
    assertThat(rowCount).hasValue(ROW_COUNT);
  }

  /** DuckDB writes one page per chunk, so every window starts inside a page. */
  @ParameterizedTest
  @CsvSource({"snappy,V1", "zstd,V2", "lz4_raw,V1"})
  void readsPagesThatSpanWindows(String codec, String version) throws Exception {
    List<String> types = List.of("DOUBLE", "FLOAT", "BIGINT", "INTEGER", "DECIMAL(30, 1)");
    String values =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(
                column ->
                    "(%s)::%s AS c%d"
                        .formatted(
                            VALUE.formatted(column), types.get(column % types.size()), column))
            .collect(Collectors.joining(","));
    DuckDb.exportParquet(
        directory,
        "SELECT %s FROM range(%d) t(i)".formatted(values, ROW_COUNT),
        ", COMPRESSION %s, PARQUET_VERSION %s".formatted(codec, version));
    assertValues(directory.resolve("input.parquet"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "gzip"})
  void streamsAListPageThatExceedsTheWorkspace(String codec) throws Exception {
    DuckDb.exportParquet(
        directory,
        "SELECT [(%s)::DOUBLE FOR j IN range(%d)] AS embedding FROM range(%d) t(i)"
            .formatted(VALUE.formatted("j"), COLUMN_COUNT, ROW_COUNT),
        ", DICTIONARY_SIZE_LIMIT 0, COMPRESSION " + codec);
    assertValues(directory.resolve("input.parquet"));
  }

  /**
   * Some dictionaries last for a whole chunk, and others overflow. Half the values are in a list.
   */
  @ParameterizedTest
  @CsvSource({"PARQUET_1_0,3000", "PARQUET_2_0,20000"})
  void readsSmallPagesWithDictionaries(WriterVersion version, int pageRowCount) throws IOException {
    int scalarCount = COLUMN_COUNT / 2;
    MessageType schema =
        MessageTypeParser.parseMessageType(
            IntStream.range(0, scalarCount)
                .mapToObj("optional double c%d;"::formatted)
                .collect(
                    Collectors.joining(
                        " ",
                        "message points { ",
                        " optional group e (LIST) { repeated group list { optional int64 element; }"
                            + " } }")));
    Path path = directory.resolve("input.parquet");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .withWriterVersion(version)
            .withPageRowCountLimit(pageRowCount)
            .withDictionaryPageSize(100_000)
            .build()) {
      for (int row = 0; row < ROW_COUNT; row++) {
        Group point = new SimpleGroup(schema);
        Group list = point.addGroup("e");
        for (int column = 0; column < scalarCount; column++) {
          point.add(column, (double) computeValue(row, column));
          list.addGroup(0).add(0, computeValue(row, scalarCount + column));
        }
        writer.write(point);
      }
    }
    assertValues(path);
  }

  private MemoryInput exportPoints(String query) throws Exception {
    return new MemoryInput(
        InputShape.POINTS, DuckDb.exportParquet(directory, query, ", ROW_GROUP_SIZE 2048"));
  }

  @Test
  void selectsAListByName() throws Exception {
    assertThat(
            exportPoints("SELECT 7 id, 2 w, [0.5, 3]::FLOAT[] embedding, ['a'] tags, MAP {1: 2} m")
                .setOption("columns", "embedding")
                .setOption("weight-column", "w")
                .readRows())
        .containsExactly(List.of(0.5, 3.0, 2.0));
    assertThat(exportPoints("SELECT [i] e FROM range(2) t(i)").readRows())
        .containsExactly(List.of(0.0), List.of(1.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "i = 20 THEN [1] WHEN i = 21 THEN [1, 2, 3]; row 21, column e: a list is null or does not"
            + " have 2",
        "i = 20 THEN [1, 2, 3] WHEN i = 30 THEN NULL; row 21, column e: a list is null or does not"
            + " have 2",
        "i = 20 THEN [1, NULL]; row 21, column e: the value is null",
        "i = 20 THEN [1, 'nan'::DOUBLE]; row 21, column e: the value \"NaN\"",
        "i = 2050 THEN []; rows 2049 to 3000, column e: a list",
        "i = 20 THEN [1]; the lengths differ",
        "i = 2050 THEN [91, 0]; row 2051, column e: the value \"91.0\" is not a latitude"
      })
  void namesTheRowOfAnInvalidList(String cases, String expectedText) throws Exception {
    MemoryInput input =
        exportPoints("SELECT CASE WHEN %s ELSE [1, 2] END e FROM range(3000) t(i)".formatted(cases))
            .setOption("columns", "e");
    input.setOption("metric", expectedText.contains("latitude") ? "geographic" : "euclidean");
    input.assertRefused(INPUT_MALFORMED, expectedText);
  }

  @Test
  void acceptsExactlyTheMaxDimensionsAndColumns() throws Exception {
    assertThat(exportPoints("SELECT range(4096) e").readRows().getFirst())
        .hasSize(4096)
        .endsWith(4095.0);
    exportPoints("SELECT range(4097) e").assertRefused(INPUT_LIMIT_EXCEEDED, "4096");
    String columns =
        IntStream.range(0, 8192).mapToObj("%1$d c%1$d"::formatted).collect(Collectors.joining(","));
    assertThat(exportPoints("SELECT " + columns).setOption("columns", "c8191").readRows())
        .containsExactly(List.of(8191.0));
    exportPoints("SELECT 1 x, " + columns).assertRefused(INPUT_LIMIT_EXCEEDED, "8192 columns");
  }
}
