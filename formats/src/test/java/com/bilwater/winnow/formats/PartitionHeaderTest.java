package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_AMBIGUOUS;
import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The headers of parts whose other columns are partition directories. */
class PartitionHeaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"bonn", "new york", "a;b", "a|b", "a\tb"})
  void recognizesTheMissingEndpoint(String target) {
    MemoryInput input = createEdges().addPart("/source=oslo/a.csv", "target\n" + target + "\n");

    assertThat(input.readRows()).containsExactly(List.of("oslo", target));
    for (String columns : List.of("source,1", "source,target")) {
      assertThat(input.setOption("columns", columns).readRows())
          .containsExactly(List.of("oslo", target));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"comma", "tab", "semicolon", "pipe", "space"})
  void recognizesARequestedColumn(String delimiter) {
    MemoryInput input =
        createEdges()
            .addPart("/home=oslo/a", "city\nbonn\n")
            .setOption("columns", "home,city")
            .setOption("delimiter", delimiter);

    assertThat(input.readRows()).containsExactly(List.of("oslo", "bonn"));
  }

  @Test
  void recognizesAHeaderAboveNumbers() {
    assertThat(createEdges().addPart("/source=1/a", "target\n2\n").readRows())
        .containsExactly(List.of(1L, 2L));
    assertThat(createEdges().addPart("/source=1/target=2/a", "weight\n3\n").readRows())
        .containsExactly(List.of(1L, 2L, 3.0));
  }

  @Test
  void keepsAnIdThatEqualsARequestedIndex() {
    MemoryInput input = createEdges().addPart("/source=7/a", "1\n2\n");

    assertThat(input.setOption("columns", "source,1").readRows())
        .containsExactly(List.of(7L, 1L), List.of(7L, 2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"city", "v", "host2"})
  void refusesAFirstRowThatMayBeAVertex(String firstRow) {
    MemoryInput input =
        createEdges()
            .addPart("/source=oslo/a", firstRow + "\nbonn\n")
            .setOption("columns", "source,1");

    input.assertRefused(INPUT_AMBIGUOUS, "--header=true or --header=false");
    assertThat(input.setOption("header", "true").readRows()).hasSize(1);
    assertThat(input.setOption("header", "false").readRows()).hasSize(2);
  }

  @Test
  void refusesAFirstRowThatMayBeAPointId() {
    MemoryInput input =
        createPoints().addPart("/lat=1/lon=2/a", "city\nbonn\n").setOption("id-column", "city");

    assertThat(input.readRows()).hasSize(1);
    input.setOption("id-column", "1").assertRefused(INPUT_AMBIGUOUS, "--header=false");
    assertThat(input.setOption("header", "false").readRows()).hasSize(2);
  }

  @Test
  void keepsALaterIdThatIsAKnownName() {
    MemoryInput input =
        createEdges()
            .addPart("/source=go/a", "word\nhome\nto\nback\n")
            .setOption("columns", "source,1")
            .setOption("header", "true");

    assertThat(input.readRows()).hasSize(3);
  }

  @Test
  void refusesAHeaderInALaterPart() {
    createEdges()
        .addPart("/source=h1/a", "h3\nh4\n")
        .addPart("/source=h2/a", "target\nh5\n")
        .setOption("columns", "source,1")
        .assertRefused(INPUT_MALFORMED, "source=h2", "is a header");
  }

  @Test
  void refusesARepeatedHeader() {
    MemoryInput input = createEdges().addPart("/source=oslo/a", "target\nbonn\ntarget\nrome\n");

    input.assertRefused(INPUT_AMBIGUOUS, "line 3", "header");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesKnownNamesThatHaveTheFormOfTheIds(boolean partitioned) {
    MemoryInput input =
        partitioned
            ? createEdges()
                .addPart("/node1=node17/a", "node2\nnode18\n")
                .setOption("columns", "node1,1")
            : createEdges("node1,node2\nnode17,node18\n");

    input.assertRefused(INPUT_AMBIGUOUS, "--header=true or --header=false");
    assertThat(input.setOption("header", "true").readRows())
        .containsExactly(List.of("node17", "node18"));
    assertThat(input.setOption("header", "false").readRows()).hasSize(2);
  }
}
