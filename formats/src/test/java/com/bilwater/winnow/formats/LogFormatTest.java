package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON Lines and W3C extended logs. */
class LogFormatTest {
  private static final String FIELDS =
      "#Version: 1.0\n#Fields: date x-edge-location c-ip time-taken\n";

  @Test
  void readsMembersInAnyOrderAndAtAnyDepth() {
    MemoryInput input =
        createEdges(
                """
                \uFEFF{"from": "a\\u00e9", "to": {"name": "b"}, "avg": 1.5, "result": [{"rtt": 1}]}\r
                \r
                {"avg": "2e1", "extra": null, "to": {"port": 1, "name": "\\"c\\""}, "from": "b"}
                """)
            .setOption("columns", "from,to.name,avg");

    assertThat(input.readRows(input.inspectInput(), 7))
        .containsExactly(List.of("a\u00e9", "b", 1.5), List.of("b", "\"c\"", 20.0));
    assertThat(input.inspectInput().describeSettings()).containsEntry("format", "jsonl");
  }

  @ParameterizedTest
  @CsvSource({"1, 25000", "200, 8000", "100000, 11"})
  void refusesJsonLinesWhoseMembersExceedTheLimits(int prefixBytes, int memberCount) {
    String members =
        IntStream.range(0, memberCount)
            .mapToObj("\"%d\":0"::formatted)
            .collect(Collectors.joining(","));
    String line =
        "{\"source\":1,\"target\":2,\"%s\":{%s}}\n".formatted("p".repeat(prefixBytes), members);

    createEdges(line.repeat(3))
        .setOption("columns", "source,target")
        .assertRefused(ErrorCode.INPUT_LIMIT_EXCEEDED, "8192", "1048576");
  }

