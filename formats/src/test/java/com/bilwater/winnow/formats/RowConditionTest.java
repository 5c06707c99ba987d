package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares {@code --where} in each format with the same condition in DuckDB. */
class RowConditionTest {
  /** The failed probes have no weight. */
  private static final String PROBES =
      """
      SELECT i AS src, i + 1 AS dst, CASE WHEN i % 7 > 0 THEN i / 4 END AS rtt,
        CASE WHEN i % 7 > 0 THEN 'ok' WHEN i % 2 = 0 THEN 'lost' END AS status,
        DATE '2027-01-01' + (i // 1000)::INT AS day, TIMESTAMP '2027-01-01' + to_minutes(i) AS probed_at,
        TIME '00:00' + to_seconds(17 * i) AS clock,
        i % 3 = 0 AS tcp, (i % 100 / 10)::FLOAT AS loss, (i / 100)::DECIMAL(9, 2) AS price, (i / 100)::DECIMAL(30, 2) AS total,
        9007199254740000 + i AS serial, (i - 2500)::INT AS drift, i::UBIGINT AS hops,
        (18000000000000000000 + i)::UBIGINT AS card, (89000000000000000000 + i)::DECIMAL(38, 0) AS account,
        'r' || lpad(i::TEXT, 5, '0') AS rack
      FROM range(5000) t(i)\
      """;

  private static final Map<String, byte[]> FILES = new TreeMap<>();

