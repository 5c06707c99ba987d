package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_LIMIT_EXCEEDED;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.local.LocalInputStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files from DuckDB, and from parquet-java, which is Spark's writer. */
class ParquetInputTest {
  private static final String NUMERIC_EDGES =
      "SELECT (hash(i) >> 1)::BIGINT * (i % 3 - 1) AS source, (i * i % 997)::BIGINT AS target,"
          + " (hash(i + 1) % 1000000) / 1000 AS weight FROM range(COUNT) t(i)";
  private static final String STRING_EDGES =
      "SELECT 'host-' || hash(i) AS source, 'zürich-' || i % 50 AS target, (i % 7)::DOUBLE AS"
          + " weight FROM range(COUNT) t(i)";

  @TempDir Path directory;

  private byte[] exportQuery(String query, String options) throws IOException, SQLException {
    return DuckDb.exportParquet(directory, query, options);
  }

  private MemoryInput exportEdges(String query) throws IOException, SQLException {
    return new MemoryInput(InputShape.EDGES, exportQuery(query, ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4_raw", "brotli"})
  void readsEveryCodecAndVersion(String codec) throws Exception {
    for (String template : List.of(NUMERIC_EDGES, STRING_EDGES)) {
      String query = template.replace("COUNT", "10001");
      for (String version : List.of("V1", "V2")) {
        MemoryInput input =
            new MemoryInput(
                InputShape.EDGES,
                exportQuery(
                    query,
                    ", ROW_GROUP_SIZE 4096, COMPRESSION %s, PARQUET_VERSION %s"
                        .formatted(codec, version)));
        assertThat(input.readRows(input.inspectInput(), 7001)).isEqualTo(DuckDb.runQuery(query));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"uncompressed,V1", "snappy,V1", "snappy,V2", "gzip,V1", "zstd,V1"})
  void streamsPagesLargerThanTheWorkspace(String codec, String version) throws Exception {
    String query = NUMERIC_EDGES.replace("COUNT", "450000");
    MemoryInput input =
        new MemoryInput(
            InputShape.EDGES,
            exportQuery(
                query,
                ", ROW_GROUP_SIZE 1000000, COMPRESSION %s, PARQUET_VERSION %s"
                    .formatted(codec, version)));
    try (MemoryPool pool = new MemoryPool(ZstdInputStream.MAX_WORKSPACE_BYTES);
        MemoryReservation memory = pool.tryReserve(pool.getCapacityBytes())) {
      assertThat(
              Arrays.mismatch(
                  input.setTaskMemory(memory).readRows().toArray(),
                  DuckDb.runQuery(query).toArray()))
          .isEqualTo(-1);
      assertThat(memory.getAllocatedBytes()).isZero();
    }
  }

  @Test
  void givesALargeDictionaryMoreThanAnEqualShare() throws Exception {
    String query =
        "SELECT repeat('x', 200) || i %% %d AS a, 'b' AS b, 1 AS c FROM range(100000) t(i)";
    String options = ", DICTIONARY_SIZE_LIMIT 100000";
    try (MemoryPool pool = new MemoryPool(ZstdInputStream.MAX_WORKSPACE_BYTES);
        MemoryReservation memory = pool.tryReserve(pool.getCapacityBytes())) {
      assertThat(
              new MemoryInput(InputShape.EDGES, exportQuery(query.formatted(30_000), options))
                  .setTaskMemory(memory)
                  .readRows()
                  .getLast())
          .containsExactly("x".repeat(200) + 9999, "b", 1.0);
      new MemoryInput(InputShape.EDGES, exportQuery(query.formatted(50_000), options))
          .setTaskMemory(memory)
          .assertRefused(INPUT_LIMIT_EXCEEDED, "dictionaries", "smaller row groups");
    }
  }

  @ParameterizedTest
  @EnumSource(WriterVersion.class)
  void readsSmallPagesAndVerifiesChecksums(WriterVersion version) throws Exception {
    byte[] bytes = writeWithParquetJava(version, 20_000);
    MemoryInput input = new MemoryInput(InputShape.EDGES, bytes);
    assertThat(input.readRows(input.inspectInput(), 10_000))
        .hasSize(20_000)
        .isEqualTo(
            DuckDb.runQuery(
                "SELECT source, target::VARCHAR, weight::DOUBLE FROM '%s'"
                    .formatted(directory.resolve(version + ".parquet"))));
    bytes[100] ^= 1;
    input.assertRefused(INPUT_MALFORMED, "corrupt");
  }

  private byte[] writeWithParquetJava(WriterVersion version, int rowCount) throws IOException {
    Path path = directory.resolve(version + ".parquet");
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message edges { optional binary source (STRING); required int32 target; optional float"
                + " weight; }");
    SplittableRandom random = new SplittableRandom(1);
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .withWriterVersion(version)
            .withPageSize(2048)
            .withDictionaryPageSize(4096)
            .withRowGroupSize(65_536L)
            .build()) {
      for (int row = 0; row < rowCount; row++) {
        writer.write(
            new SimpleGroup(schema)
                .append("source", "site-" + random.nextInt(1 + row / 8))
                .append("target", random.nextInt())
                .append("weight", random.nextFloat()));
      }
    }
    return Files.readAllBytes(path);
  }

  @Test
  void convertsStoredTypes() throws Exception {
    assertThat(
            exportEdges("SELECT -3::TINYINT a, 4000000000::UINTEGER b, 1.25::DECIMAL(5, 2) c")
                .readRows())
        .containsExactly(List.of(-3L, 4_000_000_000L, 1.25));
    assertThat(
            exportEdges("SELECT 7::DOUBLE a, 8::DECIMAL(38, 0) b, -0.1::DECIMAL(38, 18) c")
                .readRows())
        .containsExactly(List.of(7L, 8L, -0.1));
    String uuid = "00112233-4455-6677-8899-aabbccddeeff";
    assertThat(
            exportEdges(
                    "SELECT '%s'::UUID a, 18446744073709551615::UBIGINT b, '1e3' c".formatted(uuid))
                .readRows())
        .containsExactly(List.of(uuid, "18446744073709551615", 1000.0));
    assertThat(
            exportEdges("SELECT [1, NULL] tags, {'a': 1, 'b': 2} link")
                .setOption("columns", "link.a,link.b")
                .readRows())
        .containsExactly(List.of(1L, 2L));
    assertThat(exportEdges("SELECT 1 a, 2 b WHERE false").readRows()).isEmpty();
  }

  @Test
  void skipsPandasIndexColumnsUnlessSelected() throws Exception {
    String query = "SELECT 1 a, 2 b, 9 __index_level_0__";
    assertThat(exportEdges(query).readRows()).containsExactly(List.of(1L, 2L));
    assertThat(new MemoryInput(InputShape.POINTS, exportQuery(query, "")).readRows())
        .containsExactly(List.of(1.0, 2.0));
    assertThat(exportEdges("SELECT 1 a, 2 b, 3 c, 9 __index_level_0__").readRows())
        .containsExactly(List.of(1L, 2L, 3.0));
    assertThat(exportEdges("SELECT 1 v, 2 w, 9 __index_level_0__").readRows())
        .containsExactly(List.of(1L, 2L));
    assertThat(exportEdges(query).setOption("columns", "__index_level_0__,b").readRows())
        .containsExactly(List.of(9L, 2L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DATE '2026-03-01'",
        "TIME '12:00:00'",
        "TIMESTAMP '2026-03-01 12:00:00'",
        "TIMESTAMP_NS '2026-03-01 12:00:00'"
      })
  void refusesSelectedTemporalColumns(String literal) throws Exception {
    byte[] bytes = exportQuery("SELECT 1 a, 2 b, %s AS created".formatted(literal), "");
    new MemoryInput(InputShape.EDGES, bytes)
        .setOption("columns", "a,b,created")
        .assertRefused(INPUT_MALFORMED, "created", "date or time");
    new MemoryInput(InputShape.POINTS, bytes)
        .assertRefused(INPUT_AMBIGUOUS, "created", "--columns");
    assertThat(new MemoryInput(InputShape.EDGES, bytes).setOption("columns", "a,b").readRows())
        .containsExactly(List.of(1L, 2L));
  }

  @Test
  void convertsEqualNumbersToEqualStringIds() throws Exception {
    for (String type : List.of("DOUBLE", "FLOAT", "DECIMAL(18, 2)", "DECIMAL(38, 2)")) {
      assertThat(
              exportEdges("SELECT 10000000 a, 10000000::%s b".formatted(type))
                  .setOption("id-type", "string")
                  .readRows())
          .as(type)
          .containsExactly(List.of("10000000", "10000000"));
    }
    exportEdges("SELECT 'x' a, 'nan'::DOUBLE b").assertRefused(INPUT_MALFORMED, "NaN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty-untyped", "empty-without-columns"})
  void takesLayoutFromFirstPartWithRows(String emptyPart) throws Exception {
    byte[] edges = exportQuery("SELECT 'a' AS source, 'b' AS target, 1.5 AS weight", "");
    assertThat(new MemoryInput(InputShape.EDGES, readResource(emptyPart), edges).readRows())
        .containsExactly(List.of("a", "b", 1.5));
  }

  @Test
  void readsByteStreamSplitDecimals() throws Exception {
    assertThat(new MemoryInput(InputShape.EDGES, readResource("byte-stream-split")).readRows())
        .containsExactly(List.of(1L, 2L, 1234.5), List.of(2L, 3L, -0.25));
  }

  @Test
  void readsFloat16() throws Exception {
    assertThat(new MemoryInput(InputShape.POINTS, readResource("float16")).readRows())
        .containsExactly(
            Collections.nCopies(3, 0.0999755859375),
            Collections.nCopies(3, -65504.0),
            Collections.nCopies(3, 0.0999755859375));
  }

  @Test
  void reportsThePrecisionOfWeights() throws Exception {
    InputSchema halves =
        new MemoryInput(InputShape.EDGES, readResource("float16"))
            .setOption("columns", "1,2,3")
            .inspectInput()
            .schema();
    assertThat(halves.roundWeight(0.1)).isEqualTo(0.0999755859375);
    assertThat(halves.roundWeight(1e6)).isEqualTo(1e6);
    assertThat(
            exportEdges("SELECT 1 a, 2 b, 0.1::FLOAT weight")
                .inspectInput()
                .schema()
                .roundWeight(0.1))
        .isEqualTo((double) 0.1f);
    assertThat(
            exportEdges("SELECT 1 a, 2 b, 0.1::DOUBLE weight")
                .inspectInput()
                .schema()
                .roundWeight(0.1))
        .isEqualTo(0.1);
  }

  @Test
  void readsUnsignedIdsAsStringsIfAnyExceedsTheSignedRange() throws Exception {
    String query =
        "SELECT 1::UBIGINT a, (9223372036854775807::UBIGINT + (i = %d)::UBIGINT) b FROM range(5000)"
            + " t(i)";
    assertThat(exportEdges(query.formatted(-1)).readRows().getLast())
        .containsExactly(1L, Long.MAX_VALUE);
    assertThat(
            new MemoryInput(
                    InputShape.EDGES, exportQuery(query.formatted(4999), ", ROW_GROUP_SIZE 2048"))
                .readRows()
                .getLast())
        .containsExactly("1", "9223372036854775808");
  }

  @Test
  void returnsBinaryIdsInBinaryColumns() throws Exception {
    Path input = Files.write(directory.resolve("ids.parquet"), readResource("fixed-binary"));
    Path result = directory.resolve("result.parquet");
    InputReader reader = new InputReader(LocalInputStore.createUnrestricted());
    List<InputFile> files = List.of(LocalInputFiles.describeFile(input));
    InputLayout layout = reader.inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS);
    try (OutputStream output = Files.newOutputStream(result)) {
      ResultWriter writer = ResultFormat.PARQUET.openWriter(layout.schema().columns(), output);
      reader.readFiles(layout, files, writer);
      writer.finish();
    }
    assertThat(DuckDb.runQuery("SELECT hex(source), hex(target) FROM '%s'".formatted(result)))
        .containsExactly(List.of("00FF", "6162"), List.of("6162", "00FF"));
  }

  @Test
  void refusesPartsWithDifferentDurationUnits() throws Exception {
    byte[] milliseconds = readResource("duration-ms");
    String columns = "source,target,probe.rtt";
    assertThat(
            new MemoryInput(InputShape.EDGES, milliseconds, milliseconds)
                .setOption("columns", columns)
                .readRows())
        .containsExactly(List.of(1L, 2L, 5.0), List.of(1L, 2L, 5.0));
    new MemoryInput(InputShape.EDGES, milliseconds, readResource("duration-ns"))
        .setOption("columns", columns)
        .assertRefused(INPUT_MALFORMED, "part-1", "unit ns", "unit ms");
  }

  @Test
  void refusesAPandasRangeIndexOnlyIfItHasARole() throws Exception {
    MemoryInput input = new MemoryInput(InputShape.EDGES, readResource("range-index"));

    input.assertRefused(ErrorCode.INPUT_AMBIGUOUS, "range index", "index=True");
    input
        .setOption("columns", "source,b")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "range index", "index=True");
    assertThat(input.setOption("columns", "b,c").readRows()).hasSize(3);
    assertThat(new MemoryInput(InputShape.POINTS, readResource("range-index")).readRows())
        .hasSize(3);
  }

  @Test
  void skipsANamedPandasIndexOfPoints() throws Exception {
    assertThat(new MemoryInput(InputShape.POINTS, readResource("named-index")).readRows())
        .containsExactly(List.of(1.0, 2.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"small-row-groups", "large-page-patient"})
  void refusesAscendingIdsInAnyLayout(String name) throws Exception {
    new MemoryInput(InputShape.POINTS, readResource(name))
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "column \"patient\"");
  }

  @Test
  void refusesAscendingIdsInShortPartsWithSeveralRowGroups() throws Exception {
    new MemoryInput(InputShape.POINTS, readResource("short-part-0"), readResource("short-part-1"))
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "column \"patient\"");
  }

  @Test
  void acceptsAFooterOfExactlyTheMaxSize() throws Exception {
    byte[] bytes = exportQuery("SELECT 1 a, 2 b", "");
    int dataBytes =
        bytes.length
            - 8
            - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    IntFunction<MemoryInput> padFooter =
        footerBytes -> {
          ByteBuffer padded =
              ByteBuffer.allocate(dataBytes + footerBytes + 8).order(ByteOrder.LITTLE_ENDIAN);
          padded.put(bytes).position(dataBytes + footerBytes).putInt(footerBytes).put(bytes, 0, 4);
          return new MemoryInput(InputShape.EDGES, padded.array());
        };
    assertThat(padFooter.apply(64 << 20).readRows()).containsExactly(List.of(1L, 2L));
    padFooter.apply((64 << 20) + 1).assertRefused(INPUT_LIMIT_EXCEEDED, "footer");
  }

  @Test
  void limitsTheNamesOfListElements() throws Exception {
    String query = "SELECT range(4096)::DOUBLE[] AS ";
    assertThat(
            new MemoryInput(InputShape.POINTS, exportQuery(query + "x".repeat(256), "")).readRows())
        .hasSize(1);
    new MemoryInput(InputShape.POINTS, exportQuery(query + "é".repeat(129), ""))
        .assertRefused(INPUT_LIMIT_EXCEEDED, "shorten the names of list columns");
  }

  @Test
  void limitsOnlyTheMetadataThatItReads() throws Exception {
    String options = ", KV_METADATA {other: repeat('x', 5000000), pandas: '{}' || repeat(' ', %d)}";
    assertThat(
            new MemoryInput(
                    InputShape.EDGES,
                    exportQuery("SELECT 1 a, 2 b", options.formatted((4 << 20) - 2)))
                .readRows())
        .containsExactly(List.of(1L, 2L));
    new MemoryInput(
            InputShape.EDGES, exportQuery("SELECT 1 a, 2 b", options.formatted((4 << 20) - 1)))
        .assertRefused(INPUT_LIMIT_EXCEEDED, "pandas has 4194305 bytes");
  }

  @Test
  void limitsTheBrotliWindow() throws Exception {
    byte[] bytes = exportQuery("SELECT 1 a, 2 b", ", COMPRESSION brotli");
    ByteArrayInputStream page = new ByteArrayInputStream(bytes, 4, bytes.length);
    Util.readPageHeader(page);
    int bodyStart = bytes.length - page.available();
    assertThat(bytes[bodyStart] & 0xf).as("the code for 22 window bits").isEqualTo(0xb);
    MemoryInput input = new MemoryInput(InputShape.EDGES, bytes);
    assertThat(input.readRows()).containsExactly(List.of(1L, 2L));
    bytes[bodyStart] += 2;
    input.assertRefused(INPUT_LIMIT_EXCEEDED, "Brotli window");
  }

  @Test
  void limitsTheExpansionOfPages() throws Exception {
    byte[] bytes = exportQuery("SELECT hash(i) a, 2 b FROM range(100) t(i)", ", COMPRESSION zstd");
    PageHeader header = Util.readPageHeader(new ByteArrayInputStream(bytes, 4, bytes.length));
    ByteArrayOutputStream enlargedHeader = new ByteArrayOutputStream();
    Util.writePageHeader(header.setUncompressed_page_size((256 << 20) + 1), enlargedHeader);
    ByteBuffer.wrap(bytes).put(4, enlargedHeader.toByteArray());
    new MemoryInput(InputShape.EDGES, bytes).assertRefused(INPUT_LIMIT_EXCEEDED, "decompress");
  }

  static byte[] readResource(String name) throws IOException {
    return Files.readAllBytes(Path.of("src/test/resources/parquet", name + ".parquet"));
  }

  @Test
  void refusesRowCountThatDiffersFromValueCount() throws Exception {
    byte[] bytes = exportQuery("SELECT i a, i + 1 b FROM range(10) t(i)", "");
    int footerBytes =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    int footerStart = bytes.length - 8 - footerBytes;
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, footerStart, footerBytes));
    Objects.requireNonNull(footer.getRow_groups()).getFirst().setNum_rows(8);
    ByteArrayOutputStream encodedFooter = new ByteArrayOutputStream();
    Util.writeFileMetaData(footer, encodedFooter);
    ByteBuffer damaged =
        ByteBuffer.allocate(footerStart + encodedFooter.size() + 8).order(ByteOrder.LITTLE_ENDIAN);
    damaged
        .put(bytes, 0, footerStart)
        .put(encodedFooter.toByteArray())
        .putInt(encodedFooter.size())
        .put(bytes, 0, 4);
    new MemoryInput(InputShape.EDGES, damaged.array())
        .assertRefused(INPUT_MALFORMED, "8 rows", "10 values");
  }

  @Test
  void namesRowAndColumnOfInvalidValues() throws Exception {
    exportEdges("SELECT i a, nullif(i, 130000) b FROM range(140000) t(i)")
        .assertRefused(INPUT_MALFORMED, "row 130001, column b", "null");
    exportEdges("SELECT 1 a, 2 b, 'nan'::DOUBLE c")
        .assertRefused(INPUT_MALFORMED, "row 1, column c", "NaN");
    exportEdges("SELECT 1 a, 18446744073709551615::UBIGINT b")
        .setOption("id-type", "integer")
        .assertRefused(INPUT_MALFORMED, "18446744073709551615", "--id-type string");
    exportEdges("SELECT 1 a, 2.5::DOUBLE b").assertRefused(INPUT_MALFORMED, "2.5");
    assertThat(exportEdges("SELECT 'a' a, repeat('b', 1024) b").readRows())
        .containsExactly(List.of("a", "b".repeat(1024)));
    exportEdges("SELECT 'a' a, repeat('b', 1025) b")
        .assertRefused(INPUT_LIMIT_EXCEEDED, "1025 bytes");
    exportEdges("SELECT 1 a, [2] b").assertRefused(INPUT_MALFORMED, "a list of INT32");
    new MemoryInput(InputShape.POINTS, exportQuery("SELECT 5 lon, 91 lat", ""))
        .assertRefused(INPUT_MALFORMED, "column lat", "[-90, 90]");
  }

  @Test
  void refusesMismatchedAndDamagedFiles() throws Exception {
    byte[] bytes = exportQuery("SELECT 1 a, 2 b", "");
    new MemoryInput(InputShape.EDGES, bytes, exportQuery("SELECT 1 b, 2 c", ""))
        .assertRefused(INPUT_MALFORMED, "part-1", "differ");
    new MemoryInput(InputShape.EDGES, bytes, "a,b\n".getBytes(StandardCharsets.UTF_8))
        .assertRefused(INPUT_MALFORMED, "part-1", "not Parquet");
    new MemoryInput(InputShape.EDGES, Arrays.copyOf(bytes, bytes.length - 1))
        .assertRefused(INPUT_MALFORMED, "truncated");
    byte[] nestedStructures = new byte[1 << 20];
    Arrays.fill(nestedStructures, (byte) 0x1c);
    ByteBuffer deepFooter =
        ByteBuffer.allocate(nestedStructures.length + 12).order(ByteOrder.LITTLE_ENDIAN);
    deepFooter
        .put(bytes, 0, 4)
        .put(nestedStructures)
        .putInt(nestedStructures.length)
        .put(bytes, 0, 4);
    new MemoryInput(InputShape.EDGES, deepFooter.array()).assertRefused(INPUT_MALFORMED, "corrupt");
  }

  @Test
  void readsOrRefusesMutatedFiles() throws Exception {
    List<byte[]> samples = new ArrayList<>();
    for (String template : List.of(NUMERIC_EDGES, STRING_EDGES)) {
      for (String options :
          List.of(
              "uncompressed",
              "uncompressed, PARQUET_VERSION V2",
              "snappy",
              "zstd",
              "gzip",
              "brotli",
              "lz4_raw")) {
        samples.add(exportQuery(template.replace("COUNT", "70"), ", COMPRESSION " + options));
      }
    }
    for (WriterVersion version : WriterVersion.values()) {
      samples.add(writeWithParquetJava(version, 70));
    }
    samples.add(readResource("fixed-binary"));
    assertThat(MutationFuzzer.countRefusals(InputShape.EDGES, samples)).isPositive();
  }

  @Test
  void readsOrRefusesMutatedPoints() throws Exception {
    String lists = "SELECT [i, i %% 3, 0.5]::FLOAT[] e, i::%s x FROM range(70) t(i)";
    List<byte[]> samples =
        List.of(
            exportQuery(lists.formatted("DOUBLE"), ", COMPRESSION uncompressed"),
            exportQuery(
                lists.formatted("INTEGER"), ", COMPRESSION uncompressed, PARQUET_VERSION V2"),
            readResource("float16"),
            readResource("named-index"));
    assertThat(MutationFuzzer.countRefusals(InputShape.POINTS, samples)).isPositive();
  }
}
