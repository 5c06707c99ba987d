package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_INCOMPLETE;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_LIMIT_EXCEEDED;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.core.error.ErrorCode.INVALID_PARAMETER;
import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.InputShape;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EdgeTextTest {
  private static final String HEADER = "source,target,weight\n";
  private static final String RECORDS = "1,2,0.5\n2,3,1234.25\n3,4,-2\n";
  private static final String CLEAN = HEADER + RECORDS;
  private static final String SPACED = RECORDS.replace(',', ' ');
  private static final List<List<Object>> EXPECTED =
      List.of(List.of(1L, 2L, 0.5), List.of(2L, 3L, 1234.25), List.of(3L, 4L, -2.0));

  static Stream<String> listEquivalentTexts() {
    return Stream.of(
        CLEAN,
        RECORDS,
        SPACED,
        CLEAN.strip(),
        "\ufeff" + CLEAN,
        "\ufeff" + RECORDS,
        CLEAN.replace("\n", "\r\n"),
        CLEAN.replace('\n', '\r'),
        CLEAN.replace("\n", "\n \n\n"),
        CLEAN.replace(',', ';'),
        CLEAN.replace(',', '\t'),
        CLEAN.replace(',', '|'),
        CLEAN.replace(",", " \t "),
        CLEAN.replace(",", " , "),
        RECORDS.replace(",", ", "),
        CLEAN.replace("\n", ",\n"),
        RECORDS.replace("\n", ",\n"),
        CLEAN + ",,\n,,\n",
        CLEAN.toUpperCase(Locale.ROOT),
        CLEAN.replaceAll("[^,\n]+", "\"$0\""),
        CLEAN.replace(',', ';').replace('.', ','),
        SPACED.replace('.', ','),
        "Latency export\n\n" + CLEAN,
        "Latency export,,\n,,\n" + CLEAN,
        "Latency export\n" + RECORDS,
        "Latency export for March 2026\n" + SPACED,
        "Exported,2026-03-01\nRows,3\n" + CLEAN,
        "sep=;\n" + CLEAN.replace(',', ';'),
        "Link,,Probe\n" + CLEAN,
        "```csv\n" + CLEAN + "```\n",
        "# note\n%note\n" + HEADER + "#9,9,9\n" + RECORDS + "# end",
        "#" + CLEAN,
        "a,b,ms\n" + RECORDS,
        "weight,target,source\n0.5,2,1\n1234.25,3,2\n-2,4,3\n",
        "# latency dst src\n0.5 2 1\n1234.25 3 2\n-2 4 3\n",
        "note,Src,Dst,Latency (ms)\n\"a,\"\"b\"\"\",1,2,0.5\n,2,3,1234.25\n5\" disk,3,4,-2\n",
        "source,target,weight,note\n1,2,0.5,\"a\n7,8,9,b\"\n2,3,1234.25,\n3,4,-2,\"\n\"\n",
        "," + HEADER + "0,1,2,0.5\n1,2,3,1234.25\n2,3,4,-2\n",
        HEADER + "1.0,2.0,5e-1\n+2,3,1.23425E+3\n3e0,4.000000000000000000e+00,-2.\n",
        ",0,1,2\n0,1,2,0.5\n1,2,3,1234.25\n2,3,4,-2\n",
        "\"a\" \"b\" \"ms\"\n\"1\" 1 2 0.5\n\"2\" 2 3 1234.25\n\"5\" 3 4 -2\n",
        CLEAN.replace("\n", "\n\ufeff"),
        RECORDS.replace(',', '\1'),
        SPACED.replaceFirst(" ", "\t"),
        SPACED.replaceAll("(?m) (\\S+)$", "\t$1"),
        SPACED.replaceAll("(?m)(\\S+)$", "{'weight': $1}"),
        SPACED.replaceAll("(?m)(\\S+)$", "{'kind': 'a b', 'weight': np.float64($1), 'n': 1}"),
        "source,target,weight,note\n"
            + "1,2,0.5,\"a \\\"b,\\\"\"\n"
            + "2,3,1234.25,\"5\\\"\"\n"
            + "3,4,-2,\"\\\\\"\n",
        "p 0 4 3\n" + SPACED.replaceAll("(?m)^", "a "),
        "5\n3\n" + SPACED,
        "5 3\n" + SPACED,
        "3\n" + SPACED,
        "c road network\np sp 4 3\nc arcs\n" + SPACED.replaceAll("(?m)^", "a "),
        "%%MatrixMarket matrix coordinate real general\n% note\n4 4 3\n" + SPACED,
        "% sym signed\n% 3 4 4\n" + SPACED.replace("\n", "\t1700000000\n"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentTexts")
  void readsEveryDialectAtEverySplitSize(String text) {
    MemoryInput input = createEdges(text);
    InputLayout layout = input.inspectInput();
    for (int splitBytes = 1; splitBytes < text.length() + 4; splitBytes++) {
      assertThat(input.readRows(layout, splitBytes))
          .as("splitBytes %d", splitBytes)
          .isEqualTo(EXPECTED);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NaN",
        "Infinity",
        "1e999",
        "n/a",
        "",
        "1d",
        "0x1p3",
        "1e",
        "-",
        ".",
        "1.2.3",
        "1-2",
        "(2)",
        "\u22122",
        "ca. 5"
      })
  void namesFileLineAndValueOfInvalidWeight(String value) {
    String quoted = '"' + value + '"';
    createEdges(
            CLEAN,
            HEADER + RECORDS.repeat(5000).replace("\n", "\r\n") + "7,8," + value + "\r\n" + RECORDS)
        .assertRefused(INPUT_MALFORMED, "part-1, line 15002:", quoted, "weight");
    createEdges("7,8," + value + "\n" + RECORDS).assertRefused(INPUT_MALFORMED, "line 1:", quoted);
    createEdges(HEADER + "7,8," + value + "\n").assertRefused(INPUT_MALFORMED, "line 2:", quoted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9223372036854775808",
        "-9223372036854775809",
        "18446744073709551617",
        "1.5",
        "1.000",
        "1.23457E+11",
        "9007199254740993.0",
        "#N/A",
        "#DIV/0!",
        "#NAME?",
        "host"
      })
  void refusesInvalidIntegerId(String value) {
    createEdges(CLEAN + value + ",1,1\n" + RECORDS)
        .assertRefused(INPUT_MALFORMED, "line 5:", value, "--id-type string");
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "\u00a0", "\u202f", "\u2009", "'", "\u2019"})
  void readsGroupedIdsAsIntegers(String separator) {
    String records = "63_516,-1_234_567\n63516,7\n7,8\n8,12_000\n".replace("_", separator);
    for (String text : List.of(records, "source,target\n" + records)) {
      for (char delimiter : new char[] {',', ';', '\t'}) {
        assertThat(createEdges(text.replace(',', delimiter)).readRows())
            .as(text.replace(',', delimiter))
            .containsExactly(
                List.of(63_516L, -1_234_567L),
                List.of(63_516L, 7L),
                List.of(7L, 8L),
                List.of(8L, 12_000L));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "63,516",
        "63.516",
        "1,234,567",
        "1.234.567",
        "1.234.567.890",
        "12,34,567",
        "63 516.00",
        "'63516",
        "63516\u00a0",
        "\u200b63516"
      })
  void refusesOtherFormattedIdsInAnyRecord(String id) {
    String record = id + ";" + id + "\n";
    String otherRecords = "63516;7\n7;8\n8;9\n";
    for (String text :
        List.of(
            record + otherRecords,
            "source;target\n" + record + otherRecords,
            otherRecords + record)) {
      createEdges(text).assertRefused(INPUT_MALFORMED, "thousands separator", "--id-type string");
      assertThat(createEdges(text).setOption("id-type", "string").readRows())
          .hasSize(4)
          .contains(List.of(id, id));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.168.100.200", "10.100.255.101", "1.2.3", "12_345", "114 55"})
  void readsIdsThatResembleGroupedIntegersAsStrings(String id) {
    assertThat(createEdges(HEADER + id + ",7,1\n").readRows())
        .containsExactly(List.of(id, "7", 1.0));
  }

  @Test
  void refusesRowsWithOtherFieldCounts() {
    createEdges(CLEAN + "5,6\n7,8,9,10\n")
        .assertRefused(INPUT_MALFORMED, "line 5:", "\"5,6\"", "2 fields");
    createEdges(HEADER + "1,2,0,5\n2,3,1,5\n")
        .assertRefused(INPUT_MALFORMED, "line 2:", "decimal comma");
    createEdges(HEADER + "1,2\n").assertRefused(INPUT_MALFORMED, "line 2:");
    createEdges("a,b,c\n1,2\n3,4\n").assertRefused(INPUT_MALFORMED, "line 2:");
    createEdges("1,2\n" + RECORDS).assertRefused(INPUT_MALFORMED, "line 1:");
    createEdges("1,2,3\n4,5\n").assertRefused(INPUT_MALFORMED, "line 2:");
    createEdges("New York Boston 5\nOslo Rome 7\nRome Bern 2\n")
        .assertRefused(INPUT_MALFORMED, "line 1:");
    createEdges("1\n2\n3\n4\n").assertRefused(INPUT_MALFORMED, "1 column");
    createEdges(CLEAN + CLEAN).assertRefused(INPUT_MALFORMED, "line 5:", "repeated header");
  }

  @Test
  void readsStringIdsAsGiven() {
    assertThat(createEdges("Perth,+WA Cairns,+QLD 7\nCairns,+QLD Zürich,+CH 9\n").readRows())
        .containsExactly(
            List.of("Perth,+WA", "Cairns,+QLD", 7.0), List.of("Cairns,+QLD", "Zürich,+CH", 9.0));
    assertThat(createEdges("10.0.0.1,10.0.0.2\n10.0.0.3,10.0.0.4\n").readRows()).hasSize(2);
    assertThat(createEdges("a,b\nb,c\n").readRows()).hasSize(2);
    assertThat(createEdges("from,to\nNew York,\" a\"\"b \"\n").readRows())
        .containsExactly(List.of("New York", " a\"b "));
    assertThat(createEdges("007,7\n").setOption("id-type", "string").readRows())
        .containsExactly(List.of("007", "7"));
    assertThat(createEdges("18446744073709551615,7\n").readRows())
        .containsExactly(List.of("18446744073709551615", "7"));
  }

  @Test
  void refusesAmbiguousFilesUntilAnOptionDecides() {
    assertOptionResolves("left,right\nams,fra\n", "header", "true", 1);
    assertOptionResolves("left,right\nams,fra\n", "header", "false", 2);
    assertOptionResolves("source,destination,min,avg\n1,2,3,4\n", "columns", "source,2,AVG", 1);
    assertOptionResolves("ams,fra\nsource,target\nzrh,ams\n", "header", "false", 3);
    assertOptionResolves("63 516\t7\n1 200\t8\n", "delimiter", "tab", 2);
    assertOptionResolves("1,2,3,4\n", "columns", "1,2", 1);
    assertOptionResolves("3 2\n1 2\n2 3\n", "format", "counted-edges", 2);
    assertOptionResolves("3 2\n1 2\n2 3\n", "format", "text", 3);
    assertOptionResolves(HEADER + "a,b,1\n#c,d,1\n", "format", "rfc4180", 2);
    assertOptionResolves(HEADER + "#c,#d,1\n", "format", "rfc4180", 1);
    assertOptionResolves(
        HEADER + "a,b,1\n".repeat(300) + "\"c\nd\",e,1\n", "format", "rfc4180", 301);
    assertOptionResolves("source,target\nid,id\n1,2\n2,3\n3,4\n", "id-type", "string", 4);
  }

  private static void assertOptionResolves(
      String text, String option, String value, int expectedRowCount) {
    createEdges(text).assertRefused(INPUT_AMBIGUOUS, "--" + option);
    assertThat(createEdges(text).setOption(option, value).readRows()).hasSize(expectedRowCount);
  }

  @Test
  void refusesMatricesAndBipartiteGraphs() {
    createEdges("0 1 2 3\n1 0 4 5\n2 4 0 6\n3 5 6 0\n")
        .assertRefused(INPUT_AMBIGUOUS, "dense matrix");
    createEdges("0 1 2\n1 0 4\n2 4 0\n").assertRefused(INPUT_AMBIGUOUS, "dense matrix");
    createEdges(",a,b,c\na,0,1,2\nb,1,0,4\nc,2,4,0\n")
        .assertRefused(INPUT_AMBIGUOUS, "dense matrix");
    createEdges("%%MatrixMarket matrix coordinate pattern general\n2 3 1\n1 3\n")
        .assertRefused(INPUT_AMBIGUOUS, "2 rows and 3 columns");
    createEdges("%%MatrixMarket matrix array real general\n1 1\n5\n")
        .assertRefused(INPUT_MALFORMED, "array");
    createEdges("% bip unweighted\n1 1\n").assertRefused(INPUT_AMBIGUOUS, "bipartite");
  }

  @Test
  void checksDeclaredCounts() {
    assertThat(createEdges("p edge 9 1\ne 1 2\n").inspectInput().schema().declaredVertexCount())
        .isEqualTo(9);
    assertThat(createEdges("p sp 9 0\n").readRows()).isEmpty();
    createEdges("p sp 4 2\na 1 2 3\n")
        .assertRefused(INPUT_INCOMPLETE, "2 edges, but 1 edges follow");
    createEdges("p sp 4 3\na 1 2 3\na 1 5 3\na 1 2 3\n")
        .assertRefused(INPUT_MALFORMED, "line 3:", "\"5\"", "4 vertices");
    createEdges("p sp 4 2\na 1 2 3\nv 1 2 3\n").assertRefused(INPUT_MALFORMED, "line 3:", "DIMACS");
    createEdges("p sp 4 1\na 1 2 3\n", "p sp 5 1\na 1 2 3\n")
        .assertRefused(INPUT_MALFORMED, "part-1", "5 vertices");
  }

  @Test
  void checksTheHeaderOfEachPart() {
    assertThat(
            createEdges("", HEADER, "Title\n" + CLEAN, HEADER.toUpperCase(Locale.ROOT)).readRows())
        .isEqualTo(EXPECTED);
    assertThat(createEdges(HEADER, HEADER + "a,b,1\n").readRows())
        .containsExactly(List.of("a", "b", 1.0));
    createEdges(CLEAN, "target,source,cost\n" + RECORDS)
        .assertRefused(INPUT_MALFORMED, "part-1, line 1:", "target,source,cost");
    createEdges(CLEAN, RECORDS).assertRefused(INPUT_MALFORMED, "part-1", "needs a header");
    createEdges("Title\n" + CLEAN, "1,2,3\n")
        .assertRefused(INPUT_MALFORMED, "part-1", "needs a header");
    createEdges("source,target\n", CLEAN)
        .assertRefused(INPUT_MALFORMED, "part-0", "needs a header");
    createEdges(RECORDS, CLEAN).assertRefused(INPUT_MALFORMED, "part-1, line 1:");
    createEdges("a,b\nb,c\n", "source,target\nc,d\n")
        .assertRefused(INPUT_MALFORMED, "part-1, line 1:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", HEADER, "source,target", "# no edges\n", "#" + HEADER})
  void readsEmptyGraphs(String text) {
    assertThat(createEdges(text).inspectInput().hasRecords()).isFalse();
    assertThat(createEdges(text).readRows()).isEmpty();
  }

  @Test
  void refusesInvalidOptions() {
    createEdges(CLEAN)
        .setOption("columns", "source,latency")
        .assertRefused(INVALID_PARAMETER, "latency", "source,target,weight");
    createEdges(CLEAN).setOption("columns", "0,1").assertRefused(INVALID_PARAMETER, "1-based");
    createEdges(CLEAN)
        .setOption("columns", "1,source")
        .assertRefused(INVALID_PARAMETER, "only once");
    createEdges(CLEAN).setOption("columns", "1").assertRefused(INVALID_PARAMETER, "SOURCE,TARGET");
    createEdges(CLEAN).setOption("delimiter", "::").assertRefused(INVALID_PARAMETER, "--delimiter");
    createEdges(CLEAN).setOption("format", "xml").assertRefused(INVALID_PARAMETER, "--format");
    createEdges(CLEAN).setOption("id-type", "uuid").assertRefused(INVALID_PARAMETER, "--id-type");
  }

  @Test
  void refusesRowIdAsInferredWeight() {
    String text = "id,source,target\n0,1,2\n1,2,3\n";
    createEdges(text)
        .assertRefused(INPUT_AMBIGUOUS, "--columns source,target,id or --columns source,target ");
    assertThat(createEdges(text).setOption("columns", "source,target").readRows())
        .containsExactly(List.of(1L, 2L), List.of(2L, 3L));
    assertThat(createEdges(text).setOption("weight-column", "id").readRows())
        .containsExactly(List.of(1L, 2L, 0.0), List.of(2L, 3L, 1.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"source,target\n", "\"source\",\"target\"\n", "\ufeffsource,target\n"})
  void refusesRepeatedHeaderBetweenStringIds(String header) {
    String part = header + "paris,rome\noslo,target\nsource,oslo\n".repeat(100);
    assertThat(createEdges(part).readRows()).hasSize(300);
    MemoryInput input = createEdges(part + part);
    for (int splitBytes : new int[] {7, 1 << 20}) {
      MemoryInput.assertRefused(
          () -> input.readRows(input.inspectInput(), splitBytes),
          INPUT_AMBIGUOUS,
          "line 302:",
          "header");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"u,v\n", "\ufeffu,v\n", "left,right\n", "node1,node2\n", "\ufeff\"u\",\"v\"\n"})
  void refusesRepeatedHeaderWithAnyNames(String header) {
    String part = header + "paris,rome\noslo,bern\n";
    assertThat(createEdges(part).setOption("header", "true").readRows()).hasSize(2);
    createEdges(part + part).assertRefused(INPUT_AMBIGUOUS, "--header");
    createEdges(part + part)
        .setOption("header", "true")
        .assertRefused(INPUT_AMBIGUOUS, "line 4:", "repeated header");
    assertThat(createEdges(part + part).setOption("header", "false").readRows()).hasSize(6);
  }

  @Test
  void refusesRepeatedHeaderInAnotherCaseUnlessItResemblesIds() {
    createEdges("source,target\nparis,rome\nSource,Target\noslo,bern\n")
        .assertRefused(INPUT_AMBIGUOUS, "line 3:", "repeated header");
    assertThat(createEdges("a,b\nA,B\nB,C\n").setOption("header", "true").readRows()).hasSize(2);
  }

  @Test
  void refusesOtherFileTypesAndInputPastTheLimits() {
    new MemoryInput(InputShape.EDGES, CLEAN.getBytes(StandardCharsets.UTF_16))
        .assertRefused(INPUT_MALFORMED, "UTF-16");
    new MemoryInput(InputShape.EDGES, CLEAN.getBytes(StandardCharsets.UTF_16LE))
        .assertRefused(INPUT_MALFORMED, "UTF-16");
    createEdges("PK\3\4").assertRefused(INPUT_MALFORMED, "spreadsheet");
    createEdges("[{\"source\":1,\"target\":2},\n{\"source\":1,\"target\":3}]\n")
        .assertRefused(INPUT_MALFORMED, "JSON");
    createEdges(CLEAN + "1".repeat(300_000))
        .assertRefused(INPUT_LIMIT_EXCEEDED, "line 5:", "262144");
    createEdges(CLEAN + "1,".repeat(9000)).assertRefused(INPUT_LIMIT_EXCEEDED, "line 5:", "8192");
    createEdges(HEADER + "a,b,1\n" + "a".repeat(1025) + ",b,1\n")
        .assertRefused(INPUT_LIMIT_EXCEEDED, "line 3:", "1024");
  }
}
