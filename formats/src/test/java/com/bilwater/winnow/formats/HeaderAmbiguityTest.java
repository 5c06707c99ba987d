package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that may be a header, a comment or a record. */
class HeaderAmbiguityTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "node1,node2\nnode2,node3\n",
        "u,v\nv,w\n",
        "site_a,site_b\nsite_c,site_d\n",
        "host1,host2\nweb1,db1\n"
      })
  void refusesEndpointNamesAboveSimilarIds(String text) {
    createEdges(text).assertRefused(INPUT_AMBIGUOUS, "--header");
    assertThat(createEdges(text).setOption("header", "false").readRows()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "site_a,site_b\nams,fra\n",
        "node1,node2\nams,fra\n",
        "src,dst,relationship\nams,fra,peer\n"
      })
  void readsEndpointNamesAboveOtherIds(String text) {
    assertThat(createEdges(text).readRows()).containsExactly(List.of("ams", "fra"));
  }

  private static MemoryInput enableSkipping(MemoryInput input) {
    return input.skipInvalidRows(_ -> {});
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10.0.0.1,10.0.0.2,timeout",
        "oslo,bonn,timeout",
        "host1,host2,timeout",
        "oslo,bonn,",
        "oslo,,"
      })
  void refusesInvalidFirstEdgeUntilHeaderOptionDecides(String row) {
    MemoryInput input =
        enableSkipping(createEdges(row + "\n10.1.0.1,10.1.0.2,1\nhost5,host6,2\n"))
            .setOption("columns", "1,2,3");
    input.assertRefused(INPUT_AMBIGUOUS, "line 1:", "--header=false");
    assertThat(input.setOption("header", "false").readRows()).hasSize(3);
  }

  @Test
  void refusesInvalidFirstPoint() {
    createPoints("timeout timeout\n1 2\n3 4\n").assertRefused(INPUT_AMBIGUOUS, "--header=false");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a,b,c", "left,right,minutes", "worker_id,task_id,score", "host1,host2,rtt"})
  void readsHeaderWithEvidenceAboveStringIds(String header) {
    assertThat(createEdges(header + "\nhost5,host6,2\n").setOption("columns", "1,2,3").readRows())
        .containsExactly(List.of("host5", "host6", 2.0));
  }

  @Test
  void infersIdTypeFromValuesThatAreNotNull() {
    String header = "source,target\n";
    String nulls = "\\N,\\N\n";
    assertThat(enableSkipping(createEdges(header + nulls + "a,b\n")).readRows())
        .containsExactly(List.of("a", "b"));
    assertThat(enableSkipping(createEdges(header + nulls, header + "a,b\n")).readRows())
        .containsExactly(List.of("a", "b"));
    enableSkipping(createEdges(header + nulls.repeat(300) + "a,b\n"))
        .assertRefused(INPUT_AMBIGUOUS, "--id-type");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,timeout\n1,2\n2,3\n", "1,2\n1f,2e\n2e,3d\n"})
  void refusesIdTypeThatMostRowsOppose(String records) {
    MemoryInput input = enableSkipping(createEdges("source,target\n" + records));
    input.assertRefused(INPUT_AMBIGUOUS, "--id-type string", "--id-type integer");
    assertThat(input.setOption("id-type", "string").readRows()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"lat;lon,lon;lat", "x;y,Y;X", "lat;lon,longitude;latitude", "1;2,lon;lat"})
  void neverSkipsSecondHeaderOfPoints(String firstRow, String header) {
    enableSkipping(createPoints(firstRow + "\n" + "1;2\n".repeat(300) + header + "\n2;1\n"))
        .assertRefused(INPUT_MALFORMED, "line 302:", "second header");
  }

  @ParameterizedTest
  @CsvSource({
    "source;target;weight,weight;source;target",
    "source;target;weight,src;dst;latency",
    "a;b;1,source;target;weight"
  })
  void neverSkipsSecondHeaderOfEdges(String firstRow, String header) {
    enableSkipping(createEdges(firstRow + "\n" + "a;b;1\n".repeat(300) + header + "\nb;c;2\n"))
        .assertRefused(INPUT_MALFORMED, "line 302:", "second header");
  }

  @Test
  void neverReadsHeaderAsStringIds() {
    createEdges("source,target\na,b\ntarget,source\n").assertRefused(INPUT_AMBIGUOUS, "line 3:");
    enableSkipping(createEdges("source,target,weight\na,b,1\nsource,target,score\n"))
        .assertRefused(INPUT_AMBIGUOUS, "line 3:");
    enableSkipping(createEdges("a,b,1\n", "source,target,score\nb,c,2\n"))
        .assertRefused(INPUT_MALFORMED, "part-1, line 1:");
  }

  @Test
  void skipsInvalidValueThatEqualsOneName() {
    String text =
        "source,target,weight,timeout\n" + "a,b,1,no\na,b,timeout,yes\na,b,TO,yes\n".repeat(100);
    assertThat(enableSkipping(createEdges(text)).readRows()).hasSize(300);
  }

  @ParameterizedTest
  @ValueSource(chars = {',', ';', '\t', '|', ' '})
  void refusesHashColumnUntilHeaderOptionDecides(char delimiter) {
    MemoryInput input = createPoints("#,x,y\n1,5,6\n2,7,8\n3,9,4\n".replace(',', delimiter));
    input.assertRefused(INPUT_AMBIGUOUS, "--header=true", "--header=false");
    assertThat(input.setOption("header", "true").readRows())
        .hasSize(3)
        .startsWith(List.of(5.0, 6.0));
    assertThat(input.setOption("header", "false").readRows())
        .hasSize(3)
        .startsWith(List.of(1.0, 5.0, 6.0));
  }

  @ParameterizedTest
  @ValueSource(chars = {',', ';', '\t', '|'})
  void refusesCommentThatIsARecordUntilFormatDecides(char delimiter) {
    MemoryInput input =
        createPoints(
            "name,lat,lon\nDepot,1,2\n% Coffee,3,4\n# 1 Tower,5,6\n".replace(',', delimiter));
    input.assertRefused(INPUT_AMBIGUOUS, "line 3:", "--format text", "--format rfc4180");
    assertThat(input.setOption("format", "text").readRows()).hasSize(1);
    assertThat(input.setOption("format", "rfc4180").readRows()).hasSize(3);
    createEdges("# 1 Tower,Depot,3\nDepot,Port,4\n".replace(',', delimiter))
        .assertRefused(INPUT_AMBIGUOUS, "line 1:");
  }

  @Test
  void takesLoneMarkerForCommentOnlyAboveRecords() {
    assertThat(createEdges("# Nodes: 2\na b 1\n").readRows()).hasSize(1);
    createEdges("a b 1\n% b 2\n").assertRefused(INPUT_AMBIGUOUS, "line 2:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"# exported nightly", "#", "# exported every night"})
  void findsCommentedHeaderAboveOtherComments(String comment) {
    assertThat(createEdges("# weight source target\n" + comment + "\n5 1 2\n").readRows())
        .containsExactly(List.of(1L, 2L, 5.0));
  }

  @Test
  void refusesHeaderOptionThatFitsCommentAndRow() {
    MemoryInput input = createPoints("# x,y\n1,2\n3,4\n").setOption("header", "true");
    input.assertRefused(INPUT_AMBIGUOUS, "--format text", "--header=false");
    assertThat(input.setOption("format", "text").readRows()).hasSize(1);
    assertThat(createPoints("# Oslo, May\nx,y\n1,2\n").setOption("header", "true").readRows())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"x y,y x", "note,lon lat"})
  void refusesCommentedHeaderThatDiffersFromTheFirst(String first, String second) {
    String firstPart = "# " + first + "\n1 2\n";
    String secondPart = "# " + second + "\n2 1\n";
    createPoints(firstPart, secondPart).assertRefused(INPUT_AMBIGUOUS, "part-1, line 1:");
    createPoints(firstPart + secondPart).assertRefused(INPUT_AMBIGUOUS, "line 3:");
    assertThat(createPoints(secondPart + secondPart, secondPart).readRows()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"timeout\n1\n2\n", "error,timeout\n1,2\n3,4\n", "down,busy\n1,2\nbusy,4\n5,6\n"})
  void refusesFirstRowOfFailedMeasurements(String text) {
    createPoints(text).assertRefused(INPUT_AMBIGUOUS, "line 1", "--header=true", "--header=false");
    LongAdder skippedCount = new LongAdder();
    List<List<Object>> rows =
        createPoints(text)
            .setOption("header", "false")
            .skipInvalidRows(omitted -> skippedCount.add(omitted.skippedCount()))
            .readRows();
    assertThat(rows).hasSize(2);
    assertThat(skippedCount.sum()).isEqualTo(text.lines().count() - 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"price\n1\n", "width,height\n1,2\n", "size,error\n1,2\n"})
  void readsHeaderOfUnknownNames(String text) {
    assertThat(createPoints(text).skipInvalidRows(_ -> {}).readRows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"# x,y,z", "x,y,z", "# note\neast,north,up"})
  void prefersHeaderToEarlierProse(String header) {
    String text = "# converted from id,lat,lon\n" + header + "\n1,2,3\n";
    assertThat(createPoints(text).readRows()).containsExactly(List.of(1.0, 2.0, 3.0));
    assertThat(createPoints(text).skipInvalidRows(_ -> {}).readRows())
        .containsExactly(List.of(1.0, 2.0, 3.0));
  }

  @Test
  void ignoresEarlierCommentWithSymbolAsName() {
    assertThat(createEdges("# source -> target\n# nightly\n1 2 3\n").readRows())
        .containsExactly(List.of(1L, 2L, 3.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"# from id,lat,lon\n# east,north,up", "# name,lat,lon\n# x,y,z"})
  void refusesTwoCommentedHeaders(String comments) {
    MemoryInput input = createPoints(comments + "\n1,2,3\n");
    input.assertRefused(INPUT_AMBIGUOUS, "lat,lon", "--header=false");
    assertThat(input.setOption("header", "false").readRows())
        .containsExactly(List.of(1.0, 2.0, 3.0));
  }

  @Test
  void refusesRowThatMayReplaceCommentedHeader() {
    MemoryInput edges =
        createEdges("# from,to\n# exported today\nleft,right\na,b\n").setOption("header", "true");
    edges.assertRefused(INPUT_AMBIGUOUS, "--format text", "--header=false");
    assertThat(edges.setOption("format", "text").readRows()).containsExactly(List.of("a", "b"));
    createPoints("# from id,lat,lon\neast,north,up\n1,2,3\n")
        .skipInvalidRows(_ -> {})
        .assertRefused(INPUT_AMBIGUOUS, "--header=true --format text");
  }

  @Test
  void readsCommentedHeaderAboveUnitsOrInvalidRecord() {
    assertThat(createPoints("# lon,lat\n# east,north\n2,1\n").readRows())
        .containsExactly(List.of(1.0, 2.0));
    assertThat(
            createPoints("# lon,lat\ntimeout,timeout\n2,1\n").skipInvalidRows(_ -> {}).readRows())
        .containsExactly(List.of(1.0, 2.0));
  }

  @ParameterizedTest
  @CsvSource({
    "'source,target', 'src,dst'",
    "'source,target', 'To Node,From Node'",
    "'h1,h2', 'source,target'"
  })
  void refusesSecondHeaderWithOtherNamesAmongStringEdges(String firstRow, String header) {
    String edges = "h3,h4\n".repeat(300);
    MemoryInput input = createEdges(firstRow + "\n" + edges + header + "\n" + edges);
    input.assertRefused(INPUT_AMBIGUOUS, "line 302", header, "--format rfc4180");
    assertThat(input.setOption("format", "rfc4180").readRows())
        .contains(List.of((Object[]) header.split(",")));
  }

  @Test
  void readsEdgesThatResembleKnownNames() {
    assertThat(
            createEdges("source,target\nu,v\nnode1,node2\nsource,sink\nsofia,tokyo\n").readRows())
        .hasSize(4);
  }
}
