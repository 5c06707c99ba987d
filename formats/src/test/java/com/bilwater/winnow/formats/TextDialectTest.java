package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_INCOMPLETE;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_LIMIT_EXCEEDED;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextDialectTest {
  private static final String HEADER = "source,target,weight\n";

  /** More rows than the sample has, so that a later row reaches the window parser unsampled. */
  private static final int LATE_ROW = 300;

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t", "|", "\1"})
  void prefersAnExplicitDelimiterToWhitespace(String delimiter) {
    for (String header : List.of("", "origin,arrival,minutes\n")) {
      assertThat(
              createEdges((header + "Gate 1,Gate 2,5\nGate 2,Gate 3,7\n").replace(",", delimiter))
                  .readRows())
          .containsExactly(List.of("Gate 1", "Gate 2", 5.0), List.of("Gate 2", "Gate 3", 7.0));
    }
    assertThat(createEdges("Gate 1,Gate 2\nGate 2,Gate 3\n".replace(",", delimiter)).readRows())
        .containsExactly(List.of("Gate 1", "Gate 2"), List.of("Gate 2", "Gate 3"));
    createEdges("source,target\na,b\n(1 row)\n".replace(",", delimiter))
        .assertRefused(INPUT_MALFORMED, "line 3:", "lacks the delimiter");
  }

  @Test
  void letsTheExtensionDecideBetweenDelimiters() {
    String text = "Main Street 1,5\nMain Street 2,5\n";
    createEdges(text).assertRefused(INPUT_AMBIGUOUS, "--delimiter comma or --delimiter whitespace");
    assertThat(createEdges().addPart("roads.CSV", text).readRows())
        .startsWith(List.of("Main Street 1", "5"));
    createEdges("Perth,WA Sydney 7\nCairns,QLD Sydney 9\n")
        .assertRefused(INPUT_AMBIGUOUS, "--delimiter comma or --delimiter whitespace");
    createEdges().addPart("a.csv", "1 2 0,5\n").assertRefused(INPUT_AMBIGUOUS, "--delimiter");
    assertThat(createEdges().addPart("a.tsv", "gi|10\tgi|20\t1\n").readRows())
        .containsExactly(List.of("gi|10", "gi|20", 1.0));
    assertThat(createEdges().addPart("a.csv", "1 2 0.5\n").readRows())
        .containsExactly(List.of(1L, 2L, 0.5));
  }

  @Test
  void namesTheDelimiterOfHiveText() {
    MemoryInput input = createEdges("1,2,3.5,2027-01-01 10:00:00\n".replace(',', '\1'));
    input.assertRefused(INPUT_AMBIGUOUS, "byte 1", "--columns 1,2,3");
    assertThat(input.setOption("columns", "1,2,3").readRows())
        .containsExactly(List.of(1L, 2L, 3.5));
  }

  @Test
  void refusesQuotesThatMayHideRecords() {
    String text = "source,target,weight,note\na,b,1,x\nb,c,2,\"\nc,d,3,\"\nd,e,4,y\n";
    MemoryInput input = createEdges(text.replace(',', '\t'));
    input.assertRefused(INPUT_AMBIGUOUS, "line 3:", "--quoting none", "--format rfc4180");
    assertThat(input.setOption("quoting", "none").readRows()).hasSize(4);
    assertThat(createEdges(text).setOption("format", "rfc4180").readRows()).hasSize(3);
  }

  @Test
  void appliesTheQuotingOptionToLateRows() {
    String start = HEADER + "\"a\",b,1\n".repeat(LATE_ROW);
    MemoryInput input = createEdges(start + "\"c\\\"d\",\"e\\\\\",2\n");
    input.assertRefused(INPUT_MALFORMED, "line 302:", "--quoting backslash");
    assertThat(input.setOption("quoting", "backslash").readRows())
        .endsWith(List.of("a", "b", 1.0), List.of("c\"d", "e\\", 2.0));
    assertThat(createEdges(start).setOption("quoting", "none").readRows())
        .containsOnly(List.of("\"a\"", "b", 1.0));
    createEdges(HEADER + "1,2,3\n" + "1,\"2\",3\n".repeat(LATE_ROW))
        .setOption("quoting", "none")
        .assertRefused(INPUT_MALFORMED, "line 3:");
  }

  @Test
  void appliesTheDecimalMarkOptionToLateRows() {
    MemoryInput input = createEdges("1;2;3\n".repeat(LATE_ROW) + "2;3;1,250\n");
    input.assertRefused(INPUT_MALFORMED, "line 301:", "--decimal-mark comma");
    assertThat(input.setOption("decimal-mark", "comma").readRows()).endsWith(List.of(2L, 3L, 1.25));
  }

  @Test
  void namesTheCauseOfAnInvalidNumber() {
    createPoints("lat,lon\n0,359\n").assertRefused(INPUT_MALFORMED, "subtract 360");
    createPoints("x,y\n0,\u22121.5\n").assertRefused(INPUT_MALFORMED, "minus sign U+2212");
    createEdges(HEADER + "\u22121,2,3\n").assertRefused(INPUT_MALFORMED, "minus sign U+2212");
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.168.100.10", "10.20.30.100", "100.100.100.1", "1.234.5"})
  void readsAddressesAsStrings(String id) {
    assertThat(createEdges(HEADER + id + "," + id + ",1\n").readRows())
        .containsExactly(List.of(id, id, 1.0));
  }

  @Test
  void keepsLeadingZerosOfSampledIds() {
    MemoryInput input = createEdges(HEADER + "10001,501,1\n10001,00501,2\n");
    assertThat(input.readRows())
        .containsExactly(List.of("10001", "501", 1.0), List.of("10001", "00501", 2.0));
    assertThat(input.setOption("id-type", "integer").readRows())
        .endsWith(List.of(10001L, 501L, 2.0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00",
        "07",
        "-07",
        "01234567",
        "012345678",
        "0123456789012345",
        "01234567890123456"
      })
  void refusesLateLeadingZeros(String id) {
    for (String format : List.of("%s", "\"%s\"")) {
      for (long other : new long[] {0, 100_000_000, 10_000_000_000_000_000L}) {
        String rows = (format + ",0,1\n").formatted(other).repeat(LATE_ROW);
        MemoryInput input = createEdges(HEADER + rows + format.formatted(id) + ",1,1\n" + rows);
        input.assertRefused(INPUT_AMBIGUOUS, "line 302:", "--id-type string", "--id-type integer");
        assertThat(input.setOption("id-type", "integer").readRows())
            .contains(List.of(Long.parseLong(id), 1L, 1.0));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NULL", "null", "NaN", "nan", "NA", "N/A", "None", "<NA>", "#N/A"})
  void refusesNullMarkersAmongStringIds(String marker) {
    for (int rowCount : new int[] {1, LATE_ROW}) {
      MemoryInput input =
          createEdges(HEADER + "Nice,na,1\n".repeat(rowCount) + "b," + marker + ",1\n");
      input.assertRefused(INPUT_AMBIGUOUS, "line " + (rowCount + 2) + ":", "--id-type string");
      assertThat(input.setOption("id-type", "string").readRows())
          .endsWith(List.of("b", marker, 1.0));
    }
  }

  @Test
  void removesByteOrderMarksOfConcatenatedFiles() {
    assertThat(createEdges(("\ufeff" + "a,b,1\n".repeat(LATE_ROW)).repeat(3)).readRows())
        .hasSize(3 * LATE_ROW)
        .containsOnly(List.of("a", "b", 1.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"------,----", ":--,--:", "String,String", "Nullable(String),UInt64"})
  void refusesASecondHeaderRow(String row) {
    createEdges("source,target\n" + row + "\na,b\n").assertRefused(INPUT_AMBIGUOUS, "line 2:", row);
  }

  @Test
  void readsNumberedHeadersOnlyOnEvidence() {
    MemoryInput input = createEdges("0,1,2\n10,11,2.5\n11,12,3.0\n");
    input.assertRefused(INPUT_AMBIGUOUS, "line 1:", "--header=true");
    assertThat(input.setOption("header", "true").readRows()).hasSize(2);
    assertThat(createEdges("0,1,2\n1,2,2.5\n2,3,3\n").readRows()).hasSize(3);
    assertThat(createPoints(",0,1\n0,1.5,2.5\n1,3.5,4.5\n").readRows())
        .containsExactly(List.of(1.5, 2.5), List.of(3.5, 4.5));
    createEdges(",0,1\n0,0,5\n1,5,0\n").assertRefused(INPUT_AMBIGUOUS, "dense matrix");
  }

  @Test
  void readsNetworkxAttributes() {
    assertThat(createEdges("a b {}\nb c {}\n").readRows())
        .containsExactly(List.of("a", "b"), List.of("b", "c"));
    createEdges("1 2 {}\n2 3 {}\n3 4 {'weight': 2}\n").assertRefused(INPUT_MALFORMED, "line 3:");
    createEdges("1 2 {'rtt': 2}\n").assertRefused(INPUT_MALFORMED, "line 1:", "{'rtt': 2}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          [1, 2] | JSON
          ["a","b"] | JSON
          ('a', 'b') | printed list
          {"a":1,"b":2} | JSON
          { | JSON
          *Vertices 3 | Pajek
          digraph G { | DOT
          """)
  void namesUnsupportedFormatsInAnyPart(String firstLine, String expectedName) {
    createEdges(firstLine + "\n").assertRefused(INPUT_MALFORMED, "part-0:", expectedName);
    createEdges("a,b\nb,c\n", firstLine + "\n")
        .assertRefused(INPUT_MALFORMED, "part-1:", expectedName, "glob");
  }

  @Test
  void refusesAnUnterminatedLastLineOnRequest() {
    String text = HEADER + "1,3,187.250\n".repeat(LATE_ROW);
    MemoryInput input = createEdges(text + "1,3,1");
    assertThat(input.readRows()).hasSize(LATE_ROW + 1);
    input.requireTerminators();
    for (int splitBytes : new int[] {7, 1000, Integer.MAX_VALUE}) {
      MemoryInput.assertRefused(
          () -> input.readRows(input.inspectInput(), splitBytes),
          INPUT_INCOMPLETE,
          "line 302:",
          "\"1,3,1\"");
    }
    for (String terminator : List.of("\n", "\r\n", "\r")) {
      assertThat(createEdges(text.replace("\n", terminator), "").requireTerminators().readRows())
          .hasSize(LATE_ROW);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n"})
  void acceptsEachLimitExactly(String terminator) {
    for (String start : List.of("", "\ufeff", "1,2,3,x\n".repeat(LATE_ROW))) {
      String line = start + "1,2,3," + "x".repeat(256 * 1024 - 6);
      assertThat(createEdges(line + terminator).setOption("columns", "1,2,3").readRows())
          .containsOnly(List.of(1L, 2L, 3.0));
      createEdges(line + "x" + terminator)
          .setOption("columns", "1,2,3")
          .assertRefused(INPUT_LIMIT_EXCEEDED, "262144");
    }
    String row = "1,".repeat(8191) + "1";
    assertThat(createEdges(row + terminator).setOption("columns", "1,8192").readRows()).hasSize(1);
    createEdges(row + ",1" + terminator)
        .setOption("columns", "1,8192")
        .assertRefused(INPUT_LIMIT_EXCEEDED, "8192");
    for (int rowCount : new int[] {0, LATE_ROW}) {
      String id = "é".repeat(512);
      String text = HEADER + "a,b,1\n".repeat(rowCount) + id;
      assertThat(createEdges(text + ",b,1" + terminator).readRows())
          .endsWith(List.of(id, "b", 1.0));
      createEdges(text + "x,b,1" + terminator).assertRefused(INPUT_LIMIT_EXCEEDED, "1024");
    }
  }
}
