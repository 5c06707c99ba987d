package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SideTableTest {
  private static final List<SideColumn> SITE_COLUMNS =
      List.of(SideColumn.createVertex("id"), SideColumn.createText("city"));
  private static final List<SideColumn> CANDIDATE_COLUMNS =
      List.of(
          SideColumn.createCoordinates(),
          SideColumn.createText("id"),
          SideColumn.createNumber("capacity").toOptional(),
          SideColumn.createText("fixed").toOptional());
  private static final String INTEGER_EDGES = "source,target\n1,2\n";
  private static final String POINTS = "x,y\n0.5,1.5\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,city\n1,New York\n2,075\n",
        "\uFEFFCity;rack;ID\r\n\"New York\";r1;1\r\n075;;2\r\n",
        "Sites\nid\tcity\n1\tNew York\n2\t075\n",
        "area,id,city\nnorth,1,New York\nsouth,2,075\n",
        ",id,city\n0,1,New York\n1,2,075\n"
      })
  void findsNamedColumnsInOrdinaryFiles(String text) {
    assertThat(readTable(createPoints(text), INTEGER_EDGES, SITE_COLUMNS))
        .containsExactly(List.of(1L, "New York"), List.of(2L, "075"));
  }

  @Test
  void readsTheOptionalColumnsOfJsonLinesFromDirectories() {
    MemoryInput sites =
        createPoints()
            .addPart("/fixed=true/capacity=7/0.jsonl", "{\"id\": \"a\", \"x\": 1, \"y\": 2}\n");

    assertThat(sites.readRows(sites.inspectSideInput(createPoints(POINTS), CANDIDATE_COLUMNS), 99))
        .containsExactly(List.of(1.0, 2.0, "a", 7.0, "true"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "%5CN", "nan"})
  void readsANullMarkerInADirectoryAsAMissingValue(String marker) {
    MemoryInput sites = createPoints().addPart("/city=NA/0.csv", "id\n1\n");
    assertThat(readTable(sites, INTEGER_EDGES, SITE_COLUMNS)).containsExactly(List.of(1L, "NA"));

    sites.addPart("/city=" + marker + "/0.csv", "id\n2\n");
    MemoryInput.assertRefused(
        () -> readTable(sites, INTEGER_EDGES, SITE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "partition column city stands for a null");
  }

  @Test
  void readsIdsInTheTypeOfTheMainInput() {
    assertThat(
            readTable(
                createPoints("id,city\n007,Oslo\nid,city\n"),
                "source,target\nams-1,007\n",
                SITE_COLUMNS))
        .containsExactly(List.of("007", "Oslo"), List.of("id", "city"));
  }

  @Test
  void refusesAnAbsentColumnOrValue() {
    MemoryInput.assertRefused(
        () -> readTable(createPoints("id,town\n1,Oslo\n"), INTEGER_EDGES, SITE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "--vertex-table needs a header with the column \"city\"");
    MemoryInput.assertRefused(
        () -> readTable(createPoints("id,city\n1,Oslo\n2,\n"), INTEGER_EDGES, SITE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "column city is missing");
    MemoryInput.assertRefused(
        () -> readTable(createPoints("id,x,y,capacity\na,1,2,many\n"), POINTS, CANDIDATE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "\"many\" in column capacity");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "\\N", "nan"})
  void readsANullMarkerAsAMissingValue(String marker) {
    String rows = "1,NA\n".repeat(500);

    assertThat(readTable(createPoints("id,city\n" + rows), INTEGER_EDGES, SITE_COLUMNS))
        .hasSize(500)
        .containsOnly(List.of(1L, "NA"));
    MemoryInput.assertRefused(
        () ->
            readTable(
                createPoints("id,city\n" + rows + "2," + marker + "\n" + rows),
                INTEGER_EDGES,
                SITE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "line 502",
        "column city stands for a null");
    assertThat(
            readTable(
                createPoints("id,x,y,fixed\na,1,2," + marker + "\n"), POINTS, CANDIDATE_COLUMNS))
        .containsExactly(List.of(1.0, 2.0, "a", Double.NaN, ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "change,source,target\nadded,1,2\nremoved,2,3\n",
        "Change;Source;Target\r\n",
        "change,center,x,y,id\nadded,0,1,2,a\n"
      })
  void refusesATableOfChanges(String text) {
    boolean hasCenters = text.contains("center");
    List<SideColumn> links =
        List.of(SideColumn.createVertex("source"), SideColumn.createVertex("target"));

    MemoryInput.assertRefused(
        () ->
            readTable(
                createPoints(text),
                hasCenters ? POINTS : INTEGER_EDGES,
                hasCenters ? CANDIDATE_COLUMNS : links),
        ErrorCode.INPUT_MALFORMED,
        "NAME.csv for NAME.changes.csv");
  }

  @Test
  void advisesNoOptionOfTheMainInput() {
    assertThatThrownBy(
            () -> readTable(createPoints("id,city\n1,Oslo\n2,\n"), INTEGER_EDGES, SITE_COLUMNS))
        .hasMessageEndingWith("fill in the empty field or remove the row");
    MemoryInput.assertRefused(
        () ->
            readTable(
                createPoints("id;x;y\n" + "a;1;2\n".repeat(300) + "b;1,250;2\n"),
                POINTS,
                CANDIDATE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "apply only to the main input, so save the file of --vertex-table");
  }

  @Test
  void marksOptionalColumnsAndValuesAsMissing() {
    assertThat(
            readTable(
                createPoints("id,y,x,capacity\na,2,1,10\nb,4,3,\nc,6,5,NULL\n"),
                POINTS,
                CANDIDATE_COLUMNS))
        .containsExactly(
            List.of(1.0, 2.0, "a", 10.0, ""),
            List.of(3.0, 4.0, "b", Double.NaN, ""),
            List.of(5.0, 6.0, "c", Double.NaN, ""));
  }

  @ParameterizedTest
  @CsvSource({"2,V1", "12,V2"})
  void readsParquetIntegersAndBooleansAsText(
      int coordinateCount, String version, @TempDir Path directory) throws Exception {
    List<String> names =
        IntStream.range(0, coordinateCount).mapToObj(index -> "x" + index).toList();
    byte[] file =
        DuckDb.exportParquet(
            directory,
            "SELECT i AS id, %s, nullif(i, 1) AS capacity, CASE WHEN i <> 2 THEN i %% 3 = 0 END AS fixed FROM range(1000) t(i)"
                .formatted(
                    names.stream()
                        .map(name -> "i::DOUBLE AS " + name)
                        .collect(Collectors.joining(","))),
            ", PARQUET_VERSION " + version);

    List<List<Object>> rows =
        readTable(
            new MemoryInput(InputShape.POINTS, file),
            String.join(",", names)
                + "\n"
                + String.join(",", Collections.nCopies(coordinateCount, "0.5"))
                + "\n",
            CANDIDATE_COLUMNS);

    assertThat(rows).hasSize(1000);
    for (int row = 0; row < rows.size(); row++) {
      assertThat(rows.get(row).subList(coordinateCount - 1, coordinateCount + 3))
          .containsExactly(
              (double) row,
              Integer.toString(row),
              row == 1 ? Double.NaN : row,
              row == 2 ? "" : Boolean.toString(row % 3 == 0));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"center\": 0, \"id\": \"a\", \"point_count\": 3, \"x\": 1.5, \"y\": 2.5}\n",
        "center,id,max_distance,mean_distance,point_count,total_weight,x,y\n0,a,9,8,3,7,1.5,2.5\n",
        "center,y,point_count,note,id,x\n0,2.5,3,new,a,1.5\n"
      })
  void findsTheCoordinatesOfAReorderedResult(String text) {
    assertThat(readTable(createPoints(text), POINTS, CANDIDATE_COLUMNS))
        .containsExactly(List.of(1.5, 2.5, "a", Double.NaN, ""));
  }

  @Test
  void refusesAReorderedResultOfOtherDimensions() {
    MemoryInput.assertRefused(
        () ->
            readTable(
                createPoints("center,id,point_count,x,y,z\n0,a,3,1,2,3\n"),
                POINTS,
                CANDIDATE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "must have the 2 coordinates");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOptionalColumnsThatOnlySomeParquetPartsHave(boolean reversed, @TempDir Path directory)
      throws Exception {
    String position = "1.5::DOUBLE AS x, 2.5::DOUBLE AS y";
    byte[] older =
        DuckDb.exportParquet(directory, "SELECT 'a' AS id, 7 AS capacity, " + position, "");
    byte[] newer =
        DuckDb.exportParquet(
            directory, "SELECT true AS \"Fixed\", 'b' AS id, 'z' AS owner, " + position, "");
    MemoryInput table =
        new MemoryInput(InputShape.POINTS, reversed ? newer : older, reversed ? older : newer);
    assertThat(readTable(table, POINTS, CANDIDATE_COLUMNS))
        .containsExactlyInAnyOrder(
            List.of(1.5, 2.5, "a", 7.0, ""), List.of(1.5, 2.5, "b", Double.NaN, "true"));
  }

  @Test
  void namesAnOptionalColumnThatOnlyALaterTextPartHas() {
    MemoryInput.assertRefused(
        () ->
            readTable(
                createPoints("id,x,y\na,1,2\n", "id,x,y,fixed\nb,1,2,true\n"),
                POINTS,
                CANDIDATE_COLUMNS),
        ErrorCode.INPUT_MALFORMED,
        "the first part does not store \"fixed\"");
  }

  @Test
  void keepsTheByteOrderMarkOfAPreviousName() {
    MemoryInput edges = createEdges("source,target\nams,fra\n");
    List<SideColumn> links =
        List.of(SideColumn.createVertex("source"), SideColumn.createVertex("target"));
    String text = "source,target,weight\n\uFEFFams,fra,1\n";
    MemoryInput table = createPoints(text);
    assertThat(table.readRows(table.inspectSideInput(edges, "previous", links), 1 << 20))
        .containsExactly(List.of("\uFEFFams", "fra"));
  }

  private static List<List<Object>> readTable(
      MemoryInput table, String mainText, List<SideColumn> columns) {
    MemoryInput mainInput =
        mainText.startsWith("source") ? createEdges(mainText) : createPoints(mainText);
    return table.readRows(table.inspectSideInput(mainInput, columns), 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,x,y,capacity\na,1,2,inf\nb,1,2,-Infinity\nc,1,2,NaN\n",
        """
        {"id":"a","x":1,"y":2,"capacity":"Infinity"}
        {"id":"b","x":1,"y":2,"capacity":"-inf"}
        {"id":"c","x":1,"y":2,"capacity":null}
        """
      })
  void distinguishesAnInfiniteNumberFromAMissingOne(String text) {
    assertThat(readTable(createPoints(text), POINTS, CANDIDATE_COLUMNS))
        .extracting(row -> row.get(3))
        .containsExactly(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.NaN);
  }
}
