package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that {@code --where} rejects decides nothing about the selected rows. */
class RejectedRowTest {
  private static final String HEADER = "src;dst;rtt;status\n";

  private static MemoryInput createProbes(String... parts) {
    return createEdges(parts).addConditions("status = ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1;unknown;0", "007;1;0", "none1;none2;", "1;2;0,5", "1;2;timeout"})
  void detectsTypesInTheSelectedRows(String rejectedRow) {
    assertThat(
            createProbes(HEADER + rejectedRow + ";failed\n" + "20;21.0;1.5;ok\n".repeat(4))
                .readRows())
        .hasSize(4)
        .containsOnly(List.of(20L, 21L, 1.5));
  }

  @Test
  void readsSelectedNamesBelowRejectedNumbers() {
    assertThat(createProbes(HEADER + "0;0;0;failed\na;b;1;ok\n").readRows())
        .containsExactly(List.of("a", "b", 1.0));
  }

  @Test
  void detectsTheIdTypeInTheSelectedObjects() {
    String json =
        """
        {"src": 1, "dst": "unknown", "status": "failed"}
        {"src": 2, "dst": 3, "status": "ok"}
        """;

    assertThat(createProbes(json).readRows()).containsExactly(List.of(2L, 3L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.0", "+3", "3e0", "30E-1"})
  void refusesASecondSpellingOfANumberAfterASampleOfRejectedNames(String spelling) {
    String rejectedRows = HEADER + "1;unknown;0;failed\n".repeat(300);
    String selectedRows = "2;3;1;ok\n".repeat(9000) + spelling + ";4;1;ok\n";

    createProbes(rejectedRows + selectedRows)
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "--id-type integer or --id-type string");
    createProbes(HEADER + "1;unknown;0;failed\n", HEADER + selectedRows)
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "part-1", "--id-type integer");
    assertThat(createProbes(rejectedRows + selectedRows).setOption("id-type", "integer").readRows())
        .endsWith(List.of(3L, 4L, 1.0));
    assertThat(createProbes(rejectedRows + "2;3.0;1;ok\n3;a;1;ok\n").readRows())
        .containsExactly(List.of("2", "3.0", 1.0), List.of("3", "a", 1.0));
  }

  @Test
  void readsAPartWhoseFewNamesAreAllDigits() {
    assertThat(
            createProbes(
                    HEADER + "1f;2e;0;failed\n", HEADER + "1f;3c;1;ok\n", HEADER + "12;34;1;ok\n")
                .readRows())
        .containsExactly(List.of("1f", "3c", 1.0), List.of("12", "34", 1.0));
  }

  @Test
  void findsPostalCodesAmongFewSelectedRows() {
    String sample = HEADER + "10115;20095;1;ok\n" + "01067;20095;1;failed\n".repeat(300);

    assertThat(createProbes(sample + "05066;10115;2;ok\n").readRows())
        .containsExactly(List.of("10115", "20095", 1.0), List.of("05066", "10115", 2.0));
  }

  @Test
  void refusesAThousandsPointBesideARejectedDecimalComma() {
    createProbes(HEADER + "1;2;12,5;failed\n3;4;1.250;ok\n4;5;980;ok\n")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "thousands separator");
  }

