package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Count lines, attributes, columns and parts that have a second reading. */
class LayoutAmbiguityTest {
  private static String generateLines(int count, IntFunction<String> generator) {
    return IntStream.range(0, count)
        .mapToObj(generator)
        .collect(Collectors.joining("\n", "", "\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "\t", ","})
  void refusesCountLineOfSparseGraphOnlyIfTheCountMatches(String delimiter) {
    String text = ("9000 600\n" + generateLines(600, row -> row + " 700")).replace(" ", delimiter);
    MemoryInput input = createEdges(text);
    input.assertRefused(INPUT_AMBIGUOUS, "--format counted-edges", "--format text");
    assertThat(input.setOption("format", "text").readRows()).hasSize(601);
    assertThat(
            input.setOption("format", "counted-edges").setOption("delimiter", delimiter).readRows())
        .hasSize(600);
    assertThat(createEdges(text + "1" + delimiter + "2\n").readRows()).hasSize(602);
  }

  @Test
  void refusesSizeLineOfMatrixWithoutBanner() {
    MemoryInput input = createEdges("9 9 2\n1 2 5\n2 3 7\n");
    input.assertRefused(INPUT_AMBIGUOUS, "--format counted-edges");
    assertThat(input.setOption("format", "counted-edges").readRows()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'day': 1, 'weight': 9}",
        "[{'a': (1, 2), 'weight': 9}]",
        "\"a, 'weight': 9, }\"",
        "{'a': '\\'}\\\\', 'weight': 9}"
      })
  void readsOnlyTopLevelWeightAttribute(String value) {
    assertThat(createEdges("1 2 {'previous': " + value + ", 'weight': 2}\n").readRows())
        .containsExactly(List.of(1L, 2L, 2.0));
    createEdges("1 2 {'previous': " + value + "}\n").assertRefused(INPUT_MALFORMED, "line 1:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1767225600", "1767225600.25", "1767225600000", "1767225600000000000"})
  void refusesUnixTimeAsPositionalWeight(String time) {
    String record = "1,2," + time + "\n";
    createEdges(record).assertRefused(INPUT_AMBIGUOUS, "--columns 1,2,3 or --columns 1,2");
    createEdges("V1,V2,V3\n" + record).assertRefused(INPUT_AMBIGUOUS, "--columns V1,V2,V3");
    assertThat(createEdges(record).setOption("columns", "1,2,3").readRows())
        .isEqualTo(createEdges("source,target,weight\n" + record).readRows())
        .containsExactly(List.of(1L, 2L, Double.valueOf(time)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"viewer", "Site No.", "\"#\""})
  void refusesIdentifierNameAsCoordinate(String name) {
    createPoints(name + ",x,y\n7,1,2\n").assertRefused(INPUT_AMBIGUOUS, "--columns x,y");
  }

  @Test
  void refusesAscendingIntegersAsCoordinate() {
    String records = generateLines(20, row -> (100 + 3 * row) + ",1.5,2.5");
    createPoints(records).assertRefused(INPUT_AMBIGUOUS, "--columns 1,2,3 or --columns 2,3");
    createPoints("probe,x,y\n" + records).assertRefused(INPUT_AMBIGUOUS, "--columns x,y");
    assertThat(createPoints("x,y,z\n" + records).readRows()).hasSize(20);
  }

  @Test
  void refusesChecksumListButReadsHashIds() {
    String digest = "9c".repeat(16);
    createEdges("oslo bonn\nbonn rome\n", digest + "  links.txt\n")
        .assertRefused(INPUT_MALFORMED, "part-1", "checksums");
    createEdges(digest + digest + " *links.txt\n").assertRefused(INPUT_MALFORMED, "checksums");
    assertThat(createEdges(digest + "  7f" + digest + "\n").setOption("header", "false").readRows())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"x,y", "pos_x,pos_z", "dim0,dim1"})
  void refusesPartitionKeyThatMayBeACoordinate(String name, String key) {
    MemoryInput input = createPoints().addPart("day=3/" + key + "=10/a.csv", name + "\n1.5\n");
    input.assertRefused(INPUT_AMBIGUOUS, "--columns " + name + "," + key + " or");
    assertThat(input.setOption("columns", name + "," + key).readRows())
        .containsExactly(List.of(1.5, 10.0));
  }

  @Test
  void refusesWeightInAnotherLocationThanInTheFirstPart() {
    createEdges()
        .addPart("weight=2/a.csv", "source,target\n1,2\n")
        .addPart("weight=5/a.csv", "source,target,weight\n2,3,9\n")
        .setOption("columns", "source,target,weight")
        .assertRefused(INPUT_MALFORMED, "weight=5/a.csv", "partition directory");
    createEdges()
        .addPart("a.csv", "source,target\n1,2\n")
        .addPart("weight=5/a.csv", "source,target\n2,3\n")
        .assertRefused(INPUT_MALFORMED, "weight=5/a.csv", "no weight");
  }

  @Test
  void refusesBipartiteBannerWithoutWeightType() {
    createEdges("% bip\n1 1\n1 2\n2 2\n").assertRefused(INPUT_AMBIGUOUS, "bipartite");
  }

  private static MemoryInput exportRows(Path directory, InputShape shape, String columns)
      throws Exception {
    return new MemoryInput(
        shape,
        DuckDb.exportParquet(directory, "SELECT %s FROM range(20) t(i)".formatted(columns), ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INTEGER", "BIGINT", "DOUBLE"})
  void refusesUnixTimesAsWeightInParquet(String type, @TempDir Path directory) throws Exception {
    String columns = "i AS column0, i + 1 AS column1, (%d + i)::" + type + " AS column2";
    MemoryInput times = exportRows(directory, InputShape.EDGES, columns.formatted(1_700_000_000));
    times.assertRefused(INPUT_AMBIGUOUS, "Unix time", "--columns column0,column1,column2");
    assertThat(times.setOption("columns", "1,2,3").readRows()).hasSize(20);
    assertThat(exportRows(directory, InputShape.EDGES, columns.formatted(1700)).readRows())
        .hasSize(20);
  }

  @Test
  void refusesRowNumbersAsCoordinateInParquet(@TempDir Path directory) throws Exception {
    exportRows(directory, InputShape.POINTS, "500 + i AS patient, i / 3 AS dose")
        .assertRefused(INPUT_AMBIGUOUS, "--columns patient,dose or --columns dose");
    assertThat(exportRows(directory, InputShape.POINTS, "i % 7 AS age, i / 3 AS dose").readRows())
        .hasSize(20);
    assertThat(exportRows(directory, InputShape.POINTS, "i AS x, i / 3 AS y").readRows())
        .hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(100 + 3 * i)::INTEGER",
        "nullif(3 * i, 6)",
        "1800000000000000000 + 3 * i",
        "(3 * i)::DECIMAL(38, 0)"
      })
  void refusesAscendingIdsWithGapsInBothFormats(String id, @TempDir Path directory)
      throws Exception {
    for (MemoryInput input : exportBothFormats(directory, id + " AS patient, i / 7 AS dose")) {
      input.assertRefused(INPUT_AMBIGUOUS, "--columns patient,dose or --columns dose");
      assertThat(input.setOption("columns", "dose").readRows()).hasSize(1000);
    }
  }

  @Test
  void refusesShuffledDecimalRowNumbers(@TempDir Path directory) throws Exception {
    String query =
        "SELECT (i * 37 % 100)::DECIMAL(20, 0) AS patient, i / 7 AS dose FROM range(100) t(i)";

    new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, query, ""))
        .assertRefused(INPUT_AMBIGUOUS, "--columns patient,dose or --columns dose");
  }

  @Test
  void refusesAscendingIdsAfterAShortFirstPart(@TempDir Path directory) throws Exception {
    String query = "SELECT 3 * i AS patient, i / 7 AS dose FROM range";
    new MemoryInput(
            InputShape.POINTS,
            DuckDb.exportParquet(directory, query + "(3) t(i)", ""),
            DuckDb.exportParquet(directory, query + "(3, 100) t(i)", ""))
        .assertRefused(INPUT_AMBIGUOUS, "part-1", "--columns patient,dose or --columns dose");

    String rows =
        IntStream.range(2, 20).mapToObj("%d,0.5\n"::formatted).collect(Collectors.joining());
    MemoryInput text = createPoints("patient,dose\n1,0.5\n", "patient,dose\n" + rows);
    text.assertRefused(INPUT_AMBIGUOUS, "part-1", "--columns patient,dose or --columns dose");
    assertThat(text.setOption("columns", "patient,dose").readRows()).hasSize(19);
  }

  @Test
  void refusesIdsThatAscendAcrossShortParts(@TempDir Path directory) throws Exception {
    String query = "SELECT 3 * i AS patient, i / 7 AS dose FROM range";
    new MemoryInput(
            InputShape.POINTS,
            DuckDb.exportParquet(directory, query + "(5) t(i)", ""),
            DuckDb.exportParquet(directory, query + "(0) t(i)", ""),
            DuckDb.exportParquet(directory, query + "(5, 10) t(i)", ""))
        .assertRefused(INPUT_AMBIGUOUS, "--columns patient,dose or --columns dose");

    MemoryInput text = createSingleRowParts(IntStream.range(0, 10));
    text.assertRefused(INPUT_AMBIGUOUS, "--columns patient,dose or --columns dose");
    assertThat(text.setOption("columns", "patient,dose").readRows()).hasSize(10);
  }

  @Test
  void matchesTheColumnsOfShortPartsByName() {
    createPoints(
            "patient,dose\n1,0.5\n2,0.5\n3,0.5\n4,0.5\n5,0.5\n",
            "dose,Patient\n0.5,6\n0.5,7\n0.5,8\n0.5,9\n0.5,10\n")
        .assertRefused(INPUT_AMBIGUOUS, "--columns patient,dose or --columns dose");
  }

  @Test
  void readsShortPartsWhoseConcatenationIsRead() {
    assertThat(createSingleRowParts(IntStream.range(0, 9)).readRows()).hasSize(9);
    assertThat(createSingleRowParts(IntStream.range(0, 30).map(row -> row % 24)).readRows())
        .hasSize(30);
  }

  private static MemoryInput createSingleRowParts(IntStream values) {
    return createPoints(
        values.mapToObj("patient,dose\n%d,0.5\n"::formatted).toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i % 999 * 7919 % 5003",
        "18 + i // 2",
        "3 * (i % 150)",
        "3 * (i % 999) - 500",
        "333 * (i % 4)",
        "if(i = 1, 999, i % 500)"
      })
  void readsOrdinaryIntegerCoordinatesInBothFormats(String value, @TempDir Path directory)
      throws Exception {
    for (MemoryInput input : exportBothFormats(directory, value + " AS height, i / 7 AS dose")) {
      assertThat(input.readRows()).hasSize(1000).allMatch(row -> row.size() == 2);
    }
  }

  @Test
  void refusesShuffledRowNumbersInParquet(@TempDir Path directory) throws Exception {
    exportBothFormats(directory, "i * 7919 % 1000 AS patient, i / 7 AS dose")
        .getFirst()
        .assertRefused(INPUT_AMBIGUOUS, "--columns patient,dose or --columns dose");
  }

  @Test
  void readsIntegerCoordinateWhosePageExceedsTheInspectionMemory(@TempDir Path directory)
      throws Exception {
    byte[] content =
        DuckDb.exportParquet(
            directory,
            "SELECT hash(if(i = 9000, 0, i)) >> 20 AS height, 0.5::FLOAT AS dose FROM"
                + " range(1200000) t(i)",
            ", COMPRESSION lz4_raw, ROW_GROUP_SIZE 2000000");
    assertThat(
            new MemoryInput(InputShape.POINTS, content)
                .inspectInput()
                .schema()
                .getCoordinateCount())
        .isEqualTo(2);
  }

  private static List<MemoryInput> exportBothFormats(Path directory, String columns)
      throws Exception {
    String query = "SELECT %s FROM range(1000) t(i)".formatted(columns);
    Path textFile = directory.resolve("input.csv");
    DuckDb.runQuery("COPY (%s) TO '%s'".formatted(query, textFile));
    return List.of(
        new MemoryInput(InputShape.POINTS, DuckDb.exportParquet(directory, query, "")),
        createPoints(Files.readString(textFile)));
  }
}