  @Test
  void findsTheColumnsOfJsonLinesByName() {
    assertThat(createEdges("{\"weight\":3,\"target\":9007199254740993,\"source\":1}\n").readRows())
        .containsExactly(List.of(1L, 9007199254740993L, 3.0));
    assertThat(
            createPoints("{\"lon\":5,\"lat\":50,\"user\":\"a\"}\n{\"lat\":1,\"lon\":2}").readRows())
        .containsExactly(List.of(50.0, 5.0), List.of(1.0, 2.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"source":3,"target":4} | column weight is missing
          {"source":3,"target":4,"weight":null} | column weight is missing
          {"source":3,"target":4,"weight":[1]} | is an array
          {"source":3,"target":{"$numberLong":"4"},"weight":1} | is an object
          {"source":3,"Source":4,"target":4,"weight":1} | occurs twice
          {"source":3,"source":4,"target":4,"weight":1} | occurs twice
          {"source":3,"target":4,"weight":1 | is not one JSON object
          {"source":3,"target":4,"weight":1}{} | is not one JSON object
          3,4,1 | is not one JSON object
          """)
  void refusesAnInvalidLine(String line, String expectedText) {
    createEdges("{\"source\":1,\"target\":2,\"weight\":1}\n".repeat(300) + line + "\n")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "line 301", expectedText);
  }

  @Test
  void doesNotIgnoreAMemberThatOnlyLaterLinesHave() {
    String lines = "{\"src\":1,\"dst\":2}\n".repeat(300) + "{\"src\":3,\"dst\":4,\"rtt\":5}\n";
    MemoryInput candidates =
        createPoints("{\"x\":1,\"y\":2}\n".repeat(300) + "{\"x\":3,\"y\":4,\"fixed\":true}\n");
    InputLayout layout =
        candidates.inspectSideInput(
            createPoints("x,y\n0.5,0.5\n"),
            List.of(SideColumn.createCoordinates(), SideColumn.createText("fixed").toOptional()));

    createEdges(lines).assertRefused(ErrorCode.INPUT_AMBIGUOUS, "line 301", "\"rtt\"");
    assertThat(
            createEdges(lines)
                .setOption("columns", "src,dst,rtt")
                .skipInvalidRows(_ -> {})
                .readRows()
                .getLast())
        .containsExactly(3L, 4L, 5.0);
    assertThat(candidates.readRows(layout, 1 << 20).getLast()).containsExactly(3.0, 4.0, "true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", " "})
  void readsTheFieldsDirectiveOfEachPart(String delimiter) {
    MemoryInput input =
        createEdges(
            FIELDS + "2027-01-08 AMS1 198.51.100.2 1.25\n".replace(" ", delimiter) + FIELDS,
            "#Fields: time-taken c-ip sc-status x-edge-location date\n"
                + "2.5 198.51.100.3 200 FRA2 2027-01-08\n".replace(" ", delimiter));

    assertThat(input.setOption("columns", "x-edge-location,c-ip,time-taken").readRows())
        .containsExactly(
            List.of("AMS1", "198.51.100.2", 1.25), List.of("FRA2", "198.51.100.3", 2.5));
  }

  @Test
  void matchesMembersInAnyLetterCaseUnlessOneObjectHasBoth() {
    String lower = "{\"src\":1,\"dst\":2,\"status\":\"ok\"}\n";
    String upper = "{\"SRC\":3,\"Dst\":4,\"Status\":\"ok\"}\n";

    for (MemoryInput input : List.of(createEdges(lower, upper), createEdges(lower + upper))) {
      assertThat(input.setOption("columns", "src,dst").addConditions("status = ok").readRows())
          .containsExactly(List.of(1L, 2L), List.of(3L, 4L));
    }
    assertThat(
            createPoints("{\"t\":1,\"T\":2}\n{\"T\":4,\"t\":3}\n")
                .setOption("columns", "t,T")
                .readRows())
        .containsExactly(List.of(1.0, 2.0), List.of(3.0, 4.0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"status\":\"ok\",\"Status\":200,\"rtt\":5,\"RTT\":6",
        "\"Status\":{},\"STATUS\":1,\"status\":\"ok\",\"RTT\":[],\"rtt\":5"
      })
  void prefersOnlyAConditionsSpellingOfALateMember(String members) {
    String lines =
        "{\"src\":1,\"dst\":2,\"rtt\":1,\"status\":\"ok\"}\n".repeat(300)
            + "{\"src\":3,\"dst\":4,%s}\n".formatted(members);

    assertThat(
            createEdges(lines)
                .setOption("columns", "src,dst")
                .addConditions("status = ok")
                .readRows())
        .hasSize(301)
        .endsWith(List.of(3L, 4L));
    createEdges(lines)
        .setOption("columns", "src,dst,RTT")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "line 301", "occurs twice");
    createEdges(lines)
        .setOption("columns", "src,dst")
        .addConditions("Status = ok")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "line 301", "occurs twice");
  }

  @Test
  void skipsAnObjectAsInvalidUnlessItWrapsANumber() {
    String line = "{\"src\":1,\"dst\":2,\"rtt\":%s}\n";
    String valid = line.formatted("1.5");

    assertThat(
            createEdges(valid + line.formatted("{\"error\":\"timeout\"}"))
                .setOption("columns", "src,dst,rtt")
                .skipInvalidRows(_ -> {})
                .readRows())
        .isEqualTo(createEdges(valid + line.formatted("null")).skipInvalidRows(_ -> {}).readRows());
    createEdges(valid + line.formatted("{\"$numberLong\":\"4\"}"))
        .setOption("columns", "src,dst,rtt")
        .skipInvalidRows(_ -> {})
        .assertRefused(ErrorCode.INPUT_MALFORMED, "line 2", "is an object");
  }

  @Test
  void selectsAMemberThatAShortFirstPartOmits() {
    assertThat(
            createEdges("{\"src\":1,\"dst\":2}\n", "{\"src\":3,\"dst\":4,\"rtt\":5}\n")
                .setOption("columns", "src,dst,rtt")
                .addConditions("rtt > 0")
                .readRows())
        .containsExactly(List.of(3L, 4L, 5.0));
  }

  @Test
  void readsTheDashOfAnExtendedLogAsAMissingValue() {
    String rows = "2027-01-08 AMS1 198.51.100.2 1.5\n".repeat(300) + "2027-01-08 FRA2 - 2\n";
    String columns = "x-edge-location,c-ip,time-taken";

    createEdges(FIELDS + rows)
        .setOption("columns", columns)
        .assertRefused(ErrorCode.INPUT_MALFORMED, "stands for a null", "--max-invalid-fraction");
    assertThat(
            createEdges(FIELDS + rows)
                .setOption("columns", columns)
                .addConditions("c-ip != other")
                .readRows())
        .hasSize(300);
    assertThat(
            createEdges(FIELDS + rows)
                .setOption("columns", "date,x-edge-location")
                .setOption("null-markers", "text")
                .addConditions("c-ip != other")
                .readRows())
        .hasSize(301);
    assertThat(createEdges("day src dst rtt\n" + rows).readRows().getLast())
        .containsExactly("FRA2", "-", 2.0);
  }

  @Test
  void refusesADirectiveThatChangesTheColumnsWithinAFile() {
    String row = "2027-01-08\tAMS1\t198.51.100.2\t1.25\n";

    createEdges(FIELDS + row + FIELDS.replace("time-taken", "sc-bytes") + row)
        .setOption("columns", "2,3,4")
        .assertRefused(ErrorCode.INPUT_MALFORMED, "changes the columns");
  }
}