  @Test
  void refusesASecondHeaderThatRenamesEveryColumnOfTheJob() {
    String text =
        "site_a,site_b,km,hops,status,region\n"
            + "a,b,10,2,ok,eu\n".repeat(300)
            + "pop_a,pop_b,hops_n,dist_km,status,region\nc,d,4,1000,ok,eu\n";

    createProbes(text)
        .setOption("columns", "1,2,3")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "a second header");
  }

  @Test
  void ignoresColumnNamesAmongTheValuesOfARejectedRow() {
    String text =
        "src,dst,rtt,status,error,timeout\n"
            + "fra1,ams9,1.5,ok,,false\n".repeat(3)
            + "fra1,ams9,,error,timeout,true\n";

    assertThat(createProbes(text).readRows()).hasSize(3);
  }

  @Test
  void ignoresEndpointWordsAmongTheValuesOfARejectedRow() {
    String text =
        "src,dst,rtt,src_role,dst_role,status\n"
            + "paris,rome,1.5,origin,destination,ok\n".repeat(3)
            + "fra4-edge,ams5-edge,,origin,destination,timeout\n";

    assertThat(createProbes(text).readRows()).hasSize(3);
  }

  @Test
  void findsRowNumbersAmongTheSelectedRows() {
    StringBuilder text = new StringBuilder("a,b\n99,-1.5\n");
    for (int row = 0; row < 20; row++) {
      text.append(row).append(",0.5\n");
    }

    createPoints(text.toString())
        .addConditions("b > 0")
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "ascending integers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rtt;src;dst;status", "Status;Src;Dst;Rtt"})
  void refusesASecondHeaderWithAnotherOrder(String header) {
    String firstFile = HEADER + "1;2;3;ok\n".repeat(300);

    createProbes(firstFile + header + "\n70;3;4;ok\n")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "line 302", "a second header");
    assertThat(createProbes(firstFile + firstFile).readRows()).hasSize(600);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          POINTS | lat, lon       | i / 99, 2.5                  | 999, 999
          POINTS | lat, lon, w    | 1.5, 2.5, i                  | 1.5, 2.5, -1
          POINTS | point, w       | [i / 2, 2.5], i              | [1.5, 2.5], -1
          POINTS | point          | [i / 2, 2.5]                 | NULL
          POINTS | point          | [i / 2, 2.5]                 | [1.5]
          POINTS | point          | [i / 2, 2.5]                 | [1, 2, 3, 4, 5]
          EDGES  | src, dst       | i::DOUBLE, 2                 | 1.5, 2
          EDGES  | src, dst       | i::UBIGINT, 2                | 18446744073709551615::UBIGINT, 2
          EDGES  | src, dst       | 'x' + i, 'y'                 | repeat('x', 2000) + i, 'y'
          """)
  void readsParquetAsWithoutItsRejectedRows(
      InputShape shape, String columns, String selected, String rejected, @TempDir Path directory)
      throws Exception {
    String query =
        "FROM (SELECT i, 'ok', %s FROM range(5000) r(i) WHERE i %% 3 > 0 UNION ALL SELECT i, 'failed', %s FROM range(5000) r(i) WHERE i %% 3 = 0) t(i, status, %s)"
            .formatted(selected, rejected, columns)
            .replace(" + ", " || ");
    for (String version : List.of("V1", "V2")) {
      List<List<List<Object>>> results = new ArrayList<>();
      for (String filter : List.of("", " WHERE status = 'ok'")) {
        byte[] file =
            DuckDb.exportParquet(
                directory,
                query + filter + " ORDER BY i",
                ", ROW_GROUP_SIZE 2048, PARQUET_VERSION " + version);
        MemoryInput input =
            new MemoryInput(shape, file).setOption("columns", columns).addConditions("status = ok");
        results.add(
            (columns.endsWith("w") ? input.setOption("weight-column", "w") : input).readRows());
      }
      assertThat(results.getFirst()).hasSize(3333).isEqualTo(results.getLast());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"lat,lon | 1, 2 | 99, 2 | not a latitude", "point | [1, 2] | [1] | size is not 2"})
  void refusesAnInvalidSelectedRowAfterARejectedOne(
      String columns, String valid, String invalid, String problem, @TempDir Path directory)
      throws Exception {
    String query =
        "FROM (VALUES (%s, 'ok'), (%s, 'failed'), (%s, 'ok')) t(%s, status)"
            .formatted(valid, invalid, invalid, columns);

    new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, query, ""))
        .setOption("columns", columns)
        .addConditions("status = ok")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "row 3", problem);
  }

  @Test
  void ignoresRejectedListsWhoseLengthsAddUpToTheRegularCount(@TempDir Path directory)
      throws Exception {
    String query =
        "FROM (VALUES ([1], 'failed'), ([1, 2], 'ok'), ([1, 2, 3], 'failed')) t(x, status)";

    assertThat(
            new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, query, ""))
                .setOption("columns", "x")
                .addConditions("status = ok")
                .readRows())
        .containsExactly(List.of(1.0, 2.0));
  }

  @Test
  void readsEachRowOnceIfALatePageHasIrregularLists() throws Exception {
    assertThat(
            new MemoryInput(
                    InputShape.POINTS, ParquetInputTest.readResource("late-irregular-lists"))
                .setOption("columns", "x")
                .addConditions("ok = true")
                .readRows())
        .isEqualTo(IntStream.range(0, 10).mapToObj(row -> List.of(1.0 * row, 1.0 * row)).toList());
  }

  @Test
  void refusesASelectedListThatARejectedOneMakesUpFor(@TempDir Path directory) throws Exception {
    String query = "FROM (VALUES ([1, 2], 'ok'), ([1], 'failed'), ([1, 2, 3], 'ok')) t(x, status)";

    new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, query, ""))
        .setOption("columns", "x")
        .addConditions("status = ok")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "row 3", "size is not 2");
  }

  @Test
  void refusesAHeaderAmongTheRejectedRowsOfAFileWithoutOne() {
    createEdges("1,2,3,ok\n".repeat(300) + "rtt,src,dst,status\n70,3,4,ok\n")
        .setOption("columns", "1,2,3")
        .addConditions("4 = ok")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "line 301", "a second header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"x < 100,x > 0,y < 100", "y < 100,x < 100,x > 0", "x < 100,y < 100,x > 0"})
  void refusesAValueOnlyIfNoConditionRejectsItsRow(String conditions, @TempDir Path directory)
      throws Exception {
    for (String lastValue : List.of("250", "7")) {
      List<List<String>> rows =
          List.of(
              List.of("5%", "250"),
              List.of("12", "12"),
              List.of("250", "true"),
              List.of("9%", lastValue));
      StringBuilder csv = new StringBuilder("src,dst,x,y\n");
      StringBuilder json = new StringBuilder();
      List<String> tuples = new ArrayList<>();
      MemoryInput directories = createEdges();
      MemoryInput constantParts = createEdges();
      for (List<String> row : rows) {
        Object[] values = {rows.indexOf(row), row.getFirst(), row.getLast()};
        csv.append("%d,9,%s,%s\n".formatted(values));
        json.append("{\"src\":%d,\"dst\":9,\"x\":\"%s\",\"y\":\"%s\"}\n".formatted(values));
        tuples.add("(%d, 9, '%s', '%s')".formatted(values));
        directories.addPart(
            "/x=%2$s/y=%3$s/%1$d.csv".formatted(values), "src,dst\n%d,9\n".formatted(values[0]));
        constantParts.addPart(
            "part-" + values[0], exportTuples(directory, List.of(tuples.getLast())));
      }
      for (MemoryInput input :
          List.of(
              createEdges(csv.toString()),
              createEdges(json.toString()),
              new MemoryInput(InputShape.EDGES, exportTuples(directory, tuples)),
              constantParts,
              directories)) {
        input.setOption("columns", "src,dst").addConditions(conditions.split(","));
        if (lastValue.equals("250")) {
          assertThat(input.readRows()).containsExactly(List.of(1L, 9L));
        } else {
          input.assertRefused(ErrorCode.INVALID_PARAMETER, "cannot be compared", "9%");
        }
      }
    }
  }

  private static byte[] exportTuples(Path directory, List<String> tuples) throws Exception {
    return DuckDb.exportParquet(
        directory, "FROM (VALUES %s) t(src, dst, x, y)".formatted(String.join(",", tuples)), "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"error\":\"timeout\"}", "[1]", "1,\"rtt\":2"})
  void ignoresAJsonMemberWithoutASingleValueInARejectedRow(String value) {
    String line = "{\"src\":1,\"dst\":2,\"rtt\":%s,\"status\":\"%s\"}\n";
    String lines = line.formatted(value, "failed") + line.formatted("1.5", "ok");

    for (String condition : List.of("src > 0", "rtt > 0")) {
      assertThat(
              createEdges(lines)
                  .setOption("columns", "src,dst,rtt")
                  .addConditions(condition, "status = ok")
                  .readRows())
          .containsExactly(List.of(1L, 2L, 1.5));
      createEdges(line.formatted("1.5", "ok").repeat(300) + lines)
          .setOption("columns", "src,dst,rtt")
          .addConditions(condition)
          .assertRefused(ErrorCode.INPUT_MALFORMED, "line 301", "must be one number or string");
    }
  }

  @Test
  void appliesNoLaterConditionToARejectedParquetRow(@TempDir Path directory) throws Exception {
    String query =
        "FROM (VALUES (1, 2, '1s', 'failed'), (3, 4, '2ms', 'ok')) t(src, dst, x, status)";

    assertThat(
            new MemoryInput(InputShape.EDGES, DuckDb.exportParquet(directory, query, ""))
                .setOption("columns", "src,dst")
                .addConditions("status = ok", "x < 5ms")
                .readRows())
        .containsExactly(List.of(3L, 4L));
  }
}
