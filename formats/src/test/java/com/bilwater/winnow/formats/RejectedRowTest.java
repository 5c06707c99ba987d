package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  void refusesNumericIdsAfterASampleOfRejectedNames() {
    String rejectedRows = HEADER + "1;unknown;0;failed\n".repeat(300);

    createProbes(rejectedRows + "2;3;1;ok\n")
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "--id-type integer or --id-type string");
    createProbes(HEADER + "1;unknown;0;failed\n", HEADER + "2;3;1;ok\n")
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "part-1", "--id-type integer");
    assertThat(createProbes(rejectedRows + "2;3;1;ok\n").setOption("id-type", "integer").readRows())
        .containsExactly(List.of(2L, 3L, 1.0));
    assertThat(createProbes(rejectedRows + "2;3;1;ok\n3;a;1;ok\n").readRows())
        .containsExactly(List.of("2", "3", 1.0), List.of("3", "a", 1.0));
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
}