  @BeforeAll
  static void writeFiles(@TempDir Path directory) throws Exception {
    FILES.put("parquet", DuckDb.exportParquet(directory, PROBES, ", ROW_GROUP_SIZE 2048"));
    FILES.put("parquet v2", DuckDb.exportParquet(directory, PROBES, ", PARQUET_VERSION V2"));
    Path csv = directory.resolve("probes.csv");
    DuckDb.runQuery("COPY (%s) TO '%s'".formatted(PROBES, csv));
    FILES.put("csv", Files.readAllBytes(csv));
    List<String> lines = Files.readAllLines(csv);
    List<String> names = List.of(lines.getFirst().split(",", -1));
    StringBuilder json = new StringBuilder();
    for (String line : lines.subList(1, lines.size())) {
      JsonObject object = new JsonObject();
      Iterator<String> values = List.of(line.split(",", -1)).iterator();
      names.forEach(
          name ->
              object.add(
                  name,
                  JsonParser.parseString(values.next().replaceFirst("^(2027-|..:).*", "'$0'"))));
      json.append(object).append('\n');
    }
    FILES.put("jsonl", json.toString().getBytes(StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src >= 0",
        "rtt < 100.25",
        "day = '2027-01-03'",
        "day > '2027-01-02'",
        "probed_at <= '2027-01-02 03:00:00'",
        "probed_at > '2027-01-03T00:00:00Z'",
        "clock >= '20:00'",
        "clock = '00:00:17'",
        "tcp = true",
        "tcp != TRUE",
        "tcp != 0",
        "tcp = 1",
        "tcp != 'true'",
        "loss = 0.1",
        "price >= 41.005",
        "total < 2.5",
        "serial > 9007199254744001",
        "drift <= -2.5",
        "hops < 9",
        "card = 18000000000000000008",
        "account > 89000000000000004001",
        "rack >= 'r04096'",
        "RACK != 'r00001'"
      })
  void selectsTheRowsThatSqlSelects(String condition) throws SQLException {
    List<List<Object>> expected =
        DuckDb.runQuery(
            "SELECT src, dst, rtt FROM (%s) WHERE status = 'ok' AND %s ORDER BY src"
                .formatted(PROBES, condition));

    assertThat(expected).isNotEmpty();
    FILES.forEach(
        (format, file) -> {
          MemoryInput input =
              new MemoryInput(InputShape.EDGES, file)
                  .setOption("columns", "src,dst,rtt")
                  .addConditions("status=ok", condition);
          assertThat(input.readRows(input.inspectInput(), 200_000)).as(format).isEqualTo(expected);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"hops >= '10'", "total >= '9'", "card < '9'", "tcp = 'f'"})
  void readsAQuotedLiteralAsTheTypeOfItsColumn(String condition) throws SQLException {
    assertThat(createParquetProbes().addConditions(condition).readRows())
        .isEqualTo(
            DuckDb.runQuery(
                "SELECT src, dst FROM (%s) WHERE %s ORDER BY src".formatted(PROBES, condition)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hops != ten",
        "total < 5%",
        "tcp != 2",
        "tcp != ok",
        "clock > 10",
        "clock > 2027-01-01 10:00",
        "src = text '7'"
      })
  void refusesALiteralOfAnotherType(String condition) {
    createParquetProbes()
        .addConditions(condition)
        .assertRefused(ErrorCode.INVALID_PARAMETER, "does not fit the type of its column");
  }

  @ParameterizedTest
  @CsvSource({
    "millis < 09:30, 1",
    "millis = 09:30:00, 2",
    "millis > 10:30+01:00, 3",
    "nanos < 09:30, 1",
    "nanos = 09:30:00.000000001, 3",
    "int96 < 1970-01-01, 1",
    "int96 = 1970-01-01, 2",
    "int96 > 1970-01-01, 3",
    "int96 = 1970-01-01T00:00:00.0000005, 3"
  })
  void comparesParquetTimesInTheirPrecision(String condition, long source) throws Exception {
    assertThat(
            new MemoryInput(InputShape.EDGES, ParquetInputTest.readResource("times"))
                .setOption("columns", "src,dst")
                .addConditions(condition)
                .readRows())
        .containsExactly(List.of(source, source + 4));
  }

  @Test
  void refusesALimitOnDurationsOfDifferentUnits() throws Exception {
    byte[] milliseconds = ParquetInputTest.readResource("duration-ms");
    MemoryInput equalUnits = new MemoryInput(InputShape.EDGES, milliseconds, milliseconds);
    MemoryInput mixedUnits =
        new MemoryInput(
                InputShape.EDGES, milliseconds, ParquetInputTest.readResource("duration-ns"))
            .setOption("columns", "source,target");

    assertThat(
            equalUnits
                .setOption("columns", "source,target")
                .addConditions("probe.rtt > 4")
                .readRows())
        .hasSize(2);
    assertThat(mixedUnits.addConditions("probe.rtt > 0").readRows()).hasSize(2);
    mixedUnits
        .addConditions("probe.rtt > 4")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "part-1", "unit ns", "unit ms");
  }

  @Test
  void selectsTheRowsOfAConditionThatRelease4HasStored() {
    MemoryInput input = createProbes("NULL", "12/20/2026");
    InputLayout layout = input.inspectInput();
    RowCondition condition =
        new RowCondition("x", RowCondition.Operator.AT_LEAST, "01/08/2027", false, false, 0);
    InputLayout stored =
        new InputLayout(
            layout.selection(),
            layout.text(),
            layout.signature(),
            true,
            new RowSelection(List.of(condition), null, null));

    assertThat(input.readRows(stored, 1 << 20)).hasSize(2);
  }

  @Test
  void ignoresTheNullListOfARejectedRow(@TempDir Path directory) throws Exception {
    byte[] file =
        DuckDb.exportParquet(
            directory, "FROM (VALUES ([1.5, 2.5], 'ok'), (NULL, 'lost')) t(point, status)", "");

    assertThat(
            new MemoryInput(InputShape.POINTS, file)
                .setOption("columns", "point")
                .addConditions("status = ok")
                .readRows())
        .containsExactly(List.of(1.5, 2.5));
  }

  @Test
  void comparesAUuidInAnyLetterCase(@TempDir Path directory) throws Exception {
    String uuid = "550E8400-E29B-41D4-A716-446655440000";
    byte[] file =
        DuckDb.exportParquet(directory, "SELECT 1 src, 2 dst, UUID '%s' run".formatted(uuid), "");

    assertThat(
            new MemoryInput(InputShape.EDGES, file)
                .setOption("columns", "src,dst")
                .addConditions("run = " + uuid)
                .readRows())
        .containsExactly(List.of(1L, 2L));
  }

  private static MemoryInput createParquetProbes() {
    return new MemoryInput(InputShape.EDGES, Objects.requireNonNull(FILES.get("parquet")))
        .setOption("columns", "src,dst");
  }

  @Test
  void refusesAMissingValueOnlyInASelectedRow() {
    FILES.forEach(
        (format, file) -> {
          new MemoryInput(InputShape.EDGES, file)
              .setOption("columns", "src,dst,rtt")
              .addConditions("status != ok", "src > 0")
              .assertRefused(ErrorCode.INPUT_MALFORMED, "column rtt", "--max-invalid-fraction");
          MemoryInput unknown =
              new MemoryInput(InputShape.EDGES, file)
                  .setOption("columns", "src,dst,rtt")
                  .addConditions("city = Oslo");
          if (format.equals("jsonl")) {
            // Any line may have the member, so the job is refused for selecting no row.
            assertThat(unknown.readRows()).isEmpty();
          } else {
            unknown.assertRefused(
                ErrorCode.INVALID_PARAMETER, "--where 'city = Oslo' names no column");
          }
        });
  }

  @Test
  void skipsARowGroupByItsStatistics() {
    byte[] file = Objects.requireNonNull(FILES.get("parquet")).clone();
    Arrays.fill(file, 5, 100, (byte) -1);
    MemoryInput input = new MemoryInput(InputShape.EDGES, file).setOption("columns", "src,dst");

    assertThat(input.addConditions("src >= 4998").readRows())
        .containsExactly(List.of(4998L, 4999L), List.of(4999L, 5000L));
    new MemoryInput(InputShape.EDGES, file)
        .setOption("columns", "src,dst")
        .addConditions("src >= 2047")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "part-0");
  }

  @Test
  void refusesAColumnThatDiffersFromTheDirectoryOfItsName(@TempDir Path directory)
      throws Exception {
    FILES.forEach(
        (_, file) ->
            createEdges()
                .addPart("/day=2027-01-03/probes", file)
                .setOption("columns", "src,dst")
                .addConditions("day >= 2027-01-01")
                .assertRefused(
                    ErrorCode.INPUT_AMBIGUOUS,
                    "the file's column or the directory day=2027-01-03"));
    byte[] parquet = DuckDb.exportParquet(directory, "SELECT 1 AS src, 2 AS dst, 7 AS hour", "");
    for (byte[] file : List.of(parquet, "src,dst,hour\n1,2,7\n".getBytes(StandardCharsets.UTF_8))) {
      assertThat(
              createEdges()
                  .addPart("/hour=07/probes", file)
                  .setOption("columns", "src,dst")
                  .addConditions("hour > 6")
                  .readRows())
          .containsExactly(List.of(1L, 2L));
    }
  }

  @Test
  void testsPartitionDirectoriesAndUnnamedColumns() {
    MemoryInput partitioned =
        createEdges()
            .addPart("/day=2027-01-07/a.csv", "1,2,5\n")
            .addPart("/day=2027-01-08/a.csv", "3,4,5\n5,6,70\n");

    assertThat(partitioned.addConditions("day >= 2027-01-08", "3 < 10").readRows())
        .containsExactly(List.of(3L, 4L, 5.0));
    assertThat(
            createEdges("src;dst;weight\n1;2;0,5\n3;4;1,5\n")
                .addConditions("weight > 0.7")
                .readRows())
        .containsExactly(List.of(3L, 4L, 1.5));
    assertThat(
            createEdges("src,dst,zip\n1,2,007\n3,4,7\n")
                .setOption("columns", "src,dst")
                .addConditions("zip = '7'")
                .readRows())
        .containsExactly(List.of(3L, 4L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x > 100                   | inf                      | -Infinity
          x != 0                    | Infinity                 | NaN
          x = 0.1                   | 1.000000000000000056e-01 | 0.11
          x >= 2027-01-08           | 2027-01-08               | NULL
          x >= 2027-01-08           | 2027-01-08-03            | 2027-01-07-23
          x != 2027-01-08           | latest                   | 2027-01-08 00:00:00
          x >= 2027-01-08T02:00:00Z | 2027-01-08 03:00:00 UTC  | 2027-01-08 01:00:00 UTC
          x >= 2027-01-02           | 2027-01-02 01:30:00 +0100 CET | 2027-01-02 00:30:00 +0100 CET
          x >= 2027-01-02           | 2027-01-01T20:00-05:00[America/Lima] | 2027-01-02T00:30+01:00[Europe/Paris]
          x >= 2027-01-02           | 2027-01-03 00:30 Europe/Paris | 2026-12-31 23:30 America/Lima
          x >= 2027-01-02           | 2027-01-02 9:30 AM       | 2027-01-01 9:30 PM
          x >= 2027-01-08           | 2027-01-08_12-30-00      | 2027-01-07T12-30-00
          x >= 2027-01-08           | 2027-01-08_03-1000       | 2027-01-07T12-15-30
          x >= 2027-01-08           | 2027-01-08 12h30         | 2027-01-07_1_retry
          x >= 2027-01-08           | 2027-01-08_15-00_retry   | 2027-01-07_11-59_retry
          x >= 2027-01-08           | 2027-01-09_00-00_retry   | 2027-01-06_23-59_retry
          x > 2027-01-08            | 2027-01-08_0001          | 2027-01-07 12-30-00
          x > 2027-01-02            | 2027-01-02 00:00:00,001  | 2027-01-02 00:00:00,000
          x > 2027-01-02            | 2027-01-02 00:00:01 GMT  | 2027-01-02 00:00:00 GMT
          x < text "5ms"            | 10                       | 6
          x >= text "10"            | 9                        | 09
          x < TEXT "8"              | 123456                   | 9f
          x >= "01000"              | 01001                    | 00999
          x >= "10000"              | K1A                      | 00999
          x < 5%                    | 0.5%                     | 100%
          x < "5 ms"                | 4.5ms                    | 10 ms
          x > $5                    | $10                      | $4
          x != 0%                   | 1%                       | 0.0%
          x >= 2027/01/08           | 2027/01/09 03:00         | 2026/12/20
          x >= 2027-01              | 2027-01-15               | 2026-12
          x >= 08:00                | 09:30:00                 | 07:59
          x < 2027-01-08T02         | 2027-01-08T02:30+01:00   | 2027-01-08 02:30:00
          x != 1/8/2027             | 1/10/2027                | 1/8/2027
          x != 1.2.3                | 1.2.3-beta               | 1.2.3
          x != 10.0.0.1             | 10.0.0.12                | 10.0.0.1
          x != true                 | f                        | t
          x != "true"               | 0                        | True
          x = false                 | No                       | 1.0
          x != 1                    | FALSE                    | true
          x != t                    | false                    | true
          x = "f"                   | f                        | 0
          x = f                     | f                        | n
          x > 1000                  | 63 516                   | 999
          x < 5                     | 4                        | timeout
          x = 5                     | 5                        | 5a
          x < m                     | abc                      | paris
          x >= edge-10              | fra-7                    | core-700
          x != true                 | off                      | on
          x = 10Gbps                | 10Gbps                   | 10Mbps
          x != 1m                   | 1h                       | 1m
          x = 1/0/1                 | 1/0/1                    | 1/0/2.100
          x != 0                    | 5%                       | 0
          x > 2027/01/08 02:00 +01  | 2027/01/08 03:00 +01     | 2027/01/08 01:00 +01
          x = 5a                    | 5a                       | 5
          """)
  void comparesText(String condition, String accepted, String rejected) {
    assertThat(createProbes(accepted, rejected).addConditions(condition).readRows())
        .containsExactly(List.of(1L, 2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x < 5ms                  | 10.5
          x < 2,5                  | 10
          x > 100                  | 1,200
          x < 1                    | 0,5
          x < 2027-01-08           | 12/31/2026
          x != 2027-01-08          | 20270108
          x < 2027-01-08           | 1801440000
          x < 2027-01-08T02:00:00Z | 2027-01-08 03:00:00 PST
          x >= 2027-01-02          | 2027-01-02 00:30:00.000 Europe/Paris
          x >= 2027-01-02          | 2027-01-01 20:00:00 EST
          x >= 2027-01-02          | 2027-01-01T23-30-00-0500
          x >= 2027-01-02          | 2027-01-01_23-30-00_PST
          x >= 2027-01-02          | 2027-01-01T233000-0500.csv
          x >= 2027-01-02          | 2027-01-01T23-30-00-05-00
          x >= 2027-01-02          | 2027-01-01_23-30-00_pst
          x > 2027-01-02           | 2027-01-02 12:00 AM
          x >= 01/08/2027          | 2026-12-20
          x >= "01/08/2027"        | 12/20/2026
          x >= 08.01.2027          | 20.12.2026
          x >= 01/2027             | 12/2026
          x < Jan 8, 2027          | Dec 20, 2026
          x < 2027/01/08           | 2027-01-09
          x < 2027-1-8             | 2027-01-09
          x < 2027-01-08 2:00      | 2027-01-08 10:00
          x < 08:00                | 01:00 PM
          x != 20270102            | 2027-01-02
          x != "20270102"          | 2027-01-02
          x != 2027-1-8            | 2027-01-08
          x != 01/08/2027          | 2027-01-08
          x != 2:00                | 02:00
          x < 2027                 | 2026-12-20
          x < today                | 2027-01-08
          x < inf                  | 5
          x >= "10"                | 9
          x < "5ms"                | 10
          x < 5ms                  | 1s
          x < 1                    | 0.5%
          x != 0                   | 0ms
          x != 0%                  | 0
          x != true                | 2
          x > 2                    | true
          x != 1                   | t
          x != t                   | T
          x >= "Fri, 08 Jan 2027"  | Sun, 20 Dec 2026
          x >= Jan 8 00:00:00      | Feb 1 00:00:00
          x >= [08/Jan/2027:00:00  | [20/Dec/2026:00:00
          x >= Q1 2027             | Q4 2026
          x >= 1Q2027              | 4Q2026
          x < PT5S                 | PT10S
          x > 20270108T0200+0000   | 20270108T0300+0900
          x != 1,200               | 1200
          x = 0,5                  | 0,50
          x != 1s                  | 1000ms
          x != 0.5                 | 50%
          """)
  void refusesANumberOrTimeInAnotherNotation(String condition, String value) {
    createProbes(value, value)
        .addConditions(condition)
        .assertRefused(ErrorCode.INVALID_PARAMETER, "cannot be compared", value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-01_23-30-00_eastern",
        "2027-01-01-23-30-00-eastern",
        "2027-01-01 at 11.30.00 PM Lima",
        "2027-01-01_9-30pm_ET",
        "2027-01-01_23h30m_new_york.csv",
        "2027-01-01_23_PST",
        "2027-01-01_23-30-00-05",
        "2027-01-01_23:30-05",
        "2027-01-01_233000m05",
        "2027-01-01_233000-05-00",
        "2027-01-01_23-30-05-00",
        "2027-01-01T23-30-00-123-0500",
        "2027-01-01_23-30-00_utc-5",
        "2027-01-02_00-30-00_0100",
        "2027-01-02_00-30-00+00-30",
        "2027-01-02_13-30-00.kiritimati",
        "2027-01-01 - 23:30:00 -0500",
        "2027-01-01 Fri 23:30 EST",
        "2027-01-01 (23:30 EST)",
        "2027-01-01--23-30-00_EST",
        "2027-01-01-23 EST",
        "2027-01-01 EST 23:30",
        "2027-01-01 ET 23:30",
        "2027-01-01 UTC-5 23:30",
        "2027-01-01 America/New_York 23:30",
        "2027-01-02 GMT+9 02:00",
        "2027-01-01 Fri 2330 EST",
        "2027-01-01_backup_233000-0500",
        "2027-01-01_backup_23-30-00_est",
        "2027-01-02 030 JST",
        "2027-01-02+01:00"
      })
  void refusesATimeWhoseZoneResemblesALabel(String value) {
    createProbes(value, "2027-01-05")
        .addConditions("x >= 2027-01-02")
        .assertRefused(
            ErrorCode.INVALID_PARAMETER, "may be a zone", "--where 'x >= text \"2027-01-02\"'");
    assertThat(
            createProbes(value, "2027-01-05").addConditions("x >= text \"2027-01-02\"").readRows())
        .hasSize(value.startsWith("2027-01-02") ? 2 : 1);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1031: only listed notations of a zone count before a time",
      withExceptions = AssertionError.class)
  void refusesATimeAfterAnUnlistedZoneName() {
    createProbes("2027-01-01 US/Eastern 23:30", "2027-01-05")
        .addConditions("x >= 2027-01-02")
        .assertRefused(ErrorCode.INVALID_PARAMETER, "may be a zone");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_HH-30-00",
        "-HH-30-00",
        "_HH_30_00",
        "_HH.30",
        "_HH",
        "-HH",
        "_HH3000",
        "THH3000Z",
        "THH-30-00.123456Z",
        "THH-30-00-123Z",
        "THH-30-00-123456",
        "THH-30-00+00-00",
        "_HH-30-00_UTC",
        "_HH:30:00,5",
        " HHh30",
        "_HHh30m15s",
        " HH\u664230\u5206",
        " at 9.30.00 PM",
        " 9:30 a.m.",
        "_HH-30-00_0001",
        "_HH-30-00_2.csv.gz",
        "_HH-30-00-4f9c2ab",
        "_HH-30-00_550e8400-e29b-41d4-a716-446655440000",
        "THH00.bz2",
        "_HH-30-00.snappy.parquet",
        "_HH-30-00-1.log",
        "_HH-30-00-0001",
        " - HH:30:00",
        " Fri HH:30",
        " (HH:30)",
        "_001_baseline",
        "_TEST_HH-30-00",
        "_build_HH30_retry",
        "_backup_HH-30-00",
        " Friday HH:30",
        " GMT HH:30",
        "_ip-HH-20-30-40",
        "_gw-172.HH.10.23",
        "_probeHH:8080",
        "-HH34abc",
        "-HH-hotfix",
        "_1_retry",
        "_99_retry",
        "_eastern"
      })
  void comparesTheDateOfATimeWithoutAZone(String suffix) {
    assertThat(
            createProbes(
                    "2027-01-02" + suffix.replace("HH", "01"),
                    "2027-01-01" + suffix.replace("HH", "23"))
                .addConditions("x >= 2027-01-02")
                .readRows())
        .containsExactly(List.of(1L, 2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NULL", "null", "NaN", "nan", "<NA>", "#N/A"})
  void readsANullMarkerAsNull(String marker) {
    for (String condition : List.of("x != ok", "x != 'ok'", "x < ok", "x > '!'", "x != true")) {
      assertThat(createProbes("lost", marker).addConditions(condition).readRows())
          .containsExactly(List.of(1L, 2L));
      assertThat(
              createProbes("lost", marker)
                  .setOption("null-markers", "text")
                  .addConditions(condition)
                  .readRows())
          .hasSize(2);
    }
    assertThat(createProbes("lost", marker).addConditions("x = '%s'".formatted(marker)).readRows())
        .containsExactly(List.of(3L, 4L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"NA", "N/A", "None"})
  void refusesAnAmbiguousMarkerThatDecidesARow(String marker) {
    createProbes("SA", marker)
        .addConditions("x != EU")
        .assertRefused(
            ErrorCode.INPUT_AMBIGUOUS,
            "line 3",
            marker,
            "--null-markers text or --null-markers null");
    assertThat(
            createProbes("SA", marker)
                .setOption("null-markers", "text")
                .addConditions("x != EU")
                .readRows())
        .containsExactly(List.of(1L, 2L), List.of(3L, 4L));
    assertThat(
            createProbes("SA", marker)
                .setOption("null-markers", "null")
                .addConditions("x != EU")
                .readRows())
        .containsExactly(List.of(1L, 2L));
    for (String decisive : List.of("src < 3", "x = SA", "x != " + marker)) {
      assertThat(createProbes("SA", marker).addConditions("x != EU", decisive).readRows())
          .containsExactly(List.of(1L, 2L));
    }
    createProbes("SA", marker)
        .setOption("null-markers", marker)
        .assertRefused(ErrorCode.INVALID_PARAMETER, "null or text");
  }

  @Test
  void readsMarkersInJsonAsTextAndInDirectoriesAsNulls() {
    String json =
        """
        {"src": 1, "dst": 2, "x": "NULL"}
        {"src": 3, "dst": 4, "x": "NA"}
        {"src": 5, "dst": 6, "x": null}
        """;
    MemoryInput partitioned =
        createEdges()
            .addPart("/x=NA/a.csv", "1,2\n")
            .addPart("/x=NULL/a.csv", "3,4\n")
            .addConditions("x != EU");

    assertThat(
            createEdges(json).setOption("columns", "src,dst").addConditions("x != EU").readRows())
        .containsExactly(List.of(1L, 2L), List.of(3L, 4L));
    assertThat(partitioned.readRows()).containsExactly(List.of(1L, 2L));
    assertThat(partitioned.setOption("null-markers", "text").readRows()).hasSize(2);
  }

  @Test
  void testsAMemberThatOnlyLateLinesHave() {
    String json =
        "{\"src\": 1, \"dst\": 2}\n".repeat(3000)
            + "{\"src\": 3, \"dst\": 4, \"error\": {\"code\": 7}}\n";

    assertThat(
            createEdges(json)
                .setOption("columns", "src,dst")
                .addConditions("error.code = 7")
                .readRows())
        .containsExactly(List.of(3L, 4L));
    createEdges("{\"src\": 1, \"dst\": 2}\n")
        .addConditions("city = Oslo")
        .assertRefused(ErrorCode.INVALID_PARAMETER, "names no column");
  }

  private static MemoryInput createProbes(String firstValue, String secondValue) {
    return createEdges("src;dst;x\n1;2;%s\n3;4;%s\n".formatted(firstValue, secondValue))
        .setOption("columns", "src,dst");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day",
        "day == 1",
        "day <> 1",
        "= 1",
        "day =",
        "a = 1 AND b = 2",
        "a = 'x' OR b = 'y'",
        "a != NULL"
      })
  void refusesOtherSyntax(String condition) {
    createEdges("1,2\n")
        .addConditions(condition)
        .assertRefused(ErrorCode.INVALID_PARAMETER, "COLUMN OP VALUE");
  }
}
