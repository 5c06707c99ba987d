package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.core.error.ErrorCode.INVALID_PARAMETER;
import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.schema.ColumnResolver;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.schema.SourceField.Kind;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnRoleTest {
  /** Returns a file with {@code header} and one record. */
  private static String createTable(String header) {
    return IntStream.rangeClosed(11, 10 + header.split(",").length)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(",", header + "\n", "\n"));
  }

  private static String getColumns(MemoryInput input) {
    return String.join(",", input.inspectInput().sourceColumns());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          km,origin,destination | origin,destination,km
          origin,arrival,minutes | origin,arrival,minutes
          weight,left,right | left,right,weight
          end_node,start_node | start_node,end_node
          worker_id,task_id | worker_id,task_id
          id,parent | id,parent
          V1,V2,V3 | V1,V2,V3
          _c0,_c1,_c2 | _c0,_c1,_c2
          v,w | v,w
          u,v,w | u,v,w
          src,dst,start,end,AvgRttMs | src,dst,AvgRttMs
          src,dst,timestamp_ms,Latency (ms) | src,dst,Latency (ms)
          source,target,distance,weight | source,target,weight
          """)
  void selectsEdgeColumnsOnEvidence(String header, String expectedColumns) {
    assertThat(getColumns(createEdges(createTable(header)))).isEqualTo(expectedColumns);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          edge_id,start_node,end_node | start_node,end_node,edge_id start_node,end_node
          edge_id,left,right | left,right,edge_id left,right
          source,latency | source,latency
          edge_id,source,latency | edge_id,source
          source,target,timestamp | source,target,timestamp source,target
          source,target,created_ms | source,target,created_ms source,target
          source,target,cost_center | source,target,cost_center source,target
          bytes,client,server | bytes,client,server bytes,client
          ts,src,dst,length,ttl,time_ms | src,dst,length src,dst,time_ms src,dst
          src,dst,distance_km,rtt_avg | src,dst,distance_km src,dst,rtt_avg
          src_ip,src_name,dst_ip,dst_name,rtt | src_ip,dst_ip,rtt src_name,dst_name,rtt
          lat,lon,distance | lat,lon
          """)
  void printsAnOptionForEachReadingOfEdges(String header, String readings) {
    assertReadings(InputShape.EDGES, header, readings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          customer_id,x,y | x,y customer_id,x,y
          x,y,SessionID | x,y
          timestamp,x,y | x,y
          x,y,label | x,y x,y,label
          from_lat,from_lon,to_lat,to_lon | from_lat,from_lon to_lat,to_lon
          lon_rad,lat_rad | lat_rad,lon_rad
          """)
  void printsAnOptionForEachReadingOfPoints(String header, String readings) {
    assertReadings(InputShape.POINTS, header, readings);
  }

  private static void assertReadings(InputShape shape, String header, String readings) {
    for (String columns : readings.split(" ")) {
      MemoryInput input = new MemoryInput(shape).addPart("table", createTable(header));
      input.assertRefused(INPUT_AMBIGUOUS, "--columns " + columns);
      input.setOption("columns", columns).setOption("metric", "euclidean");
      assertThat(getColumns(input)).isEqualTo(columns);
    }
  }

  @Test
  void ignoresOnlyTextThatIsNamedAsAnAnnotation() {
    assertThat(getColumns(createEdges("Source,Target,Type\n1,2,Directed\n")))
        .isEqualTo("Source,Target");
    createEdges("source,target,type\n1,2,3\n").assertRefused(INPUT_AMBIGUOUS, "--columns");
    createEdges("source,target,fare\n1,2,$3\n").assertRefused(INPUT_AMBIGUOUS, "--columns");
  }

  @Test
  void quotesTheOptionForAShell() {
    createEdges(createTable("src,dst,it's big"))
        .assertRefused(INPUT_AMBIGUOUS, "--columns 'src,dst,it'\\''s big'");
    createEdges("1,2,3,4\n").assertRefused(INPUT_AMBIGUOUS, "--columns 1,2,3 or --columns 1,2,4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stop_lat,stop_lon | stop_lat,stop_lon | geographic
          bytes,ClientLongitude,ClientLatitude | ClientLatitude,ClientLongitude | geographic
          lat_deg,lng_deg,home_lat,home_lng | lat_deg,lng_deg | geographic
          avg_lat,citric acid | avg_lat,citric acid | euclidean
          height,weight | height,weight | euclidean
          """)
  void selectsCoordinatesAndMetric(String header, String expectedColumns, String expectedMetric) {
    MemoryInput input = createPoints(createTable(header));
    assertThat(getColumns(input)).isEqualTo(expectedColumns);
    assertThat(input.inspectInput().schema().getMetricName()).isEqualTo(expectedMetric);
  }

  @Test
  void ordersGeographicColumnsOnlyByEvidence() {
    for (String header : List.of("pickup_longitude,pickup_latitude", "lon_1,lat_1", "lng,y")) {
      assertThat(createPoints(createTable(header)).setOption("metric", "geographic").readRows())
          .containsExactly(List.of(12.0, 11.0));
    }
    MemoryInput input = createPoints(createTable("x,y")).setOption("metric", "geographic");
    input.assertRefused(INPUT_AMBIGUOUS, "--columns x,y or --columns y,x");
    assertThat(input.setOption("columns", "y,x").readRows()).containsExactly(List.of(12.0, 11.0));
  }

  @Test
  void takesTheNumbersOfAnOptionAllAsNamesOrAllAsIndexes() {
    MemoryInput input = createEdges(",0,1,2\n0,10,11,2.5\n");
    for (String columns : List.of("2,3,4", "0,1,2")) {
      assertThat(input.setOption("columns", columns).readRows())
          .containsExactly(List.of(10L, 11L, 2.5));
    }
    input = createEdges("p sp 4 1\na 1 2 5\n");
    assertThat(input.setOption("columns", "2,3,4").readRows())
        .containsExactly(List.of(1L, 2L, 5.0));
    input.setOption("columns", "1,2").assertRefused(INVALID_PARAMETER, "--columns 2,3");
  }

  @Test
  void matchesPartsByName() {
    String first = "source,target,weight\n1,2,3\n";
    for (String second :
        List.of("WEIGHT,target,source\n6,5,4\n", ",target,source,weight\n0,5,4,6\n")) {
      MemoryInput input = createEdges(first, second);
      assertThat(input.readRows(input.inspectInput(), 3))
          .containsExactly(List.of(1L, 2L, 3.0), List.of(4L, 5L, 6.0));
      assertThat(createEdges(second, first).readRows()).endsWith(List.of(1L, 2L, 3.0));
    }
    assertThat(createPoints("# lat lon\n1 2\n", "# lon lat\n4 3\n").readRows())
        .containsExactly(List.of(1.0, 2.0), List.of(3.0, 4.0));
    MemoryInput input = createEdges("source,target\n7,8\n", first);
    input.assertRefused(INPUT_MALFORMED, "part-1, line 1:", "--columns");
    assertThat(input.setOption("columns", "source,target").readRows())
        .containsExactly(List.of(7L, 8L), List.of(1L, 2L));
  }

  @Test
  void readsPartitionValuesAsColumns() {
    assertThat(
            createEdges()
                .addPart("/e/day=1/weight=2.5/a", "source,target\n1,2\n")
                .addPart("/e/day=2/weight=3/a", "target,source\n4,3\n")
                .readRows())
        .containsExactly(List.of(1L, 2L, 2.5), List.of(3L, 4L, 3.0));
    String longId = "é".repeat(500);
    assertThat(
            createEdges()
                .addPart("/e/source=a%2Fb+%C3%A9%/a", "target,weight\nc,1\n")
                .addPart("/e/source=" + longId + "/a", "target,weight\n" + "d,2\n".repeat(5000))
                .readRows())
        .hasSize(5001)
        .containsOnly(List.of("a/b+é%", "c", 1.0), List.of(longId, "d", 2.0));
    assertThat(
            createPoints()
                .addPart("/p/day=7/a", "x,y\n1,2\n")
                .setOption("weight-column", "day")
                .readRows())
        .containsExactly(List.of(1.0, 2.0, 7.0));
  }

  @Test
  void ignoresPartitionValuesWithoutARole() {
    assertThat(createPoints().addPart("/p/day=7/a", "x,y\n1,2\n").readRows())
        .containsExactly(List.of(1.0, 2.0));
    assertThat(createEdges().addPart("/e/day=7/a", "1,2\n").readRows())
        .containsExactly(List.of(1L, 2L));
    assertThat(createEdges().addPart("/e/source=crawler/a", "1,2,3\n").readRows())
        .containsExactly(List.of(1L, 2L, 3.0));
  }

  @Test
  void refusesAmbiguousAndInvalidPartitionValues() {
    createEdges()
        .addPart("/e/length=10/a", "source,target\n1,2\n")
        .assertRefused(
            INPUT_AMBIGUOUS, "--columns source,target,length or --columns source,target");
    createEdges()
        .addPart("/e/source=1/a", "2,5\n")
        .assertRefused(INPUT_AMBIGUOUS, "--columns source,1,2", "--columns 1,2");
    for (String location : List.of("/e/weight=__HIVE_DEFAULT_PARTITION__/a", "/e/weight.csv")) {
      createEdges()
          .addPart("/e/weight=1/a", "source,target\n1,2\n")
          .addPart(location, "source,target\n1,2\n")
          .assertRefused(INPUT_MALFORMED, location, "weight");
    }
  }

  private static SourceField createField(String name, boolean index) {
    return new SourceField(name, Kind.NUMBER, index, () -> "");
  }

  private static ColumnSelection resolveFields(InputShape shape, SourceField... fields) {
    InputRequest request = new InputRequest(shape, InputOptions.DEFAULTS, null);
    return new ColumnResolver("table", request, Arrays.asList(fields)).resolveColumns();
  }

  @Test
  void usesNamedRowIndexesOnlyAsAPairOfEndpoints() {
    SourceField client = createField("client", true);
    SourceField weight = createField("ms", false);
    assertThat(resolveFields(InputShape.POINTS, weight, client).fieldIndexes()).containsExactly(0);
    assertThat(
            resolveFields(InputShape.EDGES, weight, client, createField("server", true))
                .fieldIndexes())
        .containsExactly(1, 2, 0);
    MemoryInput.assertRefused(
        () ->
            resolveFields(
                InputShape.EDGES, createField("a", false), createField("b", false), client),
        INPUT_AMBIGUOUS,
        "--columns a,b");
  }

  @Test
  void requiresEqualTypesAndUnitsInAllParts() {
    SourceField list =
        new SourceField(
            "v", Kind.NUMBER, "ms", false, false, 2, SourceField.Structure.NONE, () -> "");
    ColumnSelection selection = resolveFields(InputShape.POINTS, list);
    assertThat(selection.schema().columns()).extracting(Column::name).containsExactly("v_0", "v_1");
    assertThat(selection.matchPart("part", List.of(list), _ -> false).fieldIndexes())
        .containsExactly(0, 0);
    for (SourceField other :
        List.of(
            new SourceField(
                "v", Kind.NUMBER, "ns", false, false, 2, SourceField.Structure.NONE, () -> ""),
            new SourceField(
                "v", Kind.NUMBER, "ms", false, false, 3, SourceField.Structure.NONE, () -> ""),
            new SourceField(
                "v", Kind.TEXT, "ms", false, false, 2, SourceField.Structure.NONE, () -> ""))) {
      MemoryInput.assertRefused(
          () -> selection.matchPart("part", List.of(other), _ -> false),
          INPUT_MALFORMED,
          "first part it has lists of 2 numbers in the unit ms");
    }
  }

  @Test
  void readsEdgesBesideAColumnOfWordsAsUnweighted(@TempDir Path directory) throws Exception {
    List<List<Object>> expected = List.of(List.of(1L, 2L));
    assertThat(createEdges("src,dst,provider\n1,2,AS3356\n").readRows()).isEqualTo(expected);
    byte[] file =
        DuckDb.exportParquet(directory, "SELECT 1 AS src, 2 AS dst, 'Telia' AS provider", "");
    assertThat(new MemoryInput(InputShape.EDGES, file).readRows()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "score\n1,2,timeout\n2,3,5",
        "score\n1,2,12ms",
        "score\n1,2,USD 12",
        "response\n1,2,timeout",
        "elapsed\n1,2,PT90S"
      })
  void refusesATextColumnThatMayHoldWeights(String text) {
    createEdges("src,dst," + text + "\n").assertRefused(INPUT_AMBIGUOUS, "--columns src,dst");
  }
}
